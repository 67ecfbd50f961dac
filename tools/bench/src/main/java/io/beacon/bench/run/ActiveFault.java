package io.beacon.bench.run;

import io.beacon.bench.fault.FaultControlFile;
import io.beacon.bench.scenario.Fault;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.launcher.LocalCluster;
import io.beacon.launcher.SignalSender;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** A fault's effect on one node, from its start until the node is restarted, continued or reconnected. */
final class ActiveFault {
    /** Below every failure timeout, so that a restricted node is slow but never silent. */
    private static final long CPU_PERIOD_NANOS = 10_000_000;

    private static final long POLL_INTERVAL_NANOS = 200_000;

    private final Fault fault;
    private final Fault.Action action;
    private final Member victim;
    private final BenchCluster cluster;
    private final SignalSender signals;
    private final ProcessHandle process;
    final CpuShare cpuShare;

    ActiveFault(Fault fault, Member victim, BenchCluster cluster, SignalSender signals) {
        this.fault = fault;
        // ZooKeeper has no fault hooks, so the cut of its zone pauses it.
        action = victim.role() == Role.ZOOKEEPER && fault.action.isNetworkCut() ? Fault.Action.PAUSE : fault.action;
        this.victim = victim;
        this.cluster = cluster;
        this.signals = signals;
        cpuShare = new CpuShare(fault.cpuFraction);
        process = ProcessHandle.of(cluster.getProcesses().getProcessId(victim))
                .orElseThrow(() -> new IllegalStateException(victim.getName() + " is not running on this machine"));
    }

    /** Returns as soon as the fault is in effect, because a migration's source may be waiting. */
    void startFault() {
        switch (action) {
            case KILL, RESTART -> process.destroyForcibly();
            case PAUSE, POWER_LOSS, RESTRICT_CPU -> signals.stopProcess(process);
            case PARTITION, PARTITION_INBOUND, PARTITION_OUTBOUND, SLOW_DISK, SLOW_LINK -> changeControlFile(1);
        }
    }

    /** Keeps the fault until isOver or an interrupt, which marks the end of the load, and then ends it. */
    void finishFault(BooleanSupplier isOver) {
        BooleanSupplier isEnding = () -> Thread.currentThread().isInterrupted() || isOver.getAsBoolean();
        switch (action) {
            case KILL, RESTART -> restartNode(isEnding);
            case POWER_LOSS -> {
                waitUntil(isEnding, 10 * POLL_INTERVAL_NANOS);
                process.destroyForcibly();
                restartNode(isEnding);
            }
            case PAUSE -> {
                waitUntil(isEnding, 10 * POLL_INTERVAL_NANOS);
                signals.continueProcess(process);
            }
            case PARTITION, PARTITION_INBOUND, PARTITION_OUTBOUND, SLOW_DISK, SLOW_LINK -> {
                waitUntil(isEnding, 10 * POLL_INTERVAL_NANOS);
                changeControlFile(-1);
            }
            case RESTRICT_CPU -> restrictCpu(isEnding);
        }
    }

    private void restartNode(BooleanSupplier isEnding) {
        LocalCluster processes = cluster.getProcesses();
        // LocalCluster would wait for the exit under its lock, and so delay other faults.
        waitUntil(
                () -> process.info().commandLine().isEmpty() && (cluster.isAttached() || !process.isAlive()),
                10 * POLL_INTERVAL_NANOS);
        processes.killMember(victim);
        if (action == Fault.Action.KILL) {
            if (fault.durationSeconds == null) {
                return;
            }
            waitUntil(isEnding, 10 * POLL_INTERVAL_NANOS);
        }
        // Copying files fails on an interrupted thread.
        boolean interrupted = Thread.interrupted();
        DiskImages.replaceDisk(cluster.getFile(), victim, fault.disk);
        processes.restartMember(victim);
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
    }

    /** Alternates SIGSTOP and SIGCONT, which needs no privilege. A late SIGSTOP lengthens the following stop. */
    private void restrictCpu(BooleanSupplier isEnding) {
        long measuredRunNanos = 0;
        while (true) {
            double fraction = cpuShare.getFraction();
            long stopNanos = Math.min(10 * CPU_PERIOD_NANOS, (long) (measuredRunNanos * (1 / fraction - 1)));
            long deadlineNanos = System.nanoTime() + stopNanos;
            waitUntil(() -> isEnding.getAsBoolean() || System.nanoTime() - deadlineNanos > 0, POLL_INTERVAL_NANOS);
            signals.continueProcess(process);
            if (isEnding.getAsBoolean()) {
                return;
            }
            long startNanos = System.nanoTime();
            LockSupport.parkNanos((long) (fraction * CPU_PERIOD_NANOS));
            signals.stopProcess(process);
            measuredRunNanos = System.nanoTime() - startNanos;
        }
    }

    /** Starts the fault with a sign of 1, and ends it with -1. */
    private void changeControlFile(int sign) {
        FaultControlFile control = cluster.getFaultControl();
        NetworkCut links = NetworkCut.createCut(fault, victim, cluster.getCatalog());
        int deltaMicros = sign * (int) Math.round(1000 * fault.addedMillis);
        switch (action) {
            case SLOW_DISK -> control.changeSyncDelay(victim, deltaMicros);
            case SLOW_LINK -> links.changeDelays(control, deltaMicros);
            default -> links.changeCutCounts(control, sign);
        }
    }

    private static void waitUntil(BooleanSupplier condition, long intervalNanos) {
        while (!condition.getAsBoolean()) {
            LockSupport.parkNanos(intervalNanos);
        }
    }
}
