package io.beacon.runtime.network;

import static io.beacon.runtime.network.ExtraReadBudget.SHORT_READS_PER_EXTRA_READ;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.runtime.loop.EventLoop;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class ReadAllocatorTest {
    private static final int BUFFER_LENGTH = 32 << 10;
    private static final int MAX_READ_COUNT = 3;

    private final ExtraReadBudget extraReads = new ExtraReadBudget();
    private final RecvByteBufAllocator.ExtendedHandle handle =
            new ReadAllocator(new EventLoop("unused"), extraReads, BUFFER_LENGTH, MAX_READ_COUNT).newHandle();

    @Test
    void shouldStopAtTheReadLimitInEveryIterationOfBusyConnections() {
        for (int iteration = 0; iteration < 3; iteration++) {
            for (int connectionIndex = 0; connectionIndex < 2 * SHORT_READS_PER_EXTRA_READ; connectionIndex++) {
                assertThat(countReads(BUFFER_LENGTH)).isEqualTo(MAX_READ_COUNT);
            }
            extraReads.finishIteration();
        }
    }

    @Test
    void shouldShareExtraReadsInProportionToTheShortReadsOfThePreviousIteration() {
        readLightConnections(5 * SHORT_READS_PER_EXTRA_READ);
        extraReads.finishIteration();

        assertThat(countReads(BUFFER_LENGTH)).isEqualTo(MAX_READ_COUNT + 5);
        assertThat(countReads(BUFFER_LENGTH)).isEqualTo(MAX_READ_COUNT);
    }

    @Test
    void shouldNotSaveExtraReadsForALaterIteration() {
        readLightConnections(5 * SHORT_READS_PER_EXTRA_READ);
        extraReads.finishIteration();
        extraReads.finishIteration();

        assertThat(countReads(BUFFER_LENGTH)).isEqualTo(MAX_READ_COUNT);
    }

    private void readLightConnections(int connectionCount) {
        for (int index = 0; index < connectionCount; index++) {
            assertThat(countReads(100)).isEqualTo(1);
        }
    }

    /** Returns how often one iteration reads a connection whose every read returns readLength bytes. */
    private int countReads(int readLength) {
        handle.reset(new EmbeddedChannel().config());
        int readCount = 0;
        do {
            handle.lastBytesRead(readLength);
            handle.incMessagesRead(1);
            readCount++;
        } while (handle.continueReading() && readCount < 100);
        return readCount;
    }
}
