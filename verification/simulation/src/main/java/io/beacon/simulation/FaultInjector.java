package io.beacon.simulation;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.runtime.Environment;
import io.beacon.simulatedruntime.SimulatedNetwork;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts faults, and ends each one after its duration or when all faults stop. */
final class FaultInjector {
    private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);
    private static final long SUPERVISOR_INTERVAL_NANOS = 100 * Choices.MILLISECOND;

    private final SimulatedCluster cluster;
    private final SimulatedWorld world;
    private final SimulatedNetwork network;
    private final Choices choices;
    private final Map<Long, Runnable> pendingRepairs = new TreeMap<>();
    private final Set<Member> stoppedMembers = new HashSet<>();
    private long repairCount;
    private boolean stopped;

    FaultInjector(SimulatedCluster cluster, Choices choices) {
        this.cluster = cluster;
        this.choices = choices;
        world = cluster.world;
        network = world.getNetwork();
    }

    /** Restarts members that stop by themselves: after a sync error, or in the middle of a disk operation. */
    void superviseMembers() {
        for (Member member : cluster.getCurrentCatalog().members()) {
            if (!stoppedMembers.contains(member)) {
                cluster.startMember(member);
            }
        }
        world.schedule(SUPERVISOR_INTERVAL_NANOS, this::superviseMembers);
    }

    boolean isStopped() {
        return stopped;
    }

    /** Ends every fault now. */
    void stopFaults() {
        LOG.info("stopping all faults");
        stopped = true;
        cluster.catalog.members().forEach(member -> cluster.getDisk(member).cancelPendingFaults());
        List.copyOf(pendingRepairs.keySet()).forEach(this::runRepair);
    }

    /** Ranges from less than a round trip to more than the transport's silence timeout. */
    long drawDurationNanos() {
        return choices.drawPercent(25)
                ? choices.drawNanos(200 * Choices.MICROSECOND, 50 * Choices.MILLISECOND)
                : choices.drawNanos(50 * Choices.MILLISECOND, 4 * Choices.SECOND);
    }

    /** Runs action after delayNanos, unless the faults have stopped by then. */
    void scheduleAction(long delayNanos, Runnable action) {
        world.schedule(delayNanos, () -> {
            if (!stopped) {
                action.run();
            }
        });
    }

    void scheduleRepair(long delayNanos, Runnable repair) {
        long repairId = ++repairCount;
        pendingRepairs.put(repairId, repair);
        world.schedule(delayNanos, () -> runRepair(repairId));
    }

    void injectFault(Member member, NodeFault fault, long durationNanos) {
        injectFault(member, fault, durationNanos, cluster.catalog.members());
    }

    /** A cut or reset affects only the traffic between member and peers. */
    void injectFault(Member member, NodeFault fault, long durationNanos, List<Member> peers) {
        LOG.info(
                "fault: {} {}, durationMicros={}, peers={}",
                fault,
                member.getName(),
                durationNanos / Choices.MICROSECOND,
                peers.equals(cluster.catalog.members())
                        ? "all"
                        : peers.stream().map(Member::getName).toList());
        SimulatedProcess process = cluster.getProcess(member);
        switch (fault) {
            case KILL, POWER_LOSS -> {
                if (fault == NodeFault.POWER_LOSS) {
                    process.getHost().losePower();
                }
                process.kill();
                stoppedMembers.add(member);
                scheduleRepair(durationNanos, () -> {
                    stoppedMembers.remove(member);
                    cluster.startMember(member);
                });
            }
            case PAUSE -> {
                process.pause();
                scheduleRepair(durationNanos, process::resume);
            }
            case CUT, CUT_OUTGOING, CUT_INCOMING -> cutNetwork(member, fault, durationNanos, peers);
            case RESET -> {
                for (Member peer : peers) {
                    network.resetConnections(member.host(), peer.host(), Math.min(durationNanos, Choices.SECOND));
                }
            }
        }
    }

    /** Replays trace from offsetNanos. The seed chooses the recorded core of each thread. */
    void replayStalls(Member member, StallTrace trace, long offsetNanos, long durationNanos) {
        LOG.info(
                "fault: stalls {} {}, durationMicros={}", trace, member.getName(), durationNanos / Choices.MICROSECOND);
        StallReplay replay = new StallReplay(
                cluster, member, trace, offsetNanos, world.getRandom().nextInt(trace.coreCount));
        scheduleRepair(durationNanos, replay::stopReplay);
    }

    private void cutNetwork(Member member, NodeFault fault, long durationNanos, List<Member> peers) {
        for (Member peer : peers) {
            if (!peer.equals(member) && fault != NodeFault.CUT_INCOMING) {
                network.cutOneWay(member.host(), peer.host());
            }
            if (!peer.equals(member) && fault != NodeFault.CUT_OUTGOING) {
                network.cutOneWay(peer.host(), member.host());
            }
        }
        // A leader that still reaches the store stays the leader while it cannot reach the nodes.
        Environment environment = cluster.getProcess(member).getEnvironment();
        if (member.role() == Role.COORDINATOR && choices.drawPercent(50)) {
            cluster.ensemble.setConnected(environment, false);
        }
        scheduleRepair(durationNanos, () -> {
            LOG.info("healing {}", member.getName());
            cluster.ensemble.setConnected(environment, true);
            peers.forEach(peer -> network.heal(member.host(), peer.host()));
        });
    }

    private void runRepair(long repairId) {
        Runnable repair = pendingRepairs.remove(repairId);
        if (repair != null) {
            repair.run();
        }
    }
}
