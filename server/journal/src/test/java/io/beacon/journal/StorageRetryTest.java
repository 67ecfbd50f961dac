package io.beacon.journal;

import static io.beacon.journal.SimulatedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.Segment;
import io.beacon.journal.storage.SegmentFormat;
import io.beacon.journal.storage.StateRecords;
import io.beacon.runtime.disk.Disk;
import io.beacon.runtime.disk.DiskFile;
import io.beacon.simulatedruntime.SimulatedDisk;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class StorageRetryTest {
    @Test
    void shouldCompleteLastBatchAlthoughItsFileCannotBeClosed() throws IOException {
        AtomicBoolean closeFails = new AtomicBoolean();
        Disk disk = interceptResults(
                Disk.class,
                new SimulatedWorld(1).getHost("journal").getDisk().openDisk(),
                (diskMethod, opened) -> opened instanceof DiskFile file
                        ? interceptResults(DiskFile.class, file, (fileMethod, result) -> {
                            if (fileMethod.equals("close") && closeFails.getAndSet(false)) {
                                throw new IOException("close failed");
                            }
                            return result;
                        })
                        : opened);
        Segment segment = new Segment(new JournalFiles(disk, 0), 1, 1, 0, Segment.NEW_FILE_PATH);
        assertThat(segment.prepareStep(ByteBuffer.allocate(1), 1)).isTrue();
        closeFails.set(true);

        segment.writeBatch(StateRecords.createBatch(1024).getBuffer(), SegmentFormat.HEADER_LENGTH, true);

        assertThat(closeFails).isFalse();
    }

    /** A second replay of the segments, which allocates their entries again, would find the flipped bits. */
    @Test
    void shouldReplaySegmentsOnceWhileTheStartCannotWriteTheArchive() {
        SimulatedGroup group = SimulatedGroup.startGroup(1);
        new SimulatedClient(group, 0).takeOver(1).commitEntries(2000);
        group.killReplica(0);
        SimulatedDisk disk = group.getDisk(0);
        disk.setCapacityBytes(0);
        group.startReplica(0);
        group.world.runFor(SECOND);
        assertThat(group.getNotReadyReason(0)).contains("cannot load the journal");

        disk.listPaths().stream()
                .filter(path -> path.endsWith(JournalFiles.SEGMENT_SUFFIX))
                .forEach(path -> disk.flipBit(path, 0));
        disk.setCapacityBytes(Long.MAX_VALUE);
        group.waitUntilRedundant();

        assertThat(disk.listPaths()).noneMatch(path -> path.endsWith(".damaged"));
        group.hideFromVerifier(1);
        group.hideFromVerifier(2);
        group.verifyLog(1);
    }

    private interface ResultInterceptor {
        Object replaceResult(String methodName, Object result) throws IOException;
    }

    private static <T> T interceptResults(Class<T> type, T target, ResultInterceptor interceptor) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (proxy, method, arguments) ->
                        interceptor.replaceResult(method.getName(), method.invoke(target, arguments))));
    }
}
