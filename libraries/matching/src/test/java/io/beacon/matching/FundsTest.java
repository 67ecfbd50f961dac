package io.beacon.matching;

import static io.beacon.protocol.codec.EntryType.GRANT_FUNDS;
import static io.beacon.protocol.codec.EntryType.RECALL_FUNDS;
import static io.beacon.protocol.codec.OutcomeReason.INSUFFICIENT_FUNDS;
import static io.beacon.protocol.codec.OutcomeReason.NONE;
import static io.beacon.protocol.codec.Side.BUY;
import static io.beacon.protocol.codec.Side.SELL;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.FundsRulesEntryEncoder;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.Side;
import io.beacon.protocol.codec.TradingStatus;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Examples of docs/funds.md. Funds are listed as free base, reserved base, free quote and reserved quote. */
class FundsTest {
    private static final int BUYER = 1;
    private static final int SELLER = 2;
    private static final int ISSUER = 9;

    private PairState state = new PairState(1, new PageAllocator());
    private long requestSequence;

    @BeforeEach
    void configurePair() {
        applyEntry(Entries.createUnlimitedConfiguration());
    }

    @Test
    void shouldReserveFundsAndSettleATradeLessFees() {
        enableCheck(1_000, 2_500);
        assertReason(createOrder(SELLER, SELL, 100, 2_001), INSUFFICIENT_FUNDS);
        assertReason(createOrder(SELLER, SELL, 100, 1_500), NONE);
        assertReason(createOrder(BUYER, BUY, 1_002, 999), INSUFFICIENT_FUNDS);

        assertReason(createOrder(BUYER, BUY, 1_001, 999), NONE);

        assertThat(queryFunds(BUYER)).containsExactly(997, 0, 900_100, 0);
        assertThat(queryFunds(SELLER)).containsExactly(500, 501, 99_801, 0);
        assertThat(queryFunds(Records.FEE_ACCOUNT_ID)).containsExactly(2, 0, 99, 0);
    }

    /** Each trade has its own orders, and exact fees of 0.6 lots and 0.9 quote units. */
    @ParameterizedTest
    @CsvSource({"4, 0, 0", "5, 1, 2"})
    void shouldCarryFeeRemaindersAcrossOrdersAndSnapshotsFromRulesVersion5(
            int rulesVersion, long expectedBaseFee, long expectedQuoteFee) throws SnapshotException {
        applyEntry(Entries.createUnlimitedConfiguration(rulesVersion));
        enableCheck(500, 1_000);

        for (int count = 0; count < 3; count++) {
            assertReason(createOrder(SELLER, SELL, 3, 600), NONE);
            assertReason(createOrder(BUYER, BUY, 3, 600), NONE);
            reloadState();
        }

        assertThat(queryFunds(BUYER)).containsExactly(1_800 - expectedBaseFee, 0, 994_600, 0);
        assertThat(queryFunds(SELLER)).containsExactly(200, 0, 5_400 - expectedQuoteFee, 0);
        assertThat(queryFunds(Records.FEE_ACCOUNT_ID)).containsExactly(expectedBaseFee, 0, expectedQuoteFee, 0);
    }

    @Test
    void shouldCountTheOldReservationForAReplace() {
        enableCheck(0, 0);
        applyEntry(createOrder(BUYER, BUY, 1_000, 900).clientOrderId(7));

        assertReason(
                createCommand(EntryType.REPLACE, BUYER)
                        .clientOrderId(7)
                        .price(500)
                        .quantity(2_001),
                INSUFFICIENT_FUNDS);
        assertReason(
                createCommand(EntryType.REPLACE, BUYER)
                        .clientOrderId(7)
                        .price(500)
                        .quantity(2_000),
                NONE);
        assertThat(queryFunds(BUYER)).containsExactly(0, 0, 0, 1_000_000);
        applyEntry(createCommand(EntryType.CANCEL, BUYER).clientOrderId(7));
        assertThat(queryFunds(BUYER)).containsExactly(0, 0, 1_000_000, 0);
    }

    @Test
    void shouldStopAMarketBuyAtItsBudget() {
        enableCheck(0, 0);
        applyEntry(createOrder(SELLER, SELL, 3_000, 2_000));

        assertReason(
                createOrder(BUYER, BUY, 0, 2_000)
                        .orderType(OrderType.QUOTE_MARKET)
                        .relatedId(10_000),
                OutcomeReason.UNFILLED);
        assertThat(queryFunds(BUYER)).containsExactly(3, 0, 991_000, 0);
        assertReason(createOrder(BUYER, BUY, 0, 2_000).orderType(OrderType.MARKET), INSUFFICIENT_FUNDS);
        assertThat(queryFunds(BUYER)).containsExactly(333, 0, 1_000, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldFreeTheFundsOfAMassCancelWhoseReportsArePending(boolean recall) {
        enableCheck(0, 0);
        for (int count = 0; count < 2_000; count++) {
            applyEntry(createOrder(SELLER, SELL, 100, 1));
        }
        applyEntry(createCommand(EntryType.MASS_CANCEL, SELLER));
        assertThat(state.hasQueuedScans()).isTrue();

        if (recall) {
            assertThat(applyEntry(createTransfer(RECALL_FUNDS, 3, SELLER, 5_000, 0))
                            .filledQuantity())
                    .isEqualTo(2_000);
        } else {
            assertReason(createOrder(SELLER, SELL, 100, 2_000), NONE);
        }
    }

    @Test
    void shouldRepeatTheFirstResultOfARecallAfterALoad() throws SnapshotException {
        enableCheck(0, 0);
        applyEntry(createOrder(SELLER, SELL, 100, 1_500));
        OutcomeDecoder first = applyEntry(createTransfer(RECALL_FUNDS, 3, SELLER, 2_000, 0));
        applyEntry(createCommand(EntryType.MASS_CANCEL, SELLER));
        reloadState();

        OutcomeDecoder repeat = applyEntry(createTransfer(RECALL_FUNDS, 3, SELLER, 2_000, 0));

        assertThat(repeat.filledQuantity()).isEqualTo(first.filledQuantity()).isEqualTo(500);
        assertThat(repeat.orderId()).isEqualTo(first.entrySequence());
        assertReason(createTransfer(GRANT_FUNDS, 3, SELLER, 2_000, 0), OutcomeReason.TRANSFER_MISMATCH);
        assertReason(createTransfer(GRANT_FUNDS, 5, SELLER, 1, 0), OutcomeReason.INVALID_TRANSFER_NUMBER);
        assertReason(createTransfer(GRANT_FUNDS, 4, BUYER, Long.MAX_VALUE - 1_499, 0), OutcomeReason.FUNDS_OVERFLOW);
        assertThat(queryFunds(SELLER)).containsExactly(1_500, 0, 0, 0);
    }

    @Test
    void shouldStoreABoundedNumberOfTransfers() {
        enableCheck(0, 0);
        int lastNumber = 5 * Records.RETAINED_TRANSFER_COUNT;
        for (int number = 3; number <= lastNumber; number++) {
            assertReason(createTransfer(GRANT_FUNDS, number, 5, 1, 0), NONE);
        }

        int expiredNumber = lastNumber - Records.RETAINED_TRANSFER_COUNT;
        assertReason(createTransfer(GRANT_FUNDS, expiredNumber, 5, 1, 0), OutcomeReason.TRANSFER_EXPIRED);
        assertReason(createTransfer(GRANT_FUNDS, expiredNumber + 1, 5, 1, 0), NONE);
        assertThat(queryFunds(5)).containsExactly(lastNumber - 2, 0, 0, 0);
        assertThat(state.getSizeBytes()).isLessThan(350 << 10);
    }

    @Test
    void shouldListEveryAccountByPosition() {
        enableCheck(0, 0);
        for (int position = 5; position <= 600; position++) {
            applyEntry(createTransfer(GRANT_FUNDS, position - 2, 1_000 + position, 1, 0));
            assertThat(applyEntry(createCommand(EntryType.QUERY_FUNDS, ISSUER).clientOrderId(position))
                            .relatedId())
                    .isEqualTo(1_000 + position);
            assertReason(
                    createCommand(EntryType.QUERY_FUNDS, ISSUER).clientOrderId(position + 1),
                    OutcomeReason.INVALID_ACCOUNT);
        }
    }

    @Test
    void shouldCancelTheOrdersFromBeforeTheCheck() throws SnapshotException {
        applyEntry(createOrder(SELLER, SELL, 100, 5_000));
        enableCheck(0, 0);
        reloadState();

        assertReason(createOrder(BUYER, BUY, 100, 1), OutcomeReason.PAIR_CANCEL_ONLY);
        assertReason(Entries.createEntry(EntryType.CONTINUE_SCANS), INSUFFICIENT_FUNDS);
        assertReason(createOrder(BUYER, BUY, 100, 1), NONE);
        assertThat(queryFunds(SELLER)).containsExactly(2_000, 0, 0, 0);
        assertThat(queryFunds(BUYER)).containsExactly(0, 0, 999_900, 100);
    }

    @Test
    void shouldNeitherTradeNorTransferAfterARestoreUntilReconciled() throws SnapshotException {
        applyEntry(Entries.createEpochStartAfterRestore(5));
        enableCheck(0, 0);
        applyEntry(Entries.createEpochStartAfterRestore(5));
        assertReason(createOrder(BUYER, BUY, 100, 1), NONE);

        applyEntry(Entries.createEpochStartAfterRestore(6));
        reloadState();

        assertReason(createOrder(BUYER, BUY, 100, 1), OutcomeReason.FUNDS_NOT_RECONCILED);
        assertReason(createTransfer(RECALL_FUNDS, 3, SELLER, 1, 0), OutcomeReason.FUNDS_NOT_RECONCILED);
        assertReason(createCommand(EntryType.RECONCILE_FUNDS, ISSUER).relatedId(6), OutcomeReason.PAIR_OPEN);
        applyEntry(Entries.createStatus(TradingStatus.DELISTED));
        assertReason(createCommand(EntryType.RECONCILE_FUNDS, ISSUER).relatedId(5), OutcomeReason.HISTORY_MISMATCH);
        assertReason(createCommand(EntryType.RECONCILE_FUNDS, ISSUER).relatedId(6), NONE);
        assertReason(createTransfer(RECALL_FUNDS, 3, SELLER, 1, 0), NONE);
    }

    @Test
    void shouldNotTransferIfARestoreHasLostTheEntryThatTurnedTheCheckOn() {
        applyEntry(Entries.createEpochStartAfterRestore(5));
        EntryEncoder rules = Entries.createFundsRules(true, 0, 0, 0);
        new FundsRulesEntryEncoder().wrap(rules.buffer(), 0).enabledEpochNanos(4);
        applyEntry(rules);

        assertReason(createTransfer(GRANT_FUNDS, 1, BUYER, 1, 0), OutcomeReason.FUNDS_NOT_RECONCILED);
    }

    @Test
    void shouldApplyTheMinimumNotionalWithoutTheCheck() {
        applyEntry(Entries.createFundsRules(false, 0, 0, 1_000));

        assertReason(createOrder(BUYER, BUY, 111, 9), OutcomeReason.MIN_NOTIONAL);
        assertReason(createOrder(BUYER, BUY, 100, 10), NONE);
        assertReason(createTransfer(GRANT_FUNDS, 1, BUYER, 1, 0), OutcomeReason.FUNDS_CHECK_OFF);
    }

    /** Uses the transfer numbers 1 and 2. */
    private void enableCheck(int makerFeePpm, int takerFeePpm) {
        applyEntry(Entries.createFundsRules(true, makerFeePpm, takerFeePpm, 0));
        assertReason(createTransfer(GRANT_FUNDS, 1, BUYER, 0, 1_000_000), NONE);
        assertReason(createTransfer(GRANT_FUNDS, 2, SELLER, 2_000, 0), NONE);
    }

    private void reloadState() throws SnapshotException {
        long expectedHash = state.getStateHash();
        state = Snapshots.loadState(1, new PageAllocator(), Snapshots.encodeState(state));
        assertThat(state.getStateHash()).isEqualTo(expectedHash);
    }

    private long[] queryFunds(int accountId) {
        OutcomeDecoder ack =
                applyEntry(createCommand(EntryType.QUERY_FUNDS, ISSUER).relatedId(accountId));
        return new long[] {ack.quantity(), ack.filledQuantity(), ack.price(), ack.remainingQuantity()};
    }

    private EntryEncoder createCommand(EntryType type, int accountId) {
        return Entries.createEntry(type)
                .sessionId(accountId)
                .accountId(accountId)
                .requestSequence(++requestSequence);
    }

    private EntryEncoder createOrder(int accountId, Side side, long price, long quantity) {
        return createCommand(EntryType.NEW_ORDER, accountId)
                .side(side)
                .orderType(OrderType.GOOD_TILL_CANCELLED)
                .clientOrderId(requestSequence)
                .price(price)
                .quantity(quantity);
    }

    private EntryEncoder createTransfer(EntryType type, long number, int accountId, long baseAmount, long quoteAmount) {
        return createCommand(type, ISSUER)
                .clientOrderId(number)
                .relatedId(accountId)
                .quantity(baseAmount)
                .price(quoteAmount);
    }

    private void assertReason(EntryEncoder entry, OutcomeReason expectedLastReason) {
        assertThat(applyEntry(entry).reason()).isEqualTo(expectedLastReason);
    }

    /** Returns the entry's last outcome. */
    private OutcomeDecoder applyEntry(EntryEncoder entry) {
        RecordQueue outcomes = Journals.createOutcomeQueue(state);
        state.applyEntries(entry.buffer(), 0, 1, Integer.MAX_VALUE, outcomes);
        UnsafeBuffer copy = new UnsafeBuffer(new byte[Records.OUTCOME_LENGTH]);
        outcomes.copyRecords(state.getOutcomeSequence(), state.getOutcomeSequence(), copy);
        outcomes.reset(1);
        return new OutcomeDecoder().wrap(copy, 0);
    }
}
