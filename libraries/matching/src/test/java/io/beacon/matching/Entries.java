package io.beacon.matching;

import io.beacon.protocol.Records;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.ConfigurationEntryEncoder;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.EpochEntryEncoder;
import io.beacon.protocol.codec.FundsRulesEntryEncoder;
import io.beacon.protocol.codec.HistoryBreak;
import io.beacon.protocol.codec.RulesEntryEncoder;
import io.beacon.protocol.codec.StatusEntryEncoder;
import io.beacon.protocol.codec.TradingStatus;
import org.agrona.concurrent.UnsafeBuffer;

/** Creates journal entries, each in its own buffer. */
final class Entries {
    private Entries() {}

    static EntryEncoder createEntry(EntryType type) {
        return new EntryEncoder()
                .wrap(new UnsafeBuffer(new byte[Records.ENTRY_LENGTH]), 0)
                .entryType(type);
    }

    static EntryEncoder createConfiguration(
            long maxValue, long minQuantity, int maxAccountOrderCount, int maxRestingOrderCount) {
        EntryEncoder entry = createEntry(EntryType.PAIR_CONFIGURATION);
        new ConfigurationEntryEncoder()
                .wrap(entry.buffer(), 0)
                .rulesVersion(Records.RULES_VERSION)
                .maxPrice(maxValue)
                .minQuantity(minQuantity)
                .maxQuantity(maxValue)
                .maxAccountOrderCount(maxAccountOrderCount)
                .maxRestingOrderCount(maxRestingOrderCount);
        return entry;
    }

    static EntryEncoder createUnlimitedConfiguration(int rulesVersion) {
        EntryEncoder entry = createUnlimitedConfiguration();
        new ConfigurationEntryEncoder().wrap(entry.buffer(), 0).rulesVersion((short) rulesVersion);
        return entry;
    }

    static EntryEncoder createUnlimitedConfiguration() {
        return createConfiguration(Long.MAX_VALUE, 1, Integer.MAX_VALUE, Integer.MAX_VALUE);
    }

    static EntryEncoder createRules(long priceIncrement, long quantityIncrement, int priceBandBasisPoints) {
        EntryEncoder entry = createEntry(EntryType.TRADING_RULES);
        new RulesEntryEncoder()
                .wrap(entry.buffer(), 0)
                .priceIncrement(priceIncrement)
                .quantityIncrement(quantityIncrement)
                .priceBandBasisPoints(priceBandBasisPoints);
        return entry;
    }

    static EntryEncoder createStatus(TradingStatus status) {
        EntryEncoder entry = createEntry(EntryType.TRADING_STATUS);
        new StatusEntryEncoder().wrap(entry.buffer(), 0).tradingStatus(status);
        return entry;
    }

    static EntryEncoder createBandRules(
            int priceBandBasisPoints, int revision, long referencePrice, int referenceRevision) {
        EntryEncoder entry = createRules(1, 1, priceBandBasisPoints);
        new RulesEntryEncoder()
                .wrap(entry.buffer(), 0)
                .revision(revision)
                .referencePrice(referencePrice)
                .referenceRevision(referenceRevision);
        return entry;
    }

    static EntryEncoder createFundsRules(boolean fundsCheck, int makerFeePpm, int takerFeePpm, long minNotional) {
        EntryEncoder entry = createEntry(EntryType.FUNDS_RULES);
        new FundsRulesEntryEncoder()
                .wrap(entry.buffer(), 0)
                .fundsCheck(fundsCheck ? BooleanType.TRUE : BooleanType.FALSE)
                .makerFeePpm(makerFeePpm)
                .takerFeePpm(takerFeePpm)
                .minNotional(minNotional)
                .enabledEpochNanos(Long.MAX_VALUE);
        return entry;
    }

    static EntryEncoder createEpochStartAfterRestore(long historyGeneration) {
        EntryEncoder entry = createEntry(EntryType.EPOCH_START);
        new EpochEntryEncoder()
                .wrap(entry.buffer(), 0)
                .historyBreak(HistoryBreak.RESTORE)
                .historyGeneration(historyGeneration);
        return entry;
    }
}
