package io.beacon.reference;

import static io.beacon.protocol.codec.EntryType.NEW_ORDER;
import static io.beacon.protocol.codec.Side.BUY;
import static io.beacon.protocol.codec.Side.SELL;
import static io.beacon.reference.PairFixture.createOrder;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.RulesEntryEncoder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The band is 10%. */
class TradingRulesTest {
    private final PairFixture pair = new PairFixture(2);

    @BeforeEach
    void createBook() {
        pair.configurePair(1_000, 100, 100);
        setIncrements(1);
        pair.submitOrder(10, createOrder(1, BUY, 5, 101));
        pair.submitOrder(10, createOrder(2, BUY, 5, 91));
        pair.submitOrder(10, createOrder(3, BUY, 5, 90));
        pair.submitOrder(10, createOrder(4, BUY, 5, 50));
    }

    @Test
    void shouldCancelTheRestAtTheBandsLimit() {
        assertThat(pair.submitOrder(20, createOrder(1, SELL, 20, 1)))
                .endsWith("FILL 20 #1 5@91 remaining=10", "CANCELLED PRICE_BAND 20 #1 20@1 remaining=0");
    }

    @Test
    void shouldKillOrderThatNeedsQuantityBeyondTheBand() {
        assertThat(pair.submitOrder(
                        20, createOrder(1, SELL, 11, 1).andThen(entry -> entry.orderType(OrderType.FILL_OR_KILL))))
                .containsExactly("ACCEPTED 20 #1 11@1 remaining=11", "CANCELLED UNFILLED 20 #1 11@1 remaining=0");
    }

    @Test
    void shouldRejectOrderBeyondTheLastTradeUntilAQuoteMovesTheBand() {
        pair.submitOrder(20, createOrder(1, SELL, 10, 1));
        pair.submitOrder(20, createOrder(2, SELL, 5, 1));

        assertThat(pair.getReason(NEW_ORDER, 20, createOrder(3, SELL, 5, 50))).isEqualTo(OutcomeReason.PRICE_BAND);
        pair.submitOrder(30, createOrder(1, SELL, 5, 55));
        assertThat(pair.submitOrder(20, createOrder(3, SELL, 5, 50))).endsWith("FILL 20 #3 5@50 remaining=0");
    }

    @Test
    void shouldUseTheMiddlePriceBeforeTheFirstTradeAndKeepAReplacedOrder() {
        pair.submitOrder(20, createOrder(1, SELL, 5, 200));

        assertThat(pair.getReason(EntryType.REPLACE, 20, createOrder(1, SELL, 5, 101)))
                .isEqualTo(OutcomeReason.PRICE_BAND);
        assertThat(pair.listOrders(20)).containsExactly(1L);
    }

    @Test
    void shouldApplyIncrementsOnlyToLaterCommands() {
        setIncrements(2);

        assertThat(pair.getReason(EntryType.REPLACE, 10, createOrder(1, BUY, 4, 101)))
                .isEqualTo(OutcomeReason.PRICE_INCREMENT);
        assertThat(pair.getReason(NEW_ORDER, 20, createOrder(1, SELL, 5, 100)))
                .isEqualTo(OutcomeReason.QUANTITY_INCREMENT);
        assertThat(pair.submitOrder(20, createOrder(1, SELL, 6, 100))).contains("FILL 20 #1 5@101 remaining=1");
    }

    private void setIncrements(long increment) {
        pair.applyEntry(EntryType.TRADING_RULES, 0, entry -> new RulesEntryEncoder()
                .wrap(entry.buffer(), 0)
                .priceIncrement(increment)
                .quantityIncrement(increment)
                .priceBandBasisPoints(1_000));
    }
}
