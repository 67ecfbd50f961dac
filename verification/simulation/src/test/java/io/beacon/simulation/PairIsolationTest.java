package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Member;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.Side;
import io.beacon.simulatedruntime.BrokenPromiseException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A key trades on a healthy pair while a pair of another journal group is unavailable. Times are simulated. */
class PairIsolationTest {
    private static final int UNAVAILABLE_PAIR_ID = 2;
    private static final ApiKeys.Identity IDENTITY = new ApiKeys.Identity(100, 100, false);

    /** It is below the 10 s after which the Java client leaves its gateway. */
    private static final long TIMEOUT_NANOS = 8 * SECOND;

    private final ScriptedRun run = new ScriptedRun(1, TestPlans.createPlanWithTwoGroups());

    @Test
    @ExpectedToFail(
            value = "a session's results are ordered across pairs, and a cancel waits without a timeout",
            withExceptions = BrokenPromiseException.class)
    void shouldAcknowledgeAnOrderOnAHealthyPairWhileAnEarlierCancelWaits() {
        checkPromise(acknowledgesOrderDuringOutage(true), "the order on the healthy pair has no ack after 8 s");
    }

    @Test
    void shouldAcknowledgeAnOrderOnAHealthyPairWithoutAnEarlierCancel() {
        assertThat(acknowledgesOrderDuringOutage(false)).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "a login needs a fence on each pair that the session has used",
            withExceptions = BrokenPromiseException.class)
    void shouldAcceptALoginWhileAUsedPairHasNoOwner() {
        checkPromise(logsInWithoutOwner(UNAVAILABLE_PAIR_ID), "the login has no result after 8 s");
    }

    @Test
    void shouldAcceptALoginWhileAnUnusedPairHasNoOwner() {
        assertThat(logsInWithoutOwner(PAIR_ID)).isTrue();
    }

    private boolean acknowledgesOrderDuringOutage(boolean sendsCancel) {
        Trader trader = logInAndUsePair(UNAVAILABLE_PAIR_ID);
        stopQuorum();
        if (sendsCancel) {
            trader.sendCommand(createCancel(UNAVAILABLE_PAIR_ID));
        }

        trader.sendCommand(ScriptedRun.createRestingOrder(2));

        boolean acknowledged = run.world.runUntil(() -> trader.getAcceptedCount() == 1, TIMEOUT_NANOS);
        assertThat(trader.getConnectionLossCount()).isZero();
        return acknowledged;
    }

    private boolean logsInWithoutOwner(int usedPairId) {
        logInAndUsePair(usedPairId).stopProcess(false);
        stopQuorum();
        run.injectFault(run.cluster.findOwner(UNAVAILABLE_PAIR_ID), NodeFault.KILL, 100 * SECOND);
        run.world.runFor(3 * SECOND);
        assertThat(run.cluster.findOwner(UNAVAILABLE_PAIR_ID)).isNull();
        assertThat(run.cluster.findOwner(PAIR_ID)).isNotNull();

        return run.world.runUntil(run.simulation.workload.startReservedTrader(IDENTITY)::canSend, TIMEOUT_NANOS);
    }

    private Trader logInAndUsePair(int pairId) {
        Trader trader = run.simulation.workload.startReservedTrader(IDENTITY);
        assertThat(run.world.runUntil(trader::canSend, SECOND)).isTrue();
        trader.sendCommand(createCancel(pairId));
        assertThat(run.world.runUntil(() -> trader.getAckCount() == 1, SECOND)).isTrue();
        assertThat(trader.getAcceptedCount()).isZero();
        return trader;
    }

    private void stopQuorum() {
        for (Member replica : run.cluster.catalog.getJournalGroup(1).subList(0, 2)) {
            run.injectFault(replica, NodeFault.KILL, 100 * SECOND);
        }
    }

    private static Trader.Command createCancel(int pairId) {
        return Trader.Command.createWithoutOrder(pairId, EntryType.CANCEL, Side.NONE, 1);
    }
}
