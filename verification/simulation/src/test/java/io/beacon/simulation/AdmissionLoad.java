package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Sends orders through every gateway to pairs of one partition, and measures their results to within 1 ms. */
final class AdmissionLoad {
    /**
     * The times are to an ack or a refusal.
     *
     * @param goodput acks per millisecond while orders were sent
     */
    record Result(long refusalCount, double goodput, long p50Millis, long p99Millis, long maxMillis) {}

    /** One pair's sessions, one on each gateway. */
    final class Flow {
        private final Trader.Command order;
        private final List<Trader> traders = new ArrayList<>();
        private final List<ArrayDeque<Long>> pendingSendNanos = new ArrayList<>();
        private final List<Long> latenciesMillis = new ArrayList<>();
        private long retriedCount;
        private double pendingOrderCount;
        private long startAckCount;
        private long startRefusalCount;
        private long endAckCount;

        double ordersPerMillisecond;

        /** The share of the refused orders that is sent again at once. */
        double retryShare;

        private Flow(int pairId) {
            Trader.Command template = CommandFlow.UNFILLED_ORDER;
            order = new Trader.Command(
                    pairId,
                    template.type(),
                    template.side(),
                    template.orderType(),
                    template.selfTradePrevention(),
                    template.clientOrderId(),
                    template.price(),
                    template.quantity(),
                    0);
            for (Member gateway : run.cluster.catalog.getMembers(Role.GATEWAY)) {
                traders.add(new CommandFlow(run, gateway.index()).trader);
                pendingSendNanos.add(new ArrayDeque<>());
            }
        }

        /** The first gateways get the most orders. */
        void sendOrders(long orderCount) {
            for (long count = 0; count < orderCount; count++) {
                double fraction = random.nextDouble();
                sendOrdersToGateway((int) (traders.size() * fraction * fraction), 1);
            }
        }

        void sendOrdersToGateway(int gatewayIndex, long orderCount) {
            for (long count = 0; count < orderCount; count++) {
                pendingSendNanos.get(gatewayIndex).addLast(run.world.getMonotonicNanos());
                traders.get(gatewayIndex).sendCommand(order);
            }
        }

        Result getResult() {
            long[] sortedMillis =
                    latenciesMillis.stream().mapToLong(Long::longValue).sorted().toArray();
            int lastIndex = sortedMillis.length - 1;
            return new Result(
                    countRefusals() - startRefusalCount,
                    (double) (endAckCount - startAckCount) / measuredMillis,
                    sortedMillis[lastIndex / 2],
                    sortedMillis[lastIndex * 99 / 100],
                    sortedMillis[lastIndex]);
        }

        private void sendDueOrders() {
            pendingOrderCount += ordersPerMillisecond + retryShare * (countRefusals() - retriedCount);
            retriedCount = countRefusals();
            sendOrders((long) pendingOrderCount);
            pendingOrderCount %= 1;
        }

        private void recordResults() {
            for (int index = 0; index < traders.size(); index++) {
                ArrayDeque<Long> sendNanos = pendingSendNanos.get(index);
                while (sendNanos.size() > traders.get(index).session.getUnresolvedCount()) {
                    latenciesMillis.add((run.world.getMonotonicNanos() - sendNanos.removeFirst()) / MILLISECOND);
                }
            }
        }

        private long countAcks() {
            return traders.stream().mapToLong(Trader::getAckCount).sum();
        }

        private long countRefusals() {
            return traders.stream().mapToLong(Trader::getRefusalCount).sum();
        }
    }

    final ScriptedRun run;

    /** The flow of pair 1. */
    final Flow flow;

    private final Random random;
    private final List<Flow> flows = new ArrayList<>();
    private long measuredMillis;
    private long chargedAckCount;

    /** The source owns pairs 1 and 2 of journal group 0, and pair 3 of group 1. Its matcher does workUnitCount per round. */
    AdmissionLoad(long seed, int gatewayCount, int workUnitCount) {
        Catalog catalog = TestPlans.createPlanWithTwoGroups().catalog();
        List<Member> members = new ArrayList<>(catalog.members());
        for (int index = catalog.getMembers(Role.GATEWAY).size(); index < gatewayCount; index++) {
            members.add(new Member(Role.GATEWAY, index, "gateway-" + index, ClusterPlan.PORT, false));
        }
        List<PairDefinition> pairs = new ArrayList<>(catalog.pairs().subList(0, 2));
        pairs.add(PairDefinition.createDefault(2, "PAIR-2", 0, 0));
        pairs.add(PairDefinition.createDefault(3, "PAIR-3", 1, 0));
        run = new ScriptedRun(
                seed,
                TestPlans.createPlan(
                        catalog.withMembers(members).withPairs(pairs),
                        "partition: {slice_work_units: %d, round_work_units: %d, queue_chunk_shift: 9, "
                                        .formatted(Math.min(256, workUnitCount), workUnitCount)
                                + "checkpoint_entry_count: 100000000}"));
        var unused = run.cluster.callAdmin(admin -> admin.setPolicyEnabled(false));
        random = new Random(seed);
        flow = addFlow(1);
    }

    Flow addFlow(int pairId) {
        Flow added = new Flow(pairId);
        flows.add(added);
        // A session's first order on a pair waits for the session registry.
        added.traders.forEach(trader -> trader.sendCommand(added.order));
        run.world.runFor(50 * MILLISECOND);
        return added;
    }

    /** Makes each round of the source's event loop that has input take roundNanos, plus commandNanos for each ack since the last one. */
    void setLoopCost(long roundNanos, long commandNanos) {
        chargedAckCount = countAcks();
        run.cluster.getProcess(run.source).setCpuCost(frameCount -> {
            long commandCount = countAcks() - chargedAckCount;
            chargedAckCount += commandCount;
            return (frameCount == 0 ? 0 : roundNanos) + commandCount * commandNanos;
        });
    }

    /** Discards the measurements so far. */
    void startMeasurement() {
        measuredMillis = 0;
        for (Flow each : flows) {
            each.latenciesMillis.clear();
            each.startAckCount = each.countAcks();
            each.startRefusalCount = each.countRefusals();
        }
    }

    void sendFor(int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis++) {
            flows.forEach(Flow::sendDueOrders);
            runMillisecond();
        }
        measuredMillis += durationMillis;
        flows.forEach(each -> each.endAckCount = each.countAcks());
    }

    void waitForResults() {
        for (int elapsedMillis = 0; flows.stream().anyMatch(AdmissionLoad::hasPendingOrders); elapsedMillis++) {
            if (elapsedMillis == 10_000) {
                throw new AssertionError("an order has no result: elapsedMillis=" + elapsedMillis);
            }
            runMillisecond();
        }
    }

    private static boolean hasPendingOrders(Flow flow) {
        return !flow.pendingSendNanos.stream().allMatch(ArrayDeque::isEmpty);
    }

    private void runMillisecond() {
        run.world.runFor(MILLISECOND);
        flows.forEach(Flow::recordResults);
    }

    private long countAcks() {
        return flows.stream().mapToLong(Flow::countAcks).sum();
    }
}
