package io.beacon.partition.ingress;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.LostStatuses;
import io.beacon.partition.admission.PairAdmission;
import io.beacon.partition.context.PartitionContext;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.partition.publisher.ConsumerLink;
import io.beacon.partition.publisher.Publisher;
import io.beacon.partition.publisher.RouteAnnouncer;
import io.beacon.partition.publisher.Subscription;
import io.beacon.partition.sequencer.ControlEntries;
import io.beacon.partition.sequencer.Sequencer;
import io.beacon.partition.sequencer.SettingsReconciler;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.StatusEntryDecoder;
import io.beacon.protocol.codec.SubscribeDecoder;
import io.beacon.protocol.codec.SubscriptionRejection;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.routing.rows.CommandRow;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Admits subscriptions and commands to one epoch of an owned pair, and adds the entries for lost gateways, revoked
 * keys and disabled accounts.
 */
public final class Ingress {
    private static final Logger LOG = LoggerFactory.getLogger(Ingress.class);

    private final PartitionContext context;
    private final PairReplica replica;
    private final Sequencer sequencer;
    private final PairAdmission admission;
    private final Publisher publisher;
    private final CursorVerifier cursors;
    private final GatewayLossDetector gatewayLossDetector;
    private final AuctionTimer auctionTimer;
    /** Null on the session registry. */
    private final @Nullable AccessReconciler access;

    private final long epochStartSequence;
    /** The subscriptions with a dropped row that are not rejected yet. */
    private final List<Subscription> gapSubscriptions = new ArrayList<>();

    private long queuedStatusRevision;
    /** The revision of the last auction whose end is queued. */
    private long endedAuctionRevision = -1;

    private boolean open;

    /** disconnectedMillis are the previous epoch's; see {@link GatewayLossDetector}. */
    public Ingress(
            PartitionContext context,
            PairReplica replica,
            RouteAnnouncer routes,
            Publisher publisher,
            Sequencer sequencer,
            SettingsReconciler settings,
            PairAdmission admission,
            Int2IntHashMap disconnectedMillis) {
        this.context = context;
        this.replica = replica;
        this.admission = admission;
        this.sequencer = sequencer;
        this.publisher = publisher;
        cursors = new CursorVerifier(context.getJournal(replica.getDefinition()), context.getLosses(), replica);
        auctionTimer = new AuctionTimer(context, replica, sequencer);
        gatewayLossDetector =
                new GatewayLossDetector(context, replica, routes, publisher, sequencer, disconnectedMillis);
        access = replica.getDefinition().isTradingPair()
                ? new AccessReconciler(context, replica, sequencer, settings)
                : null;
        epochStartSequence = sequencer.getLastSequence();
    }

    /** Runs onOpen once every entry that must precede the first command is queued, which is normally at once. */
    public void open(Runnable onOpen) {
        if (replica.getAppliedSequence() >= epochStartSequence && replica.hasLoginsOfPreviousHistory()) {
            gatewayLossDetector.declareAllGatewaysLost();
        }
        Runnable task = () -> {
            open = true;
            submitLostStatus();
            onOpen.run();
        };
        if (access == null) {
            task.run();
        } else {
            access.runWhenReady(task);
        }
    }

    /** The catalog's status has a higher revision than the log's only if the log has lost that entry. */
    private void submitLostStatus() {
        int pairId = replica.getDefinition().pairId();
        Catalog catalog = context.getCatalog();
        TradingStatus status = LostStatuses.selectStatus(catalog.getTradingStatus(pairId), replica.getTradingStatus());
        // The revocations that precede the status overwrite the sequencer's buffer.
        submitEntry(new ControlEntries().encodeTradingStatus(status, catalog.getStatusRevision(pairId)), 0);
    }

    public boolean isOpen() {
        return open;
    }

    /** After a restore, an uncross waits for the operator, who may have to repeat a lost revocation or halt. */
    public boolean admitsUncross() {
        return open
                && (access == null
                        || (!access.hasPendingRevision()
                                && !context.getAccessRules().loginsSuspended()));
    }

    /** OPEN starts an uncross, so every revocation must precede it. Returns false, and queues nothing, until they are known. */
    private boolean tryEnqueueRevocationsBefore(TradingStatus status) {
        if (status == TradingStatus.OPEN && access != null) {
            if (access.hasPendingRevision()) {
                return false;
            }
            access.enqueueProvisionalRevocations();
        }
        return true;
    }

    /** Returns null if the subscription was added. */
    public @Nullable SubscriptionRejection addSubscription(ConsumerLink connection, SubscribeDecoder request) {
        SubscriptionRejection rejection =
                cursors.findRejection(new EntryMark(request.entrySequence(), request.entryTimestampNanos()));
        if (rejection != null) {
            return rejection;
        }
        if (!gatewayLossDetector.admitSubscription(request.gatewayId(), request.cursor())) {
            return SubscriptionRejection.WRONG_EPOCH;
        }
        publisher.addSubscription(connection, request.subscriptionId(), request.gatewayId(), request.cursor());
        return null;
    }

    /** Discards the row unless its subscription is the link's current one, which has named this epoch. */
    public void onCommandRow(ConsumerLink connection, CommandRow row, long arrivalNanos) {
        Subscription subscription = publisher.findSubscription(connection);
        if (subscription == null || subscription.getSubscriptionId() != row.subscriptionId) {
            return;
        }
        admission.recordDemand(
                arrivalNanos, subscription.getDemand(), row.orderCount, row.cancelCount, row.offeredCount);
        if (subscription.hasCommandGap()) {
            return;
        }
        if (!subscription.isNextRecord(row.firstRecordNumber)
                || !canQueueRow(subscription, row)
                || (access != null && access.hasPendingRestore())) {
            recordCommandGap(subscription);
            return;
        }
        if (row.recordCount == 0) {
            return;
        }
        if (access != null) {
            access.checkCommands(row.records, row.recordOffset, row.recordCount);
        }
        sequencer.enqueueCommands(row.records, row.recordOffset, row.recordCount);
        subscription.recordCommands(row.recordCount, replica.getEntries().getNextSequence() - 1);
    }

    private void recordCommandGap(Subscription subscription) {
        subscription.recordCommandGap();
        gapSubscriptions.add(subscription);
        auctionTimer.recordCommandGap();
    }

    /** A full queue still takes one row from each shard. Otherwise the nearest shards would refill it before the others resend. */
    private boolean canQueueRow(Subscription subscription, CommandRow row) {
        return row.recordCount == 0
                || sequencer.hasCapacity()
                || (!hasUnappliedEntry(subscription)
                        && context.getEntryPool().getUsedRecordCount()
                                < context.getBudget().entryCount());
    }

    /**
     * Queues a coordinator's entry, or discards it for the coordinator to repeat. A TRADING_STATUS must have a higher
     * revision than any in the log, which is known once the earlier epochs are applied.
     */
    public void submitEntry(DirectBuffer buffer, int offset) {
        if (!open || replica.getAppliedSequence() < epochStartSequence) {
            return;
        }
        StatusEntryDecoder entry = new StatusEntryDecoder().wrap(buffer, offset);
        if (entry.entryType() == EntryType.TRADING_STATUS) {
            // Each revision is queued once, so a full queue need not delay a halt.
            if (entry.revision() <= Math.max(queuedStatusRevision, replica.getStatusRevision())) {
                return;
            }
            if (!tryEnqueueRevocationsBefore(entry.tradingStatus())) {
                return;
            }
            queuedStatusRevision = entry.revision();
            auctionTimer.onStatusQueued();
        } else if (!sequencer.hasCapacity()) {
            return;
        }
        sequencer.enqueueEntries(buffer, offset, 1);
    }

    public void finishRound() {
        if (access != null) {
            access.advanceScan();
        }
        if (!gapSubscriptions.isEmpty()) {
            auctionTimer.recordCommandGap();
            gapSubscriptions.removeIf(this::tryEndSubscription);
        }
    }

    public boolean needsRound() {
        return !gapSubscriptions.isEmpty() || (access != null && access.isScanWaiting());
    }

    public boolean needsTick() {
        return gatewayLossDetector.hasAbsentGateways()
                || replica.findNextSessionDeadline() != null
                || replica.getAuctionEndNanos() > 0;
    }

    /**
     * A rejected shard resends every command without an outcome, so the rejection waits until its queued entries are published.
     * Their duplicates would otherwise keep the queue full.
     */
    private boolean tryEndSubscription(Subscription subscription) {
        if (publisher.findSubscription(subscription.getConnection()) != subscription) {
            return true;
        }
        if (subscription.getLastEntrySequence() > publisher.getPublishedEntrySequence(replica.getAppliedSequence())) {
            return false;
        }
        publisher.rejectSubscription(subscription, SubscriptionRejection.COMMAND_GAP);
        return true;
    }

    private boolean hasUnappliedEntry(Subscription subscription) {
        return subscription.getLastEntrySequence() > replica.getAppliedSequence();
    }

    /** serving is false before the epoch is active and after its seal. */
    public void onTick(boolean serving) {
        gatewayLossDetector.updateContacts();
        if (serving) {
            gatewayLossDetector.checkGateways();
            sequencer.checkDeadlines();
        }
    }

    /**
     * It must not undo a later status, so it waits until every status in the log and in the queue is applied. After an outage, in which
     * nobody could cancel or halt, it only removes the end time.
     */
    public void endAuctionIfDue() {
        long revision = replica.getStatusRevision();
        boolean hasLastStatus = open
                && replica.getAppliedSequence() >= epochStartSequence
                && revision >= queuedStatusRevision
                && revision > endedAuctionRevision;
        TradingStatus status = hasLastStatus ? auctionTimer.checkEnd() : null;
        if (status == null || !tryEnqueueRevocationsBefore(status)) {
            return;
        }
        if (status == TradingStatus.AUCTION) {
            LOG.warn(
                    "the pair was unavailable at the end of its auction, which continues until `pair resume`: pairId={}",
                    replica.getPairId());
        }
        endedAuctionRevision = revision;
        sequencer.enqueueEntries(sequencer.getControlEntries().encodeTradingStatus(status, revision), 0, 1);
    }

    public boolean isAuctionEnding() {
        return auctionTimer.isInWindow();
    }

    public Int2IntHashMap getDisconnectedMillis() {
        return gatewayLossDetector.getDisconnectedMillis();
    }

    /** Nothing is admitted or queued afterwards. */
    public void close() {
        open = false;
        cursors.close();
        if (access != null) {
            access.close();
        }
    }
}
