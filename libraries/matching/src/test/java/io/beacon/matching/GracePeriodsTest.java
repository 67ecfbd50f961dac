package io.beacon.matching;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.Side;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The login with generation 1 has a grace period of 100 ms. */
class GracePeriodsTest {
    private final PairState state = new PairState(1, new PageAllocator());

    @BeforeEach
    void logIn() {
        applyEntry(0, Entries.createUnlimitedConfiguration());
        applyEntry(0, createFence(1, 100, true));
    }

    @ParameterizedTest
    @CsvSource({"0, SESSION_END", "0, GATEWAY_LOST", "1, SESSION_END", "500, SESSION_END", "500, GATEWAY_LOST"})
    void shouldKeepTheDeadlineThroughAttemptsThatAreNeverAccepted(int graceMillis, EntryType endType) {
        applyEntry(0, createOrder(1));
        applyEntry(0, createEnd(1, 100, true));

        applyEntry(10, createFence(2, graceMillis, false));
        applyEntry(20, createEnd(2, graceMillis, false).entryType(endType));
        applyEntry(30, createEnd(3, graceMillis, false));
        applyEntry(40, createFence(4, graceMillis, false));

        assertCancellationAt(100);
    }

    @Test
    void shouldStartThePeriodOfALoginThatAnAttemptSupersedes() {
        applyEntry(0, createOrder(1));

        applyEntry(10, createFence(2, 500, false));

        assertCancellationAt(110);
    }

    @Test
    void shouldStopTheDeadlineForAnAcceptedLogin() {
        applyEntry(0, createOrder(1));
        applyEntry(10, createFence(2, 500, false));

        applyEntry(20, createFence(2, 500, true));
        applyEntry(1000, Entries.createEntry(EntryType.GATEWAY_LOST));

        assertCancellationAt(1500);
    }

    @Test
    void shouldCancelForAnAcceptedLoginWithoutAGracePeriod() {
        applyEntry(0, createOrder(1));
        applyEntry(10, createFence(2, 0, false));

        applyEntry(20, createFence(2, 0, true));

        assertThat(state.getRestingOrderCount()).isZero();
    }

    @Test
    void shouldCancelForALoginThatIsAcceptedAfterTheDeadline() {
        applyEntry(0, createOrder(1));
        applyEntry(10, createFence(2, 500, false));

        applyEntry(110, createFence(2, 500, true));

        assertThat(state.getRestingOrderCount()).isZero();
    }

    @Test
    void shouldTakeThePeriodFromAnEndWithoutAFence() {
        applyEntry(0, createOrder(1));

        applyEntry(10, createEnd(2, 500, true));

        assertCancellationAt(510);
    }

    @Test
    void shouldStartNoDeadlineWithoutAChain() {
        applyEntry(0, createEnd(1, 100, true));

        applyEntry(10, createOrder(2).cancelOnDisconnect(BooleanType.FALSE));

        assertThat(countOrdersAt(1000)).isOne();
    }

    @ParameterizedTest
    @CsvSource({"4, 1, 1", "5, 1, 0", "5, 2, 1"})
    void shouldSkipThePeriodOnlyForAGatewayLostWithQuantityOne(int rulesVersion, long quantity, long expectedCount) {
        applyEntry(0, Entries.createUnlimitedConfiguration(rulesVersion));
        applyEntry(0, createOrder(1));

        applyEntry(10, Entries.createEntry(EntryType.GATEWAY_LOST).quantity(quantity));

        assertThat(state.getRestingOrderCount()).isEqualTo(expectedCount);
        assertThat(state.findNextSessionDeadline() == null).isEqualTo(expectedCount == 0);
    }

    private void assertCancellationAt(long timestampMillis) {
        assertThat(countOrdersAt(timestampMillis - 1)).isOne();
        assertThat(countOrdersAt(timestampMillis)).isZero();
    }

    private long countOrdersAt(long timestampMillis) {
        applyEntry(
                timestampMillis,
                Entries.createEntry(EntryType.SESSION_TIMEOUT).price(MILLISECONDS.toNanos(timestampMillis)));
        return state.getRestingOrderCount();
    }

    private static EntryEncoder createFence(int generation, int graceMillis, boolean accepted) {
        return createEntry(EntryType.SESSION_FENCE, generation, 0)
                .relatedId(graceMillis)
                .price(accepted ? 1 : 0);
    }

    private static EntryEncoder createEnd(int generation, int graceMillis, boolean accepted) {
        return createEntry(EntryType.SESSION_END, generation, RequestSequences.MAX_COUNTER)
                .quantity(graceMillis)
                .relatedId(accepted ? 0 : 1);
    }

    private static EntryEncoder createOrder(int generation) {
        return createEntry(EntryType.NEW_ORDER, generation, 1)
                .orderType(OrderType.GOOD_TILL_CANCELLED)
                .side(Side.BUY)
                .clientOrderId(1)
                .price(1)
                .quantity(1);
    }

    private static EntryEncoder createEntry(EntryType type, int generation, long counter) {
        return Entries.createEntry(type)
                .sessionId(1)
                .cancelOnDisconnect(BooleanType.TRUE)
                .requestSequence(RequestSequences.createRequestSequence(generation, counter));
    }

    private void applyEntry(long timestampMillis, EntryEncoder entry) {
        entry.timestampNanos(MILLISECONDS.toNanos(timestampMillis));
        assertThat(state.applyEntries(entry.buffer(), 0, 1, Integer.MAX_VALUE, Journals.createOutcomeQueue(state)))
                .isOne();
    }
}
