package io.beacon.gateway;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.cluster.PairSubscription;
import io.beacon.protocol.codec.RefusalReason;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * The gateway's half of admission control, for one pair. Commands wait with their sessions, which get the owner's credits
 * in turn. Cancels have credits of their own, but never overtake an earlier command of their session. An order is refused
 * once it can no longer get its result within maxQueueDelayMillis. See docs/overload.md.
 */
final class AdmissionQueue {
    /** An overload that outlasts a migration is not a burst, and a long queue would only add delay. */
    private static final long SUSTAINED_OVERLOAD_NANOS = MILLISECONDS.toNanos(250);

    /** An overload ends after this long without a refusal. */
    private static final long OVERLOAD_TIMEOUT_NANOS = MILLISECONDS.toNanos(50);

    /** The commands of one kind of credit, and the sessions whose oldest queued command is, or was, of that kind. */
    private static final class Lane {
        final ArrayDeque<SessionPair> sessions = new ArrayDeque<>();
        final boolean refusable;
        int forwardedCount;
        int queuedCount;

        Lane(boolean refusable) {
            this.refusable = refusable;
        }
    }

    private final PairSubscription subscription;
    private final ShardResources resources;
    private final Consumer<Slot> forwardEntry;
    private final Lane orders = new Lane(true);
    private final Lane cancels = new Lane(false);
    private boolean overloaded;
    private long overloadStartNanos;
    private long lastRefusalNanos;

    AdmissionQueue(PairSubscription subscription, ShardResources resources, Consumer<Slot> forwardEntry) {
        this.subscription = subscription;
        this.resources = resources;
        this.forwardEntry = forwardEntry;
    }

    boolean hasWaitingSessions() {
        return !orders.sessions.isEmpty() || !cancels.sessions.isEmpty();
    }

    int getOrderCount() {
        return orders.forwardedCount + orders.queuedCount;
    }

    int getCancelCount() {
        return cancels.forwardedCount + cancels.queuedCount;
    }

    /**
     * Returns false if an order must be refused on arrival. In a sustained overload, that is one whose turn would come
     * only after half of the credits have been used again.
     */
    boolean tryAdmitOrder(SessionPair sessionPair) {
        int creditLimit = subscription.getOrderCreditLimit();
        if (!overloaded) {
            return creditLimit > 0;
        }

        long precedingCount = (long) sessionPair.refusableCommands.getSlotCount() * orders.sessions.size();
        if (isOverloadSustained() && 2 * precedingCount > creditLimit) {
            lastRefusalNanos = resources.clock().getNanos();
            return false;
        }
        return creditLimit > 0;
    }

    /** Returns true if the entry was forwarded at once. */
    boolean addEntry(SessionPair sessionPair, Slot slot) {
        Lane lane = getLane(slot);
        if (lane.sessions.isEmpty() && hasCredit(lane) && !(hasWaitingSessions() && sessionPair.hasQueuedCommands())) {
            lane.forwardedCount++;
            forwardEntry.accept(slot);
            return true;
        }
        slot.state = Slot.State.QUEUED;
        (slot.refusable ? sessionPair.refusableCommands : sessionPair.unrefusableCommands).addLast(slot);
        lane.queuedCount++;
        scheduleSession(sessionPair);
        return false;
    }

    void returnCredit(Slot forwarded) {
        getLane(forwarded).forwardedCount--;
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
        overloaded = false;
    }

    /** Gives the free credits to waiting sessions. */
    void forwardEntries() {
        boolean progressed = true;
        while (progressed) {
            progressed = serveNextSession(cancels) || serveNextSession(orders);
        }
    }

    void expireOrders() {
        // Twice the owner's estimate covers its error and the path to the client. A slow network leaves half of the
        // time.
        long maxDelayNanos = MILLISECONDS.toNanos(resources.settings().maxQueueDelayMillis());
        long ownerDelayNanos = MICROSECONDS.toNanos(subscription.getExpectedDelayMicros());
        long waitNanos = Math.max(maxDelayNanos - 2 * ownerDelayNanos, maxDelayNanos / 2);
        if (isOverloadSustained() && ownerDelayNanos > 0) {
            waitNanos = Math.min(waitNanos, ownerDelayNanos);
        }
        long latestArrivalNanos = resources.clock().getNanos() - waitNanos;
        expireOrders(orders, latestArrivalNanos);
        expireOrders(cancels, latestArrivalNanos);
    }

    private void expireOrders(Lane lane, long latestArrivalNanos) {
        RefusalReason reason = subscription.isActive() ? RefusalReason.OVERLOADED : RefusalReason.PAIR_UNAVAILABLE;
        for (int remainingCount = lane.sessions.size(); remainingCount > 0; remainingCount--) {
            SessionPair sessionPair = removeFirstSession(lane);
            SlotQueue queue = sessionPair.refusableCommands;
            for (Slot order = queue.peekFirst();
                    order != null && order.arrivalNanos <= latestArrivalNanos;
                    order = queue.peekFirst()) {
                lastRefusalNanos = resources.clock().getNanos();
                overloadStartNanos = overloaded ? overloadStartNanos : lastRefusalNanos;
                overloaded = true;
                orders.queuedCount--;
                sessionPair.session.refuseCommand(queue.removeFirst(), reason);
            }
            scheduleSession(sessionPair);
        }
    }

    private boolean isOverloadSustained() {
        long nowNanos = resources.clock().getNanos();
        overloaded &= nowNanos - lastRefusalNanos < OVERLOAD_TIMEOUT_NANOS;
        return overloaded && nowNanos - overloadStartNanos > SUSTAINED_OVERLOAD_NANOS && subscription.isActive();
    }

    private boolean serveNextSession(Lane lane) {
        if (lane.sessions.isEmpty() || !hasCredit(lane)) {
            return false;
        }
        SessionPair sessionPair = removeFirstSession(lane);
        if (sessionPair.hasQueuedCommands() && sessionPair.peekOldestCommand().refusable == lane.refusable) {
            lane.queuedCount--;
            lane.forwardedCount++;
            forwardEntry.accept(sessionPair.removeOldestCommand());
        }
        scheduleSession(sessionPair);
        return true;
    }

    private static SessionPair removeFirstSession(Lane lane) {
        SessionPair sessionPair = lane.sessions.removeFirst();
        sessionPair.setScheduled(lane.refusable, false);
        return sessionPair;
    }

    private void scheduleSession(SessionPair sessionPair) {
        if (sessionPair.hasQueuedCommands()) {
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
        return lane.forwardedCount < creditLimit && subscription.canSendCommands();
    }
}
