package io.beacon.fix;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import quickfix.field.Account;
import quickfix.field.AccountType;
import quickfix.field.AcctIDSource;
import quickfix.field.CashMargin;
import quickfix.field.ClOrdLinkID;
import quickfix.field.ComplianceID;
import quickfix.field.ContractMultiplier;
import quickfix.field.Currency;
import quickfix.field.CustOrderCapacity;
import quickfix.field.DeliverToCompID;
import quickfix.field.EncodedText;
import quickfix.field.EncodedTextLen;
import quickfix.field.ExDestination;
import quickfix.field.HandlInst;
import quickfix.field.LocateReqd;
import quickfix.field.NoPartyIDs;
import quickfix.field.OrderCapacity;
import quickfix.field.OrderRestrictions;
import quickfix.field.PositionEffect;
import quickfix.field.PrevClosePx;
import quickfix.field.PriceType;
import quickfix.field.Product;
import quickfix.field.QtyType;
import quickfix.field.SecondaryClOrdID;
import quickfix.field.SecurityDesc;
import quickfix.field.SecurityExchange;
import quickfix.field.SecurityID;
import quickfix.field.SecurityIDSource;
import quickfix.field.SecurityType;
import quickfix.field.SettlCurrency;
import quickfix.field.SettlType;
import quickfix.field.SolicitedFlag;
import quickfix.field.SubscriptionRequestType;
import quickfix.field.Text;
import quickfix.field.TradeOriginationDate;
import quickfix.field.TransactTime;

/**
 * The standard fields that a request may have although nothing reads them: annotations, and values that state what
 * happens anyway. Any other field could change the instrument, the amount, the execution or the booking.
 */
final class IgnoredFields {
    private static final Set<Integer> ANNOTATION_TAGS = Set.of(
            AccountType.FIELD,
            AcctIDSource.FIELD,
            ClOrdLinkID.FIELD,
            ComplianceID.FIELD,
            CustOrderCapacity.FIELD,
            EncodedText.FIELD,
            EncodedTextLen.FIELD,
            NoPartyIDs.FIELD,
            OrderCapacity.FIELD,
            OrderRestrictions.FIELD,
            PrevClosePx.FIELD,
            Product.FIELD,
            SecondaryClOrdID.FIELD,
            SecurityDesc.FIELD,
            SecurityIDSource.FIELD,
            SolicitedFlag.FIELD,
            Text.FIELD,
            TradeOriginationDate.FIELD,
            TransactTime.FIELD);

    private final int accountId;
    private final String compId;

    IgnoredFields(int accountId, String compId) {
        this.accountId = accountId;
        this.compId = compId;
    }

    /** Returns a predicate such as "must be 0", or null if ignoring the field preserves the meaning of a request for symbol. */
    @Nullable
    String findViolation(int tag, String value, String symbol) {
        return switch (tag) {
            // Only a number can name another account; other text is the client's own label.
            case Account.FIELD ->
                value.chars().allMatch(Character::isDigit) ? compareValue(value, Integer.toString(accountId)) : null;
            case Currency.FIELD -> compareCurrency(value, symbol, 0);
            case SettlCurrency.FIELD -> compareCurrency(value, symbol, 1);
            case SecurityID.FIELD -> value.equals(symbol) ? null : "must equal Symbol (55)";
            case DeliverToCompID.FIELD, ExDestination.FIELD, SecurityExchange.FIELD -> compareValue(value, compId);
            case HandlInst.FIELD -> value.equals("3") ? "must be 1 or 2" : null;
            case SecurityType.FIELD -> compareValue(value, SecurityType.FOREIGN_EXCHANGE_CONTRACT);
            case QtyType.FIELD, SettlType.FIELD, SubscriptionRequestType.FIELD -> compareValue(value, "0");
            case CashMargin.FIELD, ContractMultiplier.FIELD -> compareValue(value, "1");
            case PriceType.FIELD -> compareValue(value, "2");
            case LocateReqd.FIELD -> compareValue(value, "N");
            case PositionEffect.FIELD -> compareValue(value, "O");
            default -> ANNOTATION_TAGS.contains(tag) ? null : "is not supported";
        };
    }

    /** currencyIndex is 0 for the base currency and 1 for the quote currency. Returns "" unless symbol has two parts. */
    static String findCurrency(String symbol, int currencyIndex) {
        String[] currencies = symbol.split("[-/_]", -1);
        return currencies.length == 2 ? currencies[currencyIndex] : "";
    }

    private static @Nullable String compareCurrency(String value, String symbol, int currencyIndex) {
        String currency = findCurrency(symbol, currencyIndex);
        return currency.isEmpty() ? "requires a Symbol (55) of the form BASE-QUOTE" : compareValue(value, currency);
    }

    private static @Nullable String compareValue(String value, String expectedValue) {
        return value.equals(expectedValue) ? null : "must be " + expectedValue;
    }
}
