package io.beacon.cluster;

import io.beacon.protocol.codec.TradingStatus;

/** Decides which status a pair gets if its log has lost the TRADING_STATUS entry that the catalog records. */
public final class LostStatuses {
    private LostStatuses() {}

    /**
     * A lost restriction applies again, and a lost OPEN does not: the book may have orders whose cancels are lost too, which an
     * uncross would fill before any trader could cancel. The caller journals the result with the catalog's revision, and no end time.
     */
    public static TradingStatus selectStatus(TradingStatus catalogStatus, TradingStatus logStatus) {
        return catalogStatus == TradingStatus.OPEN ? logStatus : catalogStatus;
    }
}
