package io.beacon.partition.matcher;

import io.beacon.matching.PairState;
import io.beacon.matching.SessionDeadline;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.codec.TradingStatus;
import org.jspecify.annotations.Nullable;

/** What the event loop knows of a pair's state. The matcher fills one after each turn, so its values are consistent. */
final class PairProgress {
    int[] cancelOnDisconnectGatewayIds = {};
    long appliedSequence;
    EntryMark lastEntry = EntryMark.NONE;
    long epoch;
    long firstAmbiguousSequence;
    int rulesVersion;
    int rulesRevision;
    long statusRevision;
    long accessRevision;
    TradingStatus tradingStatus = TradingStatus.NULL_VAL;
    long restingOrderCount;
    long unusedOrderBytes;
    long levelPageBytes;
    long unusedLevelBytes;
    long reusableRecordCount;
    long sessionBytes;
    long allowanceBytes;
    long transferBytes;
    long sizeBytes;
    boolean atHistoryStart;
    boolean hasQueuedScans;
    boolean uncrossing;
    boolean fundsCheck;
    boolean unreconciled;
    long auctionEndNanos;

    @Nullable
    SessionDeadline nextSessionDeadline;

    void copyFromState(PairState state) {
        appliedSequence = state.getAppliedSequence();
        lastEntry = state.getLastEntryMark();
        epoch = state.getEpoch();
        firstAmbiguousSequence = state.getHistoryBounds().getFirstAmbiguousSequence();
        atHistoryStart = state.getHistoryBounds().isAtHistoryStart(appliedSequence);
        rulesVersion = state.getRulesVersion();
        rulesRevision = state.getRulesRevision();
        statusRevision = state.getStatusRevision();
        accessRevision = state.getAccessRevision();
        tradingStatus = state.getTradingStatus();
        restingOrderCount = state.getRestingOrderCount();
        unusedOrderBytes = state.getUnusedOrderBytes();
        levelPageBytes = state.getLevelPageBytes();
        unusedLevelBytes = state.getUnusedLevelBytes();
        reusableRecordCount = state.getReusableRecordCount();
        hasQueuedScans = state.hasQueuedScans();
        uncrossing = state.isUncrossing();
        fundsCheck = state.hasFundsCheck();
        unreconciled = state.isUnreconciled();
        auctionEndNanos = state.getAuctionEndNanos();
        nextSessionDeadline = state.findNextSessionDeadline();
        sessionBytes = state.getSessionBytes();
        allowanceBytes = state.getAllowanceBytes();
        transferBytes = state.getTransferBytes();
        sizeBytes = state.getSizeBytes();
        cancelOnDisconnectGatewayIds = state.getCancelOnDisconnectGatewayIds();
    }
}
