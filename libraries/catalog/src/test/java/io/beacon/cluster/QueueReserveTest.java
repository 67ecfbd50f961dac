package io.beacon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.RecordQueue;
import io.beacon.runtime.Worker;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class QueueReserveTest {
    private static final Worker IMMEDIATE_WORKER = (task, completion) -> {
        try {
            task.run();
            completion.onComplete(null);
        } catch (IOException e) {
            completion.onComplete(e);
        }
    };

    @Test
    void shouldNotReserveBeyondTheShareOfThePool() {
        RecordQueue.ChunkPool pool = new RecordQueue.ChunkPool(8, 4);
        QueueReserve reserve = new QueueReserve(pool, IMMEDIATE_WORKER, 0, 16, 1_024);
        RecordQueue queue = new RecordQueue(pool, 0);

        while (queue.getRecordCount() < 1_000) {
            queue.claimRestOfChunk();
            reserve.refill();
        }

        assertThat(pool.getUsedRecordCount() + pool.getFreeRecordCount()).isEqualTo(1_024);
    }
}
