package io.beacon.reference;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.EpochEntryEncoder;
import io.beacon.protocol.codec.FundsRulesEntryEncoder;
import io.beacon.protocol.codec.HistoryBreak;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.StatusEntryEncoder;
import io.beacon.protocol.codec.TradingStatus;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReconciliationRulesTest {
    private static final long HISTORY_GENERATION = 500;

    private final PairFixture pair = new PairFixture(4);

    @ParameterizedTest
    @CsvSource({"0, FUNDS_NOT_RECONCILED", "499, FUNDS_NOT_RECONCILED", "500, NONE"})
    void shouldRequireReconciliationIfTheCheckIsOlderThanTheRestore(
            long enabledEpochNanos, OutcomeReason expectedReason) {
        pair.applyEntry(EntryType.EPOCH_START, 0, entry -> new EpochEntryEncoder()
                .wrap(entry.buffer(), 0)
                .historyBreak(HistoryBreak.RESTORE)
                .historyGeneration(HISTORY_GENERATION));
        pair.configurePair(1_000, 10, 10);
        pair.applyEntry(EntryType.FUNDS_RULES, 0, entry -> new FundsRulesEntryEncoder()
                .wrap(entry.buffer(), 0)
                .fundsCheck(BooleanType.TRUE)
                .enabledEpochNanos(enabledEpochNanos));

        assertThat(grantFunds()).isEqualTo(expectedReason);
        pair.applyEntry(EntryType.TRADING_STATUS, 0, entry -> new StatusEntryEncoder()
                .wrap(entry.buffer(), 0)
                .tradingStatus(TradingStatus.HALTED));
        pair.applyEntry(EntryType.RECONCILE_FUNDS, 90, entry -> entry.relatedId(HISTORY_GENERATION));
        assertThat(grantFunds()).isEqualTo(OutcomeReason.NONE);
    }

    private OutcomeReason grantFunds() {
        return pair.getReason(EntryType.GRANT_FUNDS, 90, entry -> entry.clientOrderId(1)
                .relatedId(1)
                .quantity(5));
    }
}
