package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Feature;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.ExecutionReportDecoder;
import io.beacon.protocol.codec.HandoffDecoder;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A maker has the only bid, and a timeout for it. Each case has a control without its trigger. Times are simulated. */
class DeadlineAccuracyTest {
    enum Event {
        MIGRATION,
        MIGRATION_WITH_PAUSE,
        TAKEOVER,
        TAKEOVER_WITHOUT_STANDBY,
        TAKEOVER_AFTER_REPLICA_RESTARTS,
        TAKEOVER_AFTER_STEP,
        CLUSTER_RESTART,
        STEP,
        FINALIZATION
    }

    private static final int MAKER_ID = 900;
    private static final long MAX_LATENESS_NANOS = 25 * MILLISECOND;

    private final List<Long> fillTimestampsNanos = new ArrayList<>();
    private ScriptedRun run;
    private Trader maker;
    private Trader otherMaker;
    private long lastClientOrderId;
    private int cancellationCount;

    private void startMakers(int featureLevel) {
        startMakers(MixedReleases.startAtLevel(ClusterPlan.createFixed(), featureLevel));
    }

    private void startMakers(ClusterPlan plan) {
        run = new ScriptedRun(1, plan);
        for (Trader trader : run.simulation.workload.getLiveTraders()) {
            trader.sendCommand(Trader.Command.createWithoutOrder(PAIR_ID, EntryType.MASS_CANCEL, Side.NONE, 0));
        }
        maker = run.simulation.workload.startReservedTrader(new ApiKeys.Identity(MAKER_ID, MAKER_ID, false));
        otherMaker = run.simulation.workload.startReservedTrader(new ApiKeys.Identity(901, 901, false));
        run.world.runFor(SECOND);
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) == ExecutionReportDecoder.TEMPLATE_ID) {
                recordReport(Messages.wrapMessage(new ExecutionReportDecoder(), buffer, offset)
                        .outcome());
            }
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {Feature.OLDEST_RUNNING_LEVEL, Feature.NEWEST_LEVEL})
    void shouldFillNoExpiredOrderAfterTwoDeadlinesInAJournalStall(int featureLevel) {
        startMakers(featureLevel);
        checkPromise(!fillsLateInJournalStall(true), "an order was filled over 25 ms after its deadline");
    }

    @Test
    void shouldFillNoExpiredOrderAfterOneDeadlineInAJournalStall() {
        startMakers(Feature.NEWEST_LEVEL);
        assertThat(fillsLateInJournalStall(false)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {Feature.OLDEST_RUNNING_LEVEL, Feature.NEWEST_LEVEL})
    void shouldFillNoExpiredOrderAfterAPauseOfTheOwner(int featureLevel) {
        startMakers(featureLevel);
        checkPromise(
                !fillsLateAfterFault(
                        () -> run.injectFault(run.cluster.findOwner(PAIR_ID), NodeFault.PAUSE, 200 * MILLISECOND)),
                "an order was filled over 25 ms after its deadline");
    }

    @Test
    void shouldFillNoExpiredOrderWithoutAPause() {
        startMakers(Feature.NEWEST_LEVEL);
        assertThat(fillsLateAfterFault(() -> {})).isFalse();
    }

    @Test
    void shouldExpireOnTimeAfterAMigrationToASlowerClock() {
        startMakers(Feature.NEWEST_LEVEL);
        checkPromise(expiresBesideRenewals(-20 * SECOND), "the order rests 1 s after its deadline");
    }

    @Test
    void shouldExpireOnTimeAfterAMigrationToAnEqualClock() {
        startMakers(Feature.NEWEST_LEVEL);
        assertThat(expiresBesideRenewals(0)).isTrue();
    }

    @Test
    void shouldNotExpireEarlyAfterAMigrationToAFasterClock() {
        startMakers(Feature.NEWEST_LEVEL);
        placeBid(30_000);

        migrateToClock(60 * SECOND);
        run.world.runFor(SECOND);

        checkPromise(cancellationCount == 0, "the order was cancelled within 2 s of timeoutMillis=30000");
    }

    @Test
    void shouldNotExpireEarlyAfterAForwardStepOfTheOwnersClock() {
        startMakers(Feature.NEWEST_LEVEL);
        placeBid(30_000);
        run.world.runFor(SECOND);
        assertThat(cancellationCount).isZero();

        run.world.getHost(run.source.host()).setClockSkewNanos(60 * SECOND);
        run.world.runFor(SECOND);

        checkPromise(cancellationCount == 0, "the order was cancelled within 3 s of timeoutMillis=30000");
    }

    @Test
    void shouldNotExpireEarlyAfterATakeoverByAFasterClock() {
        startMakers(Feature.NEWEST_LEVEL);
        placeBid(30_000);
        run.world.getHost(run.target.host()).setClockSkewNanos(60 * SECOND);

        run.injectFault(run.source, NodeFault.KILL, 10 * SECOND);
        run.world.runFor(5 * SECOND);

        assertThat(run.cluster.findOwner(PAIR_ID)).isEqualTo(run.target);
        checkPromise(cancellationCount == 0, "the order was cancelled within 6 s of timeoutMillis=30000");
    }

    @ParameterizedTest
    @CsvSource({
        "MIGRATION, 3, 60000",
        "MIGRATION, 3, 500",
        "MIGRATION, 3, -500",
        "MIGRATION, 3, -60000",
        "MIGRATION_WITH_PAUSE, 3, 0",
        "TAKEOVER, 3, 0",
        "TAKEOVER, 3, 60000",
        "TAKEOVER, 3, 500",
        "TAKEOVER, 3, -500",
        "TAKEOVER_WITHOUT_STANDBY, 3, 60000",
        "TAKEOVER_WITHOUT_STANDBY, 3, -60000",
        "TAKEOVER_AFTER_REPLICA_RESTARTS, 3, 60000",
        "TAKEOVER_AFTER_STEP, 3, 60000",
        "TAKEOVER_AFTER_STEP, 3, -60000",
        "CLUSTER_RESTART, 3, 0",
        "STEP, 3, 60000",
        "STEP, 3, -60000",
        "FINALIZATION, 3, 0"
    })
    void shouldExpireAfterTheElapsedTime(Event event, int featureLevel, int skewMillis) {
        startMakers(featureLevel);
        placeBid(5_000);
        long deadlineNanos = run.world.getMonotonicNanos() + 5 * SECOND;
        run.world.runFor(SECOND);

        switch (event) {
            case MIGRATION -> migrateToClock(skewMillis * MILLISECOND);
            case MIGRATION_WITH_PAUSE -> {
                run.runAtSend(
                        run.source,
                        HandoffDecoder.TEMPLATE_ID,
                        () -> run.injectFault(run.target, NodeFault.PAUSE, 100 * MILLISECOND));
                migrateToClock(0);
            }
            case TAKEOVER -> failOverToClock(skewMillis * MILLISECOND);
            case TAKEOVER_WITHOUT_STANDBY -> {
                listOtherPartitions().forEach(member -> run.injectFault(member, NodeFault.KILL, 500 * MILLISECOND));
                failOverToClock(skewMillis * MILLISECOND);
            }
            case TAKEOVER_AFTER_REPLICA_RESTARTS -> {
                for (Member replica : run.journals) {
                    run.injectFault(replica, NodeFault.KILL, 50 * MILLISECOND);
                    run.world.runFor(700 * MILLISECOND);
                }
                failOverToClock(skewMillis * MILLISECOND);
            }
            case TAKEOVER_AFTER_STEP -> {
                run.world.getHost(run.source.host()).setClockSkewNanos(skewMillis * MILLISECOND);
                run.world.runFor(100 * MILLISECOND);
                failOverToClock(0);
            }
            case CLUSTER_RESTART -> {
                run.journals.forEach(replica -> run.injectFault(replica, NodeFault.KILL, 500 * MILLISECOND));
                listOtherPartitions().forEach(member -> run.injectFault(member, NodeFault.KILL, 500 * MILLISECOND));
                failOverToClock(skewMillis * MILLISECOND);
            }
            case STEP -> run.world.getHost(run.source.host()).setClockSkewNanos(skewMillis * MILLISECOND);
            case FINALIZATION ->
                assertThat(run.cluster.callAdmin(AdminService::finalizeUpgrade)).isNotNull();
        }

        assertExpiryAt(deadlineNanos);
    }

    /** The skew is below the migration's duration, and every probe has the same sequence. */
    @Test
    void shouldExpireAfterTheElapsedTimeAfterALongMigrationOfAnIdlePair() {
        startMakers(TestPlans.createPlan("""
                partition: {snapshot_bytes_per_second: 100000}
                coordinator: {max_standby_count_per_partition: 0}
                """));
        run.sendOrders(2_000);
        run.world.runFor(SECOND);
        placeBid(10_000);
        long startNanos = run.world.getMonotonicNanos();

        migrateToClock(150 * MILLISECOND);

        assertThat(run.world.getMonotonicNanos() - startNanos).isGreaterThan(300 * MILLISECOND);
        assertExpiryAt(startNanos + 10 * SECOND);
    }

    private void assertExpiryAt(long deadlineNanos) {
        // The ack and the report each take up to a few milliseconds.
        run.world.runFor(deadlineNanos - 5 * MILLISECOND - run.world.getMonotonicNanos());
        assertThat(cancellationCount).isZero();
        run.world.runFor(MAX_LATENESS_NANOS + 10 * MILLISECOND);
        assertThat(cancellationCount).isOne();
    }

    /** The order of the commit, the taker's order and the owner's tick varies, so each round has another stall duration. */
    private boolean fillsLateInJournalStall(boolean hasEarlierDeadline) {
        for (int round = 0; round < 30; round++) {
            if (hasEarlierDeadline) {
                sendAcceptedCommand(otherMaker, Trader.Command.createCancelAllAfter(PAIR_ID, 100));
            }
            long deadlineNanos = placeBid(200);
            for (Member replica : run.journals.subList(0, 2)) {
                run.injectFault(replica, NodeFault.PAUSE, (400 + 3 * round) * MILLISECOND);
            }
            run.world.runFor(300 * MILLISECOND);
            sendSells(300);
            if (hasLateFill(deadlineNanos)) {
                return true;
            }
        }
        return false;
    }

    /** The taker's order arrives just after the fault's start. The deadline is 50 ms later. */
    private boolean fillsLateAfterFault(Runnable injectFault) {
        for (int round = 0; round < 30; round++) {
            long deadlineNanos = placeBid(50);
            injectFault.run();
            sendSells(1);
            if (hasLateFill(deadlineNanos)) {
                return true;
            }
        }
        return false;
    }

    private boolean expiresBesideRenewals(long targetSkewNanos) {
        placeBid(3_000);
        migrateToClock(targetSkewNanos);
        assertThat(cancellationCount).isZero();
        for (int count = 0; count < 8; count++) {
            sendAcceptedCommand(otherMaker, Trader.Command.createCancelAllAfter(PAIR_ID, 3_000));
            run.world.runFor(500 * MILLISECOND);
        }
        return cancellationCount == 1;
    }

    private void failOverToClock(long skewNanos) {
        listOtherPartitions().forEach(member -> run.world.getHost(member.host()).setClockSkewNanos(skewNanos));
        run.injectFault(run.source, NodeFault.KILL, 10 * SECOND);
    }

    private List<Member> listOtherPartitions() {
        return run.cluster.catalog.getMembers(Role.PARTITION).stream()
                .filter(member -> !member.equals(run.source))
                .toList();
    }

    private void migrateToClock(long skewNanos) {
        run.world.getHost(run.target.host()).setClockSkewNanos(skewNanos);
        assertThat(run.waitUntilFinished(run.startMigration()).isCompleted()).isTrue();
    }

    /** Returns the deadline on the owner's clock. */
    private long placeBid(int timeoutMillis) {
        sendAcceptedCommand(maker, ScriptedRun.createRestingOrder(++lastClientOrderId));
        return sendAcceptedCommand(maker, Trader.Command.createCancelAllAfter(PAIR_ID, timeoutMillis))
                + timeoutMillis * MILLISECOND;
    }

    /** Returns the ack's timestamp. */
    private long sendAcceptedCommand(Trader trader, Trader.Command command) {
        AtomicLong timestampNanos = new AtomicLong();
        trader.setAckListener(ack -> timestampNanos.set(ack.timestampNanos()));
        long acceptedCount = trader.getAcceptedCount();
        trader.sendCommand(command);
        assertThat(run.world.runUntil(() -> trader.getAcceptedCount() > acceptedCount, SECOND))
                .isTrue();
        return timestampNanos.get();
    }

    /** Sends one market order per millisecond. */
    private void sendSells(int orderCount) {
        for (int count = 0; count < orderCount; count++) {
            run.trader.sendCommand(new Trader.Command(
                    PAIR_ID,
                    EntryType.NEW_ORDER,
                    Side.SELL,
                    OrderType.MARKET,
                    SelfTradePrevention.CANCEL_TAKER,
                    1L << 40,
                    0,
                    1,
                    0));
            run.world.runFor(MILLISECOND);
        }
    }

    /** Requires that each of the maker's orders is filled or cancelled within 1 s. */
    private boolean hasLateFill(long deadlineNanos) {
        run.world.runFor(SECOND);
        assertThat(fillTimestampsNanos.size() + cancellationCount).isEqualTo(lastClientOrderId);
        return fillTimestampsNanos.stream().anyMatch(fillNanos -> fillNanos > deadlineNanos + MAX_LATENESS_NANOS);
    }

    private void recordReport(OutcomeDecoder outcome) {
        if (outcome.sessionId() == MAKER_ID && outcome.outcomeType() == OutcomeType.FILL) {
            fillTimestampsNanos.add(outcome.timestampNanos());
        } else if (outcome.sessionId() == MAKER_ID && outcome.reason() == OutcomeReason.CANCEL_ALL_AFTER) {
            cancellationCount++;
        }
    }
}
