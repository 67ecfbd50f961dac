package io.beacon.protocol;

import io.beacon.protocol.codec.OrderType;
import org.jspecify.annotations.Nullable;

/**
 * The properties that an {@link OrderType} combines in one byte. The matcher and every protocol take them from here.
 *
 * @param postOnly whether the order is rejected instead of trading at its arrival
 * @param hasQuoteAmount whether the entry's relatedId limits the amount that the order spends; such an order is a buy
 * @param firstRulesVersion the oldest matching rules that accept the order
 */
public record OrderTerms(
        Pricing pricing, TimeInForce timeInForce, boolean postOnly, boolean hasQuoteAmount, int firstRulesVersion) {
    public enum Pricing {
        LIMIT,
        MARKET
    }

    public enum TimeInForce {
        GOOD_TILL_CANCELLED,
        IMMEDIATE_OR_CANCEL,
        FILL_OR_KILL
    }

    private static final OrderTerms GOOD_TILL_CANCELLED =
            new OrderTerms(Pricing.LIMIT, TimeInForce.GOOD_TILL_CANCELLED, false, false, 1);
    private static final OrderTerms IMMEDIATE_OR_CANCEL =
            new OrderTerms(Pricing.LIMIT, TimeInForce.IMMEDIATE_OR_CANCEL, false, false, 1);
    private static final OrderTerms FILL_OR_KILL =
            new OrderTerms(Pricing.LIMIT, TimeInForce.FILL_OR_KILL, false, false, 1);
    private static final OrderTerms POST_ONLY =
            new OrderTerms(Pricing.LIMIT, TimeInForce.GOOD_TILL_CANCELLED, true, false, 1);
    private static final OrderTerms MARKET =
            new OrderTerms(Pricing.MARKET, TimeInForce.IMMEDIATE_OR_CANCEL, false, false, 1);
    private static final OrderTerms QUOTE_MARKET =
            new OrderTerms(Pricing.MARKET, TimeInForce.IMMEDIATE_OR_CANCEL, false, true, 4);

    /** Returns null if orderType is that of no order. */
    public static @Nullable OrderTerms findTerms(OrderType orderType) {
        return switch (orderType) {
            case GOOD_TILL_CANCELLED -> GOOD_TILL_CANCELLED;
            case IMMEDIATE_OR_CANCEL -> IMMEDIATE_OR_CANCEL;
            case FILL_OR_KILL -> FILL_OR_KILL;
            case POST_ONLY -> POST_ONLY;
            case MARKET -> MARKET;
            case QUOTE_MARKET -> QUOTE_MARKET;
            case NONE, SBE_UNKNOWN, NULL_VAL -> null;
        };
    }

    /** Throws IllegalArgumentException if orderType is that of no order. */
    public static OrderTerms getTerms(OrderType orderType) {
        OrderTerms terms = findTerms(orderType);
        if (terms == null) {
            throw new IllegalArgumentException("not the type of an order: orderType=" + orderType);
        }
        return terms;
    }

    /** Returns whether orderType is that of an order whose price is 0. */
    public static boolean isUnpriced(OrderType orderType) {
        OrderTerms terms = findTerms(orderType);
        return terms != null && !terms.hasPrice();
    }

    /** Returns whether orderType is that of an order whose entry has a quote amount in relatedId. */
    public static boolean usesQuoteAmount(OrderType orderType) {
        OrderTerms terms = findTerms(orderType);
        return terms != null && terms.hasQuoteAmount;
    }

    public boolean hasPrice() {
        return switch (pricing) {
            case LIMIT -> true;
            case MARKET -> false;
        };
    }

    /** Returns whether the part that does not trade at the order's arrival enters the book. */
    public boolean canRest() {
        return switch (timeInForce) {
            case GOOD_TILL_CANCELLED -> true;
            case IMMEDIATE_OR_CANCEL, FILL_OR_KILL -> false;
        };
    }

    /** Returns whether the order trades only if it can be filled completely. */
    public boolean requiresCompleteFill() {
        return switch (timeInForce) {
            case FILL_OR_KILL -> true;
            case GOOD_TILL_CANCELLED, IMMEDIATE_OR_CANCEL -> false;
        };
    }
}
