package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.partition.memory.MemoryBudget;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import java.util.ArrayList;
import java.util.List;

/** PAIR_COUNT pairs on one of three partitions that have little direct memory. The migration policy is off. */
final class SmallPartitionFixture {
    static final int PAIR_COUNT = 16;
    static final int BURST_ORDER_COUNT = 500;
    static final long MEMORY_BYTES = 6 << 20;

    final ScriptedRun run = new ScriptedRun(1, createPlan());
    private int commandCount;

    SmallPartitionFixture() {
        for (Member partition : run.cluster.catalog.getMembers(Role.PARTITION)) {
            run.world.getHost(partition.host()).setDirectMemoryLimitBytes(MEMORY_BYTES);
            run.cluster.getProcess(partition).kill();
            run.cluster.startMember(partition);
        }
        run.world.runFor(3 * SECOND);
        run.simulation.waitUntilReady();
        run.cluster.callAdmin(admin -> admin.setPolicyEnabled(false));
    }

    /** Orders stop at the reserve. The cancels of new sessions pass until a quarter of it is left, and enlarge the session tables. */
    void useHalfOfTheReserve() {
        MemoryBudget budget = MemoryBudget.divideLimit(MEMORY_BYTES);
        for (int sessionId = 10_000; budget.computeMaxOrderCredits(sumPairBytes()) > 0; sessionId++) {
            Trader trader =
                    run.simulation.workload.startReservedTrader(new ApiKeys.Identity(sessionId, sessionId, false));
            assertThat(run.world.runUntil(trader::canSend, 2 * SECOND)).isTrue();
            for (int pairId = 2; pairId < PAIR_COUNT; pairId++) {
                trader.sendCommand(Trader.Command.createWithoutOrder(pairId, EntryType.CANCEL, Side.NONE, 1));
            }
            run.world.runFor(200 * MILLISECOND);
            trader.stopProcess(false);
        }
    }

    private long sumPairBytes() {
        return run.cluster.callAdmin(admin -> admin.getStatus().pairs().stream()
                .filter(pair -> pair.pairId() > 0)
                .mapToLong(pair -> pair.sizeBytes())
                .sum());
    }

    /** Returns the number of orders in the bursts that had no refusal. */
    int fillBook(int pairId) {
        int orderCount = 0;
        while (orderCount < 20_000 && trySendCommands(pairId, EntryType.NEW_ORDER, BURST_ORDER_COUNT)) {
            orderCount += BURST_ORDER_COUNT;
        }
        return orderCount;
    }

    /** Returns false if a command is refused. */
    boolean trySendCommands(int pairId, EntryType type, int count) {
        long refusalCount = run.trader.getRefusalCount();
        for (int index = 0; index < count; index++) {
            commandCount++;
            run.trader.sendCommand(new Trader.Command(
                    pairId,
                    type,
                    Side.SELL,
                    OrderType.GOOD_TILL_CANCELLED,
                    SelfTradePrevention.CANCEL_TAKER,
                    5_000_000 + commandCount,
                    1_000 + commandCount,
                    1,
                    0));
        }
        run.world.runFor(200 * MILLISECOND);
        return run.trader.getRefusalCount() == refusalCount;
    }

    private static ClusterPlan createPlan() {
        Catalog fixed = ClusterPlan.createFixed().catalog();
        List<PairDefinition> pairs = new ArrayList<>(fixed.pairs());
        for (int pairId = 2; pairId <= PAIR_COUNT; pairId++) {
            pairs.add(PairDefinition.createDefault(pairId, "PAIR-" + pairId, 0, 0));
        }
        return TestPlans.createPlan(new Catalog(0, fixed.members(), pairs, 1, List.of(), List.of()), "{}");
    }
}
