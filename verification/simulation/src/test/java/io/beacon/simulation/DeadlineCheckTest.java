package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.protocol.Records;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeEncoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import java.util.HashMap;
import java.util.Map;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One session has one order. Its grace period and each timeout are 1 s, and every outcome has the timestamp 0. */
class DeadlineCheckTest implements DeadlineCheck.Requests {
    private static final int PERIOD_MILLIS = 1000;

    private final DeadlineCheck check = new DeadlineCheck(1, this, new Coverage());
    private final Map<Integer, DeadlineCheck.Login> loginsByGeneration = new HashMap<>();
    private int generation = 1;
    private long sequence;
    private long maxErrorNanos;

    @BeforeEach
    void placeOrder() {
        acceptLogin(0, PERIOD_MILLIS);
        addOutcome(0, OutcomeType.ACCEPTED, EntryType.NEW_ORDER, OutcomeReason.NONE);
    }

    @Test
    void shouldCountFromTheRenewalOfATimeout() {
        setTimeout(0);
        setTimeout(500);
        assertDeadline(1500, OutcomeReason.CANCEL_ALL_AFTER, "cancel_all_after");
    }

    @Test
    void shouldReportATradeAfterALateRenewal() {
        setTimeout(0);
        setTimeout(1100);
        assertThatThrownBy(() -> fillOrder(1100)).hasMessageContaining("traded after its cancel_all_after");
    }

    @Test
    void shouldKeepTheGracePeriodAtAnAbandonedLogin() {
        addControl(0, EntryType.SESSION_END);
        generation++;
        addControl(200, EntryType.SESSION_FENCE);
        addControl(500, EntryType.SESSION_END);
        assertDeadline(1000, OutcomeReason.DISCONNECTED, "grace period");
    }

    @Test
    void shouldStartAnotherGracePeriodAfterAnAcceptedLogin() {
        addControl(0, EntryType.SESSION_END);
        generation++;
        acceptLogin(500, PERIOD_MILLIS);
        assertThatThrownBy(() -> cancelOrder(1000, OutcomeReason.DISCONNECTED)).isInstanceOf(Violation.class);
        addOutcome(5000, OutcomeType.SESSION_SUPERSEDED, EntryType.GATEWAY_LOST, OutcomeReason.DISCONNECTED);
        assertDeadline(6000, OutcomeReason.DISCONNECTED, "grace period");
    }

    @Test
    void shouldPermitACancellationByALoginWithoutAGracePeriod() {
        generation++;
        acceptLogin(500, 0);
        assertThatCode(() -> cancelOrder(500, OutcomeReason.DISCONNECTED)).doesNotThrowAnyException();
    }

    @Test
    void shouldPermitOnlyTheErrorOfANewOwner() {
        setTimeout(0);
        maxErrorNanos = 100 * MILLISECOND;
        assertThatThrownBy(() -> cancelOrder(899, OutcomeReason.CANCEL_ALL_AFTER))
                .isInstanceOf(Violation.class);
        cancelOrder(900, OutcomeReason.CANCEL_ALL_AFTER);
        fillOrder(1125);
        assertThatThrownBy(() -> fillOrder(1126)).isInstanceOf(Violation.class);
    }

    @Test
    void shouldIgnoreTheErrorOfAnOwnerBeforeThePeriod() {
        maxErrorNanos = 5000 * MILLISECOND;
        setTimeout(0);
        assertDeadline(1000, OutcomeReason.CANCEL_ALL_AFTER, "cancel_all_after");
    }

    @Override
    public DeadlineCheck.Login findAcceptedLogin(OutcomeDecoder head) {
        return loginsByGeneration.get(RequestSequences.getGeneration(head.requestSequence()));
    }

    @Override
    public int getTimeoutMillis(OutcomeDecoder ack) {
        return PERIOD_MILLIS;
    }

    /** Tries each result in turn. The check keeps an order after its cancellation. */
    private void assertDeadline(int millis, OutcomeReason reason, String name) {
        assertThatThrownBy(() -> cancelOrder(millis - 1, reason))
                .hasMessageContaining("cancelled before the end of its " + name);
        cancelOrder(millis, reason);
        fillOrder(millis + 25);
        assertThatThrownBy(() -> fillOrder(millis + 26)).hasMessageContaining("traded after its " + name);
    }

    private void acceptLogin(int millis, int graceMillis) {
        loginsByGeneration.put(generation, new DeadlineCheck.Login(true, graceMillis, millis * MILLISECOND));
        addControl(millis, EntryType.SESSION_FENCE);
    }

    private void setTimeout(int millis) {
        addOutcome(millis, OutcomeType.ACCEPTED, EntryType.CANCEL_ALL_AFTER, OutcomeReason.NONE);
    }

    private void fillOrder(int millis) {
        addOutcome(millis, OutcomeType.FILL, EntryType.NEW_ORDER, OutcomeReason.NONE);
    }

    private void cancelOrder(int millis, OutcomeReason reason) {
        addOutcome(millis, OutcomeType.CANCELLED, EntryType.SESSION_TIMEOUT, reason);
    }

    private void addControl(int millis, EntryType entryType) {
        addOutcome(millis, OutcomeType.CONTROL, entryType, OutcomeReason.NONE);
    }

    private void addOutcome(int millis, OutcomeType outcomeType, EntryType entryType, OutcomeReason reason) {
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[Records.OUTCOME_LENGTH]);
        new OutcomeEncoder()
                .wrap(buffer, 0)
                .outcomeType(outcomeType)
                .entryType(entryType)
                .reason(reason)
                .requestSequence(RequestSequences.createRequestSequence(generation, 0))
                .sequence(++sequence);
        long nanos = millis * MILLISECOND;
        check.checkOutcome(
                new TimedOutcome(new OutcomeDecoder().wrap(buffer, 0), nanos, nanos, maxErrorNanos, maxErrorNanos));
    }
}
