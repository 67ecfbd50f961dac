package io.beacon.matching;

import static io.beacon.matching.AllowanceTable.BASE;
import static io.beacon.matching.AllowanceTable.QUOTE;
import static io.beacon.matching.EntryRecord.BUY;
import static io.beacon.matching.NativeMemory.getInt;

import io.beacon.protocol.Fees;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.FundsRulesEntryDecoder;
import java.nio.ByteBuffer;

/**
 * Every change of a pair's funds (docs/funds.md). The sum of all totals of an asset fits in a long, so no amount that an account
 * holds or reserves can overflow.
 */
final class FundsLedger {
    final AllowanceTable allowances;
    final TransferTable transfers;
    private final PairControls controls;
    private final OrderBook book;

    private boolean enabled;
    private int makerFeePpm;
    private int takerFeePpm;
    private long baseSum;
    private long quoteSum;

    FundsLedger(PageStore store, PairControls controls, OrderBook book, long hashSeed) {
        this.controls = controls;
        this.book = book;
        allowances = new AllowanceTable(store, hashSeed);
        transfers = new TransferTable(store, hashSeed);
    }

    /** Returns whether the funds check is on. The methods that use an account require it. */
    boolean isEnabled() {
        return enabled;
    }

    void applyRules(long entry) {
        makerFeePpm = readFeePpm(entry + FundsRulesEntryDecoder.makerFeePpmEncodingOffset());
        takerFeePpm = readFeePpm(entry + FundsRulesEntryDecoder.takerFeePpmEncodingOffset());
        controls.setMinNotional(NativeMemory.getLong(entry + FundsRulesEntryDecoder.minNotionalEncodingOffset()));
        int fundsCheck = NativeMemory.getUnsignedByte(entry + FundsRulesEntryDecoder.fundsCheckEncodingOffset());
        if (!enabled && fundsCheck == BooleanType.TRUE.value()) {
            enableCheck();
            allowances.findOrAddAccount(Records.FEE_ACCOUNT_ID);
            controls.endUncross();
            controls.setUnfundedOrders(book.getOrderCount() > 0);
            // A discarded history may have had the check, and transfers. Only release 0.4.0 wrote another value than 0.
            if (NativeMemory.getLong(entry + FundsRulesEntryDecoder.enabledEpochNanosEncodingOffset())
                    < controls.historyBounds.getGeneration()) {
                controls.requireReconciliation();
            }
        }
    }

    /** Returns what quantity on side costs at price. It has no branch, because sides are unpredictable. */
    static long computeCost(int side, long price, long quantity) {
        return quantity * (1 + ((price - 1) & (side - EntryRecord.SELL)));
    }

    /** Returns the free amount of the asset that side spends. */
    long getFreeAmount(int accountId, int side) {
        return allowances.getFreeAmount(allowances.findAccount(accountId), side);
    }

    /** Must accompany each change of the quantity that order has in the book. quantity is negative for a decrease. */
    void changeReservationOutOfLine(int accountId, long order, long quantity) {
        if (controls.hasUnfundedOrders()) {
            controls.setUnfundedOrders(book.getOrderCount() > 0);
            return;
        }
        int side = OrderRecord.getSide(order);
        allowances.addToReserved(
                allowances.findAccount(accountId), side, computeCost(side, OrderRecord.getPrice(order), quantity));
    }

    /** Takes the addresses of a trade's two FILL outcomes, and sets their fees. Follows the release of the reservations. */
    void settleTradeOutOfLine(long makerFill, long takerFill) {
        int maker = allowances.findAccount(EntryRecord.getAccountId(makerFill));
        int taker = allowances.findAccount(EntryRecord.getAccountId(takerFill));
        OutcomeWriter.setFee(takerFill, payForFill(makerFill, maker, taker, takerFeePpm));
        OutcomeWriter.setFee(makerFill, payForFill(takerFill, taker, maker, makerFeePpm));
    }

    /** Returns whether free funds cover an entry whose price and quantity can have any value. */
    boolean coversEntry(int accountId, int side, long entry) {
        long price = side == BUY ? EntryRecord.getPrice(entry) : 1;
        return price > 0 && getFreeAmount(accountId, side) / price >= EntryRecord.getQuantity(entry);
    }

    boolean canGrant(long baseAmount, long quoteAmount) {
        return baseAmount <= Long.MAX_VALUE - baseSum && quoteAmount <= Long.MAX_VALUE - quoteSum;
    }

    /** Moves funds into the pair, or out of it for negative amounts. index is that of an account in allowances. */
    void addFunds(int index, long baseAmount, long quoteAmount) {
        allowances.addToTotal(index, BASE, baseAmount);
        allowances.addToTotal(index, QUOTE, quoteAmount);
        baseSum += baseAmount;
        quoteSum += quoteAmount;
    }

    /** Returns 0 until a FUNDS_RULES entry has changed something, so that earlier states keep their hashes. */
    long getStateHash() {
        return allowances.getStateHash()
                + transfers.getStateHash()
                + controls.getFundsHash()
                + makerFeePpm * 0xC2B2AE3D27D4EB4FL
                + takerFeePpm * 0x165667B19E3779F9L;
    }

    void writeFields(ByteBuffer fields) {
        fields.put((byte) (enabled ? 1 : 0)).putInt(makerFeePpm).putInt(takerFeePpm);
        fields.putLong(baseSum).putLong(quoteSum);
        controls.writeFundsFields(fields);
        allowances.writeFields(fields);
        transfers.writeFields(fields);
    }

    void readFields(ByteBuffer fields) {
        if (fields.get() != 0) {
            enableCheck();
        }
        makerFeePpm = fields.getInt();
        takerFeePpm = fields.getInt();
        baseSum = fields.getLong();
        quoteSum = fields.getLong();
        controls.readFundsFields(fields);
        allowances.readFields(fields);
        transfers.readFields(fields);
    }

    private void enableCheck() {
        enabled = true;
        book.setFunds(this);
    }

    /** Returns the payee's fee. */
    private long payForFill(long fill, int payerIndex, int payeeIndex, int payeeFeePpm) {
        int asset = EntryRecord.getSide(fill);
        long amount = computeCost(asset, EntryRecord.getPrice(fill), EntryRecord.getQuantity(fill));
        long fee = Fees.computeFee(amount, payeeFeePpm);
        if (controls.getRulesVersion() >= 5) {
            fee += allowances.carryFeeFraction(payeeIndex, asset, Fees.computeFeeFraction(amount, payeeFeePpm));
        }
        allowances.addToTotal(payerIndex, asset, -amount);
        allowances.addToTotal(payeeIndex, asset, amount - fee);
        allowances.addToTotal(allowances.findAccount(Records.FEE_ACCOUNT_ID), asset, fee);
        return fee;
    }

    private static int readFeePpm(long address) {
        int feePpm = getInt(address);
        return feePpm >= 0 && feePpm <= Fees.MAX_FEE_PPM ? feePpm : 0;
    }
}
