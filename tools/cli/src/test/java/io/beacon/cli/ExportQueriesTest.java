package io.beacon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.PairDefinition;
import io.beacon.matching.PageAllocator;
import io.beacon.matching.PairState;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.ConfigurationEntryEncoder;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.FundsRulesEntryEncoder;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.Side;
import io.beacon.protocol.codec.StatusEntryEncoder;
import io.beacon.protocol.codec.TradingStatus;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs the queries on a journal of rules version 2, as release 0.2.0 stored it. */
class ExportQueriesTest {
    private static final PairDefinition PAIR = PairDefinition.createDefault(1, "A-B", 0, 0);

    private final PairState state = new PairState(1, new PageAllocator());
    private final RecordQueue outcomes = new RecordQueue(new RecordQueue.ChunkPool(Records.OUTCOME_LENGTH, 9), 1);
    private long timeSeconds = 1000;
    private long requestCount;

    @BeforeEach
    void configurePair() {
        applyConfiguration((short) 2);
    }

    private void applyConfiguration(short rulesVersion) {
        EntryEncoder entry = createEntry(EntryType.PAIR_CONFIGURATION);
        new ConfigurationEntryEncoder()
                .wrap(entry.buffer(), 0)
                .rulesVersion(rulesVersion)
                .maxPrice(1000)
                .minQuantity(1)
                .maxQuantity(1000)
                .maxAccountOrderCount(10_000)
                .maxRestingOrderCount(10_000);
        applyEntry(entry);
    }

    @Test
    void shouldOmitCancelledOrdersWhoseReportsArePending() {
        for (int index = 0; index < 3000; index++) {
            placeOrder(1, Side.SELL);
        }
        placeOrder(2, Side.SELL);
        applyEntry(createCommand(EntryType.MASS_CANCEL, 1));
        placeOrder(1, Side.SELL);
        assertThat(runQuery(rows -> new BookQuery(PAIR, Long.MAX_VALUE, rows))).hasSize(2);

        EntryEncoder delisting = createEntry(EntryType.TRADING_STATUS);
        new StatusEntryEncoder().wrap(delisting.buffer(), 0).tradingStatus(TradingStatus.DELISTED);
        applyEntry(delisting);
        assertThat(runQuery(rows -> new BookQuery(PAIR, Long.MAX_VALUE, rows))).isEmpty();
    }

    @Test
    void shouldOmitTheOrdersThatTheFundsCheckHasCancelled() {
        applyConfiguration(Records.RULES_VERSION);
        for (int index = 0; index < 3000; index++) {
            placeOrder(1, Side.SELL);
        }
        assertThat(runQuery(rows -> new BookQuery(PAIR, Long.MAX_VALUE, rows))).hasSize(3000);

        EntryEncoder rules = createEntry(EntryType.FUNDS_RULES);
        new FundsRulesEntryEncoder().wrap(rules.buffer(), 0).fundsCheck(BooleanType.TRUE);
        applyEntry(rules);
        assertThat(runQuery(rows -> new BookQuery(PAIR, Long.MAX_VALUE, rows))).isEmpty();
    }

    @Test
    void shouldExportTheCancellationByAnotherSession() {
        placeOrder(1, Side.SELL);
        long orderId = state.getAppliedSequence();
        applyEntry(createCommand(EntryType.CANCEL, 1).sessionId(9).clientOrderId(1));

        assertThat(runQuery(rows -> new OrderQuery(PAIR, new OrderQuery.Selector(orderId, 0, 0), rows)))
                .hasSize(3)
                .last()
                .asString()
                .contains("CANCEL,CANCELLED,REQUESTED");
    }

    @Test
    void shouldExportTradesOnBothSidesOfAClockStep() {
        for (long tradeSeconds : new long[] {1000, 9000, 1001, 1100}) {
            timeSeconds = tradeSeconds;
            placeOrder(1, Side.SELL);
            placeOrder(2, Side.BUY);
        }

        assertThat(runQuery(rows -> createTradeQuery(1000, 1100, rows))).hasSize(2);
        assertThat(runQuery(rows -> {
                    assertThat(createTradeQuery(9000, 9001, rows).canStartFrom(state))
                            .isFalse();
                    assertThat(createTradeQuery(9001, 9002, rows).canStartFrom(state))
                            .isTrue();
                    return createTradeQuery(9000, 9001, rows);
                }))
                .hasSize(1);
    }

    private TimeRangeQuery createTradeQuery(long startSeconds, long endSeconds, RowWriter rows) {
        return new TimeRangeQuery(
                Instant.ofEpochSecond(startSeconds),
                Instant.ofEpochSecond(endSeconds),
                state.getTimestampBounds().getMaxDecreaseNanos(),
                new TradeQuery(PAIR, TradeQuery.COLUMNS.size(), rows));
    }

    /** Returns the rows without the header. */
    private List<String> runQuery(Function<RowWriter, JournalScanner.Query> queryFactory) {
        StringWriter output = new StringWriter();
        try (RowWriter rows = new RowWriter(new PrintWriter(output), RowWriter.Format.CSV, List.of())) {
            JournalScanner.Query query = queryFactory.apply(rows);
            OutcomeDecoder outcome = new OutcomeDecoder();
            long sequence = 1;
            while (sequence < outcomes.getNextSequence()
                    && query.visitOutcome(outcome.wrap(outcomes.getBuffer(sequence), outcomes.getOffset(sequence)))) {
                sequence++;
            }
            query.visitFinalState(state);
        }
        return output.toString().lines().skip(1).toList();
    }

    private void placeOrder(int accountId, Side side) {
        applyEntry(createCommand(EntryType.NEW_ORDER, accountId)
                .side(side)
                .orderType(OrderType.GOOD_TILL_CANCELLED)
                .clientOrderId(requestCount)
                .price(100)
                .quantity(1));
    }

    private EntryEncoder createCommand(EntryType type, int accountId) {
        return createEntry(type).sessionId(accountId).accountId(accountId).requestSequence(++requestCount);
    }

    private EntryEncoder createEntry(EntryType type) {
        return new EntryEncoder()
                .wrap(new UnsafeBuffer(new byte[Records.ENTRY_LENGTH]), 0)
                .entryType(type)
                .timestampNanos(TimeUnit.SECONDS.toNanos(timeSeconds));
    }

    private void applyEntry(EntryEncoder entry) {
        assertThat(state.applyEntries(entry.buffer(), 0, 1, Integer.MAX_VALUE, outcomes))
                .isOne();
    }
}
