package io.beacon.matching;

import static io.beacon.protocol.codec.OrderType.FILL_OR_KILL;
import static io.beacon.protocol.codec.OrderType.GOOD_TILL_CANCELLED;
import static io.beacon.protocol.codec.OrderType.IMMEDIATE_OR_CANCEL;
import static io.beacon.protocol.codec.OrderType.MARKET;
import static io.beacon.protocol.codec.OrderType.POST_ONLY;
import static io.beacon.protocol.codec.Side.BUY;
import static io.beacon.protocol.codec.Side.SELL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Examples of docs/matching-rules.md. An outcome is written "type reason session#clientOrderId quantity@price
 * remainingQuantity placement". Sessions 10 to 19 belong to account 1, and 20 to 29 to account 2.
 */
class MatchingRulesTest {
    private static final int GATEWAY_ID = 5;

    private final PageAllocator allocator = new PageAllocator();
    private PairState state = new PairState(1, allocator);
    private long commandCount;

    @BeforeEach
    void configurePair() {
        applyEntry(Entries.createUnlimitedConfiguration());
    }

    @Test
    void shouldTradeByPriceThenTimeAtMakerPrice() {
        addOrder(10, 1, SELL, 5, 101);
        addOrder(10, 2, SELL, 5, 100);
        addOrder(11, 3, SELL, 5, 100);
        addOrder(10, 4, SELL, 5, 103);

        assertThat(applyEntry(createOrder(20, 9, BUY, GOOD_TILL_CANCELLED, 17, 102)))
                .containsExactly(
                        "ACCEPTED 20#9 17@102 17 NONE",
                        "FILL 10#2 5@100 0 RESTING",
                        "FILL 20#9 5@100 12 NONE",
                        "FILL 11#3 5@100 0 RESTING",
                        "FILL 20#9 5@100 7 NONE",
                        "FILL 10#1 5@101 0 RESTING",
                        "FILL 20#9 5@101 2 NONE",
                        "RESTED 20#9 17@102 2 RESTING");
    }

    @ParameterizedTest
    @CsvSource({"0, CONTROL 10#", "-1, CONTROL DISCONNECTED", "1, CONTROL DISCONNECTED"})
    void shouldRefuseAResumeOnlyIfTheLaterLoginIsKnownToBeAnotherClients(long laterRelatedId, String expectedPrefix) {
        long instanceBits = 7L << Integer.SIZE;
        applyEntry(createCommand(EntryType.SESSION_LOGIN, 10, instanceBits | 1).relatedId(1));
        applyEntry(createCommand(EntryType.SESSION_LOGIN, 10, Long.MAX_VALUE).relatedId(laterRelatedId));

        List<String> outcomes = applyEntry(
                createCommand(EntryType.SESSION_LOGIN, 10, instanceBits | 3).relatedId(2));

        assertThat(outcomes.get(0)).startsWith(expectedPrefix);
    }

    @Test
    void shouldReportInAFenceWhetherTheAccountHasOrders() {
        addOrder(10, 1, SELL, 5, 101);
        addOrder(10, 2, SELL, 5, 101);

        assertThat(applyEntry(createCommand(EntryType.SESSION_FENCE, 11, 0)))
                .containsExactly("CONTROL 11#0 1@0 0 NONE");
        assertThat(applyEntry(createCommand(EntryType.SESSION_FENCE, 20, 0)))
                .containsExactly("CONTROL 20#0 0@0 0 NONE");
    }

    @Test
    void shouldTradeAtBothEndsOfPriceRange() {
        addOrder(10, 1, BUY, 1, 1);
        addOrder(10, 2, BUY, 1, Long.MAX_VALUE);

        assertThat(applyEntry(createOrder(20, 9, SELL, MARKET, 3, 0)))
                .containsExactly(
                        "ACCEPTED 20#9 3@0 3 NONE",
                        "FILL 10#2 1@9223372036854775807 0 RESTING",
                        "FILL 20#9 1@9223372036854775807 2 NONE",
                        "FILL 10#1 1@1 0 RESTING",
                        "FILL 20#9 1@1 1 NONE",
                        "CANCELLED UNFILLED 20#9 3@0 0 NONE");
    }

    @Test
    void shouldRejectOnlyOrdersAndReplacesOfDisabledSession() {
        addOrder(10, 1, SELL, 5, 100);
        applyEntry(Entries.createEntry(EntryType.DISABLE_SESSION).sessionId(10).accountId(1));

        assertThat(applyEntry(createOrder(10, 2, SELL, POST_ONLY, 1, 100)))
                .containsExactly("REJECTED ACCOUNT_DISABLED 10#2 1@100 0 NONE");
        assertThat(applyEntry(
                        createCommand(EntryType.REPLACE, 10, 1).quantity(1).price(100)))
                .containsExactly("REJECTED ACCOUNT_DISABLED 10#1 1@100 0 NONE");
        assertThat(applyEntry(createCommand(EntryType.CANCEL, 10, 1))).containsExactly("ACCEPTED 10#1 5@100 0 RESTING");

        applyEntry(Entries.createEntry(EntryType.ENABLE_SESSION).sessionId(10).accountId(1));
        addOrder(10, 2, SELL, 5, 100);
    }

    @Test
    void shouldRejectForFirstFailedCheck() {
        addOrder(10, 1, SELL, 5, 100);

        assertThat(applyEntry(createOrder(10, 1, BUY, POST_ONLY, 1L << 31, 1L << 32)))
                .containsExactly("REJECTED NOTIONAL_OVERFLOW 10#1 2147483648@4294967296 0 NONE");
        assertThat(applyEntry(createOrder(11, 1, BUY, POST_ONLY, 1, 100)))
                .containsExactly("REJECTED DUPLICATE_CLIENT_ORDER_ID 11#1 1@100 0 NONE");
        assertThat(applyEntry(createOrder(11, 2, BUY, POST_ONLY, 1, 100)))
                .containsExactly("REJECTED POST_ONLY_WOULD_TRADE 11#2 1@100 0 NONE");
    }

    @Test
    void shouldCountOwnOrdersForFillOrKillAccordingToSelfTradePrevention() {
        addOrder(10, 1, SELL, 5, 100);
        addOrder(20, 2, SELL, 5, 102);
        addOrder(20, 3, SELL, 5, 101);
        applyEntry(createCommand(EntryType.CANCEL, 20, 3));

        assertThat(applyEntry(createOrder(10, 9, BUY, FILL_OR_KILL, 5, 102)))
                .containsExactly("ACCEPTED 10#9 5@102 5 NONE", "CANCELLED UNFILLED 10#9 5@102 0 NONE");
        assertThat(applyEntry(createOrder(10, 9, BUY, FILL_OR_KILL, 5, 102)
                        .selfTradePrevention(SelfTradePrevention.CANCEL_MAKER)))
                .containsExactly(
                        "ACCEPTED 10#9 5@102 5 NONE",
                        "CANCELLED SELF_TRADE 10#1 5@100 0 RESTING",
                        "FILL 20#2 5@102 0 RESTING",
                        "FILL 10#9 5@102 0 NONE");
    }

    @Test
    void shouldCancelMakerBeforeTakerOnSelfTrade() {
        addOrder(10, 1, SELL, 5, 100);

        assertThat(applyEntry(createOrder(11, 2, BUY, IMMEDIATE_OR_CANCEL, 3, 100)
                        .selfTradePrevention(SelfTradePrevention.CANCEL_BOTH)))
                .containsExactly(
                        "ACCEPTED 11#2 3@100 3 NONE",
                        "CANCELLED SELF_TRADE 10#1 5@100 0 RESTING",
                        "CANCELLED SELF_TRADE 11#2 3@100 0 NONE");
    }

    @Test
    void shouldKeepPriorityOnlyWhenReplaceDoesNotRaiseQuantity() {
        addOrder(10, 1, BUY, 5, 100);
        addOrder(10, 2, BUY, 5, 100);
        addOrder(10, 3, BUY, 5, 100);

        assertThat(applyEntry(createCommand(EntryType.REPLACE, 10, 1).price(100).quantity(6)))
                .containsExactly("ACCEPTED 10#1 6@100 6 RESTING");
        assertThat(applyEntry(createCommand(EntryType.REPLACE, 11, 2)
                        .price(100)
                        .quantity(4)
                        .relatedId(7)))
                .containsExactly("ACCEPTED 11#2 4@100 4 RESTING", "REPLACED 10#7 4@100 4 RESTING");
        assertThat(applyEntry(createCommand(EntryType.LIST_ORDERS, 12, 0)))
                .containsExactly(
                        "ACCEPTED 12#0 0@0 3 NONE",
                        "OPEN_ORDER 12#7 4@100 4 RESTING",
                        "OPEN_ORDER 12#3 5@100 5 RESTING",
                        "OPEN_ORDER 12#1 6@100 6 RESTING");
    }

    @Test
    void shouldApplyAScopedCommandOnlyToItsOrderId() {
        addOrder(10, 1, BUY, 5, 99);

        assertThat(applyEntry(createCommand(EntryType.CANCEL, 10, 1).side(BUY).relatedId(3)))
                .containsExactly("REJECTED UNKNOWN_ORDER 10#1 0@0 0 NONE");
        assertThat(applyEntry(createCommand(EntryType.REPLACE, 10, 1)
                        .side(BUY)
                        .relatedId(2)
                        .quantity(4)
                        .price(99)))
                .containsExactly("ACCEPTED 10#1 4@99 4 RESTING");
        assertThat(applyEntry(createCommand(EntryType.CANCEL, 10, 1).side(BUY).relatedId(2)))
                .containsExactly("ACCEPTED 10#1 4@99 0 RESTING");
    }

    @Test
    void shouldNotRenameAnOrderIntoItsSessionsReservedRangeFromVersion3() {
        addOrder(10, 1, BUY, 5, 99);
        long reservedId = Records.createReservedClientOrderId(10, 7);

        assertThat(applyEntry(createCommand(EntryType.REPLACE, 11, 1)
                        .relatedId(reservedId)
                        .quantity(5)
                        .price(99)))
                .containsExactly("REJECTED INVALID_CLIENT_ORDER_ID 11#1 5@99 0 NONE");
        applyEntry(Entries.createUnlimitedConfiguration(2));
        assertThat(applyEntry(createCommand(EntryType.REPLACE, 11, 1)
                        .relatedId(reservedId)
                        .quantity(5)
                        .price(99)))
                .startsWith("ACCEPTED 11#1 5@99 5 RESTING");
    }

    @Test
    void shouldMassCancelOneSideOfOneAccount() {
        addOrder(10, 1, BUY, 5, 99);
        addOrder(10, 2, SELL, 5, 101);
        addOrder(20, 3, BUY, 5, 99);
        addOrder(11, 4, BUY, 5, 100);

        assertThat(applyEntry(createCommand(EntryType.MASS_CANCEL, 10, 0).side(BUY)))
                .containsExactly(
                        "ACCEPTED 10#0 0@0 0 NONE",
                        "CANCELLED MASS_CANCEL 10#1 5@99 0 RESTING",
                        "CANCELLED MASS_CANCEL 11#4 5@100 0 RESTING");
    }

    @Test
    void shouldIgnoreResendAndSupersedeOldLogin() {
        EntryEncoder order = createOrder(10, 1, BUY, GOOD_TILL_CANCELLED, 5, 99).cancelOnDisconnect(BooleanType.TRUE);
        EntryEncoder fence = createCommand(EntryType.SESSION_FENCE, 10, 0)
                .requestSequence(RequestSequences.createRequestSequence(2, 0));
        applyEntry(order);

        assertThat(applyEntry(order)).isEmpty();
        assertThat(applyEntry(fence))
                .containsExactly("CONTROL 10#0 1@0 0 NONE", "CANCELLED DISCONNECTED 10#1 5@99 0 RESTING");
        assertThat(applyEntry(order)).containsExactly("SESSION_SUPERSEDED 10#0 0@0 0 NONE");
    }

    @Test
    void shouldCancelFlaggedSessionsOfLostGatewayAfterRestore() throws SnapshotException {
        applyEntry(createOrder(20, 1, BUY, GOOD_TILL_CANCELLED, 5, 99).cancelOnDisconnect(BooleanType.TRUE));
        applyEntry(createOrder(10, 2, BUY, GOOD_TILL_CANCELLED, 5, 99).cancelOnDisconnect(BooleanType.TRUE));
        applyEntry(createOrder(11, 3, BUY, GOOD_TILL_CANCELLED, 5, 99)
                .cancelOnDisconnect(BooleanType.TRUE)
                .gatewayId(6));
        addOrder(12, 4, BUY, 5, 99);
        state = Snapshots.loadState(1, allocator, Snapshots.encodeState(state));

        assertThat(listCancelOnDisconnectGateways()).containsExactlyInAnyOrder(GATEWAY_ID, 6);
        assertThat(applyEntry(Entries.createEntry(EntryType.GATEWAY_LOST).gatewayId(GATEWAY_ID)))
                .containsExactly(
                        "CONTROL 0#0 0@0 0 NONE",
                        "SESSION_SUPERSEDED DISCONNECTED 20#0 0@0 0 NONE",
                        "CANCELLED DISCONNECTED 20#1 5@99 0 RESTING",
                        "SESSION_SUPERSEDED DISCONNECTED 10#0 0@0 0 NONE",
                        "CANCELLED DISCONNECTED 10#2 5@99 0 RESTING");
        assertThat(listCancelOnDisconnectGateways()).containsExactly(6);
    }

    @ParameterizedTest
    @CsvSource({"0, GATEWAY_LOST", "0, SESSION_END", "700, GATEWAY_LOST", "700, SESSION_END"})
    void shouldCancelOnlyAtTheEndOfALoginThatHasOutlastedAGatewayLost(int graceMillis, EntryType endType) {
        EntryEncoder timeout = Entries.createEntry(EntryType.SESSION_TIMEOUT).price(Long.MAX_VALUE);
        applyEntry(createCommand(EntryType.SESSION_FENCE, 10, 0)
                .cancelOnDisconnect(BooleanType.TRUE)
                .relatedId(graceMillis));
        assertThat(applyEntry(Entries.createEntry(EntryType.GATEWAY_LOST).gatewayId(GATEWAY_ID)))
                .hasSize(1);
        applyEntry(createOrder(10, 1, BUY, GOOD_TILL_CANCELLED, 5, 99).cancelOnDisconnect(BooleanType.TRUE));

        applyEntry(timeout);
        assertThat(state.getRestingOrderCount()).isEqualTo(1);

        applyEntry(createCommand(endType, 10, 0).cancelOnDisconnect(BooleanType.TRUE));
        assertThat(state.getRestingOrderCount()).isEqualTo(graceMillis == 0 ? 0 : 1);

        applyEntry(timeout);
        assertThat(state.getRestingOrderCount()).isZero();
    }

    @Test
    void shouldNotApplyUnsupportedRulesVersion() {
        EntryEncoder configuration = Entries.createConfiguration(1, 1, 1, 1);
        configuration.buffer().putByte(1, (byte) (Records.RULES_VERSION + 1));
        long expectedHash = state.getStateHash();

        assertThatThrownBy(() -> applyEntry(configuration))
                .hasMessageContaining("entrySequence=2, rulesVersion=" + (Records.RULES_VERSION + 1));
        assertThat(state.getStateHash()).isEqualTo(expectedHash);
    }

    private List<Integer> listCancelOnDisconnectGateways() {
        return Arrays.stream(state.getCancelOnDisconnectGatewayIds()).boxed().toList();
    }

    private EntryEncoder createCommand(EntryType type, int sessionId, long clientOrderId) {
        return Entries.createEntry(type)
                .gatewayId(GATEWAY_ID)
                .sessionId(sessionId)
                .accountId(sessionId / 10)
                .requestSequence(RequestSequences.createRequestSequence(1, ++commandCount))
                .clientOrderId(clientOrderId);
    }

    private EntryEncoder createOrder(
            int sessionId, long clientOrderId, Side side, OrderType type, long quantity, long price) {
        return createCommand(EntryType.NEW_ORDER, sessionId, clientOrderId)
                .side(side)
                .orderType(type)
                .quantity(quantity)
                .price(price);
    }

    private void addOrder(int sessionId, long clientOrderId, Side side, long quantity, long price) {
        assertThat(applyEntry(createOrder(sessionId, clientOrderId, side, GOOD_TILL_CANCELLED, quantity, price)))
                .containsExactly("ACCEPTED %d#%d %d@%d %d RESTING"
                        .formatted(sessionId, clientOrderId, quantity, price, quantity));
    }

    /** Uses the smallest work budget, so that every entry is sliced as much as possible. */
    private List<String> applyEntry(EntryEncoder entry) {
        RecordQueue outcomes = Journals.createOutcomeQueue(state);
        while (state.applyEntries(entry.buffer(), 0, 1, 1, outcomes) == 0) {
            assertThatThrownBy(state::freeze).hasMessageContaining("isBetweenEntries=false");
        }
        List<String> descriptions = new ArrayList<>();
        for (long sequence = outcomes.getFirstSequence(); sequence < outcomes.getNextSequence(); sequence++) {
            descriptions.add(formatOutcome(
                    new OutcomeDecoder().wrap(outcomes.getBuffer(sequence), outcomes.getOffset(sequence))));
        }
        return descriptions;
    }

    private static String formatOutcome(OutcomeDecoder outcome) {
        String reason = outcome.reason() == OutcomeReason.NONE ? "" : " " + outcome.reason();
        return outcome.outcomeType() + reason + " " + outcome.sessionId() + "#" + outcome.clientOrderId() + " "
                + outcome.quantity() + "@" + outcome.price() + " " + outcome.remainingQuantity() + " "
                + outcome.placement();
    }
}
