package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A book that outgrows partitions with a few mebibytes of direct memory. */
class MemoryLimitTest {
    private static final int OTHER_PAIR_ID = 2;
    private static final int ORDER_COUNT = 25_000;
    private static final long LIMIT_BYTES = 4 << 20;
    private static final int LIST_OVERLOAD_SEED_COUNT = 200;

    private ScriptedRun run = new ScriptedRun(1, createPlan());

    @Test
    void shouldRefuseOnlyTheFullPairsOrdersUntilItsCancelsMakeRoom() {
        restartWithLimit(run.cluster.catalog.getMembers(Role.PARTITION), LIMIT_BYTES);
        assertThat(run.cluster.findOwner(OTHER_PAIR_ID)).isEqualTo(run.cluster.findOwner(PAIR_ID));
        fillBook();
        assertThat(run.trader.getRefusalCount()).isBetween(5_000L, 20_000L);
        assertThat(isAcknowledged(createOrder(PAIR_ID, 1))).isFalse();
        for (int index = 0; index < 500; index++) {
            assertThat(isAcknowledged(createOrder(OTHER_PAIR_ID, index))).isTrue();
        }
        assertThat(isAcknowledged(Trader.Command.createWithoutOrder(PAIR_ID, EntryType.MASS_CANCEL, Side.NONE, 0)))
                .isTrue();
        run.world.runFor(SECOND);
        assertThat(isAcknowledged(createOrder(PAIR_ID, 2))).isTrue();
        run.verifyRecovery();
    }

    @Test
    void shouldTakeAFullPairOverOnAPartitionWithTheSameLimit() {
        restartWithLimit(run.cluster.catalog.getMembers(Role.PARTITION), LIMIT_BYTES);
        fillBook();
        Member owner = run.cluster.findOwner(PAIR_ID);
        run.injectFault(owner, NodeFault.KILL, 10 * SECOND);
        run.world.runFor(5 * SECOND);
        assertThat(run.cluster.findOwner(PAIR_ID)).isNotNull().isNotEqualTo(owner);
        assertThat(isAcknowledged(Trader.Command.createWithoutOrder(PAIR_ID, EntryType.CANCEL, Side.NONE, 1_000_001)))
                .isTrue();
        assertThat(isAcknowledged(createOrder(PAIR_ID, 1))).isFalse();
        assertThat(isAcknowledged(Trader.Command.createWithoutOrder(PAIR_ID, EntryType.LIST_ORDERS, Side.NONE, 0)))
                .isTrue();
        assertThat(isAcknowledged(Trader.Command.createWithoutOrder(PAIR_ID, EntryType.MASS_CANCEL, Side.NONE, 0)))
                .isTrue();
        run.verifyRecovery();
    }

    @Test
    void shouldNotKeepMigratingAFullBookBetweenPartitionsWithTheSameLimit() {
        restartWithLimit(run.cluster.catalog.getMembers(Role.PARTITION), LIMIT_BYTES);
        fillBook();
        run.world.runFor(60 * SECOND);

        assertThat(isAcknowledged(createOrder(PAIR_ID, 1))).isFalse();
        // One migration to the empty partition gains the memory of the other pair.
        assertThat(run.cluster.callAdmin(AdminService::getMigrations))
                .extracting(MigrationRecord::targetPartitionId)
                .hasSizeLessThanOrEqualTo(1);
    }

    @Test
    void shouldNotMigrateToATargetOnWhichThePairDoesNotFit() {
        restartWithLimit(List.of(run.target), LIMIT_BYTES / 2);
        fillBook();
        MigrationRecord migration = run.cluster.callAdmin(admin -> admin.migratePair(PAIR_ID, run.target.index()));
        if (migration != null) {
            assertThat(run.waitUntilFinished(migration.migrationId()).progress().abortReason())
                    .isEqualTo("TARGET_REFUSED");
        }
        assertThat(run.cluster.findOwner(PAIR_ID)).isEqualTo(run.source);
        restartWithLimit(List.of(run.target), 16 * LIMIT_BYTES);
        run.verifyRecovery();
    }

    @Test
    void shouldAcceptOrdersOfAnEmptiedBookThatGrowsAgain() {
        restartWithLimit(run.cluster.catalog.getMembers(Role.PARTITION), LIMIT_BYTES);
        fillBook();
        run.trader.sendCommand(Trader.Command.createWithoutOrder(PAIR_ID, EntryType.MASS_CANCEL, Side.NONE, 0));
        run.world.runFor(SECOND);

        // Each order has a price level of its own, and the levels need new pages.
        for (int index = 0; index < 1_000; index++) {
            assertThat(isAcknowledged(createOrderAtOwnPrice(index)))
                    .as("index=%d", index)
                    .isTrue();
        }
    }

    @Test
    void shouldListTheOrdersOfAFullBook() {
        restartWithLimit(run.cluster.catalog.getMembers(Role.PARTITION), LIMIT_BYTES);
        fillBook();

        assertThat(isAcknowledged(Trader.Command.createWithoutOrder(PAIR_ID, EntryType.LIST_ORDERS, Side.NONE, 0)))
                .isTrue();
        assertThat(isAcknowledged(createOrder(PAIR_ID, 1))).isFalse();
    }

    @Test
    void shouldRefuseTheListsThatOverloadAFullBook() {
        CommandFlow flow = overloadFullBookWithLists();
        run.world.runFor(500 * MILLISECOND);

        assertThat(flow.trader.getRefusalCount()).isPositive();
    }

    @Test
    void shouldAnswerTheListsThatOverloadAFullBookInUnder50Millis() {
        for (int seed = 1; seed <= LIST_OVERLOAD_SEED_COUNT; seed++) {
            run = new ScriptedRun(seed, createPlan());
            assertThat(overloadFullBookWithLists().measureMaxLatencyMillis(500 * MILLISECOND))
                    .as("seed=%d", seed)
                    .isLessThan(50);
        }
    }

    @Test
    void shouldLimitThePriceLevelsOfAnEmptiedBook() {
        restartWithLimit(run.cluster.catalog.getMembers(Role.PARTITION), LIMIT_BYTES);
        fillBook();
        run.trader.sendCommand(Trader.Command.createWithoutOrder(PAIR_ID, EntryType.MASS_CANCEL, Side.NONE, 0));
        run.world.runFor(SECOND);

        int levelCount = 0;
        while (isAcknowledged(createOrderAtOwnPrice(levelCount))) {
            levelCount++;
        }

        // A level takes at least 96 bytes, and a feed replays 2/5 of its memory.
        assertThat(96L * levelCount).isBetween(96_000L, LIMIT_BYTES * 2 / 5 - LIMIT_BYTES * 11 / 32);
    }

    @Test
    void shouldRefuseTheFirstOrderOfAFullBookInEachEpoch() {
        restartWithLimit(run.cluster.catalog.getMembers(Role.FEED), LIMIT_BYTES);
        fillBook();

        assertThat(run.waitUntilFinished(run.startMigration()).isCompleted()).isTrue();
        run.world.runFor(100 * MILLISECOND);

        assertThat(isAcknowledged(createOrder(PAIR_ID, 1))).isFalse();
    }

    @Test
    void shouldLimitABookToWhatItsFeedCanReplay() {
        restartWithLimit(run.cluster.catalog.getMembers(Role.FEED), LIMIT_BYTES);

        fillBook();

        assertThat(run.trader.getRefusalCount()).isBetween(5_000L, 20_000L);
    }

    @Test
    void shouldLimitABookToWhatItsStoppedFeedCanReplay() {
        restartWithLimit(run.cluster.catalog.getMembers(Role.FEED), LIMIT_BYTES);
        run.injectFault(run.cluster.getMember(Role.FEED, 0), NodeFault.KILL, 100 * SECOND);
        assertThat(run.waitUntilFinished(run.startMigration()).isCompleted()).isTrue();

        fillBook();

        checkPromise(run.trader.getRefusalCount() >= 5_000, "refusalCount=" + run.trader.getRefusalCount());
    }

    @Test
    void shouldRegenerateOutcomesWithoutAFeedIfASecondBookFits() {
        assertThat(measureLaggingGatewayLatencyMillis(16 * LIMIT_BYTES, false)).isLessThan(5_000);
    }

    @Test
    void shouldRegenerateOutcomesWithoutAFeedOnAFullPartition() {
        long latencyMillis = measureLaggingGatewayLatencyMillis(LIMIT_BYTES, false);
        checkPromise(latencyMillis < 5_000, "latencyMillis=" + latencyMillis);
    }

    @Test
    void shouldDeliverAMissedAckWithoutAFeedIfASecondBookFits() {
        assertThat(measureLaggingGatewayLatencyMillis(16 * LIMIT_BYTES, true)).isLessThan(5_000);
    }

    @Test
    @ExpectedToFail(value = "the second book exceeds the page budget", withExceptions = BrokenPromiseException.class)
    void shouldDeliverAMissedAckWithoutAFeedOnAFullPartition() {
        long latencyMillis = measureLaggingGatewayLatencyMillis(LIMIT_BYTES, true);
        checkPromise(latencyMillis < 5_000, "latencyMillis=" + latencyMillis);
    }

    private CommandFlow overloadFullBookWithLists() {
        restartWithLimit(run.cluster.catalog.getMembers(Role.PARTITION), LIMIT_BYTES);
        run.cluster.callAdmin(admin -> admin.setPolicyEnabled(false));
        fillBook();
        run.cluster
                .getProcess(run.cluster.findOwner(PAIR_ID))
                .setRoundDelayNanos(run.cluster.plan.partition().roundWorkUnits() * 20_000L);
        CommandFlow flow = new CommandFlow(run, 0);

        flow.sendPeriodically(
                Trader.Command.createWithoutOrder(PAIR_ID, EntryType.LIST_ORDERS, Side.NONE, 0), 60, MILLISECOND);
        run.world.runFor(SECOND);
        return flow;
    }

    /** Fills both books, stops the feed, and cuts a gateway off for longer than the owner retains outcomes. */
    private long measureLaggingGatewayLatencyMillis(long limitBytes, boolean ackMissed) {
        restartWithLimit(run.cluster.catalog.getMembers(Role.PARTITION), limitBytes);
        run.cluster.callAdmin(admin -> admin.setPolicyEnabled(false));
        Member owner = run.cluster.findOwner(PAIR_ID);
        assertThat(run.cluster.findOwner(OTHER_PAIR_ID)).isEqualTo(owner);
        fillBook();
        for (int index = 0; index < 5_000; index++) {
            run.trader.sendCommand(createOrder(OTHER_PAIR_ID, index));
            run.world.runFor(MILLISECOND / 20);
        }
        CommandFlow busyFlow = new CommandFlow(run, 0);
        CommandFlow laggingFlow = new CommandFlow(run, 1);
        busyFlow.sendPeriodically(CommandFlow.UNKNOWN_ORDER_CANCEL, 2, 20 * MILLISECOND);
        run.injectFault(run.cluster.getMember(Role.FEED, 0), NodeFault.KILL, 100 * SECOND);
        run.injectFault(
                run.cluster.getMember(Role.GATEWAY, 1),
                ackMissed ? NodeFault.CUT_INCOMING : NodeFault.CUT,
                (ackMissed ? 3_500 : 5_000) * MILLISECOND,
                List.of(owner));
        if (ackMissed) {
            laggingFlow.sendPeriodically(CommandFlow.UNKNOWN_ORDER_CANCEL, 1, 100 * SECOND);
        }
        run.world.runFor(7 * SECOND);

        laggingFlow.sendPeriodically(CommandFlow.UNKNOWN_ORDER_CANCEL, 1, 50 * MILLISECOND);
        long latencyMillis = laggingFlow.measureMaxLatencyMillis(8 * SECOND);
        assertThat(busyFlow.trader.getLongestResultNanos()).isLessThan(50 * MILLISECOND);
        return latencyMillis;
    }

    private void restartWithLimit(List<Member> partitions, long limitBytes) {
        for (Member partition : partitions) {
            run.world.getHost(partition.host()).setDirectMemoryLimitBytes(limitBytes);
            run.cluster.getProcess(partition).kill();
            run.cluster.startMember(partition);
        }
        run.world.runFor(3 * SECOND);
        run.simulation.waitUntilReady();
    }

    private void fillBook() {
        for (int count = 0; count < ORDER_COUNT; count += 100) {
            run.sendOrders(100);
            run.world.runFor(5 * MILLISECOND);
        }
        run.world.runFor(100 * MILLISECOND);
    }

    private boolean isAcknowledged(Trader.Command command) {
        Trader trader = run.trader;
        long ackCount = trader.getAckCount();
        long resultCount = ackCount + trader.getRefusalCount();
        trader.sendCommand(command);
        assertThat(run.world.runUntil(() -> trader.getAckCount() + trader.getRefusalCount() > resultCount, SECOND))
                .isTrue();
        return trader.getAckCount() > ackCount;
    }

    private static Trader.Command createOrder(int pairId, int index) {
        return new Trader.Command(
                pairId,
                EntryType.NEW_ORDER,
                Side.BUY,
                OrderType.GOOD_TILL_CANCELLED,
                SelfTradePrevention.CANCEL_TAKER,
                5_000_000 + index,
                1,
                1,
                0);
    }

    private static Trader.Command createOrderAtOwnPrice(int index) {
        return new Trader.Command(
                PAIR_ID,
                EntryType.NEW_ORDER,
                Side.SELL,
                OrderType.GOOD_TILL_CANCELLED,
                SelfTradePrevention.CANCEL_TAKER,
                5_000_000 + index,
                1_000 + index,
                1,
                0);
    }

    private static ClusterPlan createPlan() {
        Catalog fixed = ClusterPlan.createFixed().catalog();
        List<PairDefinition> pairs = new ArrayList<>(fixed.pairs());
        pairs.add(PairDefinition.createDefault(OTHER_PAIR_ID, "PAIR-2", 0, 0));
        return TestPlans.createPlan(
                new Catalog(0, fixed.members(), pairs, 1, List.of(), List.of()),
                "partition: {checkpoint_entry_count: 5000}");
    }
}
