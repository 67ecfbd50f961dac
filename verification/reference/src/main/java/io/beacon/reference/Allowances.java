package io.beacon.reference;

import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.FundsRulesEntryDecoder;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.Side;
import java.math.BigInteger;
import org.agrona.collections.Int2ObjectHashMap;

/** The sections "Settings", "Reservations and trades" and "Market buys" of docs/funds.md. */
final class Allowances {
    static final int FEE_ACCOUNT_ID = 0;
    private static final int MILLION = 1_000_000;

    /** One account's amounts of one asset. */
    static final class Balance {
        long total;
        long reserved;
        int feeRemainder;

        long getFree() {
            return total - reserved;
        }
    }

    record Fees(long makerFee, long takerFee) {}

    private final Int2ObjectHashMap<Balance> baseByAccountId = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<Balance> quoteByAccountId = new Int2ObjectHashMap<>();
    private boolean checkEnabled;
    private int makerFeePpm;
    private int takerFeePpm;
    private long minNotional;

    void applyRules(FundsRulesEntryDecoder rules) {
        checkEnabled |= rules.fundsCheck() == BooleanType.TRUE;
        makerFeePpm = rules.makerFeePpm();
        takerFeePpm = rules.takerFeePpm();
        minNotional = rules.minNotional();
    }

    boolean isCheckEnabled() {
        return checkEnabled;
    }

    Balance getBase(int accountId) {
        return baseByAccountId.computeIfAbsent(accountId, (int key) -> new Balance());
    }

    Balance getQuote(int accountId) {
        return quoteByAccountId.computeIfAbsent(accountId, (int key) -> new Balance());
    }

    /** Call after order has entered or left the book, or has changed there. */
    void updateReservation(Order order) {
        if (order.funded) {
            long amount =
                    order.insertionNumber == 0 ? 0 : computeCost(order.side, order.price, order.getRemainingQuantity());
            getSpentBalance(order).reserved += amount - order.reservedAmount;
            order.reservedAmount = amount;
        }
    }

    /** The checks that follow NOTIONAL_OVERFLOW. */
    OutcomeReason checkNotional(Order order, long price, long quantity) {
        if (order.orderType == OrderType.QUOTE_MARKET && order.remainingQuoteAmount <= 0) {
            return OutcomeReason.INVALID_AMOUNT;
        }
        long notional = order.orderType == OrderType.QUOTE_MARKET ? order.remainingQuoteAmount : price * quantity;
        return order.orderType != OrderType.MARKET && notional < minNotional
                ? OutcomeReason.MIN_NOTIONAL
                : OutcomeReason.NONE;
    }

    /** price and quantity are those of a new order, or the new ones of a replaced order. */
    boolean hasSufficientFunds(Order order, long price, long quantity) {
        if (!checkEnabled) {
            return true;
        }
        long requiredAmount = computeCost(order.side, price, quantity - order.filledQuantity) - order.reservedAmount;
        if (order.side == Side.BUY && order.isMarketOrder()) {
            requiredAmount = order.orderType == OrderType.MARKET ? 1 : order.remainingQuoteAmount;
        }
        return getSpentBalance(order).getFree() >= requiredAmount;
    }

    /** The condition of item 6 of the reports that precede a command's checks. */
    boolean coversEntry(int accountId, Side side, long price, long quantity) {
        return side == Side.SELL
                ? getBase(accountId).getFree() >= quantity
                : price > 0 && getQuote(accountId).getFree() / price >= quantity;
    }

    /** Returns Long.MAX_VALUE for an order without a budget. */
    long computeAffordableQuantity(Order taker, long price, long quantityIncrement) {
        long budget;
        if (taker.orderType == OrderType.QUOTE_MARKET) {
            budget = taker.remainingQuoteAmount;
        } else if (checkEnabled && taker.orderType == OrderType.MARKET && taker.side == Side.BUY) {
            budget = getSpentBalance(taker).getFree();
        } else {
            return Long.MAX_VALUE;
        }
        long quantity = budget / price;
        return quantity - quantity % Math.max(1, quantityIncrement);
    }

    /** Before rules version 5, carriesRemainders is false. */
    Fees settleTrade(Order maker, Order taker, long price, long quantity, boolean carriesRemainders) {
        if (taker.orderType == OrderType.QUOTE_MARKET) {
            taker.remainingQuoteAmount -= Math.multiplyExact(price, quantity);
        }
        if (!checkEnabled) {
            return new Fees(0, 0);
        }
        long takerFee =
                payCounterparty(maker, taker, computeCost(maker.side, price, quantity), takerFeePpm, carriesRemainders);
        long makerFee =
                payCounterparty(taker, maker, computeCost(taker.side, price, quantity), makerFeePpm, carriesRemainders);
        updateReservation(maker);
        updateReservation(taker);
        return new Fees(makerFee, takerFee);
    }

    /** Returns the fee that payee pays at the rate feePpm. */
    private long payCounterparty(Order payer, Order payee, long amount, int feePpm, boolean carriesRemainder) {
        Balance received = getSpentBalance(payee.session.accountId, payer.side);
        BigInteger[] feeAndRemainder = BigInteger.valueOf(amount)
                .multiply(BigInteger.valueOf(feePpm < 0 || feePpm > MILLION ? 0 : feePpm))
                .add(BigInteger.valueOf(carriesRemainder ? received.feeRemainder : 0))
                .divideAndRemainder(BigInteger.valueOf(MILLION));
        long fee = feeAndRemainder[0].longValueExact();
        if (carriesRemainder) {
            received.feeRemainder = feeAndRemainder[1].intValueExact();
        }
        getSpentBalance(payer).total -= amount;
        received.total += amount - fee;
        getSpentBalance(FEE_ACCOUNT_ID, payer.side).total += fee;
        return fee;
    }

    private Balance getSpentBalance(Order order) {
        return getSpentBalance(order.session.accountId, order.side);
    }

    /** Returns the account's balance of the asset that an order on side spends. */
    private Balance getSpentBalance(int accountId, Side side) {
        return side == Side.BUY ? getQuote(accountId) : getBase(accountId);
    }

    private static long computeCost(Side side, long price, long quantity) {
        return side == Side.BUY ? Math.multiplyExact(price, quantity) : quantity;
    }
}
