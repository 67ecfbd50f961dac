package io.beacon.simulatedruntime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.beacon.runtime.Worker;
import io.beacon.runtime.disk.Disk;
import io.beacon.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest {
    private static final int SECTOR_LENGTH = 512;
    private static final int SEED_COUNT = 200;

    private final List<String> calls = new ArrayList<>();
    private SimulatedWorld world;
    private SimulatedHost host;
    private Disk disk;

    @BeforeEach
    void createDefaultWorld() throws IOException {
        createWorld(1);
    }

    @Test
    void shouldKeepAnySubsetOfUnsyncedSectorsAtPowerLoss() throws IOException {
        Set<String> results = new HashSet<>();
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            createWorld(seed);
            writeSectors("bb");
            host.losePower();
            results.add(readSectors());
        }
        assertThat(results).containsExactlyInAnyOrder("aaa", "baa", "aba", "bba");
    }

    @Test
    void shouldKeepOnlySyncedDirectoryOperationsForCertain() throws IOException {
        Set<List<String>> results = new HashSet<>();
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            createWorld(seed);
            disk.renameFile("log/data", "log/renamed");
            disk.openFile("log/new").sync();
            disk.syncDirectory("");
            host.losePower();
            results.add(disk.listFiles("log"));
        }
        assertThat(results)
                .containsExactlyInAnyOrder(
                        List.of("data"), List.of("renamed"), List.of("data", "new"), List.of("new", "renamed"));
    }

    @Test
    void shouldLosePowerBetweenWriteAndSync() throws IOException {
        Set<String> results = new HashSet<>();
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            createWorld(seed);
            host.losePowerDuringDiskOperation(2);
            SimulatedProcess process = startWriteAndSync();
            world.runFor(SECONDS.toNanos(1));
            assertThat(process.isAlive()).isFalse();
            results.add(readSectors());
        }
        assertThat(results).containsExactlyInAnyOrder("aaa", "baa");
        assertThat(calls).containsOnly("written");
    }

    @Test
    void shouldKeepUnsyncedWritesWhenOnlyTheProcessDies() throws IOException {
        startWriteAndSync().killDuringDiskOperation(2);
        world.runFor(SECONDS.toNanos(1));
        assertThat(calls).containsExactly("written");
        assertThat(readSectors()).isEqualTo("baa");
    }

    @Test
    void shouldDelayCompletionBySyncLatency() {
        host.getDisk().setSyncLatencyNanos(SECONDS.toNanos(1), SECONDS.toNanos(1));
        startWriteAndSync();
        world.runFor(MILLISECONDS.toNanos(999));
        assertThat(calls).containsExactly("written");
        world.runFor(MILLISECONDS.toNanos(2));
        assertThat(calls).containsExactly("written", "completed");
    }

    @Test
    void shouldLoseDataOfFailedSyncDespiteRetry() throws IOException {
        DiskFile file = writeSectors("b");
        host.getDisk().failNextSync();
        assertThatIOException().isThrownBy(file::sync);
        file.sync();
        assertThat(readSectors()).isEqualTo("baa");
        host.losePower();
        assertThat(readSectors()).isEqualTo("aaa");
    }

    @Test
    void shouldAllowOverwriteButNotGrowthOnFullDisk() throws IOException {
        host.getDisk().setCapacityBytes(host.getDisk().getUsedBytes());
        writeSectors("bbb");
        assertThatIOException().isThrownBy(() -> writeSectors("cccc"));
        assertThat(disk.getFreeBytes()).isZero();
        assertThat(readSectors()).isEqualTo("bbb");
    }

    @Test
    void shouldRestoreImageAfterWritesBitFlipAndWipe() throws IOException {
        SimulatedDisk.Image image = host.getDisk().copyImage();
        writeSectors("b").sync();
        host.getDisk().flipBit("log/data", SECTOR_LENGTH);
        assertThat(Integer.bitCount(readSectors().charAt(1) ^ 'a')).isOne();
        host.getDisk().wipe();
        assertThat(host.getDisk().listPaths()).isEmpty();
        host.getDisk().restoreImage(image);
        host.losePower();
        assertThat(readSectors()).isEqualTo("aaa");
    }

    private void createWorld(long seed) throws IOException {
        world = new SimulatedWorld(seed);
        host = world.getHost("host");
        disk = host.getDisk().openDisk();
        writeSectors("aaa").sync();
        disk.syncDirectory("log");
    }

    /** The task's modifying operations are open, write and sync. */
    private SimulatedProcess startWriteAndSync() {
        return world.startProcess("host", environment -> {
            Worker.Task task = () -> {
                DiskFile file = environment.getDisk().openFile("log/data");
                file.write(ByteBuffer.wrap(new byte[] {'b'}), 0);
                calls.add("written");
                file.sync();
            };
            environment.createWorker("disk").submit(task, failure -> calls.add("completed"));
        });
    }

    /** Writes one sector per character, which is its first byte. */
    private DiskFile writeSectors(String firstBytes) throws IOException {
        ByteBuffer content = ByteBuffer.allocate(firstBytes.length() * SECTOR_LENGTH);
        for (int index = 0; index < firstBytes.length(); index++) {
            content.put(index * SECTOR_LENGTH, (byte) firstBytes.charAt(index));
        }
        DiskFile file = disk.openFile("log/data");
        file.write(content, 0);
        return file;
    }

    private String readSectors() throws IOException {
        ByteBuffer content = ByteBuffer.allocate(8 * SECTOR_LENGTH);
        int length = disk.openFile("log/data").read(content, 0);
        StringBuilder firstBytes = new StringBuilder();
        for (int offset = 0; offset < length; offset += SECTOR_LENGTH) {
            firstBytes.append((char) Byte.toUnsignedInt(content.get(offset)));
        }
        return firstBytes.toString();
    }
}
