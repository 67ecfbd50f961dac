package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.JournalFenceDecoder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Requires that every pair trades on each gateway that meets the {@link Requirements}, and keeps its owner, while faults persist. */
final class LivenessCheck {
    static final String RUN_EVENT = "fault: persistent cuts and pauses";
    static final String OVERLOAD_EVENT = "persistent delay ended early: the load exceeds the capacity";
    static final String LOST_QUORUM_EVENT = "persistent faults ended early: a restarted replica lacks a peer";

    private static final Logger LOG = LoggerFactory.getLogger(LivenessCheck.class);
    private static final long PROBE_INTERVAL_NANOS = 250 * MILLISECOND;
    private static final long SETTLING_NANOS = 4 * SECOND;
    private static final long STABILITY_NANOS = 4 * SECOND;
    private static final long MAX_ROUND_DELAY_NANOS = 60 * MILLISECOND;

    /** Only the links between the two sides are cut; with oneWay, only from the first to the second. */
    record Faults(
            List<Member> firstSide,
            List<Member> secondSide,
            boolean oneWay,
            List<Member> pausedMembers,
            List<Member> slowMembers) {
        Faults(List<Member> firstSide, List<Member> secondSide, List<Member> pausedMembers) {
            this(firstSide, secondSide, false, pausedMembers, List.of());
        }

        boolean areConnected(Member first, Member second) {
            return canSend(first, second) && canSend(second, first);
        }

        private boolean canSend(Member sender, Member receiver) {
            return !pausedMembers.contains(sender) && !(firstSide.contains(sender) && secondSide.contains(receiver));
        }

        @Override
        public String toString() {
            return "cut=" + listNames(firstSide) + (oneWay ? ">" : "|") + listNames(secondSide) + ", paused="
                    + listNames(pausedMembers) + ", slow=" + listNames(slowMembers);
        }

        private static List<String> listNames(List<Member> members) {
            return members.stream().map(Member::getName).toList();
        }
    }

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final Catalog catalog;
    private final List<Probe> probes = new ArrayList<>();
    private final CapacityMonitor capacity;
    private final Map<Member, Long> delayNanosByMember = new LinkedHashMap<>();
    private long fenceCount;
    private long lastFaultChangeNanos;

    /** Waits for a ready cluster, and lets each probe use its pair once, which needs the session registry. */
    LivenessCheck(Simulation simulation) {
        this.simulation = simulation;
        cluster = simulation.cluster;
        capacity = new CapacityMonitor(simulation);
        simulation.waitUntilReady();
        catalog = Objects.requireNonNull(cluster.callAdmin(AdminService::getCatalog));
        for (Member gateway : catalog.getMembers(Role.GATEWAY)) {
            simulation
                    .workload
                    .getPairIds()
                    .forEach(pairId -> probes.add(new Probe(simulation.workload, gateway, pairId)));
        }
        simulation.waitUntil("the first acks of the liveness check", () -> {
            probes.forEach(Probe::sendNextCommand);
            return probes.stream()
                    .filter(probe -> !probe.isRoundComplete())
                    .map(Probe::toString)
                    .findFirst()
                    .orElse(null);
        });
        cluster.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) == JournalFenceDecoder.TEMPLATE_ID
                    && sender.getHost().getName().startsWith(Role.PARTITION.getLabel())) {
                fenceCount++;
            }
        });
    }

    /** Draws faults that leave every pair a partition that can serve it. */
    Faults drawFaults() {
        simulation.waitUntilReady();
        while (true) {
            List<List<Member>> groups =
                    List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
            for (Member member : catalog.members()) {
                groups.get(simulation.choices.drawPercent(10) ? 3 : simulation.choices.drawInt(0, 2))
                        .add(member);
            }
            Faults faults = new Faults(
                    groups.get(0),
                    groups.get(1),
                    simulation.choices.drawPercent(40),
                    groups.get(3),
                    catalog.members().stream()
                            .filter(member -> simulation.choices.drawPercent(10))
                            .toList());
            if (new Requirements(simulation, catalog, faults).canServeAllPairs()) {
                return faults;
            }
        }
    }

    /** Applies faults, checks progress and stable ownership, and ends them. Returns the longest wait for an ack. */
    long verifyLiveness(Faults faults) {
        LOG.info("persistent faults: {}", faults);
        faults.firstSide().forEach(first -> faults.secondSide().forEach(second -> {
            cluster.world.getNetwork().cutOneWay(first.host(), second.host());
            if (!faults.oneWay()) {
                cluster.world.getNetwork().cutOneWay(second.host(), first.host());
            }
        }));
        faults.pausedMembers().forEach(member -> cluster.getProcess(member).pause());

        for (Member member : faults.slowMembers()) {
            long delayNanos = simulation.choices.drawNanos(MILLISECOND, MAX_ROUND_DELAY_NANOS);
            delayNanosByMember.put(member, delayNanos);
            LOG.info("slowing {}: delayNanos={}", member.getName(), delayNanos);
            cluster.getProcess(member).setRoundDelayNanos(delayNanos);
        }
        capacity.startInterval();
        long maxWaitNanos = 0;
        lastFaultChangeNanos = cluster.world.getMonotonicNanos();
        long lastFenceNanos = lastFaultChangeNanos;
        Requirements requirements = new Requirements(simulation, catalog, faults);
        while (cluster.world.getMonotonicNanos() - lastFenceNanos < STABILITY_NANOS) {
            if (!requirements.canServeAllPairs()) {
                simulation.coverage.countEvent(LOST_QUORUM_EVENT);
                break;
            }
            long previousFenceCount = fenceCount;
            maxWaitNanos = Math.max(maxWaitNanos, measureAckNanos(faults, requirements));
            cluster.world.runFor(PROBE_INTERVAL_NANOS);
            if (fenceCount != previousFenceCount) {
                lastFenceNanos = cluster.world.getMonotonicNanos();
            }
            if (lastFenceNanos - lastFaultChangeNanos > maxWaitNanos + SETTLING_NANOS + STABILITY_NANOS) {
                throw new Violation("takeovers continue under " + faults);
            }
        }

        cluster.world.getNetwork().healAll();
        faults.pausedMembers().forEach(member -> cluster.getProcess(member).resume());
        faults.slowMembers().forEach(member -> cluster.getProcess(member).setRoundDelayNanos(0));
        return maxWaitNanos;
    }

    private List<Member> listOverloadedMembers(Probe probe, Requirements requirements) {
        return delayNanosByMember.keySet().stream()
                .filter(member -> catalog.pairs().stream()
                        .filter(pair ->
                                pair.pairId() == probe.pairId || (!pair.isTradingPair() && probe.needsRegistry()))
                        .anyMatch(pair -> computeUtilization(member, pair.pairId(), requirements) > 1))
                .toList();
    }

    /** Returns 0 if the pair's commands do not wait for member. */
    private double computeUtilization(Member member, int pairId, Requirements requirements) {
        long delayNanos = delayNanosByMember.getOrDefault(member, 0L);
        if (member.role() == Role.PARTITION) {
            return capacity.isServingPair(member, pairId)
                    ? capacity.computePartitionUtilization(member, delayNanos)
                    : 0;
        }
        return requirements.limitsCommits(
                        member, pairId, peer -> delayNanosByMember.getOrDefault(peer, 0L) < delayNanos)
                ? capacity.computeCommitUtilization(pairId, delayNanos)
                : 0;
    }

    /** Call after a timeout. Each of waitingProbes must wait for a member whose load exceeds its capacity. */
    private void endOverloads(List<Probe> waitingProbes, Faults faults, Requirements requirements) {
        Set<Member> overloadedMembers = new LinkedHashSet<>();
        for (Probe probe : waitingProbes) {
            List<Member> members = listOverloadedMembers(probe, requirements);
            if (members.isEmpty()) {
                double maxUtilization = delayNanosByMember.keySet().stream()
                        .mapToDouble(member -> computeUtilization(member, probe.pairId, requirements))
                        .max()
                        .orElse(0);
                throw new Violation("timeout while waiting for acks under " + faults + ": maxUtilization="
                        + maxUtilization + ", " + probe + ", owner="
                        + requirements.getOwner(probe.pairId).getName()
                        + ", " + simulation.findClusterProblem());
            }
            overloadedMembers.addAll(members);
        }
        for (Member member : overloadedMembers) {
            LOG.info("ending the delay of {}: the load exceeds the capacity", member.getName());
            simulation.coverage.countEvent(OVERLOAD_EVENT);
            delayNanosByMember.remove(member);
            cluster.getProcess(member).setRoundDelayNanos(0);
        }
        lastFaultChangeNanos = cluster.world.getMonotonicNanos();
    }

    /** Returns how many promises the partitions have requested. */
    long getFenceCount() {
        return fenceCount;
    }

    private long measureAckNanos(Faults faults, Requirements requirements) {
        long startNanos = cluster.world.getMonotonicNanos();
        probes.forEach(Probe::startRound);
        List<Probe> waitingProbes = new ArrayList<>();
        Supplier<@Nullable String> findProblem = () -> {
            waitingProbes.clear();
            for (Probe probe : probes) {
                probe.sendNextCommand();
                if (!probe.isRoundComplete()
                        && requirements.canTrade(probe.gateway, probe.pairId)
                        && (!probe.needsRegistry() || requirements.canLogIn(probe.gateway))) {
                    if (probe.isResuming() && !requirements.canResume(probe.gateway, probe.pairId)) {
                        probe.restartWithNewKey();
                    }
                    waitingProbes.add(probe);
                }
            }
            return !waitingProbes.isEmpty() && requirements.canServeAllPairs() ? "a probe has no ack" : null;
        };
        LOG.info("waiting for acks");
        while (simulation.pollUntilTimeout(Simulation.POLL_INTERVAL_NANOS, findProblem) != null) {
            endOverloads(waitingProbes, faults, requirements);
        }
        return cluster.world.getMonotonicNanos() - startNanos;
    }
}
