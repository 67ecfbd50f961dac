package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.AdminService;
import io.beacon.partition.PartitionSettings;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.JournalFenceDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
    private long fenceCount;

    /** Waits for a ready cluster, and logs the probes in. */
    LivenessCheck(Simulation simulation) {
        this.simulation = simulation;
        cluster = simulation.cluster;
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
            }
        });
    }

    /** Draws faults that leave every pair a partition that can serve it. */
    Faults drawFaults() {
        // The delays leave capacity only for the base load.
        simulation.waitUntil("the end of all surges", () -> simulation.workload.isSurging() ? "one continues" : null);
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

        faults.slowMembers()
                .forEach(member -> cluster.getProcess(member).setRoundDelayNanos(drawRoundDelayNanos(member)));
        long maxWaitNanos = 0;
        long startNanos = cluster.world.getMonotonicNanos();
        long lastFenceNanos = startNanos;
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
            if (lastFenceNanos - startNanos > maxWaitNanos + SETTLING_NANOS + STABILITY_NANOS) {
                throw new Violation("takeovers continue under " + faults);
            }
        }

        cluster.world.getNetwork().healAll();
        faults.pausedMembers().forEach(member -> cluster.getProcess(member).resume());
        faults.slowMembers().forEach(member -> cluster.getProcess(member).setRoundDelayNanos(0));
        return maxWaitNanos;
    }

    /**
     * Limits the delay only where the load would exceed the plan's capacity. A partition matches roundWorkUnits per round. A pair
     * commits at most maxUnappliedEntryCount entries in two rounds of its owner, or of a replica.
     */
    private long drawRoundDelayNanos(Member member) {
        PartitionSettings settings = cluster.plan.partition();
        long commandsPerSecond =
                simulation.workload.getBaseCommandsPerSecond() + 2 * SECOND * probes.size() / PROBE_INTERVAL_NANOS;
        long commitDelayMillis = settings.maxUnappliedEntryCount() * 1000L / (2 * commandsPerSecond);
        long maxDelayMillis =
                switch (member.role()) {
                    case PARTITION -> Math.min(settings.roundWorkUnits(), commitDelayMillis);
                    case JOURNAL -> commitDelayMillis;
                    default -> Integer.MAX_VALUE;
                };
        return Math.min(simulation.choices.drawNanos(MILLISECOND, MAX_ROUND_DELAY_NANOS), maxDelayMillis * MILLISECOND);
    }

    /** Returns how many promises the partitions have requested. */
    long getFenceCount() {
        return fenceCount;
    }

    private long measureAckNanos(Faults faults, Requirements requirements) {
        long startNanos = cluster.world.getMonotonicNanos();
        probes.forEach(Probe::startRound);
        simulation.waitUntil("acks under " + faults, () -> {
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
        });
        return cluster.world.getMonotonicNanos() - startNanos;
    }
}
