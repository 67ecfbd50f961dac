package io.beacon.partition.sequencer;

import io.beacon.cluster.FundsRules;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.TradingRules;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.AccessEntryEncoder;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.ConfigurationEntryEncoder;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.EpochEntryEncoder;
import io.beacon.protocol.codec.FundsRulesEntryEncoder;
import io.beacon.protocol.codec.RulesEntryEncoder;
import io.beacon.protocol.codec.StatusEntryEncoder;
import io.beacon.protocol.codec.TradingStatus;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Encodes the entries that an owner writes itself. Each result is at offset 0, and valid until the next call. */
public final class ControlEntries {
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[Records.ENTRY_LENGTH]);
    private final EpochEntryEncoder epochEntry = new EpochEntryEncoder();

    public DirectBuffer encodeSeal(long nextEpoch, int targetPartitionId, long targetIncarnation) {
        epochEntry
                .wrap(clearBuffer(), 0)
                .entryType(EntryType.SEAL)
                .epoch(nextEpoch)
                .partitionId(targetPartitionId)
                .incarnation(targetIncarnation);
        return buffer;
    }

    public DirectBuffer encodeConfiguration(PairDefinition pair, int rulesVersion) {
        new ConfigurationEntryEncoder()
                .wrap(clearBuffer(), 0)
                .entryType(EntryType.PAIR_CONFIGURATION)
                .rulesVersion((short) rulesVersion)
                .tickUnscaledValue(pair.tickSize().unscaledValue().intValueExact())
                .tickScale((byte) pair.tickSize().scale())
                .lotUnscaledValue(pair.lotSize().unscaledValue().intValueExact())
                .lotScale((byte) pair.lotSize().scale())
                .maxPrice(pair.maxPrice())
                .minQuantity(pair.minQuantity())
                .maxQuantity(pair.maxQuantity())
                .maxAccountOrderCount(pair.maxAccountOrderCount())
                .maxRestingOrderCount(pair.maxRestingOrderCount());
        return buffer;
    }

    DirectBuffer encodeRules(TradingRules rules) {
        new RulesEntryEncoder()
                .wrap(clearBuffer(), 0)
                .entryType(EntryType.TRADING_RULES)
                .priceIncrement(rules.priceIncrement())
                .quantityIncrement(rules.quantityIncrement())
                .priceBandBasisPoints(rules.priceBandBasisPoints())
                .revision(rules.revision())
                .referencePrice(rules.referencePrice())
                .referenceRevision(rules.referenceRevision());
        return buffer;
    }

    DirectBuffer encodeFundsRules(FundsRules rules) {
        new FundsRulesEntryEncoder()
                .wrap(clearBuffer(), 0)
                .entryType(EntryType.FUNDS_RULES)
                .fundsCheck(rules.fundsCheck() ? BooleanType.TRUE : BooleanType.FALSE)
                .makerFeePpm(rules.makerFeePpm())
                .takerFeePpm(rules.takerFeePpm())
                .minNotional(rules.minNotional());
        return buffer;
    }

    public DirectBuffer encodeGatewayLost(int gatewayId, boolean skipsGracePeriods) {
        new EntryEncoder()
                .wrap(clearBuffer(), 0)
                .entryType(EntryType.GATEWAY_LOST)
                .gatewayId(gatewayId)
                .quantity(skipsGracePeriods ? 1 : 0);
        return buffer;
    }

    DirectBuffer encodeSessionTimeout(long expiryNanos, long stepNanos) {
        new EntryEncoder()
                .wrap(clearBuffer(), 0)
                .entryType(EntryType.SESSION_TIMEOUT)
                .price(expiryNanos)
                .quantity(stepNanos);
        return buffer;
    }

    public DirectBuffer encodeAccessChange(EntryType entryType, int sessionId, int accountId) {
        new EntryEncoder()
                .wrap(clearBuffer(), 0)
                .entryType(entryType)
                .sessionId(sessionId)
                .accountId(accountId);
        return buffer;
    }

    public DirectBuffer encodeAccessRevision(long revision) {
        new AccessEntryEncoder()
                .wrap(clearBuffer(), 0)
                .entryType(EntryType.ACCESS_REVISION)
                .revision(revision);
        return buffer;
    }

    public DirectBuffer encodeTradingStatus(TradingStatus status, long revision) {
        new StatusEntryEncoder()
                .wrap(clearBuffer(), 0)
                .entryType(EntryType.TRADING_STATUS)
                .tradingStatus(status)
                .revision(revision);
        return buffer;
    }

    DirectBuffer encodeUncross() {
        new EntryEncoder().wrap(clearBuffer(), 0).entryType(EntryType.UNCROSS);
        return buffer;
    }

    DirectBuffer encodeScanContinuation() {
        new EntryEncoder().wrap(clearBuffer(), 0).entryType(EntryType.CONTINUE_SCANS);
        return buffer;
    }

    private UnsafeBuffer clearBuffer() {
        buffer.setMemory(0, Records.ENTRY_LENGTH, (byte) 0);
        return buffer;
    }
}
