package io.beacon.gateway;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.gateway.SessionPair.RecordState;
import io.beacon.protocol.CommandType;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.RefusalReason;
import io.beacon.protocol.codec.RefusedGrowth;
import io.beacon.routing.PairSubscription;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The gateway's half of admission control, for one pair. Commands wait with their sessions, which get the owner's credits
 * in turn. Cancels have credits of their own, but never overtake an earlier command of their session. An order is refused
 * if it cannot get its result within maxQueueDelayMillis: on arrival if its predicted wait shows that, and otherwise when it
 * has waited that long. See docs/overload.md.
 */
final class AdmissionQueue {
    /** A standing queue only adds delay, so the permitted wait falls by 1 ms in this many milliseconds of refusals. */
    private static final int WAIT_REDUCTION_DIVISOR = 4;

    /** This part of maxQueueDelayMillis is left for the client's connection and for errors of the estimates. */
    static final int MARGIN_DIVISOR = 5;

    /** An overload ends after this long without a refusal. */
    private static final long OVERLOAD_TIMEOUT_NANOS = MILLISECONDS.toNanos(50);

    /** The commands of one kind of credit, and the sessions whose oldest queued command is, or was, of that kind. */
    private static final class Lane {
        final ArrayDeque<SessionPair> sessions = new ArrayDeque<>();
        final boolean refusable;

        /** In entries, which the owner's credits count. A command with continuations has several. */
        int forwardedCount;

        int queuedCount;

        Lane(boolean refusable) {
            this.refusable = refusable;
        }
    }

    private final PairSubscription subscription;
    private final int journalGroup;
    private final ShardResources resources;
    private final Consumer<Slot> forwardEntry;
    private final Lane orders = new Lane(true);
    private final Lane cancels = new Lane(false);
    /** Whether a result has arrived since the last call of {@link #expireOrders}. */
    private boolean creditReturned;

    /** See {@link AddedPairGate}. */
    boolean blocked;

    private long overloadStartNanos;
    private long lastRefusalNanos;

    /** The one forwarded command whose result is being timed. */
    private @Nullable Slot timedSlot;

    private long timedForwardNanos;
    private long lastRoundTripNanos;

    /** The shorter of the last two round trips, so that one pause does not count. */
    private long roundTripNanos;

    AdmissionQueue(
            PairSubscription subscription, int journalGroup, ShardResources resources, Consumer<Slot> forwardEntry) {
        this.subscription = subscription;
        this.journalGroup = journalGroup;
        this.resources = resources;
        this.forwardEntry = forwardEntry;
        lastRefusalNanos = resources.environment().getMonotonicNanos() - OVERLOAD_TIMEOUT_NANOS;
    }

    boolean hasWaitingSessions() {
        return !orders.sessions.isEmpty() || !cancels.sessions.isEmpty();
    }

    List<Session> listWaitingSessions() {
        return Stream.concat(orders.sessions.stream(), cancels.sessions.stream())
                .filter(SessionPair::hasQueuedCommands)
                .map(sessionPair -> sessionPair.session)
                .toList();
    }

    int getOrderCount() {
        return orders.forwardedCount + orders.queuedCount;
    }

    /** Cancels that wait only for earlier orders cannot use credits, and must not take those of the orders. */
    int getCancelCount() {
        return cancels.forwardedCount + (cancels.sessions.isEmpty() ? 0 : cancels.queuedCount);
    }

    /** Returns false if an order must be refused on arrival, because it would probably expire in the queue. */
    boolean tryAdmitOrder(SessionPair sessionPair) {
        if (subscription.getOrderCreditLimit() == 0) {
            return false;
        }
        if (!hasWaitingSessions()
                || !isOverloaded()
                || !isPairAvailable()
                || 2 * predictWaitNanos(sessionPair) <= computeMaxWaitNanos()) {
            return true;
        }
        recordRefusal();
        return false;
    }

    /** While this is false, no order is forwarded, because it could be neither refused nor executed in time. */
    boolean canCommit() {
        return subscription.checkCommitEvidence(journalGroup, resources.clock().getNanos());
    }

    /** Returns true if the entry was forwarded at once. */
    boolean addEntry(SessionPair sessionPair, Slot slot) {
        Lane lane = getLane(slot);
        if (sessionPair.recordState == RecordState.RECORDED
                && lane.sessions.isEmpty()
                && hasCredit(lane)
                && !exceedsMemory(sessionPair, slot)
                && !(hasWaitingSessions() && sessionPair.hasQueuedCommands())) {
            forwardCommand(lane, slot);
            return true;
        }
        slot.state = Slot.State.QUEUED;
        (slot.refusable ? sessionPair.refusableCommands : sessionPair.unrefusableCommands).addLast(slot);
        lane.queuedCount++;
        scheduleSession(sessionPair);
        return false;
    }

    void returnCredit(Slot forwarded) {
        getLane(forwarded).forwardedCount -= forwarded.countSlots();
        creditReturned = true;
        if (forwarded == timedSlot) {
            timedSlot = null;
            long sampleNanos = resources.clock().getNanos() - timedForwardNanos;
            roundTripNanos = Math.min(sampleNanos, lastRoundTripNanos);
            lastRoundTripNanos = sampleNanos;
        }
    }

    /** Discards the queued commands of a session that is closing. */
    void removeCommands(SessionPair sessionPair) {
        orders.queuedCount -= sessionPair.refusableCommands.getSlotCount();
        cancels.queuedCount -= sessionPair.unrefusableCommands.getSlotCount();
        resources.slotPool().releaseSlots(sessionPair.refusableCommands);
        resources.slotPool().releaseSlots(sessionPair.unrefusableCommands);
    }

    /** A new owner has not shown yet whether it is overloaded. */
    void endOverload() {
        lastRefusalNanos = resources.clock().getNanos() - OVERLOAD_TIMEOUT_NANOS;
        timedSlot = null;
        lastRoundTripNanos = 0;
        roundTripNanos = 0;
    }

    /** Gives the free credits to waiting sessions. */
    void forwardEntries() {
        boolean progressed = true;
        while (progressed) {
            progressed = serveNextSession(cancels) || serveNextSession(orders);
        }
    }

    void expireOrders() {
        long latestArrivalNanos = resources.clock().getNanos() - computeMaxWaitNanos();
        expireOrders(orders, latestArrivalNanos);
        expireOrders(cancels, latestArrivalNanos);
        creditReturned = false;
    }

    private void expireOrders(Lane lane, long latestArrivalNanos) {
        RefusalReason reason = isPairAvailable() ? RefusalReason.OVERLOADED : RefusalReason.PAIR_UNAVAILABLE;
        for (int remainingCount = lane.sessions.size(); remainingCount > 0; remainingCount--) {
            SessionPair sessionPair = removeFirstSession(lane);
            if (refuseOrders(sessionPair, latestArrivalNanos, reason)) {
                recordRefusal();
            }
            scheduleSession(sessionPair);
        }
    }

    /** Refuses the session's queued orders that arrived at latestArrivalNanos or earlier. Returns whether there was one. */
    boolean refuseOrders(SessionPair sessionPair, long latestArrivalNanos, RefusalReason reason) {
        return refuseCommands(sessionPair, sessionPair.refusableCommands, latestArrivalNanos, reason);
    }

    void refuseCancels(SessionPair sessionPair, long latestArrivalNanos, RefusalReason reason) {
        refuseCommands(sessionPair, sessionPair.unrefusableCommands, latestArrivalNanos, reason);
    }

    private boolean refuseCommands(
            SessionPair sessionPair, SlotQueue queue, long latestArrivalNanos, RefusalReason reason) {
        boolean refused = false;
        for (Slot command = queue.peekFirst();
                command != null && command.arrivalNanos <= latestArrivalNanos;
                command = queue.peekFirst()) {
            refused = true;
            getLane(command).queuedCount--;
            sessionPair.session.refuseCommand(queue.removeFirst(), reason);
        }
        return refused;
    }

    /** The wait for the registry does not count toward maxQueueDelayMillis. */
    void onPairRecorded(SessionPair sessionPair) {
        sessionPair.recordState = RecordState.RECORDED;
        restartWait(sessionPair);
        scheduleSession(sessionPair);
    }

    /** The queued orders' wait so far does not count toward maxQueueDelayMillis. */
    void restartWaits() {
        orders.sessions.forEach(this::restartWait);
        cancels.sessions.forEach(this::restartWait);
    }

    private void restartWait(SessionPair sessionPair) {
        for (Slot order = sessionPair.refusableCommands.peekFirst(); order != null; order = order.next) {
            order.arrivalNanos = resources.clock().getNanos();
        }
    }

    private boolean isPairAvailable() {
        return subscription.isActive() && !blocked && canCommit();
    }

    /** Until an order has expired, the credits may reflect only a pause of the owner, and predict nothing. */
    private boolean isOverloaded() {
        return resources.clock().getNanos() - lastRefusalNanos < OVERLOAD_TIMEOUT_NANOS;
    }

    /** Sessions take turns, and every credit is used once in each {@link #getOwnerDelayNanos}. */
    private long predictWaitNanos(SessionPair sessionPair) {
        long turnCount = (long) sessionPair.refusableCommands.getSlotCount() * orders.sessions.size();
        return Math.min(turnCount, orders.queuedCount) * getOwnerDelayNanos() / subscription.getOrderCreditLimit();
    }

    private long computeMaxWaitNanos() {
        long waitNanos = MILLISECONDS.toNanos(resources.settings().maxQueueDelayMillis());
        long marginNanos = getMarginNanos();
        // While the owner pauses, a refusal would wait for the earlier results, which may free enough credits.
        if (subscription.getExpectedDelayMicros() > 0 && (creditReturned || isOverloaded())) {
            waitNanos -= marginNanos + getOwnerDelayNanos();
        } else if (subscription.getExpectedDelayMicros() > 0) {
            // A shard with few credits gets its results in bursts. The measured round trip shows that this is no pause.
            waitNanos -= Math.min(marginNanos, roundTripNanos) + roundTripNanos;
        }
        if (isOverloaded() && subscription.isActive()) {
            waitNanos -= (resources.clock().getNanos() - overloadStartNanos) / WAIT_REDUCTION_DIVISOR;
        }
        // Credits follow the demand only after a round trip, which on a slow network is most of the expected delay.
        long creditDelayNanos = MICROSECONDS.toNanos(subscription.getExpectedDelayMicros()) / 2;
        return Math.max(waitNanos, Math.max(marginNanos, Math.min(creditDelayNanos, MARGIN_DIVISOR * marginNanos)));
    }

    private long getMarginNanos() {
        return MILLISECONDS.toNanos(resources.settings().maxQueueDelayMillis()) / MARGIN_DIVISOR;
    }

    /** Returns how long a forwarded command waits for its result. */
    private long getOwnerDelayNanos() {
        return Math.max(MICROSECONDS.toNanos(subscription.getExpectedDelayMicros()), roundTripNanos);
    }

    private void recordRefusal() {
        long nowNanos = resources.clock().getNanos();
        if (!isOverloaded()) {
            overloadStartNanos = nowNanos;
        }
        lastRefusalNanos = nowNanos;
    }

    private void forwardCommand(Lane lane, Slot slot) {
        SessionPair sessionPair = slot.getSessionPair();
        if (sessionPair.needsFence) {
            sessionPair.needsFence = false;
            Slot fence = sessionPair.session.getPairs().createFence(sessionPair, true);
            fence.refusable = false;
            forwardCommand(cancels, fence); // It shares the command's turn, and may exceed the credits of the cancels.
        }
        lane.forwardedCount += slot.countSlots();
        if (timedSlot == null) {
            timedSlot = slot;
            timedForwardNanos = resources.clock().getNanos();
        }
        forwardEntry.accept(slot);
    }

    private boolean serveNextSession(Lane lane) {
        if (lane.sessions.isEmpty() || !hasCredit(lane)) {
            return false;
        }
        SessionPair sessionPair = removeFirstSession(lane);
        if (lane.refusable && subscription.getExpectedDelayMicros() > 0) {
            // A burst of results can free credits long after the last expiry has spared these orders.
            long maxWaitNanos = computeMaxWaitNanos() + getMarginNanos() / 2;
            if (refuseOrders(sessionPair, resources.clock().getNanos() - maxWaitNanos, RefusalReason.OVERLOADED)) {
                recordRefusal();
            }
        }
        if (sessionPair.hasQueuedCommands() && sessionPair.peekOldestCommand().refusable == lane.refusable) {
            if (exceedsMemory(sessionPair, sessionPair.peekOldestCommand())) {
                lane.queuedCount--;
                sessionPair.session.refuseCommand(sessionPair.removeOldestCommand(), RefusalReason.OVERLOADED);
            } else if (sessionPair.recordState == RecordState.RECORDED) {
                lane.queuedCount--;
                forwardCommand(lane, sessionPair.removeOldestCommand());
            } else if (sessionPair.recordState == RecordState.UNRECORDED) {
                // Not on arrival: an order that an unavailable pair refuses must not make later logins wait for that
                // pair.
                sessionPair.recordState = RecordState.REQUESTED;
                sessionPair.session.getPairs().getUsedPairs().requestRecord(sessionPair);
            }
        }
        scheduleSession(sessionPair);
        return true;
    }

    /** Returns whether slot is a command that would add a record for which the owner has no memory. */
    private boolean exceedsMemory(SessionPair sessionPair, Slot slot) {
        RefusedGrowth refused = subscription.getRefusedGrowth();
        if (refused == RefusedGrowth.NONE) {
            return false;
        }
        EntryDecoder entry = new EntryDecoder().wrap(slot.record, 0);
        CommandType type = CommandType.findForEntry(entry.entryType());
        if (type == null) {
            return false;
        }
        return type == CommandType.GRANT_FUNDS
                || (refused != RefusedGrowth.GRANTS && sessionPair.recordState == RecordState.UNRECORDED)
                || (refused == RefusedGrowth.ALL && type.canAddFundsRecord(entry.clientOrderId()));
    }

    private static SessionPair removeFirstSession(Lane lane) {
        SessionPair sessionPair = lane.sessions.removeFirst();
        sessionPair.setScheduled(lane.refusable, false);
        return sessionPair;
    }

    private void scheduleSession(SessionPair sessionPair) {
        if (sessionPair.hasQueuedCommands() && sessionPair.recordState != RecordState.REQUESTED) {
            Lane lane = getLane(sessionPair.peekOldestCommand());
            if (sessionPair.setScheduled(lane.refusable, true)) {
                lane.sessions.addLast(sessionPair);
            }
        }
    }

    private Lane getLane(Slot slot) {
        return slot.refusable ? orders : cancels;
    }

    private boolean hasCredit(Lane lane) {
        int creditLimit = lane.refusable ? subscription.getOrderCreditLimit() : subscription.getCancelCreditLimit();
        return lane.forwardedCount < creditLimit
                && subscription.canSendCommands()
                && !blocked
                && (!lane.refusable || canCommit());
    }
}
