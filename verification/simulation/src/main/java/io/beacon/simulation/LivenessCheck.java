package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.AdminService;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.JournalFenceDecoder;
import io.beacon.protocol.codec.MigrationPhase;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Requires that every pair trades on each gateway that meets the {@link Requirements}, and keeps its owner, while faults persist. */
final class LivenessCheck {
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
    private final Set<Integer> unconfirmedReturnPairIds = new HashSet<>();
    private long fenceCount;
    private boolean lastFenceFollowsReturn;
    private long lastFaultChangeNanos;

    /** Waits for a ready cluster, and logs the probes in. */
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
        simulation.waitUntil("the logins of the liveness check", () -> probes.stream()
                .filter(probe -> !probe.isLoggedIn())
                .map(Probe::toString)
                .findFirst()
                .orElse(null));
        cluster.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) == JournalFenceDecoder.TEMPLATE_ID
                    && sender.getHost().getName().startsWith(Role.PARTITION.getLabel())) {
                fenceCount++;
                lastFenceFollowsReturn = unconfirmedReturnPairIds.contains(
                        Messages.wrapMessage(new JournalFenceDecoder(), buffer, offset)
                                .pairId());
            }
        });
        cluster.addMigrationObserver(this::recordMigrationPhase);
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
                simulation.coverage.countEvent("persistent faults ended early: a restarted replica lacks a peer");
                break;
            }
            long previousFenceCount = fenceCount;
            maxWaitNanos = Math.max(maxWaitNanos, measureAckNanos(faults, requirements));
            cluster.world.runFor(PROBE_INTERVAL_NANOS);
            if (fenceCount != previousFenceCount) {
                lastFenceNanos = cluster.world.getMonotonicNanos();
            }
            if (lastFenceNanos - lastFaultChangeNanos > maxWaitNanos + SETTLING_NANOS + STABILITY_NANOS
                    && !tryEndRepeatedReturns()) {
                throw new Violation("takeovers continue under " + faults);
            }
        }

        cluster.world.getNetwork().healAll();
        faults.pausedMembers().forEach(member -> cluster.getProcess(member).resume());
        faults.slowMembers().forEach(member -> cluster.getProcess(member).setRoundDelayNanos(0));
        return maxWaitNanos;
    }

    /** Ends the delay of each slow member that meets the condition. Returns whether there was one. */
    private boolean tryEndDelays(String cause, Predicate<Member> condition) {
        List<Member> members =
                delayNanosByMember.keySet().stream().filter(condition).toList();
        for (Member member : members) {
            LOG.info("ending the delay of {}: {}", member.getName(), cause);
            simulation.coverage.countEvent("persistent delay ended early: " + cause);
            delayNanosByMember.remove(member);
            cluster.getProcess(member).setRoundDelayNanos(0);
            lastFaultChangeNanos = cluster.world.getMonotonicNanos();
        }
        return !members.isEmpty();
    }

    private double computeUtilization(Member member, Requirements requirements) {
        long delayNanos = delayNanosByMember.getOrDefault(member, 0L);
        if (member.role() == Role.PARTITION) {
            return capacity.computePartitionUtilization(member, delayNanos);
        }
        return catalog.pairs().stream()
                .filter(pair -> requirements.limitsCommits(
                        member, pair.pairId(), peer -> delayNanosByMember.getOrDefault(peer, 0L) < delayNanos))
                .mapToDouble(pair -> capacity.computeCommitUtilization(pair.pairId(), delayNanos))
                .max()
                .orElse(0);
    }

    /**
     * After a timeout, an overloaded member loses its delay. One with a utilization above 0.5 keeps it and gets a second timeout,
     * because its service time alone exceeds half of the first.
     */
    private void waitForAcks(Faults faults, Requirements requirements, Supplier<@Nullable String> findProblem) {
        LOG.info("waiting for acks");
        boolean extended = false;
        String problem;
        while ((problem = simulation.pollUntilTimeout(Simulation.POLL_INTERVAL_NANOS, findProblem)) != null) {
            double maxUtilization = delayNanosByMember.keySet().stream()
                    .mapToDouble(member -> computeUtilization(member, requirements))
                    .max()
                    .orElse(0);
            if (tryEndDelays("the load exceeds the capacity", member -> computeUtilization(member, requirements) > 1)) {
                continue;
            }
            if (extended || maxUtilization <= 0.5) {
                throw new Violation("timeout while waiting for acks under " + faults + ": maxUtilization="
                        + maxUtilization + ", " + problem);
            }
            simulation.coverage.countEvent("persistent delay: second timeout at a utilization above 0.5");
            extended = true;
        }
    }

    /** A known issue; see journal/bug-repeated-return-with-a-slow-quorum.md. */
    private boolean tryEndRepeatedReturns() {
        return tryEndDelays(
                "returns repeat with a slow replica",
                member -> member.role() == Role.JOURNAL && lastFenceFollowsReturn);
    }

    private void recordMigrationPhase(int pairId, MigrationPhase phase, int sourceId, int targetId) {
        PairDefinition pair = catalog.findPair(pairId);
        if (phase == MigrationPhase.CUTOVER && pair != null && targetId == pair.homePartitionId()) {
            unconfirmedReturnPairIds.add(pairId);
        } else if (phase != MigrationPhase.ABORTED) {
            unconfirmedReturnPairIds.remove(pairId);
        }
    }

    /** Returns how many promises the partitions have requested. */
    long getFenceCount() {
        return fenceCount;
    }

    private long measureAckNanos(Faults faults, Requirements requirements) {
        long startNanos = cluster.world.getMonotonicNanos();
        probes.forEach(Probe::startRound);
        Supplier<@Nullable String> findProblem = () -> {
            String problem = null;
            for (Probe probe : probes) {
                probe.sendNextCommand();
                if (!probe.isRoundComplete()
                        && requirements.canTrade(probe.gateway, probe.pairId)
                        && (probe.isLoggedIn() || requirements.canLogIn(probe.gateway))) {
                    if (probe.isResuming() && !requirements.canResume(probe.gateway, probe.pairId)) {
                        probe.restartWithNewKey();
                    }
                    problem = probe + ", owner="
                            + requirements.getOwner(probe.pairId).getName();
                }
            }
            return problem != null && requirements.canServeAllPairs()
                    ? problem + ", " + simulation.findClusterProblem()
                    : null;
        };
        waitForAcks(faults, requirements, findProblem);
        return cluster.world.getMonotonicNanos() - startNanos;
    }
}
