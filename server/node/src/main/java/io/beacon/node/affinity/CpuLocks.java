package io.beacon.node.affinity;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.LinkOption;
import java.util.BitSet;

/** Reserves CPUs among the processes of a machine, with a lock on one byte of an empty file each. A lock ends with its process. */
final class CpuLocks implements AutoCloseable {
    private final FileChannel channel;

    CpuLocks(Path file) throws IOException {
        channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS);
    }

    /** Returns null if cpu is reserved, or if another process is just testing that. */
    @Nullable FileLock tryReserveCpu(int cpu) throws IOException {
        return tryLock(cpu, 1, false);
    }

    /** Returns those of cpus that no process has reserved. */
    BitSet findSharedCpus(BitSet cpus) throws IOException {
        BitSet sharedCpus = (BitSet) cpus.clone();
        if (isAnyReserved(0, cpus.size())) {
            for (int cpu = cpus.nextSetBit(0); cpu >= 0; cpu = cpus.nextSetBit(cpu + 1)) {
                sharedCpus.set(cpu, !isAnyReserved(cpu, 1));
            }
        }
        return sharedCpus;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private boolean isAnyReserved(int firstCpu, int cpuCount) throws IOException {
        try (FileLock lock = tryLock(firstCpu, cpuCount, true)) {
            return lock == null;
        }
    }

    private @Nullable FileLock tryLock(int firstCpu, int cpuCount, boolean shared) throws IOException {
        try {
            return channel.tryLock(firstCpu, cpuCount, shared);
        } catch (OverlappingFileLockException heldByThisProcess) {
            return null;
        }
    }
}
