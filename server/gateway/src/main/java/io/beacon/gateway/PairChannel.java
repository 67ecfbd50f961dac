package io.beacon.gateway;

import static io.beacon.protocol.Records.ENTRY_LENGTH;
import static io.beacon.protocol.Records.OUTCOME_LENGTH;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.cluster.PairSubscription;
import io.beacon.cluster.PartitionLinks;
import io.beacon.protocol.Records;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.RefusalReason;
import java.util.ArrayDeque;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A shard's traffic on one pair. The window holds the forwarded entries that have no outcome yet, in the order in which
 * they were first sent; the owner's credit limit bounds it, and every new subscription resends it. Other entries wait
 * with their sessions, which get free credits in round-robin order. Delayed cancels may also use reserved credits.
 */
final class PairChannel implements PairSubscription.Listener {
    private static final int MAX_BATCH_ENTRY_COUNT = 16_384;

    /** A saturated owner serves shards in proportion to their windows, and a shard's cancels can exceed an equal share. */
    private static final int RESERVED_CREDITS_PER_CREDIT = 2;

    private final Router router;
    private final ShardResources resources;
    private final int pairId;
    private final PairSubscription subscription;
    private final OutcomeDecoder outcome = new OutcomeDecoder();
    private final SlotQueue window = new SlotQueue();
    private final ArrayDeque<SessionPair> waitingSessions = new ArrayDeque<>();
    private int usedReservedCreditCount;
    private int owedRefusalPermille;
    private @Nullable Slot firstUnsent;
    private @Nullable GapRecovery gapRecovery;

    final PairTraffic traffic = new PairTraffic();
    final OwnerContact ownerContact;

    /** Whether the router's list of channels to flush contains this channel. */
    boolean flushScheduled;

    /** Whether the router's list of channels with waiting sessions contains this channel. */
    boolean expiryScheduled;

    PairChannel(Router router, ShardResources resources, PartitionLinks partitionLinks, int pairId) {
        this.router = router;
        this.resources = resources;
        this.pairId = pairId;
        subscription = partitionLinks.subscribe(pairId, Records.NEWEST_CURSOR, this);
        ownerContact = new OwnerContact(
                partitionLinks, subscription, resources.environment().getMonotonicNanos());
    }

    int getPairId() {
        return pairId;
    }

    boolean hasOwner() {
        return subscription.canSendCommands();
    }

    /** Returns the age of the first forwarded entry that has no outcome, or 0. */
    long getWaitingNanos() {
        Slot oldest = window.peekFirst();
        return oldest == null ? 0 : resources.clock().getNanos() - oldest.arrivalNanos;
    }

    boolean hasWaitingSessions() {
        return !waitingSessions.isEmpty();
    }

    /** Returns false for the share of new orders that the owner's throttle refuses, spread evenly over them. */
    boolean tryAdmitOrder() {
        owedRefusalPermille += subscription.getRefusalPermille();
        if (owedRefusalPermille < 1000) {
            return true;
        }
        owedRefusalPermille -= 1000;
        return false;
    }

    /** Takes a slot that holds an entry. It is sent at the end of this round if a credit is free. */
    void submitEntry(SessionPair sessionPair, Slot slot, boolean refusable) {
        if (waitingSessions.isEmpty() && hasCredit() && !isDeferred(sessionPair, slot)) {
            forwardEntry(sessionPair, slot, false);
            router.scheduleFlush(this);
            return;
        }
        slot.state = Slot.State.QUEUED;
        slot.queuedNanos = resources.clock().getNanos();
        (refusable ? sessionPair.refusableCommands : sessionPair.unrefusableCommands).addLast(slot);
        if (!sessionPair.scheduled) {
            sessionPair.scheduled = true;
            sessionPair.backlogStartNanos = slot.queuedNanos;
            waitingSessions.addLast(sessionPair);
            router.scheduleExpiry(this);
        }
        if (hasCredit()) {
            router.scheduleFlush(this);
        }
    }

    /** Gives free credits to waiting sessions, and sends the unsent part of the window through batchBuffer. */
    void flushEntries(MutableDirectBuffer batchBuffer) {
        int deferredCount = 0;
        while (deferredCount < waitingSessions.size() && hasCredit()) {
            SessionPair sessionPair = waitingSessions.removeFirst();
            if (!sessionPair.hasQueuedCommands()) {
                deferredCount = 0;
            } else if (isDeferred(sessionPair, sessionPair.peekOldestCommand())) {
                deferredCount++;
            } else {
                deferredCount = 0;
                forwardEntry(sessionPair, sessionPair.removeOldestCommand(), false);
            }
            rescheduleSession(sessionPair);
        }
        forwardDelayedCancels();
        while (firstUnsent != null && subscription.canSendCommands()) {
            int entryCount = 0;
            for (; firstUnsent != null && entryCount < MAX_BATCH_ENTRY_COUNT; firstUnsent = firstUnsent.next) {
                batchBuffer.putBytes(entryCount++ * ENTRY_LENGTH, firstUnsent.record, 0, ENTRY_LENGTH);
            }
            subscription.sendCommands(batchBuffer, 0, entryCount);
        }
    }

    /** Refuses the queued orders that have waited longer than their session's bound. */
    void expireOrders() {
        GatewaySettings settings = resources.settings();
        long nowNanos = resources.clock().getNanos();
        RefusalReason reason = subscription.isActive() ? RefusalReason.OVERLOADED : RefusalReason.PAIR_UNAVAILABLE;
        long overloadIntervalNanos = MILLISECONDS.toNanos(settings.overloadIntervalMillis());
        for (int remainingCount = waitingSessions.size(); remainingCount > 0; remainingCount--) {
            SessionPair sessionPair = waitingSessions.removeFirst();
            boolean overloading = nowNanos - sessionPair.backlogStartNanos > overloadIntervalNanos;
            long maxDelayNanos = MILLISECONDS.toNanos(
                    overloading ? settings.overloadQueueDelayMillis() : settings.maxQueueDelayMillis());
            SlotQueue orders = sessionPair.refusableCommands;
            Slot oldest = orders.peekFirst();
            while (oldest != null && nowNanos - oldest.queuedNanos >= maxDelayNanos) {
                sessionPair.session.refuseCommand(orders.removeFirst(), reason);
                oldest = orders.peekFirst();
            }
            rescheduleSession(sessionPair);
        }
        if (hasWaitingSessions()) {
            router.scheduleFlush(this); // A command behind a refused order may be able to leave now.
        }
    }

    @Override
    public void onCommandStreamStart() {
        dropEntries(Slot::isAbandoned);
        firstUnsent = window.peekFirst();
        router.scheduleFlush(this);
    }

    /** The sessions' fences and acknowledged commands may be lost, so they log in again, and nothing is resent. */
    @Override
    public void onCursorLost() {
        for (Session session : resources.sessionTable().copySessions()) {
            if (session.usesPair(pairId)) {
                session.disconnect(DisconnectReason.UNAVAILABLE, "the journal has lost entries: pairId=" + pairId);
            }
        }
        while (!window.isEmpty()) {
            resources.slotPool().releaseSlot(removeFromWindow(null));
        }
    }

    @Override
    public void onCursorNotRetained(long firstRetainedSequence) {
        if (gapRecovery != null) {
            gapRecovery.close();
        }
        gapRecovery = new GapRecovery(resources.feedLinks(), subscription, resources.gatewayId());
    }

    @Override
    public void onOutcomes(int partitionId, long epoch, DirectBuffer buffer, int offset, int outcomeCount) {
        for (int index = 0; index < outcomeCount; index++) {
            outcome.wrap(buffer, offset + index * OUTCOME_LENGTH);
            switch (outcome.outcomeType()) {
                case ACCEPTED, REJECTED -> onAck(partitionId, epoch);
                case CONTROL -> onControlOutcome();
                case SESSION_SUPERSEDED -> onSessionSuperseded();
                default -> onOrderReport(partitionId, epoch);
            }
        }
        if (!waitingSessions.isEmpty()) {
            router.scheduleFlush(this);
        }
    }

    private boolean hasCredit() {
        return subscription.canSendCommands()
                && window.getSlotCount() - usedReservedCreditCount < subscription.getCreditLimit();
    }

    /** Gives reserved credits, in round-robin order, to cancels that have waited longer than any order may. */
    private void forwardDelayedCancels() {
        if (waitingSessions.isEmpty()
                || !subscription.canSendCommands()
                || pairId == Records.SESSION_REGISTRY_PAIR_ID) {
            return;
        }
        long latestQueuedNanos = resources.clock().getNanos()
                - MILLISECONDS.toNanos(resources.settings().maxQueueDelayMillis());
        int reservedCreditCount = RESERVED_CREDITS_PER_CREDIT * subscription.getCreditLimit();
        int skippedCount = 0;
        while (skippedCount < waitingSessions.size() && usedReservedCreditCount < reservedCreditCount) {
            SessionPair sessionPair = waitingSessions.removeFirst();
            Slot cancel = sessionPair.unrefusableCommands.peekFirst();
            if (cancel != null
                    && cancel.queuedNanos <= latestQueuedNanos
                    && cancel == sessionPair.peekOldestCommand()) {
                skippedCount = 0;
                forwardEntry(sessionPair, sessionPair.removeOldestCommand(), true);
            } else {
                skippedCount += sessionPair.hasQueuedCommands() ? 1 : 0;
            }
            rescheduleSession(sessionPair);
        }
    }

    /** While the owner reduces the credits, a session has one scan at a time, so others wait for at most that one. */
    private boolean isDeferred(SessionPair sessionPair, Slot slot) {
        return sessionPair.forwardedScanCount > 0 && hasReducedCredits() && slot.isScan();
    }

    private boolean hasReducedCredits() {
        return subscription.getCreditLimit() < Records.DEFAULT_CREDIT_LIMIT;
    }

    private void forwardEntry(SessionPair sessionPair, Slot slot, boolean usesReservedCredit) {
        slot.usesReservedCredit = usesReservedCredit;
        usedReservedCreditCount += usesReservedCredit ? 1 : 0;
        slot.state = Slot.State.FORWARDED;
        sessionPair.forwarded = true;
        sessionPair.forwardedScanCount += slot.isScan() ? 1 : 0;
        window.addLast(slot);
        if (firstUnsent == null) {
            firstUnsent = slot;
        }
    }

    private void rescheduleSession(SessionPair sessionPair) {
        sessionPair.scheduled = sessionPair.hasQueuedCommands();
        if (sessionPair.scheduled) {
            waitingSessions.addLast(sessionPair);
        }
    }

    private void onAck(int partitionId, long epoch) {
        Slot command = removeAnsweredEntry();
        if (command != null) {
            command.getSessionPair().session.onAck(command, partitionId, epoch, outcome.buffer(), outcome.offset());
        }
    }

    private void onControlOutcome() {
        EntryType entryType = outcome.entryType();
        boolean sentByGateway = entryType == EntryType.SESSION_LOGIN
                || entryType == EntryType.SESSION_FENCE
                || entryType == EntryType.SESSION_END;
        Slot slot = sentByGateway ? removeAnsweredEntry() : null;
        if (slot != null) {
            SessionPair sessionPair = slot.getSessionPair();
            resources.slotPool().releaseSlot(slot);
            sessionPair.session.onControlOutcome(sessionPair, outcome);
        }
    }

    private void onOrderReport(int partitionId, long epoch) {
        Session session = resources.sessionTable().findSession(outcome.sessionId());
        if (session != null) {
            session.onOrderReport(pairId, partitionId, epoch, outcome.buffer(), outcome.offset());
        }
    }

    /**
     * Each entry of a superseded or lost login yields this outcome in place of its own, and outcomes arrive in window order. It
     * therefore suffices to drop such entries from the front of the window.
     */
    private void onSessionSuperseded() {
        int generation = RequestSequences.getGeneration(outcome.requestSequence());
        int lastEndedGeneration = outcome.reason() == OutcomeReason.DISCONNECTED ? generation : generation - 1;
        Session current = resources.sessionTable().findSession(outcome.sessionId());
        if (current != null && current.getGeneration() < generation) {
            current.supersede(generation);
        } else if (current != null && current.getGeneration() == lastEndedGeneration) {
            current.endLostLogin(pairId);
        }
        if (pairId == Records.SESSION_REGISTRY_PAIR_ID) {
            return;
        }
        for (Slot slot = window.peekFirst(); slot != null; slot = window.peekFirst()) {
            Session session = slot.getSessionPair().session;
            if (session.getSessionId() != outcome.sessionId() || session.getGeneration() > lastEndedGeneration) {
                return;
            }
            resources.slotPool().releaseSlot(removeFromWindow(null));
        }
    }

    /** Removes the entry that the current outcome answers. Returns null if it was dropped. */
    private @Nullable Slot removeAnsweredEntry() {
        Slot previous = null;
        for (Slot slot = window.peekFirst(); slot != null; slot = slot.next) {
            if (isAnsweredByOutcome(slot)) {
                return removeFromWindow(previous);
            }
            if (pairId != Records.SESSION_REGISTRY_PAIR_ID
                    && !slot.getSessionPair().session.isClosed()) {
                return null; // Outcomes arrive in window order, so this one is for a dropped entry.
            }
            previous = slot;
        }
        return null;
    }

    private boolean isAnsweredByOutcome(Slot slot) {
        if (slot.record.getInt(EntryDecoder.sessionIdEncodingOffset(), LITTLE_ENDIAN) != outcome.sessionId()) {
            return false;
        }
        if (pairId == Records.SESSION_REGISTRY_PAIR_ID) {
            long nonce = slot.record.getLong(EntryDecoder.clientOrderIdEncodingOffset(), LITTLE_ENDIAN);
            return nonce == outcome.clientOrderId();
        }
        return slot.requestSequence == outcome.requestSequence();
    }

    private Slot removeFromWindow(@Nullable Slot previous) {
        Slot candidate = previous == null ? window.peekFirst() : previous.next;
        if (candidate != null && candidate == firstUnsent) {
            firstUnsent = candidate.next;
        }
        Slot slot = window.removeAfter(previous);
        slot.getSessionPair().forwardedScanCount -= slot.isScan() ? 1 : 0;
        usedReservedCreditCount -= slot.usesReservedCredit ? 1 : 0;
        return slot;
    }

    /** Forgets forwarded entries of closed sessions. Their clients learn the results when they resume. */
    void dropEntries(Predicate<Slot> shouldDrop) {
        Slot previous = null;
        for (Slot slot = window.peekFirst();
                slot != null;
                slot = previous == null ? window.peekFirst() : previous.next) {
            if (shouldDrop.test(slot)) {
                resources.slotPool().releaseSlot(removeFromWindow(previous));
            } else {
                previous = slot;
            }
        }
    }
}
