package io.beacon.reference;

import static io.beacon.protocol.RequestSequences.createRequestSequence;
import static io.beacon.protocol.codec.Side.BUY;
import static io.beacon.reference.PairFixture.createOrder;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.StatusEntryEncoder;
import io.beacon.protocol.codec.TradingStatus;
import org.junit.jupiter.api.Test;

/** Each test starts with order 1 of session 10, which has cancel-on-disconnect, and order 2 of session 11. */
class SessionEndRulesTest {
    @Test
    void shouldEndLoginOfLostGateway() {
        PairFixture pair = createBook(2);

        assertThat(pair.describeOutcomes(EntryType.GATEWAY_LOST, 0, entry -> entry.gatewayId(110)))
                .containsExactly(
                        "CONTROL 0 #0 0@0 remaining=0",
                        "SESSION_SUPERSEDED DISCONNECTED 10 #0 0@0 remaining=0",
                        "CANCELLED DISCONNECTED 10 #1 5@100 remaining=0 RESTING");
        assertThat(pair.submitOrder(10, createOrder(3, BUY, 5, 100)))
                .containsExactly("SESSION_SUPERSEDED DISCONNECTED 10 #0 0@0 remaining=0");
        pair.submitOrder(
                10, createOrder(4, BUY, 5, 100).andThen(entry -> entry.requestSequence(createRequestSequence(1, 1))));
        assertThat(pair.listOrders(11)).containsExactly(2L, 4L);
    }

    @Test
    void shouldCancelOrdersAndRejectCommandsOfRevokedSessionWhileHalted() {
        PairFixture pair = createBook(2);
        pair.applyEntry(EntryType.TRADING_STATUS, 0, entry -> new StatusEntryEncoder()
                .wrap(entry.buffer(), 0)
                .tradingStatus(TradingStatus.HALTED));

        assertThat(pair.describeOutcomes(EntryType.REVOKE_SESSION, 10, entry -> {}))
                .containsExactly(
                        "CONTROL 10 #0 0@0 remaining=0", "CANCELLED KEY_REVOKED 10 #1 5@100 remaining=0 RESTING");
        assertThat(pair.submitOrder(10, createOrder(3, BUY, 5, 100)))
                .containsExactly("REJECTED KEY_REVOKED 10 #3 5@100 remaining=0");
        assertThat(pair.listOrders(11)).containsExactly(2L);
    }

    @Test
    void shouldApplyNeitherRuleInVersion1() {
        PairFixture pair = createBook(1);

        assertThat(pair.getReason(EntryType.REVOKE_SESSION, 11, entry -> {}))
                .isEqualTo(OutcomeReason.INVALID_ENTRY_TYPE);
        assertThat(pair.applyEntry(EntryType.GATEWAY_LOST, 0, entry -> entry.gatewayId(110)))
                .hasSize(2);
        pair.submitOrder(10, createOrder(3, BUY, 5, 100));
        assertThat(pair.listOrders(11)).containsExactly(2L, 3L);
    }

    private static PairFixture createBook(int rulesVersion) {
        PairFixture pair = new PairFixture(rulesVersion);
        pair.configurePair(1_000, 100, 100);
        pair.submitOrder(10, createOrder(1, BUY, 5, 100).andThen(entry -> entry.cancelOnDisconnect(BooleanType.TRUE)));
        pair.submitOrder(11, createOrder(2, BUY, 5, 100));
        return pair;
    }
}
