package io.beacon.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.Records;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.FundsRulesEntryEncoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeEncoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Placement;
import io.beacon.protocol.codec.Side;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** On pair 2, the seller has 100 of base and offers 60 at 50. The buyer has 10,000 of quote, and takes 40. */
class FundsViolationTest extends ViolationTestBase {
    private static final int PAIR_ID = 2;
    private static final int ISSUER_SESSION_ID = 1;
    private static final int SELLER_SESSION_ID = 2;
    private static final int BUYER_SESSION_ID = 4;
    private static final int SELLER_ACCOUNT_ID = 1;
    private static final int BUYER_ACCOUNT_ID = 2;

    private long takerFillSequence;

    @BeforeEach
    void tradeWithFundsCheck() {
        byte[] rules = new byte[Records.ENTRY_LENGTH];
        new FundsRulesEntryEncoder()
                .wrap(new UnsafeBuffer(rules), 0)
                .entryType(EntryType.FUNDS_RULES)
                .fundsCheck(BooleanType.TRUE)
                .makerFeePpm(1_999)
                .takerFeePpm(60_000);
        venue.appendEntry(PAIR_ID, rules);
        submitFundsCommand(EntryType.GRANT_FUNDS, 1, SELLER_ACCOUNT_ID, 100, 0);
        submitFundsCommand(EntryType.GRANT_FUNDS, 2, BUYER_ACCOUNT_ID, 0, 10_000);
        submitEntry(SELLER_SESSION_ID, venue.createOrder(SELLER_SESSION_ID, Side.SELL, 50, 60));
        takerFillSequence = submitEntry(BUYER_SESSION_ID, venue.createOrder(BUYER_SESSION_ID, Side.BUY, 55, 40))
                .sequence();
    }

    @Test
    void shouldPassTradesFeesRepeatsAndRecalls() {
        submitFundsCommand(EntryType.GRANT_FUNDS, 1, SELLER_ACCOUNT_ID, 100, 0);

        assertThat(queryAllowance(SELLER_ACCOUNT_ID)).containsExactly(40L, 1_997L, 20L, 0L);
        assertThat(queryAllowance(BUYER_ACCOUNT_ID)).containsExactly(38L, 8_000L, 0L, 0L);
        assertThat(queryAllowance(0)).containsExactly(2L, 3L, 0L, 0L);
        assertThat(submitFundsCommand(EntryType.QUERY_FUNDS, 3, 0, 0, 0).relatedId())
                .isEqualTo(BUYER_ACCOUNT_ID);
        assertThat(submitFundsCommand(EntryType.RECALL_FUNDS, 3, SELLER_ACCOUNT_ID, 100, 0)
                        .filledQuantity())
                .isEqualTo(40);
        venue.deliverAllEvents();
        VerificationResult result = RandomWorkload.verifyEvents(events);
        assertThat(result.isPassed()).as(result.formatText()).isTrue();
    }

    @Test
    void shouldPassAFillThatUsesTheWholeFeeRemainder() {
        submitEntry(BUYER_SESSION_ID, venue.createOrder(BUYER_SESSION_ID, Side.BUY, 55, 10));

        assertThat(queryAllowance(0)).containsExactly(3L, 4L, 0L, 0L);
        venue.deliverAllEvents();
        VerificationResult result = RandomWorkload.verifyEvents(events);
        assertThat(result.isPassed()).as(result.formatText()).isTrue();
    }

    @Test
    void shouldPassReplaceThatKeepsItsPriority() {
        byte[] order = venue.createOrder(BUYER_SESSION_ID, Side.BUY, 10, 30);
        long clientOrderId = submitEntry(BUYER_SESSION_ID, order).clientOrderId();
        byte[] replace = venue.createCommand(BUYER_SESSION_ID, EntryType.REPLACE);
        ModelVenue.editEntry(replace).clientOrderId(clientOrderId).price(10).quantity(20);
        submitEntry(BUYER_SESSION_ID, replace);

        assertThat(queryAllowance(BUYER_ACCOUNT_ID)).containsExactly(38L, 7_800L, 0L, 200L);
    }

    @Test
    void shouldReportTradeThatCreatesFunds() {
        editOutcome(takerFillSequence, fill -> fill.price(49));

        assertViolation(ViolationKind.FUNDS_IMBALANCE, "base=0, quote=-40");
    }

    @Test
    void shouldReportWrongFee() {
        editOutcome(takerFillSequence, fill -> fill.requestSequence(3));

        assertViolation(ViolationKind.FUNDS_IMBALANCE, "expected fee=2");
    }

    @Test
    void shouldReportLostFunds() {
        editOutcome(
                submitFundsCommand(EntryType.QUERY_FUNDS, 0, BUYER_ACCOUNT_ID, 0, 0)
                        .sequence(),
                ack -> ack.price(7_999));

        assertViolation(ViolationKind.FUNDS_IMBALANCE, "[38, 8000, 0, 0]");
    }

    @Test
    void shouldReportOrderThatSpendsReservedFunds() {
        OutcomeDecoder ack = submitEntry(SELLER_SESSION_ID, venue.createOrder(SELLER_SESSION_ID, Side.SELL, 50, 41));
        assertThat(ack.reason()).isEqualTo(OutcomeReason.INSUFFICIENT_FUNDS);
        editOutcome(ack.sequence(), edited -> edited.outcomeType(OutcomeType.ACCEPTED)
                .placement(Placement.RESTING)
                .orderId(ack.entrySequence())
                .remainingQuantity(41));

        assertViolation(ViolationKind.FUNDS_OVERDRAFT, "falls to -1");
    }

    @Test
    void shouldReportTransferThatIsAppliedTwice() {
        OutcomeDecoder ack = submitFundsCommand(EntryType.GRANT_FUNDS, 1, SELLER_ACCOUNT_ID, 100, 0);
        editOutcome(ack.sequence(), edited -> edited.orderId(ack.entrySequence()));

        assertViolation(ViolationKind.INVALID_TRANSFER, "repeated transfer number");
    }

    @Test
    void shouldReportSkippedTransferNumber() {
        editOutcome(
                submitFundsCommand(EntryType.GRANT_FUNDS, 3, SELLER_ACCOUNT_ID, 1, 0)
                        .sequence(),
                ack -> ack.clientOrderId(4));

        assertViolation(ViolationKind.INVALID_TRANSFER, "number=3");
    }

    @Test
    void shouldReportRecallOfReservedFunds() {
        editOutcome(
                submitFundsCommand(EntryType.RECALL_FUNDS, 3, SELLER_ACCOUNT_ID, 100, 0)
                        .sequence(),
                ack -> ack.filledQuantity(60));

        assertViolation(ViolationKind.INVALID_TRANSFER, "movedAmount=60, expectedAmount=40");
    }

    /** Returns the free base and quote, and then the reserved base and quote. */
    private List<Long> queryAllowance(int accountId) {
        OutcomeDecoder ack = submitFundsCommand(EntryType.QUERY_FUNDS, 0, accountId, 0, 0);
        return List.of(ack.quantity(), ack.price(), ack.filledQuantity(), ack.remainingQuantity());
    }

    private OutcomeDecoder submitFundsCommand(
            EntryType entryType, long number, int accountId, long baseAmount, long quoteAmount) {
        byte[] entry = venue.createCommand(ISSUER_SESSION_ID, entryType);
        ModelVenue.editEntry(entry)
                .clientOrderId(number)
                .relatedId(accountId)
                .quantity(baseAmount)
                .price(quoteAmount);
        return submitEntry(ISSUER_SESSION_ID, entry);
    }

    /** Returns the entry's last outcome. */
    private OutcomeDecoder submitEntry(int sessionId, byte[] entry) {
        venue.sendCommand(sessionId, PAIR_ID, entry);
        List<HistoryEvent> outcomes = venue.appendEntry(PAIR_ID, entry);
        return outcomes.get(outcomes.size() - 1).getOutcome();
    }

    private void editOutcome(long sequence, Consumer<OutcomeEncoder> edit) {
        venue.deliverAllEvents();
        events.stream()
                .filter(event -> event.type == RecordType.REPORT || event.type == RecordType.STREAM_OUTCOME)
                .filter(event -> event.pairId == PAIR_ID && event.getOutcome().sequence() == sequence)
                .forEach(event -> edit.accept(new OutcomeEncoder().wrap(new UnsafeBuffer(event.bytes), 0)));
    }
}
