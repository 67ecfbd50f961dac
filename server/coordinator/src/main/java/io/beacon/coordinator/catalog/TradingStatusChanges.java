package io.beacon.coordinator.catalog;

import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.Instructions;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.AdminException.Kind;
import io.beacon.coordinator.admin.AdminMessages.Acknowledgement;
import io.beacon.coordinator.api.PendingRequests;
import io.beacon.coordinator.view.PairCopy;
import io.beacon.coordinator.view.PairRevision;
import io.beacon.coordinator.view.PairView;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.runtime.RunClock;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Repeats each requested TRADING_STATUS entry until the owner reports its revision. The revision is a newly committed
 * catalog version, which orders the requests of all leaders, and an owner discards an entry with an older one. So
 * a restored catalog cannot reopen a halted pair.
 */
public final class TradingStatusChanges {
    private static final class Change {
        final PairView pair;
        final TradingStatus status;
        final long auctionEndNanos;
        final CompletableFuture<Acknowledgement> result;
        long revision;
        boolean revisionCommitted;
        long sentNanos = RunClock.NEVER;

        Change(PairView pair, TradingStatus status, long auctionEndNanos, CompletableFuture<Acknowledgement> result) {
            this.pair = pair;
            this.status = status;
            this.auctionEndNanos = auctionEndNanos;
            this.result = result;
        }
    }

    private final CoordinatorContext context;
    private final CatalogKeeper catalogs;
    private final PendingRequests requests;
    private final Map<Integer, Change> changes = new TreeMap<>();

    public TradingStatusChanges(CoordinatorContext context, CatalogKeeper catalogs, PendingRequests requests) {
        this.context = context;
        this.catalogs = catalogs;
        this.requests = requests;
    }

    /** Throws AdminException if another change of the pair is pending. A change is dropped when its request times out. */
    public CompletableFuture<Acknowledgement> startChange(PairView pair, TradingStatus status, long auctionEndNanos) {
        Change previous = changes.get(pair.getId());
        if (previous != null && !previous.result.isDone()) {
            throw new AdminException(Kind.CONFLICT, "another trading status change is pending: pairId=" + pair.getId());
        }
        Change change = new Change(
                pair,
                status,
                auctionEndNanos,
                requests.addRequest("the journal, and the owner of pair " + pair.getId()));
        changes.put(pair.getId(), change);
        storeRevision(change);
        return change.result;
    }

    private void storeRevision(Change change) {
        change.revisionCommitted = false;
        catalogs.storeCatalog(
                catalogs.getLatest(),
                PairRevision.TRADING_STATUS.getHighestReported(change.pair),
                () -> change.revisionCommitted = true);
        change.revision = catalogs.getLatest().version();
    }

    public void advanceChanges() {
        changes.values().removeIf(change -> change.result.isDone());
        changes.values().forEach(this::advanceChange);
    }

    private void advanceChange(Change change) {
        PairCopy owner = context.failures.findOwner(change.pair);
        if (owner == null || !change.revisionCommitted) {
            return;
        }
        TradingStatus status = TradingStatus.get(owner.tradingStatus);
        boolean auctionEnded = change.auctionEndNanos > 0 && status == TradingStatus.OPEN;
        if (owner.statusRevision == change.revision && (status == change.status || auctionEnded)) {
            PendingRequests.acknowledgeRequest(change.result, change.pair.definition.symbol() + " is " + status);
        } else if (owner.tradingStatus == TradingStatus.DELISTED.value() && change.status != TradingStatus.DELISTED) {
            change.result.completeExceptionally(createDelistedConflict(change.pair));
        } else if (PairRevision.TRADING_STATUS.isAhead(change.pair, change.revision)) {
            storeRevision(change);
        } else if (context.clock.hasElapsed(change.sentNanos, Instructions.REPEAT_INTERVAL_MILLIS)) {
            change.sentNanos = context.clock.getNanos();
            context.instructions.sendTradingStatus(owner, change.status, change.revision, change.auctionEndNanos);
        }
    }

    public static AdminException createDelistedConflict(PairView pair) {
        return new AdminException(
                Kind.CONFLICT, "the pair is delisted, which is final: symbol=" + pair.definition.symbol());
    }
}
