package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The order credits and the restart of a partition without free pages. */
class OrderCreditTest {
    private static final int PAIR_COUNT = 16;
    private static final int BURST_ORDER_COUNT = 500;

    private final ScriptedRun run = new ScriptedRun(1, createPlan());
    private int commandCount;

    @BeforeEach
    void limitMemory() {
        for (Member partition : run.cluster.catalog.getMembers(Role.PARTITION)) {
            run.world.getHost(partition.host()).setDirectMemoryLimitBytes(6 << 20);
            run.cluster.getProcess(partition).kill();
            run.cluster.startMember(partition);
        }
        run.world.runFor(3 * SECOND);
        run.simulation.waitUntilReady();
        run.cluster.callAdmin(admin -> admin.setPolicyEnabled(false));
    }

    @Test
    void shouldServeEveryPairAfterARestart() {
        Member owner = run.cluster.findOwner(PAIR_ID);
        for (Member partition : run.cluster.catalog.getMembers(Role.PARTITION)) {
            if (!partition.equals(owner)) {
                run.cluster.getProcess(partition).pause();
            }
        }
        run.world.runFor(3 * SECOND);
        for (int pairId = 1; pairId <= PAIR_COUNT; pairId++) {
            fillBook(pairId);
        }

        run.cluster.getProcess(owner).kill();
        run.cluster.startMember(owner);
        run.world.runFor(20 * SECOND);

        for (int pairId = 1; pairId <= PAIR_COUNT; pairId++) {
            assertThat(run.cluster.findOwner(pairId)).as("pairId=%d", pairId).isEqualTo(owner);
        }
    }

    @Test
    void shouldAcceptOrdersThatReuseTheRecordsOfAnEmptiedBook() {
        Member owner = run.cluster.findOwner(PAIR_ID);
        int firstOrderCount = fillBook(PAIR_ID);
        for (int pairId = 2; pairId < PAIR_COUNT; pairId++) {
            fillBook(pairId);
        }
        useHalfOfTheReserve();
        assertThat(trySendCommands(PAIR_COUNT, EntryType.NEW_ORDER, 1))
                .as("an order that needs a new page")
                .isFalse();

        assertThat(trySendCommands(PAIR_ID, EntryType.MASS_CANCEL, 1)).isTrue();
        run.world.runFor(SECOND);

        assertThat(fillBook(PAIR_ID)).isBetween(BURST_ORDER_COUNT, firstOrderCount);
        assertThat(run.cluster.findOwner(PAIR_ID)).isEqualTo(owner);
    }

    @Test
    void shouldAcceptAnOrderOnASmallBookThatRetainsItsEmptyLevels() {
        assertThat(trySendCommands(PAIR_ID, EntryType.NEW_ORDER, 150)).isTrue();
        assertThat(trySendCommands(PAIR_ID, EntryType.MASS_CANCEL, 1)).isTrue();
        for (int pairId = 2; pairId <= PAIR_COUNT; pairId++) {
            fillBook(pairId);
        }

        useHalfOfTheReserve();
        assertThat(trySendCommands(PAIR_ID, EntryType.NEW_ORDER, 1)).isTrue();
    }

    @Test
    void shouldAcceptAnOrderOnABookWithoutPagesOnceThePolicyHasMovedAPair() {
        for (int pairId = 1; pairId < PAIR_COUNT; pairId++) {
            fillBook(pairId);
        }
        useHalfOfTheReserve();
        assertThat(trySendCommands(PAIR_COUNT, EntryType.NEW_ORDER, 1)).isFalse();

        run.cluster.callAdmin(admin -> admin.setPolicyEnabled(true));
        run.world.runFor(20 * SECOND);

        assertThat(trySendCommands(PAIR_COUNT, EntryType.NEW_ORDER, 1)).isTrue();
    }

    @Test
    void shouldRefuseAMigrationIntoTheTargetsReserve() {
        long limitBytes = 3 << 20;
        run.world.getHost(run.target.host()).setDirectMemoryLimitBytes(limitBytes);
        run.injectFault(run.target, NodeFault.KILL, SECOND);
        run.world.runFor(3 * SECOND);
        long migratedBytes = 0;

        for (int pairId = 1; pairId <= PAIR_COUNT; pairId++) {
            // The last book fits in the free memory, but only with a part of the reserve.
            assertThat(trySendCommands(pairId, EntryType.NEW_ORDER, pairId < PAIR_COUNT ? 400 : 200))
                    .isTrue();
            migratedBytes += migrateToTarget(pairId);
        }

        long maxBytes = MemoryBudget.divideLimit(limitBytes).computeReserveLimitBytes(0, 0);
        assertThat(migratedBytes).isBetween(maxBytes * 9 / 10, maxBytes);
    }

    /** Orders stop at the reserve. The cancels of new sessions cannot be refused, and enlarge the session tables. */
    private void useHalfOfTheReserve() {
        MemoryBudget budget = MemoryBudget.divideLimit(6 << 20);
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

    /** Returns the pair's size, or 0 if the target has refused it. */
    private long migrateToTarget(int pairId) {
        run.waitUntilFinished(run.cluster
                .callAdmin(admin -> admin.migratePair(pairId, run.target.index()))
                .migrationId());
        return run.target.equals(run.cluster.findOwner(pairId))
                ? run.cluster.callAdmin(
                        admin -> admin.getStatus().findPair(pairId).sizeBytes())
                : 0;
    }

    /** Returns the number of orders in the bursts that had no refusal. */
    private int fillBook(int pairId) {
        int orderCount = 0;
        while (orderCount < 20_000 && trySendCommands(pairId, EntryType.NEW_ORDER, BURST_ORDER_COUNT)) {
            orderCount += BURST_ORDER_COUNT;
        }
        return orderCount;
    }

    /** Returns false if a command is refused. */
    private boolean trySendCommands(int pairId, EntryType type, int count) {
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
