package io.beacon.snapshot;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.runtime.disk.Disk;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class CheckpointArchiveTest {
    private static final int PAIR_ID = 1;
    private static final int INTERVAL_ENTRY_COUNT = 30_000;
    private static final int CHECKPOINT_COUNT = 3000;

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedProcess server = world.startProcess("server", environment -> {});
    private final Disk disk = server.getHost().getDisk().openDisk();
    private final CheckpointDirectory directory =
            new CheckpointDirectory(disk, server.getEnvironment().createWorker("writer"), 2);

    @Test
    void shouldKeepCheckpointNearEveryOutcomeAndFewInMemory() throws IOException {
        storeCheckpoints();

        long endSequence = (long) CHECKPOINT_COUNT * INTERVAL_ENTRY_COUNT;
        for (long sequence = 1; sequence < endSequence; sequence += 99_991) {
            assertThat(sequence - findOutcomeSequence(sequence))
                    .as("outcomes to replay for sequence=%d", sequence)
                    .isBetween(0L, 2 * CheckpointArchive.MIN_DISTANCE + INTERVAL_ENTRY_COUNT);
        }
        assertThat(directory.getCheckpoints(PAIR_ID)).hasSizeLessThan(20);
        assertThat(server.getHost().getDisk().listPaths())
                .hasSizeLessThan((int) (endSequence / CheckpointArchive.MIN_DISTANCE) + 20);
    }

    @Test
    void shouldDeleteArchivedCheckpointOfLostEntry() throws IOException {
        storeCheckpoints();
        CheckpointId lost = directory.archive.findCheckpoint(PAIR_ID, 70_000_000);

        server.execute(() -> directory.deleteCheckpoint(PAIR_ID, lost.appliedSequence()));
        world.runFor(SECONDS.toNanos(1));

        assertThat(directory.archive.findCheckpoint(PAIR_ID, 70_000_000).appliedSequence())
                .isLessThan(lost.appliedSequence());
    }

    private void storeCheckpoints() throws IOException {
        for (long index = 1; index <= CHECKPOINT_COUNT; index++) {
            CheckpointId id = new CheckpointId(PAIR_ID, index * INTERVAL_ENTRY_COUNT, index * INTERVAL_ENTRY_COUNT);
            disk.openFile(CheckpointDirectory.getPath(id)).close();
            server.execute(() -> directory.addCheckpoint(id));
            world.runFor(SECONDS.toNanos(1));
        }
    }

    private long findOutcomeSequence(long maxSequence) throws IOException {
        CheckpointId archived = directory.archive.findCheckpoint(PAIR_ID, maxSequence);
        return directory.getCheckpoints(PAIR_ID).stream()
                .mapToLong(CheckpointId::outcomeSequence)
                .filter(sequence -> sequence <= maxSequence)
                .reduce(archived == null ? 0 : archived.outcomeSequence(), Math::max);
    }
}
