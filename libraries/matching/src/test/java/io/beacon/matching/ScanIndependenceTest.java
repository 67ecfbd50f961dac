package io.beacon.matching;

import static io.beacon.protocol.codec.OrderType.FILL_OR_KILL;
import static io.beacon.protocol.codec.OrderType.MARKET;
import static io.beacon.protocol.codec.Side.BUY;
import static io.beacon.protocol.codec.Side.SELL;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rules version 3 ignores cancelled orders whose reports are pending. The cases of version 2 keep its journals replayable. */
class ScanIndependenceTest {
    private static final int ORDER_COUNT = 6_000;

    private final PairState state = new PairState(1, new PageAllocator());
    private long requestCount;

    @ParameterizedTest
    @CsvSource({
        "3, BUY, 4900, 5000, REJECTED PRICE_BAND",
        "3, SELL, 800, 1000, FILL 1@1000",
        "3, SELL, 1000, 5000, REJECTED PRICE_BAND",
        "2, BUY, 4900, 5000, FILL 1@5000",
        "2, SELL, 800, 1000, CANCELLED PRICE_BAND"
    })
    void shouldNotMoveBandForCancelledOrders(
            int rulesVersion, Side side, long cancelledPrice, long askPrice, String expected) {
        startWithBandAndTrade(rulesVersion);
        applyEntry(createOrder(2, SELL, askPrice));
        addOrders(1, side, cancelledPrice, ORDER_COUNT);
        applyEntry(createCommand(EntryType.MASS_CANCEL, 1));

        assertThat(applyEntry(createOrder(3, BUY, 0).orderType(MARKET))).endsWith(expected);
    }

    @ParameterizedTest
    @CsvSource({"3, 1, REJECTED PRICE_BAND", "3, 3, FILL 1@10", "2, 1, FILL 1@10"})
    void shouldMoveBandOnlyForQuotesOfOtherAccounts(int rulesVersion, int quotingAccountId, String expected) {
        startWithBandAndTrade(rulesVersion);
        addOrders(2, BUY, 10, 2);
        addOrders(quotingAccountId, SELL, 11, 5);
        applyEntry(createOrder(1, SELL, 2000).clientOrderId(999));

        assertThat(applyEntry(createOrder(1, SELL, 0).orderType(MARKET))).endsWith(expected);
        assertThat(applyEntry(createCommand(EntryType.REPLACE, 1)
                        .clientOrderId(999)
                        .price(10)
                        .quantity(1)))
                .endsWith(expected);
    }

    @ParameterizedTest
    @CsvSource({"3, FILL 1@101", "2, CANCELLED UNFILLED"})
    void shouldFillOrderBehindCancelledOrders(int rulesVersion, String expected) {
        applyEntry(Entries.createUnlimitedConfiguration(rulesVersion));
        applyEntry(createOrder(2, SELL, 99));
        applyEntry(createOrder(2, SELL, 101));
        addOrders(1, SELL, 100, ORDER_COUNT);
        applyEntry(createCommand(EntryType.MASS_CANCEL, 1));

        assertThat(applyEntry(createOrder(3, BUY, 101).orderType(FILL_OR_KILL).quantity(2)))
                .endsWith(expected);
    }

    @ParameterizedTest
    @CsvSource({"3, ACCEPTED NONE", "2, REJECTED REPORTS_PENDING"})
    void shouldListSmallAccountDuringRepeatedScan(int rulesVersion, String expected) {
        applyEntry(Entries.createUnlimitedConfiguration(rulesVersion));
        addOrders(1, BUY, 100, 1024);
        addOrders(1, SELL, 200, 1024);
        applyEntry(createCommand(EntryType.MASS_CANCEL, 1).side(BUY));
        applyEntry(createCommand(EntryType.MASS_CANCEL, 1).side(BUY));

        assertThat(applyEntry(createCommand(EntryType.LIST_ORDERS, 1))).startsWith(expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void shouldNotCountCancelledOrdersTowardLimits(int accountId) {
        applyEntry(Entries.createConfiguration(Long.MAX_VALUE, 1, ORDER_COUNT + 1, ORDER_COUNT + 1));
        addOrders(1, BUY, 100, ORDER_COUNT);
        applyEntry(createOrder(1, SELL, 200));
        applyEntry(createCommand(EntryType.MASS_CANCEL, 1).side(SELL));

        assertThat(applyEntry(createOrder(accountId, BUY, 100))).containsExactly("ACCEPTED NONE");
    }

    @Test
    void shouldYieldTheSameResultsWhetherOrNotScansHaveRun() {
        SplittableRandom random = new SplittableRandom(1);
        PairState scannedState = new PairState(1, new PageAllocator());
        List<EntryEncoder> entries = new ArrayList<>(List.of(
                Entries.createConfiguration(Long.MAX_VALUE, 1, ORDER_COUNT, ORDER_COUNT + 50),
                Entries.createRules(1, 1, 300)));
        for (int round = 0; round < 30; round++) {
            Side side = random.nextBoolean() ? BUY : SELL;
            int price = random.nextInt(90, 110);
            for (int index = 0; index < ORDER_COUNT; index++) {
                entries.add(createOrder(1, side, price + random.nextLong(3)));
            }
            entries.add(createCommand(EntryType.MASS_CANCEL, 1).side(side));
            for (int index = 0; index < 100; index++) {
                OrderType type = OrderType.get((short) random.nextInt(1, MARKET.value() + 1));
                entries.add(createOrder(
                                random.nextInt(1, 5),
                                random.nextBoolean() ? BUY : SELL,
                                type == MARKET ? 0 : random.nextInt(80, 120))
                        .orderType(type)
                        .selfTradePrevention(SelfTradePrevention.get((short) random.nextInt(3)))
                        .quantity(random.nextInt(1, 5)));
            }
        }

        for (EntryEncoder entry : entries) {
            assertThat(applyEntry(entry)).isEqualTo(applyEntry(scannedState, entry));
            while (scannedState.hasQueuedScans()) {
                applyEntry(scannedState, Entries.createEntry(EntryType.CONTINUE_SCANS));
            }
        }
    }

    private void startWithBandAndTrade(int rulesVersion) {
        applyEntry(Entries.createUnlimitedConfiguration(rulesVersion));
        applyEntry(Entries.createRules(1, 1, 1000));
        applyEntry(createOrder(2, SELL, 1000));
        assertThat(applyEntry(createOrder(3, BUY, 1000))).endsWith("FILL 1@1000");
    }

    private void addOrders(int accountId, Side side, long price, int orderCount) {
        for (int index = 0; index < orderCount; index++) {
            assertThat(applyEntry(createOrder(accountId, side, price))).containsExactly("ACCEPTED NONE");
        }
    }

    private EntryEncoder createOrder(int accountId, Side side, long price) {
        return createCommand(EntryType.NEW_ORDER, accountId)
                .side(side)
                .orderType(OrderType.GOOD_TILL_CANCELLED)
                .clientOrderId(requestCount)
                .price(price)
                .quantity(1);
    }

    private EntryEncoder createCommand(EntryType type, int accountId) {
        return Entries.createEntry(type)
                .sessionId(accountId)
                .accountId(accountId)
                .requestSequence(++requestCount);
    }

    private List<String> applyEntry(EntryEncoder entry) {
        return applyEntry(state, entry);
    }

    /** Applies entry one step at a time, and describes its outcomes except the reports of mass cancels. */
    private static List<String> applyEntry(PairState target, EntryEncoder entry) {
        RecordQueue outcomes = Journals.createOutcomeQueue(target);
        while (target.applyEntries(entry.buffer(), 0, 1, 1, outcomes) == 0) {
            assertThat(target.isBetweenEntries()).isFalse();
        }
        List<String> descriptions = new ArrayList<>();
        for (long sequence = outcomes.getFirstSequence(); sequence < outcomes.getNextSequence(); sequence++) {
            OutcomeDecoder outcome =
                    new OutcomeDecoder().wrap(outcomes.getBuffer(sequence), outcomes.getOffset(sequence));
            if (outcome.outcomeType() == OutcomeType.FILL) {
                descriptions.add("FILL " + outcome.quantity() + "@" + outcome.price());
            } else if (outcome.reason() != OutcomeReason.MASS_CANCEL) {
                descriptions.add(outcome.outcomeType() + " " + outcome.reason());
            }
        }
        outcomes.reset(1);
        return descriptions;
    }
}
