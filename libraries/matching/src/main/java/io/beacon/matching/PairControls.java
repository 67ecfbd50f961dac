package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.getLong;
import static io.beacon.matching.NativeMemory.getUnsignedByte;

import io.beacon.protocol.codec.AccessEntryDecoder;
import io.beacon.protocol.codec.ConfigurationEntryDecoder;
import io.beacon.protocol.codec.EpochEntryDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.RulesEntryDecoder;
import io.beacon.protocol.codec.StatusEntryDecoder;
import io.beacon.protocol.codec.TradingStatus;
import java.nio.ByteBuffer;

/** The configuration, trading status and epoch of a pair, and the command checks that depend only on them. */
final class PairControls {
    final HistoryBounds historyBounds = new HistoryBounds();
    final PriceBand priceBand = new PriceBand();

    /** From the lowest byte: rulesVersion, tickScale, lotScale. It is 0 until the pair is configured. */
    private int versionAndScales;

    private int tickUnscaledValue;
    private int lotUnscaledValue;
    private long maxPrice;
    private long minQuantity;
    private long maxQuantity;
    private int maxAccountOrderCount;
    private int maxRestingOrderCount;
    private long priceIncrement = 1;
    private long quantityIncrement = 1;
    private long minNotional;

    /** Whether the book has orders from before the funds check was turned on. */
    private boolean unfundedOrders;

    private boolean unreconciled;
    private boolean uncrossing;
    /** 0 unless the status is AUCTION with an end time. */
    private long auctionEndNanos;

    private int rulesRevision;
    private long statusRevision;
    private long accessRevision;
    private TradingStatus tradingStatus = TradingStatus.OPEN;
    /** Derived from the configuration and the status. */
    private OutcomeReason cancelRejection = OutcomeReason.PAIR_NOT_CONFIGURED;

    private OutcomeReason tradingRejection = OutcomeReason.PAIR_NOT_CONFIGURED;
    private long epoch;
    private int ownerPartitionId;

    boolean isConfigured() {
        return versionAndScales != 0;
    }

    /** Returns 0 until the pair is configured. */
    int getRulesVersion() {
        return versionAndScales & 0xFF;
    }

    int getRulesRevision() {
        return rulesRevision;
    }

    long getStatusRevision() {
        return statusRevision;
    }

    long getAccessRevision() {
        return accessRevision;
    }

    TradingStatus getTradingStatus() {
        return tradingStatus;
    }

    long getEpoch() {
        return epoch;
    }

    int getOwnerPartitionId() {
        return ownerPartitionId;
    }

    static int getRulesVersion(long entry) {
        return getUnsignedByte(entry + ConfigurationEntryDecoder.rulesVersionEncodingOffset());
    }

    void applyConfiguration(long entry) {
        versionAndScales = getRulesVersion(entry)
                | getUnsignedByte(entry + ConfigurationEntryDecoder.tickScaleEncodingOffset()) << 8
                | getUnsignedByte(entry + ConfigurationEntryDecoder.lotScaleEncodingOffset()) << 16;
        tickUnscaledValue = getInt(entry + ConfigurationEntryDecoder.tickUnscaledValueEncodingOffset());
        lotUnscaledValue = getInt(entry + ConfigurationEntryDecoder.lotUnscaledValueEncodingOffset());
        maxPrice = getLong(entry + ConfigurationEntryDecoder.maxPriceEncodingOffset());
        minQuantity = Math.max(1, getLong(entry + ConfigurationEntryDecoder.minQuantityEncodingOffset()));
        maxQuantity = getLong(entry + ConfigurationEntryDecoder.maxQuantityEncodingOffset());
        maxAccountOrderCount = getInt(entry + ConfigurationEntryDecoder.maxAccountOrderCountEncodingOffset());
        maxRestingOrderCount = getInt(entry + ConfigurationEntryDecoder.maxRestingOrderCountEncodingOffset());
        priceBand.selectReference(getRulesVersion());
        updateRejections();
    }

    /** Returns whether the entry has set the status OPEN. */
    boolean applyTradingStatus(long entry) {
        statusRevision = getLong(entry + StatusEntryDecoder.revisionEncodingOffset());
        TradingStatus status =
                TradingStatus.get((short) getUnsignedByte(entry + StatusEntryDecoder.tradingStatusEncodingOffset()));
        TradingStatus lastKnownStatus =
                switch (getRulesVersion()) {
                    case 0, 1 -> TradingStatus.HALTED;
                    case 2, 3 -> TradingStatus.DELISTED;
                    default -> TradingStatus.AUCTION;
                };
        if (status.value() > lastKnownStatus.value() || tradingStatus == TradingStatus.DELISTED) {
            return false;
        }
        tradingStatus = status;
        auctionEndNanos =
                isInAuction() ? Math.max(0, getLong(entry + StatusEntryDecoder.auctionEndNanosEncodingOffset())) : 0;
        uncrossing &= status == TradingStatus.OPEN;
        updateRejections();
        return status == TradingStatus.OPEN;
    }

    boolean isInAuction() {
        return tradingStatus == TradingStatus.AUCTION;
    }

    long getAuctionEndNanos() {
        return auctionEndNanos;
    }

    long selectAuctionPrice(AuctionPrice auction) {
        return auction.selectPrice(priceBand.getAuctionReference(), priceIncrement);
    }

    boolean isUncrossing() {
        return uncrossing;
    }

    boolean tryStartUncross() {
        if (uncrossing || unreconciled || unfundedOrders) {
            return false;
        }
        uncrossing = true;
        updateRejections();
        return true;
    }

    void endUncross() {
        uncrossing = false;
        updateRejections();
    }

    void applyTradingRules(long entry) {
        priceIncrement = Math.max(1, getLong(entry + RulesEntryDecoder.priceIncrementEncodingOffset()));
        quantityIncrement = Math.max(1, getLong(entry + RulesEntryDecoder.quantityIncrementEncodingOffset()));
        priceBand.setWidth(getInt(entry + RulesEntryDecoder.priceBandBasisPointsEncodingOffset()));
        priceBand.selectReference(getRulesVersion());
        if (getInt(entry + RulesEntryDecoder.referenceRevisionEncodingOffset()) > rulesRevision) {
            priceBand.setReferencePrice(getLong(entry + RulesEntryDecoder.referencePriceEncodingOffset()));
        }
        rulesRevision = getInt(entry + RulesEntryDecoder.revisionEncodingOffset());
    }

    void applyAccessRevision(long entry) {
        accessRevision = getLong(entry + AccessEntryDecoder.revisionEncodingOffset());
    }

    void applyEpochStart(long entry) {
        epoch = getLong(entry + EpochEntryDecoder.epochEncodingOffset());
        ownerPartitionId = getInt(entry + EpochEntryDecoder.partitionIdEncodingOffset());
    }

    void setMinNotional(long quoteAmount) {
        minNotional = quoteAmount;
    }

    boolean hasUnfundedOrders() {
        return unfundedOrders;
    }

    void setUnfundedOrders(boolean present) {
        unfundedOrders = present;
        updateRejections();
    }

    boolean isUnreconciled() {
        return unreconciled;
    }

    void requireReconciliation() {
        unreconciled = true;
        endUncross();
    }

    /** Applies RECONCILE_FUNDS, and returns the reason of its ack. */
    OutcomeReason tryReconcile(long historyGeneration) {
        if (historyGeneration != historyBounds.getGeneration()) {
            return OutcomeReason.HISTORY_MISMATCH;
        }
        if (unreconciled && (tradingStatus == TradingStatus.OPEN || isInAuction())) {
            return OutcomeReason.PAIR_OPEN;
        }
        unreconciled = false;
        updateRejections();
        return OutcomeReason.NONE;
    }

    OutcomeReason checkConfigured() {
        return isConfigured() ? OutcomeReason.NONE : OutcomeReason.PAIR_NOT_CONFIGURED;
    }

    OutcomeReason checkCancelAllowed() {
        return cancelRejection;
    }

    OutcomeReason checkTradingAllowed() {
        return tradingRejection;
    }

    OutcomeReason checkPriceAndQuantity(long price, long quantity, boolean isMarketOrder) {
        if (isMarketOrder ? price != 0 : price < 1 || price > maxPrice) {
            return OutcomeReason.INVALID_PRICE;
        }
        if (quantity < minQuantity || quantity > maxQuantity) {
            return OutcomeReason.INVALID_QUANTITY;
        }
        // The comparisons spare most pairs two divisions.
        if (priceIncrement != 1 && price % priceIncrement != 0) {
            return OutcomeReason.PRICE_INCREMENT;
        }
        if (quantityIncrement != 1 && quantity % quantityIncrement != 0) {
            return OutcomeReason.QUANTITY_INCREMENT;
        }
        boolean overflows = Math.multiplyHigh(price, quantity) != 0 || price * quantity < 0;
        if (overflows) {
            return OutcomeReason.NOTIONAL_OVERFLOW;
        }
        return price * quantity < minNotional && !isMarketOrder ? OutcomeReason.MIN_NOTIONAL : OutcomeReason.NONE;
    }

    long roundDownQuantity(long quantity) {
        return quantity - quantity % quantityIncrement;
    }

    OutcomeReason checkQuoteAmount(long quoteAmount) {
        if (quoteAmount <= 0) {
            return OutcomeReason.INVALID_AMOUNT;
        }
        return quoteAmount < minNotional ? OutcomeReason.MIN_NOTIONAL : OutcomeReason.NONE;
    }

    OutcomeReason checkOrderCounts(int accountOrderCount, long restingOrderCount) {
        if (accountOrderCount >= maxAccountOrderCount) {
            return OutcomeReason.ACCOUNT_ORDER_LIMIT;
        }
        return restingOrderCount >= maxRestingOrderCount ? OutcomeReason.BOOK_FULL : OutcomeReason.NONE;
    }

    long getStateHash() {
        long hash = Hashes.appendValue(versionAndScales, tickUnscaledValue);
        hash = Hashes.appendValue(Hashes.appendValue(hash, lotUnscaledValue), maxPrice);
        hash = Hashes.appendValue(Hashes.appendValue(hash, minQuantity), maxQuantity);
        hash = Hashes.appendValue(Hashes.appendValue(hash, maxAccountOrderCount), maxRestingOrderCount);
        hash = Hashes.appendValue(Hashes.appendValue(hash, tradingStatus.value()), epoch);
        hash = Hashes.appendValue(Hashes.appendValue(hash, priceIncrement), quantityIncrement);
        hash = Hashes.appendValue(Hashes.appendValue(hash, rulesRevision), priceBand.getStateHash());
        hash = Hashes.appendValue(Hashes.appendValue(hash, statusRevision), accessRevision);
        return Hashes.appendValue(hash, ownerPartitionId);
    }

    void writeFields(ByteBuffer fields) {
        fields.putInt(versionAndScales).putInt(tickUnscaledValue).putInt(lotUnscaledValue);
        fields.putLong(maxPrice).putLong(minQuantity).putLong(maxQuantity);
        fields.putInt(maxAccountOrderCount).putInt(maxRestingOrderCount);
        fields.putInt(tradingStatus.value()).putLong(epoch).putInt(ownerPartitionId);
        fields.putLong(priceIncrement).putLong(quantityIncrement).putInt(rulesRevision);
        priceBand.writeFields(fields);
        fields.putLong(statusRevision).putLong(accessRevision);
    }

    void readFields(ByteBuffer fields) {
        versionAndScales = fields.getInt();
        tickUnscaledValue = fields.getInt();
        lotUnscaledValue = fields.getInt();
        maxPrice = fields.getLong();
        minQuantity = fields.getLong();
        maxQuantity = fields.getLong();
        maxAccountOrderCount = fields.getInt();
        maxRestingOrderCount = fields.getInt();
        tradingStatus = TradingStatus.get((short) fields.getInt());
        epoch = fields.getLong();
        ownerPartitionId = fields.getInt();
        priceIncrement = fields.getLong();
        quantityIncrement = fields.getLong();
        rulesRevision = fields.getInt();
        priceBand.readFields(fields);
        priceBand.selectReference(getRulesVersion());
        statusRevision = fields.getLong();
        accessRevision = fields.getLong();
        updateRejections();
    }

    /** Covers what writeFundsFields writes, and is 0 for the initial values. */
    long getFundsHash() {
        return minNotional * 0x85EBCA77C2B2AE63L + (unfundedOrders ? 1 : 0) + (unreconciled ? 2 : 0);
    }

    void writeFundsFields(ByteBuffer fields) {
        fields.putLong(minNotional).put((byte) (unfundedOrders ? 1 : 0)).put((byte) (unreconciled ? 1 : 0));
    }

    void readFundsFields(ByteBuffer fields) {
        minNotional = fields.getLong();
        unfundedOrders = fields.get() != 0;
        unreconciled = fields.get() != 0;
        updateRejections();
    }

    /** Covers what writeAuctionFields writes, and is 0 for the initial values. */
    long getAuctionHash() {
        return auctionEndNanos * 0x9E3779B185EBCA87L + (uncrossing ? 4 : 0);
    }

    void writeAuctionFields(ByteBuffer fields) {
        fields.putLong(auctionEndNanos).put((byte) (uncrossing ? 1 : 0));
    }

    void readAuctionFields(ByteBuffer fields) {
        auctionEndNanos = fields.getLong();
        uncrossing = fields.get() != 0;
        updateRejections();
    }

    private void updateRejections() {
        if (isConfigured()) {
            cancelRejection = switch (tradingStatus) {
                case HALTED -> OutcomeReason.PAIR_HALTED;
                case DELISTED -> OutcomeReason.PAIR_DELISTED;
                default -> uncrossing ? OutcomeReason.PAIR_UNCROSSING : OutcomeReason.NONE;
            };
            if (cancelRejection != OutcomeReason.NONE) {
                tradingRejection = cancelRejection;
            } else if (tradingStatus == TradingStatus.CANCEL_ONLY || unfundedOrders) {
                tradingRejection = OutcomeReason.PAIR_CANCEL_ONLY;
            } else {
                tradingRejection = unreconciled ? OutcomeReason.FUNDS_NOT_RECONCILED : OutcomeReason.NONE;
            }
        }
    }
}
