package io.beacon.matching;

import static io.beacon.protocol.codec.Side.BUY;
import static io.beacon.protocol.codec.Side.SELL;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Side;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test starts with a band of 10% and a trade of 10,000 lots at 1,000. */
class PriceBandTest {
    private static final long USUAL_QUANTITY = 10_000;
    private static final int MAKER = 1;
    private static final int ACCOMPLICE = 2;
    private static final int TAKER = 3;

    private final PageAllocator allocator = new PageAllocator();
    private final PairState state = new PairState(1, allocator);
    private long requestCount;
    private long nowNanos = DAYS.toNanos(20_000);

    @BeforeEach
    void startWithBandAndTrade() {
        applyEntry(state, Entries.createUnlimitedConfiguration());
        applyEntry(state, Entries.createBandRules(1_000, 1, 0, 0));
        assertThat(tryTrade(SELL, 1_000, USUAL_QUANTITY)).isTrue();
    }

    @Test
    void shouldIgnoreQuotes() throws SnapshotException {
        applyEntry(state, createOrder(MAKER, SELL, 50_000, USUAL_QUANTITY));
        applyEntry(state, createOrder(MAKER, BUY, 49_999, 1));
        nowNanos += DAYS.toNanos(1);

        assertThat(applyEntry(state, createOrder(TAKER, BUY, 0, 1).orderType(OrderType.MARKET)))
                .containsExactly(OutcomeType.REJECTED);
        assertBand(900, 1_100);
    }

    @Test
    void shouldIgnoreABurstOfTradesAtTheLimit() throws SnapshotException {
        nowNanos += DAYS.toNanos(1);
        for (long price = 1_100; price < 50_000; price += price / 10) {
            assertThat(tryTrade(SELL, price, USUAL_QUANTITY)).isEqualTo(price == 1_100);
        }

        assertBand(900, 1_100);
    }

    /** The band does not limit a price that favors the taker, so two accounts can trade at any price in an empty book. */
    @ParameterizedTest
    @CsvSource({"BUY, 49999", "SELL, 1", "SELL, 1100", "BUY, 900"})
    void shouldIgnoreDustTradesForHours(Side makerSide, long price) throws SnapshotException {
        for (int tradeCount = 0; tradeCount < 99; tradeCount++) {
            nowNanos += SECONDS.toNanos(600);
            assertThat(tryTrade(makerSide, price, 1)).isTrue();
        }

        assertBand(900, 1_100);
    }

    @Test
    void shouldMoveOnlyToTheNearestTradeOfAPeriod() throws SnapshotException {
        nowNanos += SECONDS.toNanos(10);
        tryTrade(BUY, 49_999, 1_000 * USUAL_QUANTITY);
        tryTrade(BUY, 1_010, 1);
        tryTrade(BUY, 49_999, 1_000 * USUAL_QUANTITY);
        nowNanos += SECONDS.toNanos(10);

        assertBand(909, 1_111);
    }

    @Test
    void shouldFollowAGapByOneWidthPerPeriod() throws SnapshotException {
        nowNanos += SECONDS.toNanos(10);
        tryTrade(SELL, 500, USUAL_QUANTITY);
        nowNanos += SECONDS.toNanos(10) - 1;
        assertBand(900, 1_100);
        nowNanos++;
        assertBand(810, 990);

        tryTrade(SELL, 500, USUAL_QUANTITY);
        nowNanos += SECONDS.toNanos(10);
        assertBand(729, 891);
    }

    @Test
    void shouldKeepFollowingAfterAVeryLargeTrade() throws SnapshotException {
        nowNanos += SECONDS.toNanos(10);
        tryTrade(SELL, 1_000, 1_000_000_000_000L);
        nowNanos += SECONDS.toNanos(10);
        tryTrade(SELL, 1_100, USUAL_QUANTITY);
        nowNanos += SECONDS.toNanos(10);

        assertBand(990, 1_210);
    }

    @Test
    void shouldKeepFollowingAfterAnOwnerWhoseClockWasAhead() throws SnapshotException {
        nowNanos += DAYS.toNanos(1);
        tryTrade(SELL, 1_100, USUAL_QUANTITY);
        nowNanos -= DAYS.toNanos(1);
        tryTrade(SELL, 1_100, USUAL_QUANTITY);
        assertBand(900, 1_100);
        nowNanos += SECONDS.toNanos(10);

        assertBand(990, 1_210);
    }

    @Test
    void shouldApplyEachReferenceOfTheOperatorOnce() throws SnapshotException {
        applyEntry(state, Entries.createBandRules(1_000, 2, 5_000, 2));
        nowNanos += SECONDS.toNanos(10);
        assertBand(4_500, 5_500);

        tryTrade(SELL, 5_500, USUAL_QUANTITY);
        nowNanos += SECONDS.toNanos(10);
        tryTrade(SELL, 5_500, USUAL_QUANTITY);
        applyEntry(state, Entries.createBandRules(1_000, 2, 5_000, 2));
        applyEntry(state, Entries.createBandRules(2_000, 3, 5_000, 2));
        assertBand(4_400, 6_600);
    }

    @Test
    void shouldStartAtTheLastTradeOfEarlierRules() throws SnapshotException {
        applyEntry(state, Entries.createUnlimitedConfiguration(3));
        tryTrade(BUY, 2_000, 1);
        applyEntry(state, Entries.createUnlimitedConfiguration(4));
        tryTrade(BUY, 9_000, 1);

        assertBand(1_800, 2_200);
    }

    /** Each probe runs on a copy that was loaded from a snapshot. */
    private void assertBand(long lowestPrice, long highestPrice) throws SnapshotException {
        applyEntry(state, Entries.createEntry(EntryType.CANCEL_ACCOUNT).accountId(MAKER));
        assertThat(List.of(
                        canTrade(BUY, lowestPrice - 1),
                        canTrade(BUY, lowestPrice),
                        canTrade(SELL, highestPrice),
                        canTrade(SELL, highestPrice + 1)))
                .containsExactly(false, true, true, false);
    }

    private boolean canTrade(Side makerSide, long price) throws SnapshotException {
        try (PairState copy = Snapshots.loadState(1, allocator, Snapshots.encodeState(state))) {
            return tryTrade(copy, makerSide, price, 1);
        }
    }

    private boolean tryTrade(Side makerSide, long price, long quantity) {
        return tryTrade(state, makerSide, price, quantity);
    }

    private boolean tryTrade(PairState target, Side makerSide, long price, long quantity) {
        applyEntry(target, createOrder(MAKER, makerSide, price, quantity));
        return applyEntry(target, createOrder(ACCOMPLICE, makerSide == BUY ? SELL : BUY, price, quantity))
                .contains(OutcomeType.FILL);
    }

    private EntryEncoder createOrder(int accountId, Side side, long price, long quantity) {
        return Entries.createEntry(EntryType.NEW_ORDER)
                .sessionId(accountId)
                .accountId(accountId)
                .requestSequence(++requestCount)
                .side(side)
                .orderType(OrderType.GOOD_TILL_CANCELLED)
                .clientOrderId(requestCount)
                .price(price)
                .quantity(quantity);
    }

    private List<OutcomeType> applyEntry(PairState target, EntryEncoder entry) {
        RecordQueue outcomes = Journals.createOutcomeQueue(target);
        target.applyEntries(entry.timestampNanos(nowNanos).buffer(), 0, 1, 10_000, outcomes);
        List<OutcomeType> types = new ArrayList<>();
        for (long sequence = outcomes.getFirstSequence(); sequence < outcomes.getNextSequence(); sequence++) {
            types.add(new OutcomeDecoder()
                    .wrap(outcomes.getBuffer(sequence), outcomes.getOffset(sequence))
                    .outcomeType());
        }
        outcomes.reset(1);
        return types;
    }
}
