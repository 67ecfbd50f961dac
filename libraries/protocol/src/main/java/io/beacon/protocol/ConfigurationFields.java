package io.beacon.protocol;

import io.beacon.protocol.codec.ConfigurationEntryDecoder;
import java.math.BigDecimal;
import org.agrona.DirectBuffer;

/** The content of a PAIR_CONFIGURATION entry or of its outcome. */
public record ConfigurationFields(
        int rulesVersion,
        BigDecimal tickSize,
        BigDecimal lotSize,
        long maxPriceTicks,
        long minQuantityLots,
        long maxQuantityLots,
        int maxAccountOrderCount,
        int maxRestingOrderCount) {
    public static ConfigurationFields decodeEntry(DirectBuffer buffer, int offset) {
        ConfigurationEntryDecoder entry = new ConfigurationEntryDecoder().wrap(buffer, offset);
        return new ConfigurationFields(
                entry.rulesVersion(),
                BigDecimal.valueOf(entry.tickUnscaledValue(), entry.tickScale()),
                BigDecimal.valueOf(entry.lotUnscaledValue(), entry.lotScale()),
                entry.maxPrice(),
                entry.minQuantity(),
                entry.maxQuantity(),
                entry.maxAccountOrderCount(),
                entry.maxRestingOrderCount());
    }
}
