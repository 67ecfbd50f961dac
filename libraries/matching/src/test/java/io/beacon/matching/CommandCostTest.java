package io.beacon.matching;

import static io.beacon.protocol.codec.SelfTradePrevention.CANCEL_MAKER;
import static io.beacon.protocol.codec.SelfTradePrevention.CANCEL_TAKER;
import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.ConfigurationEntryEncoder;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every entry of these tests must complete within a work budget far below the size of the book. */
class CommandCostTest {
    private static final int ORDER_COUNT = 80_000;
    private static final int WORK_BUDGET = 1_100;

    private final PairState state = new PairState(1, new PageAllocator());
    private long requestCount;
    private int workBudget = WORK_BUDGET;

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "1, 500", "2, 500", "1, 80000", "2, 80000", "3, 1", "3, 500", "3, 80000"})
    void shouldKillOrderWithoutVisitingTheBook(int rulesVersion, int priceCount) {
        applyEntry(Entries.createUnlimitedConfiguration(rulesVersion));
        for (int index = 0; index < ORDER_COUNT; index++) {
            applyEntry(createSell(1 + index % 2, 1 + index % priceCount, 1));
        }
        applyEntry(createSell(3, priceCount, 1));
        applyEntry(createSell(1, priceCount, 1));

        verifyKilled(4, CANCEL_TAKER, priceCount, ORDER_COUNT + 3);
        verifyKilled(3, CANCEL_TAKER, priceCount, ORDER_COUNT + 1);
        verifyKilled(3, CANCEL_MAKER, priceCount, ORDER_COUNT + 2);
    }

    @Test
    @ExpectedToFail(value = "the check visits the account's orders", withExceptions = BrokenPromiseException.class)
    void shouldKillLargeAccountsOrderWithinTheWorkBudget() {
        shouldKillOrderWithoutVisitingTheBook(3, 500);

        EntryEncoder entry = createFillOrKill(2, 500, ORDER_COUNT / 2 + 3).selfTradePrevention(CANCEL_MAKER);
        RecordQueue outcomes = Journals.createOutcomeQueue(state);
        int callCount = 1;
        while (state.applyEntries(entry.buffer(), 0, 1, workBudget, outcomes) == 0) {
            assertThat(++callCount).as("callCount").isLessThanOrEqualTo(ORDER_COUNT / WORK_BUDGET + 2);
        }

        assertThat(takeDescriptions(outcomes)).containsExactly("ACCEPTED NONE", "CANCELLED UNFILLED");
        checkPromise(callCount == 1, "callCount=" + callCount);
    }

    @ParameterizedTest
    @CsvSource({"1, CANCEL_MAKER", "500, CANCEL_TAKER", "80000, CANCEL_MAKER", "80000, CANCEL_BOTH"})
    void shouldKillLargeAccountsOrderWithoutVisitingOrIndexingItsOrders(
            int priceCount, SelfTradePrevention prevention) {
        applyEntry(Entries.createUnlimitedConfiguration(2));
        for (int index = 0; index < ORDER_COUNT; index++) {
            applyEntry(createSell(index < ORDER_COUNT / 2 ? 1 : 2, 1 + (long) index * priceCount / ORDER_COUNT, 1));
        }
        long sizeBytes = state.getSizeBytes();
        workBudget = 1 + FillOrKillCheck.MAX_ORDER_COUNT;

        verifyKilled(2, prevention, priceCount, ORDER_COUNT / 2 + 1);

        assertThat(state.getSizeBytes()).isEqualTo(sizeBytes);
    }

    @Test
    void shouldKillOrderThatOnlyCancelledOrdersCouldFill() {
        createLargeAccount();
        applyEntry(Entries.createUnlimitedConfiguration(2));
        applyEntry(createSell(2, 1, 1));
        applyEntry(createCommand(EntryType.MASS_CANCEL, 1));
        workBudget = 2 + FillOrKillCheck.MAX_ORDER_COUNT;

        verifyKilled(3, CANCEL_TAKER, ORDER_COUNT, 2);
    }

    @ParameterizedTest
    @CsvSource({
        "2, 4096, 50000, true",
        "2, 4097, 4096, true",
        "2, 4097, 4097, false",
        "1, 4097, 50000, true",
        "3, 4097, 50000, true"
    })
    void shouldLimitFillOrKillOnlyIfBothTheAccountAndTheOrderAreLarge(
            int rulesVersion, int ownOrderCount, int quantity, boolean filled) {
        createLargeAccount();
        applyEntry(Entries.createUnlimitedConfiguration(rulesVersion));
        for (int index = 0; index < ownOrderCount; index++) {
            applyEntry(createSell(2, ORDER_COUNT, 1));
        }
        workBudget = Integer.MAX_VALUE;

        assertThat(applyEntry(createFillOrKill(2, ORDER_COUNT, quantity)))
                .endsWith(filled ? "FILL NONE" : "CANCELLED UNFILLED");
    }

    @ParameterizedTest
    @EnumSource(names = {"MASS_CANCEL", "LIST_ORDERS"})
    void shouldRejectListWhileManyReportsArePending(EntryType type) {
        createLargeAccount();
        applyEntry(createCommand(type, 1));

        assertThat(applyEntry(createCommand(EntryType.LIST_ORDERS, 1))).endsWith("REJECTED REPORTS_PENDING");
        completeScans();
        assertThat(applyEntry(createCommand(EntryType.LIST_ORDERS, 1))).startsWith("ACCEPTED NONE");
    }

    @ParameterizedTest
    @CsvSource({"1, ACCOUNT_ORDER_LIMIT", "2, BOOK_FULL"})
    void shouldNotCompleteListForOrderAtLimit(int sessionId, String reason) {
        createLargeAccount();
        EntryEncoder configuration = Entries.createConfiguration(Long.MAX_VALUE, 1, ORDER_COUNT, ORDER_COUNT);
        new ConfigurationEntryEncoder().wrap(configuration.buffer(), 0).rulesVersion((short) 2);
        applyEntry(configuration);
        applyEntry(createCommand(EntryType.LIST_ORDERS, 1));

        assertThat(applyEntry(createSell(sessionId, 1, 1))).endsWith("REJECTED " + reason);
    }

    @Test
    void shouldCancelOrdersOfDelistedPairInLaterEntries() {
        createLargeAccount();

        applyEntry(Entries.createStatus(TradingStatus.DELISTED));
        applyEntry(Entries.createStatus(TradingStatus.OPEN));

        assertThat(applyEntry(createSell(2, 1, 1).side(Side.BUY))).containsExactly("REJECTED PAIR_DELISTED");
        assertThat(completeScans())
                .filteredOn("CANCELLED PAIR_DELISTED"::equals)
                .hasSize(ORDER_COUNT);
        assertThat(state.getRestingOrderCount()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"0", "899"})
    void shouldNotIndexTheTakersOrdersWhileTheVisitConverges(int skippedOwnOrderCount) {
        applyEntry(Entries.createUnlimitedConfiguration());
        for (int price = 1; price <= ORDER_COUNT; price++) {
            applyEntry(createSell(price > skippedOwnOrderCount && price <= 900 ? 1 : 2, price, 1));
        }
        PriceTree tree = state.getBook().getBookSide(EntryRecord.SELL).getTree();
        long recomputedLeafCount = tree.getRecomputedLeafCount();
        long sizeBytes = state.getSizeBytes();

        RecordQueue outcomes = Journals.createOutcomeQueue(state);
        EntryEncoder order =
                createFillOrKill(2, ORDER_COUNT, 900 - skippedOwnOrderCount).selfTradePrevention(CANCEL_MAKER);
        state.applyEntries(order.buffer(), 0, 1, 2 * WORK_BUDGET, outcomes);
        outcomes.reset(1);

        assertThat(state.getRestingOrderCount()).isEqualTo(ORDER_COUNT - 900);
        assertThat(tree.getRecomputedLeafCount()).isEqualTo(recomputedLeafCount);
        assertThat(state.getSizeBytes()).isEqualTo(sizeBytes);
    }

    @Test
    void shouldFillOrderWhenTheSumOfTheBookExceeds64Bits() {
        applyEntry(Entries.createUnlimitedConfiguration());
        for (int index = 0; index < 24; index++) {
            applyEntry(createSell(1, 1, index < 20 ? 1 : 1L << 62));
        }

        assertThat(applyEntry(createFillOrKill(2, 1, 100))).hasSize(1 + 2 * 21).endsWith("FILL NONE");
    }

    @ParameterizedTest
    @EnumSource(names = {"MASS_CANCEL", "SESSION_END", "GATEWAY_LOST", "CANCEL_ACCOUNT", "REVOKE_SESSION"})
    void shouldCancelAtTheEntryAndReportInLaterEntries(EntryType type) {
        createLargeAccount();
        applyEntry(createSell(2, 2_000, 1).cancelOnDisconnect(BooleanType.FALSE));

        List<String> outcomes = applyEntry(createCommand(type, 1));
        List<String> takerOutcomes = applyEntry(createSell(3, 2_000, 5).side(Side.BUY));
        assertThat(takerOutcomes).endsWith("ACCEPTED NONE", "FILL NONE", "FILL NONE", "RESTED NONE");
        outcomes.addAll(takerOutcomes);
        outcomes.addAll(completeScans());

        assertThat(outcomes)
                .filteredOn(outcome -> outcome.startsWith("CANCELLED"))
                .hasSize(ORDER_COUNT);
        assertThat(state.getRestingOrderCount()).isOne();
    }

    @Test
    void shouldListEachOrderOnceAndBeforeItsChange() {
        createLargeAccount();

        List<String> outcomes = applyEntry(createCommand(EntryType.LIST_ORDERS, 1));
        assertThat(applyEntry(createCommand(EntryType.CANCEL, 1).clientOrderId(ORDER_COUNT)))
                .containsExactly("OPEN_ORDER NONE", "ACCEPTED NONE");
        applyEntry(createSell(1, 1, 1));
        outcomes.addAll(completeScans());

        assertThat(outcomes).filteredOn("OPEN_ORDER NONE"::equals).hasSize(ORDER_COUNT - 1);
    }

    @Test
    void shouldAcceptOrdersUpToTheLimitsDirectlyAfterMassCancel() {
        createLargeAccount();
        applyEntry(Entries.createConfiguration(Long.MAX_VALUE, 1, ORDER_COUNT, ORDER_COUNT + 1));
        applyEntry(createCommand(EntryType.MASS_CANCEL, 1));

        for (int index = 0; index < 4_000; index++) {
            assertThat(applyEntry(createSell(1 + index / 2_000, 1, 1))).endsWith("ACCEPTED NONE");
        }
        assertThat(applyEntry(createSell(1, 1, 1).clientOrderId(ORDER_COUNT)))
                .containsExactly("CANCELLED MASS_CANCEL", "ACCEPTED NONE");
    }

    @Test
    void shouldBoundCancellationsThatMatchNothing() {
        createLargeAccount();
        for (int sessionId = 10; sessionId < 5_000; sessionId++) {
            applyEntry(createCommand(EntryType.SESSION_FENCE, sessionId).gatewayId(sessionId));
        }

        applyEntry(createCommand(EntryType.MASS_CANCEL, 1).side(Side.BUY));
        applyEntry(createCommand(EntryType.SESSION_END, 2).accountId(1));
        applyEntry(Entries.createEntry(EntryType.GATEWAY_LOST).gatewayId(10));
        completeScans();

        assertThat(state.getRestingOrderCount()).isEqualTo(ORDER_COUNT);
    }

    private void createLargeAccount() {
        applyEntry(Entries.createUnlimitedConfiguration());
        for (int price = 1; price <= ORDER_COUNT; price++) {
            applyEntry(createSell(1, price, 1));
        }
    }

    private void verifyKilled(int sessionId, SelfTradePrevention prevention, long price, long quantity) {
        assertThat(applyEntry(createFillOrKill(sessionId, price, quantity).selfTradePrevention(prevention)))
                .containsExactly("ACCEPTED NONE", "CANCELLED UNFILLED");
    }

    private EntryEncoder createFillOrKill(int sessionId, long price, long quantity) {
        return createSell(sessionId, price, quantity).side(Side.BUY).orderType(OrderType.FILL_OR_KILL);
    }

    private EntryEncoder createSell(int sessionId, long price, long quantity) {
        return createCommand(EntryType.NEW_ORDER, sessionId)
                .side(Side.SELL)
                .orderType(OrderType.GOOD_TILL_CANCELLED)
                .clientOrderId(requestCount)
                .price(price)
                .quantity(quantity);
    }

    private EntryEncoder createCommand(EntryType type, int sessionId) {
        return Entries.createEntry(type)
                .sessionId(sessionId)
                .accountId(sessionId)
                .cancelOnDisconnect(BooleanType.TRUE)
                .requestSequence(++requestCount);
    }

    private List<String> completeScans() {
        List<String> outcomes = new ArrayList<>();
        while (state.hasQueuedScans()) {
            outcomes.addAll(applyEntry(Entries.createEntry(EntryType.CONTINUE_SCANS)));
        }
        return outcomes;
    }

    private List<String> applyEntry(EntryEncoder entry) {
        RecordQueue outcomes = Journals.createOutcomeQueue(state);
        assertThat(state.applyEntries(entry.buffer(), 0, 1, workBudget, outcomes))
                .as("completed entries")
                .isOne();
        return takeDescriptions(outcomes);
    }

    private static List<String> takeDescriptions(RecordQueue outcomes) {
        List<String> descriptions = new ArrayList<>();
        for (long sequence = outcomes.getFirstSequence(); sequence < outcomes.getNextSequence(); sequence++) {
            OutcomeDecoder outcome =
                    new OutcomeDecoder().wrap(outcomes.getBuffer(sequence), outcomes.getOffset(sequence));
            descriptions.add(outcome.outcomeType() + " " + outcome.reason());
        }
        outcomes.reset(1);
        return descriptions;
    }
}
