package io.beacon.matching;

import io.beacon.protocol.OrderTerms;
import io.beacon.protocol.codec.OrderType;
import java.util.function.Predicate;

/**
 * The properties of {@link OrderTerms} for a raw orderType, each as one bit test of a constant. All methods except
 * {@link #isValid} require a valid orderType.
 */
final class OrderTypes {
    private static final int UNRESTRICTED =
            computeMask(terms -> terms.firstRulesVersion() == 1 && !terms.hasQuoteAmount());
    private static final int RESTING = computeMask(OrderTerms::canRest);
    private static final int PRICED = computeMask(OrderTerms::hasPrice);
    private static final int POST_ONLY = computeMask(OrderTerms::postOnly);
    private static final int COMPLETE_FILL = computeMask(OrderTerms::requiresCompleteFill);
    private static final int QUOTE_AMOUNT = computeMask(OrderTerms::hasQuoteAmount);

    private OrderTypes() {}

    static boolean isValid(int orderType, int side, PairControls controls) {
        return (orderType <= OrderRecord.MAX_ORDER_TYPE && hasBit(UNRESTRICTED, orderType))
                || isValidRestrictedTypeOutOfLine(orderType, side, controls.getRulesVersion());
    }

    static boolean canRest(int orderType) {
        return hasBit(RESTING, orderType);
    }

    static boolean hasPrice(int orderType) {
        return hasBit(PRICED, orderType);
    }

    static boolean isPostOnly(int orderType) {
        return hasBit(POST_ONLY, orderType);
    }

    static boolean requiresCompleteFill(int orderType) {
        return hasBit(COMPLETE_FILL, orderType);
    }

    static boolean hasQuoteAmount(int orderType) {
        return hasBit(QUOTE_AMOUNT, orderType);
    }

    private static boolean isValidRestrictedTypeOutOfLine(int orderType, int side, int rulesVersion) {
        OrderTerms terms = OrderTerms.findTerms(OrderType.get((short) orderType));
        return terms != null
                && rulesVersion >= terms.firstRulesVersion()
                && (!terms.hasQuoteAmount() || side == EntryRecord.BUY);
    }

    private static boolean hasBit(int mask, int orderType) {
        return (mask >>> orderType & 1) != 0;
    }

    private static int computeMask(Predicate<OrderTerms> property) {
        int mask = 0;
        for (OrderType orderType : OrderType.values()) {
            OrderTerms terms = OrderTerms.findTerms(orderType);
            if (terms != null && orderType.value() > OrderRecord.MAX_ORDER_TYPE) {
                throw new IllegalStateException("orderType does not fit in an order record: orderType=" + orderType);
            }
            mask |= terms != null && property.test(terms) ? 1 << orderType.value() : 0;
        }
        return mask;
    }
}
