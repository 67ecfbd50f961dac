package io.beacon.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashSet;
import java.util.Random;
import java.util.Set;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

class TransferSchedulerTest {
    private final TransferScheduler scheduler =
            new TransferScheduler(new Random(1), (task, completion) -> completion.onComplete(null));
    private final Set<FakeTransfer> polledTransfers = new LinkedHashSet<>();

    @Test
    void shouldRunAllOf4000TransfersWithinBudgetAndLetSmallOnePass() {
        for (int index = 0; index < 4000; index++) {
            scheduler.addTransfer(new FakeTransfer(7 << 20));
        }
        FakeTransfer smallTransfer = new FakeTransfer(1000);
        scheduler.addTransfer(smallTransfer);
        scheduler.poll();
        assertThat(polledTransfers).hasSize(10).contains(smallTransfer);

        int completedCount = 0;
        while (!polledTransfers.isEmpty()) {
            assertThat(polledTransfers.stream()
                            .mapToLong(FakeTransfer::getMaxBufferBytes)
                            .sum())
                    .isLessThanOrEqualTo(TransferScheduler.MAX_BUFFER_BYTES);
            completedCount += polledTransfers.size();
            polledTransfers.forEach(scheduler::removeTransfer);
            polledTransfers.clear();
            scheduler.poll();
        }
        assertThat(completedCount).isEqualTo(4001);
    }

    private final class FakeTransfer implements CheckpointServer.Transfer {
        private final long maxBufferBytes;

        FakeTransfer(long maxBufferBytes) {
            this.maxBufferBytes = maxBufferBytes;
        }

        @Override
        public long getMaxBufferBytes() {
            return maxBufferBytes;
        }

        @Override
        public boolean poll() {
            polledTransfers.add(this);
            return false;
        }

        @Override
        public void onFrame(DirectBuffer buffer, int offset, int length) {}

        @Override
        public void close() {}
    }
}
