package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.AdminService;
import io.beacon.partition.PartitionSettings;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.JournalFenceDecoder;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Requires that every pair trades, and keeps its owner, while a set of faults persists. */
final class LivenessCheck {
    private static final Logger LOG = LoggerFactory.getLogger(LivenessCheck.class);
    private static final ApiKeys.Identity IDENTITY = new ApiKeys.Identity(499, 499, false);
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

        /** Returns whether some partition reaches the gateways, a journal quorum and a majority of the coordinators. */
        boolean canServePair(Catalog catalog, PairDefinition pair) {
            return catalog.getMembers(Role.PARTITION).stream()
                    .anyMatch(partition -> reachesMajority(partition, catalog.getMembers(Role.GATEWAY))
                            && reachesMajority(partition, catalog.getJournalGroup(pair.journalGroup()))
                            && reachesMajority(partition, catalog.getMembers(Role.COORDINATOR)));
        }

        private boolean reachesMajority(Member member, List<Member> peers) {
            return 2
                            * peers.stream()
                                    .filter(peer -> canSend(member, peer) && canSend(peer, member))
                                    .count()
                    > peers.size();
        }

        private boolean canSend(Member sender, Member receiver) {
            return !pausedMembers.contains(sender)
                    && !slowMembers.contains(sender)
                    && !(firstSide.contains(sender) && secondSide.contains(receiver));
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
    private final Trader trader;
    private long lastClientOrderId;
    private long fenceCount;

    /** Waits for a ready cluster, and logs a trader in. */
    LivenessCheck(Simulation simulation) {
        this.simulation = simulation;
        cluster = simulation.cluster;
        simulation.waitUntilReady();
        trader = simulation.workload.startReservedTrader(IDENTITY);
        simulation.waitUntil("the login of the liveness check", () -> trader.canSend() ? null : "it is pending");
        cluster.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) == JournalFenceDecoder.TEMPLATE_ID
                    && sender.getHost().getName().startsWith(Role.PARTITION.getLabel())) {
                fenceCount++;
            }
        });
    }

    /** Draws faults that leave every pair a partition that can serve it. All gateways are on one side, and feeds on none. */
    Faults drawFaults() {
        simulation.waitUntilReady();
        List<PairDefinition> pairs = Objects.requireNonNull(cluster.callAdmin(AdminService::getCatalog))
                .pairs();
        while (true) {
            List<List<Member>> groups =
                    List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
            groups.get(simulation.choices.drawInt(0, 2)).addAll(cluster.catalog.getMembers(Role.GATEWAY));
            for (Member member : cluster.catalog.members()) {
                if (member.role() != Role.GATEWAY && member.role() != Role.FEED) {
                    groups.get(simulation.choices.drawPercent(10) ? 3 : simulation.choices.drawInt(0, 2))
                            .add(member);
                }
            }
            Faults faults = new Faults(
                    groups.get(0),
                    groups.get(1),
                    simulation.choices.drawPercent(40),
                    groups.get(3),
                    cluster.catalog.members().stream()
                            .filter(member -> simulation.choices.drawPercent(10))
                            .toList());
            if (pairs.stream().allMatch(pair -> faults.canServePair(cluster.catalog, pair))) {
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
        while (cluster.world.getMonotonicNanos() - lastFenceNanos < STABILITY_NANOS) {
            long previousFenceCount = fenceCount;
            maxWaitNanos = Math.max(maxWaitNanos, measureAckNanos(faults));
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
     * A slow node must leave the plan's smallest limits the capacity for the load: a partition may match one unit of work
     * per round, and retain outcomes for less than a slow feed or replica needs to deliver them.
     */
    private long drawRoundDelayNanos(Member member) {
        PartitionSettings settings = cluster.plan.partition();
        long maxDelayMillis =
                switch (member.role()) {
                    case PARTITION -> settings.roundWorkUnits();
                    case JOURNAL, FEED ->
                        Math.max(
                                1, Math.min(settings.outcomeRetentionMillis(), settings.maxRetainedOutcomeCount()) / 4);
                    default -> Integer.MAX_VALUE;
                };
        return Math.min(simulation.choices.drawNanos(MILLISECOND, MAX_ROUND_DELAY_NANOS), maxDelayMillis * MILLISECOND);
    }

    /** Returns how many promises the partitions have requested. */
    long getFenceCount() {
        return fenceCount;
    }

    /** An earlier fault may still restart a replica. It stays a learner until it reaches both peers, so its group may lack a quorum. */
    private void repairGroupsWithLearner() {
        for (int group = 0; group < cluster.catalog.getJournalGroupCount(); group++) {
            List<Member> replicas = cluster.catalog.getJournalGroup(group);
            if (replicas.stream()
                    .anyMatch(replica -> !cluster.getProcess(replica).isPaused() && !cluster.isJournalReady(replica))) {
                for (Member replica : replicas) {
                    cluster.getProcess(replica).resume();
                    replicas.forEach(peer -> cluster.world.getNetwork().heal(replica.host(), peer.host()));
                }
            }
        }
    }

    /** Cancels an unknown order on each pair, which is sequenced in any trading status and changes no book. */
    private long measureAckNanos(Faults faults) {
        long startNanos = cluster.world.getMonotonicNanos();
        for (int pairId : simulation.workload.getPairIds()) {
            long previousAckCount = trader.getAckCount();
            simulation.waitUntil("an ack of pair " + pairId + " under " + faults, 50 * MILLISECOND, () -> {
                if (trader.getAckCount() > previousAckCount) {
                    return null;
                }
                repairGroupsWithLearner();
                if (trader.canSend() && trader.getAckCount() + trader.getRefusalCount() == lastClientOrderId) {
                    trader.sendCommand(new Trader.Command(
                            pairId,
                            EntryType.CANCEL,
                            Side.NONE,
                            OrderType.NONE,
                            SelfTradePrevention.CANCEL_TAKER,
                            ++lastClientOrderId,
                            0,
                            0,
                            0));
                }
                return String.valueOf(simulation.findClusterProblem());
            });
        }
        return cluster.world.getMonotonicNanos() - startNanos;
    }
}
