package io.beacon.reference;

import static io.beacon.protocol.codec.Side.BUY;
import static io.beacon.protocol.codec.Side.SELL;
import static io.beacon.reference.PairFixture.createOrder;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test starts with three asks: 5@101 of session 10, then 5@100 of session 20, then 5@100 of session 30. */
@ParameterizedClass
@ValueSource(ints = {1, 2})
class OrderRulesTest {
    private final PairFixture pair;

    OrderRulesTest(int rulesVersion) {
        pair = new PairFixture(rulesVersion);
    }

    @BeforeEach
    void createBook() {
        pair.configurePair(1_000, 100, 100);
        pair.submitOrder(10, createOrder(1, SELL, 5, 101));
        pair.submitOrder(20, createOrder(2, SELL, 5, 100));
        pair.submitOrder(30, createOrder(3, SELL, 5, 100));
    }

    @Test
    void shouldTradeByPriceThenTimeAtRestingPriceAndRestRemainder() {
        assertThat(pair.submitOrder(40, createOrder(4, BUY, 17, 102)))
                .containsExactly(
                        "ACCEPTED 40 #4 17@102 remaining=17",
                        "FILL 20 #2 5@100 remaining=0 RESTING",
                        "FILL 40 #4 5@100 remaining=12",
                        "FILL 30 #3 5@100 remaining=0 RESTING",
                        "FILL 40 #4 5@100 remaining=7",
                        "FILL 10 #1 5@101 remaining=0 RESTING",
                        "FILL 40 #4 5@101 remaining=2",
                        "RESTED 40 #4 17@102 remaining=2 RESTING");
        assertThat(pair.matcher.getRestingOrderCount()).isOne();
    }

    @Test
    void shouldTakeHighestBidFirst() {
        pair.submitOrder(10, createOrder(4, BUY, 5, 90));
        pair.submitOrder(20, createOrder(5, BUY, 5, 91));
        assertThat(pair.submitOrder(40, createOrder(6, SELL, 3, 90)))
                .contains("FILL 20 #5 3@91 remaining=2 RESTING")
                .hasSize(3);
    }

    @Test
    void shouldSetEveryFieldOfFill() {
        OutcomeDecoder fill = pair.applyEntry(EntryType.NEW_ORDER, 40, createOrder(4, BUY, 2, 100))
                .get(1);
        assertThat(Outcomes.getFields(fill.buffer(), 0).toString())
                .isEqualTo(
                        "{entryType=NEW_ORDER, side=SELL, orderType=GOOD_TILL_CANCELLED, selfTradePrevention=CANCEL_TAKER,"
                                + " cancelOnDisconnect=FALSE, outcomeType=FILL, reason=NONE, placement=RESTING, gatewayId=120, sessionId=20,"
                                + " accountId=2, requestSequence=0, clientOrderId=2, price=100, quantity=2, relatedId=5, timestampNanos=1005,"
                                + " sequence=6, entrySequence=5, previousSessionSequence=3, orderId=3, remainingQuantity=3, filledQuantity=2}");
    }

    @Test
    void shouldCancelRemainderOfImmediateAndMarketOrders() {
        assertThat(pair.submitOrder(40, createBid(12, 100, OrderType.IMMEDIATE_OR_CANCEL)))
                .hasSize(6)
                .endsWith("CANCELLED UNFILLED 40 #4 12@100 remaining=0");
        assertThat(pair.submitOrder(40, createBid(12, 0, OrderType.MARKET)))
                .contains("FILL 40 #4 5@101 remaining=7")
                .endsWith("CANCELLED UNFILLED 40 #4 12@0 remaining=0");
    }

    @Test
    void shouldFillOrKill() {
        assertThat(pair.submitOrder(40, createBid(11, 100, OrderType.FILL_OR_KILL)))
                .containsExactly("ACCEPTED 40 #4 11@100 remaining=11", "CANCELLED UNFILLED 40 #4 11@100 remaining=0");
        assertThat(pair.submitOrder(40, createBid(10, 100, OrderType.FILL_OR_KILL)))
                .endsWith("FILL 40 #4 5@100 remaining=0");
    }

    @Test
    void shouldSkipOwnOrdersInFillOrKillOnlyUnderCancelMaker() {
        Consumer<EntryEncoder> order = createBid(10, 101, OrderType.FILL_OR_KILL);
        assertThat(pair.submitOrder(31, order)).hasSize(2).endsWith("CANCELLED UNFILLED 31 #4 10@101 remaining=0");
        assertThat(pair.submitOrder(
                        31, order.andThen(entry -> entry.selfTradePrevention(SelfTradePrevention.CANCEL_MAKER))))
                .contains("CANCELLED SELF_TRADE 30 #3 5@100 remaining=0 RESTING")
                .endsWith("FILL 31 #4 5@101 remaining=0");
    }

    @Test
    void shouldPreventSelfTrade() {
        Consumer<EntryEncoder> order = createOrder(4, BUY, 5, 100);
        assertThat(pair.submitOrder(21, order))
                .containsExactly("ACCEPTED 21 #4 5@100 remaining=5", "CANCELLED SELF_TRADE 21 #4 5@100 remaining=0");
        assertThat(pair.submitOrder(
                        21, order.andThen(entry -> entry.selfTradePrevention(SelfTradePrevention.CANCEL_BOTH))))
                .containsExactly(
                        "ACCEPTED 21 #4 5@100 remaining=5",
                        "CANCELLED SELF_TRADE 20 #2 5@100 remaining=0 RESTING",
                        "CANCELLED SELF_TRADE 21 #4 5@100 remaining=0");
        assertThat(pair.submitOrder(
                        31, order.andThen(entry -> entry.selfTradePrevention(SelfTradePrevention.CANCEL_MAKER))))
                .containsExactly(
                        "ACCEPTED 31 #4 5@100 remaining=5",
                        "CANCELLED SELF_TRADE 30 #3 5@100 remaining=0 RESTING",
                        "RESTED 31 #4 5@100 remaining=5 RESTING");
    }

    @Test
    void shouldRejectInvalidOrders() {
        assertRejection(
                OutcomeReason.INVALID_SIDE, entry -> entry.side(Side.NONE).price(0));
        assertRejection(OutcomeReason.INVALID_ORDER_TYPE, entry -> entry.orderType(OrderType.NONE));
        assertRejection(
                OutcomeReason.INVALID_ORDER_TYPE, entry -> entry.buffer().putByte(2, (byte) 77));
        assertRejection(OutcomeReason.INVALID_SELF_TRADE_PREVENTION, entry -> entry.buffer()
                .putByte(3, (byte) 3));
        assertRejection(OutcomeReason.INVALID_CLIENT_ORDER_ID, entry -> entry.clientOrderId(0));
        assertRejection(OutcomeReason.INVALID_PRICE, entry -> entry.price(0).quantity(0));
        assertRejection(OutcomeReason.INVALID_PRICE, entry -> entry.price(1_001));
        assertRejection(OutcomeReason.INVALID_PRICE, entry -> entry.orderType(OrderType.MARKET));
        assertRejection(OutcomeReason.INVALID_QUANTITY, entry -> entry.quantity(1));
        assertRejection(OutcomeReason.INVALID_QUANTITY, entry -> entry.quantity(1_001));
        assertRejection(OutcomeReason.DUPLICATE_CLIENT_ORDER_ID, entry -> entry.clientOrderId(1));
        assertRejection(OutcomeReason.POST_ONLY_WOULD_TRADE, entry -> entry.orderType(OrderType.POST_ONLY)
                .price(100));
        pair.configurePair(Long.MAX_VALUE, 1, 3);
        assertRejection(OutcomeReason.NOTIONAL_OVERFLOW, entry -> entry.price(Long.MAX_VALUE / 2 + 1)
                .quantity(2));
        assertRejection(OutcomeReason.ACCOUNT_ORDER_LIMIT, entry -> entry.price(Long.MAX_VALUE / 2)
                .quantity(2));
        pair.configurePair(1_000, 2, 3);
        assertRejection(OutcomeReason.BOOK_FULL, entry -> {});
        assertRejection(OutcomeReason.NONE, entry -> entry.orderType(OrderType.IMMEDIATE_OR_CANCEL));
        assertThat(pair.matcher.getRestingOrderCount()).isEqualTo(3);
    }

    @Test
    void shouldCancelOrderOfAccountAndNotifyItsSession() {
        assertThat(pair.getReason(EntryType.CANCEL, 20, entry -> entry.clientOrderId(1)))
                .isEqualTo(OutcomeReason.UNKNOWN_ORDER);
        assertThat(pair.describeOutcomes(EntryType.CANCEL, 20, entry -> entry.clientOrderId(2)))
                .containsExactly("ACCEPTED 20 #2 5@100 remaining=0 RESTING");
        assertThat(pair.describeOutcomes(EntryType.CANCEL, 11, entry -> entry.clientOrderId(1)))
                .containsExactly(
                        "ACCEPTED 11 #1 5@101 remaining=0 RESTING",
                        "CANCELLED REQUESTED 10 #1 5@101 remaining=0 RESTING");
    }

    @Test
    void shouldKeepPriorityWhenQuantityDecreases() {
        assertThat(replaceOrder(21, 2, 9, 4, 100))
                .containsExactly(
                        "ACCEPTED 21 #2 4@100 remaining=4 RESTING", "REPLACED 20 #9 4@100 remaining=4 RESTING");
        assertThat(pair.submitOrder(40, createOrder(4, BUY, 2, 100))).contains("FILL 20 #9 2@100 remaining=2 RESTING");
    }

    @Test
    void shouldLosePriorityWhenQuantityIncreases() {
        assertThat(replaceOrder(20, 2, 0, 6, 100)).containsExactly("ACCEPTED 20 #2 6@100 remaining=6 RESTING");
        assertThat(pair.submitOrder(40, createOrder(4, BUY, 2, 100))).contains("FILL 30 #3 2@100 remaining=3 RESTING");
    }

    @Test
    void shouldTradeAfterReplaceToCrossingPrice() {
        pair.submitOrder(40, createOrder(4, BUY, 2, 99));
        assertThat(replaceOrder(10, 1, 0, 5, 99))
                .containsExactly(
                        "ACCEPTED 10 #1 5@99 remaining=5",
                        "FILL 40 #4 2@99 remaining=0 RESTING",
                        "FILL 10 #1 2@99 remaining=3",
                        "RESTED 10 #1 5@99 remaining=3 RESTING");
    }

    @Test
    void shouldRejectInvalidReplacements() {
        pair.submitOrder(40, createOrder(4, BUY, 3, 100));
        pair.submitOrder(20, createBid(5, 90, OrderType.POST_ONLY));
        assertThat(replaceOrder(20, 1, 0, 5, 100).get(0)).contains("UNKNOWN_ORDER");
        assertThat(replaceOrder(20, 2, -1, 5, 0).get(0)).contains("INVALID_CLIENT_ORDER_ID");
        assertThat(replaceOrder(20, 2, 0, 5, 0).get(0)).contains("INVALID_PRICE");
        assertThat(replaceOrder(20, 2, 4, 3, 100).get(0)).contains("QUANTITY_NOT_ABOVE_FILLED");
        assertThat(replaceOrder(20, 2, 4, 4, 100).get(0)).contains("DUPLICATE_CLIENT_ORDER_ID");
        assertThat(replaceOrder(20, 4, 0, 5, 100).get(0)).contains("POST_ONLY_WOULD_TRADE");
        assertThat(replaceOrder(20, 2, 2, 4, 100)).containsExactly("ACCEPTED 20 #2 4@100 remaining=1 RESTING");
    }

    @Test
    void shouldListAndMassCancelInOrderOfEntryIntoBook() {
        pair.submitOrder(10, createOrder(9, BUY, 5, 90));
        pair.submitOrder(11, createOrder(8, SELL, 5, 110));
        replaceOrder(10, 1, 0, 5, 102);
        replaceOrder(10, 9, 7, 4, 90);
        assertThat(pair.listOrders(12)).containsExactly(7L, 8L, 1L);
        assertThat(pair.describeOutcomes(EntryType.LIST_ORDERS, 12, entry -> entry.clientOrderId(8)))
                .containsExactly("ACCEPTED 12 #8 0@0 remaining=1", "OPEN_ORDER 12 #8 5@110 remaining=5 RESTING");
        assertThat(pair.describeOutcomes(EntryType.MASS_CANCEL, 12, entry -> entry.side(SELL)))
                .containsExactly(
                        "ACCEPTED 12 #0 0@0 remaining=0",
                        "CANCELLED MASS_CANCEL 11 #8 5@110 remaining=0 RESTING",
                        "CANCELLED MASS_CANCEL 10 #1 5@102 remaining=0 RESTING");
        assertThat(pair.listOrders(12)).containsExactly(7L);
    }

    private static Consumer<EntryEncoder> createBid(long quantity, long price, OrderType orderType) {
        return createOrder(4, BUY, quantity, price).andThen(entry -> entry.orderType(orderType));
    }

    private List<String> replaceOrder(
            int sessionId, long clientOrderId, long newClientOrderId, long quantity, long price) {
        return pair.describeOutcomes(EntryType.REPLACE, sessionId, entry -> entry.clientOrderId(clientOrderId)
                .relatedId(newClientOrderId)
                .quantity(quantity)
                .price(price));
    }

    private void assertRejection(OutcomeReason expectedReason, Consumer<EntryEncoder> change) {
        assertThat(pair.getReason(
                        EntryType.NEW_ORDER, 10, createOrder(4, BUY, 5, 90).andThen(change)))
                .isEqualTo(expectedReason);
    }
}
