package io.beacon.simulatedruntime;

import io.beacon.runtime.disk.BootRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A machine with one disk, one wall clock and any number of processes. */
public final class SimulatedHost {
    /** 2026-01-01T00:00:00Z. */
    private static final long START_EPOCH_NANOS = 1_767_225_600_000_000_000L;

    /** The hosts to which nothing from this host is delivered. Never iterated. */
    final Set<SimulatedHost> cutDestinations = new HashSet<>();

    /** The latency that data from this host has in addition to the network's. Never iterated. */
    final Map<SimulatedHost, Long> delayNanosByDestination = new HashMap<>();

    /** The probability that a packet from this host is lost. Never iterated. */
    final Map<SimulatedHost, Double> lossProbabilityByDestination = new HashMap<>();

    private final SimulatedWorld world;
    private final String name;
    private final SimulatedDisk disk;
    private final List<SimulatedProcess> processes = new ArrayList<>();
    private final BootRecord bootRecord = new BootRecord() {
        private byte[] storedContent = new byte[0];

        @Override
        public byte[] readContent() {
            return storedContent;
        }

        @Override
        public void writeContent(byte[] content) {
            storedContent = content;
        }
    };

    private long clockSkewNanos;
    private long heapLimitBytes = 4L << 30;
    private long directMemoryLimitBytes = 16L << 30;
    private boolean powered = true;

    SimulatedHost(SimulatedWorld world, String name) {
        this.world = world;
        this.name = name;
        disk = new SimulatedDisk(world.random.split());
    }

    public String getName() {
        return name;
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    public BootRecord getBootRecord() {
        return bootRecord;
    }

    /** Steps the wall clock to skewNanos ahead of true time. The monotonic clock is unaffected. */
    public void setClockSkewNanos(long skewNanos) {
        clockSkewNanos = skewNanos;
    }

    /**
     * Stops every process without closing its connections, and loses a random subset of the unsynced sectors and
     * directory operations. The host answers nothing until a process is started on it.
     */
    public void losePower() {
        powered = false;
        for (SimulatedProcess process : List.copyOf(processes)) {
            process.kill();
        }
        disk.loseUnsyncedData();
        bootRecord.writeContent(new byte[0]);
    }

    /**
     * Calls {@link #losePower} in the middle of a task: after skippedOperationCount more disk writes, syncs and
     * directory operations, and before the next one.
     */
    public void losePowerDuringDiskOperation(int skippedOperationCount) {
        disk.runBeforeOperation(skippedOperationCount, this::losePower);
    }

    /** Applies to each process that starts later. */
    public void setDirectMemoryLimitBytes(long limitBytes) {
        directMemoryLimitBytes = limitBytes;
    }

    public void setHeapLimitBytes(long limitBytes) {
        heapLimitBytes = limitBytes;
    }

    long getHeapLimitBytes() {
        return heapLimitBytes;
    }

    long getDirectMemoryLimitBytes() {
        return directMemoryLimitBytes;
    }

    public boolean isPowered() {
        return powered;
    }

    public long getEpochNanos() {
        return START_EPOCH_NANOS + (world.getMonotonicNanos() - EventQueue.START_NANOS) + clockSkewNanos;
    }

    SimulatedProcess createProcess() {
        powered = true;
        SimulatedProcess process = new SimulatedProcess(world, this);
        processes.add(process);
        return process;
    }

    void removeProcess(SimulatedProcess process) {
        processes.remove(process);
    }
}
