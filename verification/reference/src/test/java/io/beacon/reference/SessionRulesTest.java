package io.beacon.reference;

import static io.beacon.protocol.RequestSequences.createRequestSequence;
import static io.beacon.protocol.codec.Side.BUY;
import static io.beacon.reference.PairFixture.createOrder;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.StatusEntryEncoder;
import io.beacon.protocol.codec.TradingStatus;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test starts with order 1 of session 10, which has cancel-on-disconnect, and order 2 of session 11. */
@ParameterizedClass
@ValueSource(ints = {1, 2})
class SessionRulesTest {
    private final int rulesVersion;
    private final PairFixture pair;

    SessionRulesTest(int rulesVersion) {
        this.rulesVersion = rulesVersion;
        pair = new PairFixture(rulesVersion);
    }

    @BeforeEach
    void createBook() {
        pair.configurePair(1_000, 100, 100);
        pair.submitOrder(10, createOrder(1, BUY, 5, 100).andThen(entry -> entry.cancelOnDisconnect(BooleanType.TRUE)));
        pair.submitOrder(11, createOrder(2, BUY, 5, 100));
    }

    @Test
    void shouldFilterDuplicate() {
        assertThat(pair.submitOrder(10, createOrder(3, BUY, 5, 100).andThen(entry -> entry.requestSequence(2))))
                .isEmpty();
        assertThat(pair.matcher.getOutcomeSequence()).isEqualTo(3);
    }

    @Test
    void shouldFenceOldLoginAndCancelItsOrders() {
        long fence = createRequestSequence(2, 0);
        assertThat(pair.applyEntry(EntryType.SESSION_FENCE, 10, entry -> entry.requestSequence(fence)
                        .gatewayId(7)))
                .extracting(
                        OutcomeDecoder::outcomeType,
                        OutcomeDecoder::reason,
                        OutcomeDecoder::previousSessionSequence,
                        OutcomeDecoder::gatewayId)
                .containsExactly(
                        tuple(OutcomeType.CONTROL, OutcomeReason.NONE, 2L, 7),
                        tuple(OutcomeType.CANCELLED, OutcomeReason.DISCONNECTED, 2L, 7));
        assertThat(pair.applyEntry(EntryType.NEW_ORDER, 10, createOrder(3, BUY, 5, 100)))
                .extracting(
                        OutcomeDecoder::outcomeType,
                        OutcomeDecoder::requestSequence,
                        OutcomeDecoder::gatewayId,
                        OutcomeDecoder::price)
                .containsExactly(tuple(OutcomeType.SESSION_SUPERSEDED, fence, 110, 0L));
        assertThat(pair.listOrders(12)).containsExactly(2L);
    }

    @Test
    void shouldCancelAtSessionEndOnlyWithFlag() {
        pair.applyEntry(EntryType.SESSION_END, 10, entry -> {});
        pair.applyEntry(EntryType.SESSION_END, 11, entry -> entry.cancelOnDisconnect(BooleanType.TRUE));
        assertThat(pair.listOrders(12)).containsExactly(1L);
    }

    @Test
    void shouldCancelFlaggedSessionsOfLostGateway() {
        assertThat(pair.applyEntry(EntryType.GATEWAY_LOST, 0, entry -> entry.gatewayId(111)))
                .hasSize(1);
        assertThat(pair.describeOutcomes(EntryType.GATEWAY_LOST, 0, entry -> entry.gatewayId(110)))
                .hasSize(rulesVersion == 1 ? 2 : 3)
                .endsWith("CANCELLED DISCONNECTED 10 #1 5@100 remaining=0 RESTING");
    }

    @Test
    void shouldAssignLoginGenerations() {
        assertThat(logIn(1, 5, 2))
                .extracting(OutcomeDecoder::requestSequence)
                .containsExactly(createRequestSequence(1, 0));
        assertThat(logIn(1, 5, 2)).isEmpty();
        assertThat(logIn(2, 6, 3)).extracting(OutcomeDecoder::reason).containsExactly(OutcomeReason.ACCOUNT_MISMATCH);
        assertThat(logIn(2, 6, 2))
                .extracting(OutcomeDecoder::outcomeType, OutcomeDecoder::gatewayId, OutcomeDecoder::requestSequence)
                .containsExactly(
                        tuple(OutcomeType.CONTROL, 6, createRequestSequence(2, 0)),
                        tuple(OutcomeType.SESSION_SUPERSEDED, 5, createRequestSequence(2, 0)));
    }

    @Test
    void shouldApplyTradingStatus() {
        setStatus(TradingStatus.CANCEL_ONLY);
        assertThat(pair.getReason(EntryType.REPLACE, 10, entry -> {})).isEqualTo(OutcomeReason.PAIR_CANCEL_ONLY);
        assertThat(pair.getReason(EntryType.CANCEL, 10, entry -> entry.clientOrderId(1)))
                .isEqualTo(OutcomeReason.NONE);
        setStatus(TradingStatus.HALTED);
        setStatus(TradingStatus.NULL_VAL);
        assertThat(pair.getReason(EntryType.MASS_CANCEL, 10, entry -> {})).isEqualTo(OutcomeReason.PAIR_HALTED);
        assertThat(pair.listOrders(10)).containsExactly(2L);
        assertThat(pair.describeOutcomes(EntryType.CANCEL_ACCOUNT, 0, entry -> entry.accountId(1)))
                .endsWith("CANCELLED OPERATOR 11 #2 5@100 remaining=0 RESTING");
    }

    @Test
    void shouldRejectCommandBeforeConfigurationAndUnknownEntryType() {
        assertThat(new PairFixture().getReason(EntryType.LIST_ORDERS, 10, entry -> {}))
                .isEqualTo(OutcomeReason.PAIR_NOT_CONFIGURED);
        assertThat(pair.applyEntry(EntryType.CANCEL, 10, entry -> entry.buffer().putByte(0, (byte) 99)))
                .extracting(OutcomeDecoder::entryTypeRaw, OutcomeDecoder::outcomeType, OutcomeDecoder::reason)
                .containsExactly(tuple((short) 99, OutcomeType.CONTROL, OutcomeReason.INVALID_ENTRY_TYPE));
    }

    private List<OutcomeDecoder> logIn(long nonce, int gatewayId, int accountId) {
        return pair.applyEntry(EntryType.SESSION_LOGIN, 20, entry -> entry.clientOrderId(nonce)
                .gatewayId(gatewayId)
                .accountId(accountId));
    }

    private void setStatus(TradingStatus status) {
        pair.applyEntry(EntryType.TRADING_STATUS, 0, entry -> new StatusEntryEncoder()
                .wrap(entry.buffer(), 0)
                .tradingStatus(status));
    }
}
