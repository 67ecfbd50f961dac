package io.beacon.cluster;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import io.beacon.protocol.Fees;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The properties of a pair that can change, as the cluster file and the admin API name them. Null keeps a value.
 *
 * @param referencePriceTicks moves the price band's reference once, so it is no lasting property, and only the admin API has it
 */
public record PairSettings(
        @Nullable Long maxPriceTicks,
        @Nullable Long minQuantityLots,
        @Nullable Long maxQuantityLots,
        @Nullable Integer maxAccountOrderCount,
        @Nullable Integer maxRestingOrderCount,
        @Nullable Long priceIncrementTicks,
        @Nullable Long quantityIncrementLots,
        @Nullable Integer priceBandBasisPoints,
        @Nullable Long referencePriceTicks,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean fundsCheck,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer makerFeePpm,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer takerFeePpm,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long minNotionalUnits) {
    /** Its value is 0 or 1 in a map, and for a visitor. */
    public static final String FUNDS_CHECK_KEY = "funds_check";

    public static final PairSettings EMPTY = new PairSettings(null, null, null, null, null, null, null, null);

    public interface SettingVisitor {
        /** value is valid if it is from minValue to maxValue. */
        void visitSetting(String key, long value, long minValue, long maxValue);
    }

    /** Keeps the reference price and the funds settings. */
    public PairSettings(
            @Nullable Long maxPriceTicks,
            @Nullable Long minQuantityLots,
            @Nullable Long maxQuantityLots,
            @Nullable Integer maxAccountOrderCount,
            @Nullable Integer maxRestingOrderCount,
            @Nullable Long priceIncrementTicks,
            @Nullable Long quantityIncrementLots,
            @Nullable Integer priceBandBasisPoints) {
        this(
                maxPriceTicks,
                minQuantityLots,
                maxQuantityLots,
                maxAccountOrderCount,
                maxRestingOrderCount,
                priceIncrementTicks,
                quantityIncrementLots,
                priceBandBasisPoints,
                null,
                null,
                null,
                null,
                null);
    }

    public PairSettings withReferencePrice(@Nullable Long priceTicks) {
        return new PairSettings(
                maxPriceTicks,
                minQuantityLots,
                maxQuantityLots,
                maxAccountOrderCount,
                maxRestingOrderCount,
                priceIncrementTicks,
                quantityIncrementLots,
                priceBandBasisPoints,
                priceTicks,
                fundsCheck,
                makerFeePpm,
                takerFeePpm,
                minNotionalUnits);
    }

    public static PairSettings copyFromPair(PairDefinition pair) {
        FundsRules funds = pair.rules().getFundsOrNone();
        return new PairSettings(
                pair.maxPrice(),
                pair.minQuantity(),
                pair.maxQuantity(),
                pair.maxAccountOrderCount(),
                pair.maxRestingOrderCount(),
                pair.rules().priceIncrement(),
                pair.rules().quantityIncrement(),
                pair.rules().priceBandBasisPoints(),
                null,
                funds.fundsCheck(),
                funds.makerFeePpm(),
                funds.takerFeePpm(),
                funds.minNotional());
    }

    public static PairSettings createFromMap(Map<String, Long> valuesByKey) {
        Map<String, Object> document = new TreeMap<>(valuesByKey);
        document.computeIfPresent(FUNDS_CHECK_KEY, (key, value) -> !value.equals(0L));
        return Json.parseJson(Json.formatJson(document), PairSettings.class);
    }

    /** Returns the values that are not null, by their keys in the admin API. */
    public Map<String, Long> convertToMap() {
        Map<String, Long> valuesByKey = new TreeMap<>();
        Json.parseJson(Json.formatJson(this), JsonNode.class).properties().stream()
                .filter(property -> !property.getValue().isNull())
                .forEach(property ->
                        valuesByKey.put(property.getKey(), property.getValue().asLong()));
        return valuesByKey;
    }

    /** Passes each setting of pair to visitor. The ranges leave at least one valid price and quantity. */
    public static void visitSettings(PairDefinition pair, SettingVisitor visitor) {
        TradingRules rules = pair.rules();
        visitor.visitSetting("price_increment_ticks", rules.priceIncrement(), 1, Long.MAX_VALUE);
        visitor.visitSetting("max_price_ticks", pair.maxPrice(), rules.priceIncrement(), Long.MAX_VALUE);
        visitor.visitSetting("quantity_increment_lots", rules.quantityIncrement(), 1, Long.MAX_VALUE);
        visitor.visitSetting(
                "min_quantity_lots",
                pair.minQuantity(),
                1,
                Long.MAX_VALUE - Long.MAX_VALUE % rules.quantityIncrement());
        long lowestQuantity = pair.minQuantity() + Math.floorMod(-pair.minQuantity(), rules.quantityIncrement());
        visitor.visitSetting("max_quantity_lots", pair.maxQuantity(), lowestQuantity, Long.MAX_VALUE);
        visitor.visitSetting("max_account_order_count", pair.maxAccountOrderCount(), 1, Integer.MAX_VALUE);
        visitor.visitSetting("max_resting_order_count", pair.maxRestingOrderCount(), 1, Integer.MAX_VALUE);
        visitor.visitSetting(
                "price_band_basis_points", rules.priceBandBasisPoints(), 0, TradingRules.MAX_PRICE_BAND_BASIS_POINTS);

        FundsRules funds = rules.getFundsOrNone();
        visitor.visitSetting(FUNDS_CHECK_KEY, funds.fundsCheck() ? 1 : 0, 0, 1);
        visitor.visitSetting("maker_fee_ppm", funds.makerFeePpm(), 0, Fees.MAX_FEE_PPM);
        visitor.visitSetting("taker_fee_ppm", funds.takerFeePpm(), 0, Fees.MAX_FEE_PPM);
        visitor.visitSetting("min_notional_units", funds.minNotional(), 0, Long.MAX_VALUE);
    }

    /** The result is not validated. */
    public PairDefinition applyTo(PairDefinition pair, int revision) {
        return new PairDefinition(
                pair.pairId(),
                pair.symbol(),
                pair.journalGroup(),
                pair.homePartitionId(),
                pair.tickSize(),
                pair.lotSize(),
                requireNonNullElse(maxPriceTicks, pair.maxPrice()),
                requireNonNullElse(minQuantityLots, pair.minQuantity()),
                requireNonNullElse(maxQuantityLots, pair.maxQuantity()),
                requireNonNullElse(maxAccountOrderCount, pair.maxAccountOrderCount()),
                requireNonNullElse(maxRestingOrderCount, pair.maxRestingOrderCount()),
                new TradingRules(
                        requireNonNullElse(priceIncrementTicks, pair.rules().priceIncrement()),
                        requireNonNullElse(quantityIncrementLots, pair.rules().quantityIncrement()),
                        requireNonNullElse(priceBandBasisPoints, pair.rules().priceBandBasisPoints()),
                        revision,
                        requireNonNullElse(referencePriceTicks, pair.rules().referencePrice()),
                        referencePriceTicks == null ? pair.rules().referenceRevision() : revision,
                        applyToFunds(pair.rules())));
    }

    /** The funds check is never turned off. */
    private @Nullable FundsRules applyToFunds(TradingRules rules) {
        FundsRules current = rules.getFundsOrNone();
        FundsRules changed = new FundsRules(
                current.fundsCheck() || Boolean.TRUE.equals(fundsCheck),
                requireNonNullElse(makerFeePpm, current.makerFeePpm()),
                requireNonNullElse(takerFeePpm, current.takerFeePpm()),
                requireNonNullElse(minNotionalUnits, current.minNotional()));
        return changed.equals(current) ? rules.funds() : changed;
    }
}
