package io.beacon.cli;

import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.PairSettings;
import io.beacon.coordinator.admin.AdminClient;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code beacon pair set} and {@code beacon pair add}. */
final class PairSettingsOptions {
    @Option(names = "--max-price-ticks", paramLabel = "N", description = "The highest price.")
    @Nullable
    Long maxPriceTicks;

    @Option(names = "--min-quantity-lots", paramLabel = "N", description = "The lowest quantity.")
    @Nullable
    Long minQuantityLots;

    @Option(names = "--max-quantity-lots", paramLabel = "N", description = "The highest quantity.")
    @Nullable
    Long maxQuantityLots;

    @Option(names = "--max-account-order-count", paramLabel = "N", description = "The most open orders of one account.")
    @Nullable
    Integer maxAccountOrderCount;

    @Option(names = "--max-resting-order-count", paramLabel = "N", description = "The most orders in the book.")
    @Nullable
    Integer maxRestingOrderCount;

    @Option(names = "--price-increment-ticks", paramLabel = "N", description = "Prices must be multiples of this.")
    @Nullable
    Long priceIncrementTicks;

    @Option(
            names = "--quantity-increment-lots",
            paramLabel = "N",
            description = "Quantities must be multiples of this.")
    @Nullable
    Long quantityIncrementLots;

    @Option(
            names = "--price-band-basis-points",
            paramLabel = "N",
            description = "How far an order may trade from the reference price. 100 is 1%%, and 0 is no band.")
    @Nullable
    Integer priceBandBasisPoints;

    @Option(
            names = "--reference-price-ticks",
            paramLabel = "N",
            description =
                    "Move the price band's reference here now, for a listing or after a gap. It then follows trades again.")
    @Nullable
    Long referencePriceTicks;

    @Option(
            names = "--funds-check",
            arity = "0..1",
            paramLabel = "true|false",
            description = "Accept only funded orders. This is permanent, and cancels all resting orders.")
    @Nullable
    Boolean fundsCheck;

    @Option(
            names = "--maker-fee-ppm",
            paramLabel = "N",
            description = "The resting order's fee under the funds check. 1000 is 0.1%%.")
    @Nullable
    Integer makerFeePpm;

    @Option(names = "--taker-fee-ppm", paramLabel = "N", description = "The same for the incoming order.")
    @Nullable
    Integer takerFeePpm;

    @Option(
            names = "--min-notional-units",
            paramLabel = "N",
            description = "The lowest price in ticks times quantity in lots.")
    @Nullable
    Long minNotionalUnits;

    /** Without an option, it only reads the settings. */
    PairDefinition applySettings(AdminClient client, int pairId) {
        PairSettings settings = createSettings();
        return settings == null
                ? Objects.requireNonNull(client.getCatalog().findPair(pairId))
                : client.changePairSettings(pairId, settings);
    }

    /** Returns null without an option. */
    @Nullable
    PairSettings createSettings() {
        PairSettings settings = new PairSettings(
                maxPriceTicks,
                minQuantityLots,
                maxQuantityLots,
                maxAccountOrderCount,
                maxRestingOrderCount,
                priceIncrementTicks,
                quantityIncrementLots,
                priceBandBasisPoints,
                referencePriceTicks,
                fundsCheck,
                makerFeePpm,
                takerFeePpm,
                minNotionalUnits);
        return settings.equals(PairSettings.EMPTY) ? null : settings;
    }

    static String formatSettings(PairDefinition pair) {
        StringBuilder text = new StringBuilder(
                pair.symbol() + ": tick_size " + pair.tickSize().toPlainString() + ", lot_size "
                        + pair.lotSize().toPlainString());
        PairSettings.visitSettings(
                pair,
                (key, value, minValue, maxValue) -> text.append(String.format(
                        Locale.ROOT,
                        "%n  %-24s %s",
                        key,
                        key.equals(PairSettings.FUNDS_CHECK_KEY)
                                ? Boolean.toString(value != 0)
                                : Long.toString(value))));
        long referencePrice = pair.rules().referencePrice();
        if (referencePrice != 0) {
            text.append(String.format(
                    Locale.ROOT,
                    "%n  %-24s %d (price %s, as last set; trades move it)",
                    "reference_price_ticks",
                    referencePrice,
                    pair.tickSize().multiply(BigDecimal.valueOf(referencePrice)).toPlainString()));
        }
        return text.toString();
    }
}
