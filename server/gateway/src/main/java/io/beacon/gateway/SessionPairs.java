package io.beacon.gateway;

import io.beacon.protocol.OptionalFields;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeDecoder;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** The pairs that one login uses, and the entries with which it starts and ends on each. */
final class SessionPairs {
    private final SessionManager manager;
    private final ShardResources resources;
    private final Session session;
    private final Int2ObjectHashMap<SessionPair> pairsById = new Int2ObjectHashMap<>(8, 0.65f, false);

    /** Not in pairsById, so that no command of the client can reach the registry. */
    private @Nullable SessionPair registryPair;

    /** Null until the login has submitted its registry entry. */
    private @Nullable UsedPairs usedPairs;

    /** The pairs that have had this login's fence, which tells them its grace period. Null without a grace period. */
    private @Nullable IntHashSet fencedPairIds;

    /** The pairs on which the deadline of an earlier login runs until this login's accepted fence. Null if there was none. */
    private @Nullable IntHashSet deadlinePairIds;

    private int cancelGraceMillis;

    SessionPairs(SessionManager manager, Session session) {
        this.manager = manager;
        this.session = session;
        resources = manager.getResources();
    }

    void startRecordingPairs() {
        usedPairs = new UsedPairs(manager, session);
    }

    UsedPairs getUsedPairs() {
        return Objects.requireNonNull(usedPairs);
    }

    List<SessionPair> copyPairs() {
        return List.copyOf(pairsById.values());
    }

    void setCancelGraceMillis(int millis) {
        cancelGraceMillis = millis;
        fencedPairIds = millis > 0 ? new IntHashSet() : null;
    }

    boolean isWaitingForRegistry() {
        return usedPairs != null && usedPairs.isWaitingForRegistry();
    }

    long getHeapBytes() {
        return (long) pairsById.size() * SessionPair.SIZE_BYTES + (usedPairs == null ? 0 : usedPairs.getHeapBytes());
    }

    @Nullable
    SessionPair findPair(int pairId) {
        return pairsById.get(pairId);
    }

    void compact() {
        if (pairsById.capacity() > 4 * Math.max(8, pairsById.size())) {
            pairsById.compact(); // The login has fenced every pair.
        }
    }

    /**
     * Drops the queued commands, and applies cancel-on-disconnect. Only an accepted login renews a grace period, and its acceptance
     * still reaches each pair with a running deadline.
     */
    void close(boolean accepted) {
        if (accepted) {
            stopDeadlines();
        }
        if (registryPair != null) {
            registryPair.channel.removeQueuedCommands(registryPair);
        }
        long endRequestSequence =
                RequestSequences.createRequestSequence(session.getGeneration(), RequestSequences.MAX_COUNTER);
        for (SessionPair sessionPair : pairsById.values()) {
            boolean acceptanceQueued = sessionPair.isAcceptanceQueued();
            sessionPair.channel.removeQueuedCommands(sessionPair);
            int pairId = sessionPair.channel.getPairId();
            if (session.hasCancelOnDisconnect() && sessionPair.forwarded) {
                CommandFields fields =
                        manager.getControlFields().reset(EntryType.SESSION_END, endRequestSequence, pairId);
                fields.relatedId = accepted ? 0 : 1;
                fields.quantity = cancelGraceMillis;
                sessionPair.channel.submitEntry(sessionPair, createSlot(sessionPair, fields), false);
            } else if (acceptanceQueued) {
                sessionPair.channel.submitEntry(sessionPair, createFence(sessionPair, true), false);
            }
            sessionPair.channel.removeSession(sessionPair);
        }
        pairsById.clear();
    }

    void submitRegistryEntry(CommandFields fields) {
        if (registryPair == null) {
            registryPair = new SessionPair(session, manager.getRouter().getRegistryChannel(), true);
        }
        registryPair.channel.submitEntry(registryPair, createSlot(registryPair, fields), false);
    }

    /** A fence needs no record. Its SessionPair outlives it only with a chain, which every complete set of pairs includes. */
    void submitFence(PairChannel channel) {
        SessionPair sessionPair = addPair(channel, true);
        boolean accepted = session.getTransport().isLoginAnswered();
        channel.submitEntry(sessionPair, createFence(sessionPair, accepted), false);
    }

    /** Call it with the outcome of {@link #submitFence}. Before matching rules 5, its clientOrderId is always 0. */
    void recordDeadline(SessionPair sessionPair, OutcomeDecoder fence) {
        if (fence.clientOrderId() != 0) {
            deadlinePairIds = deadlinePairIds == null ? new IntHashSet() : deadlinePairIds;
            deadlinePairIds.add(sessionPair.channel.getPairId());
            sessionPair.deadlineRunning = true;
        }
    }

    boolean hasRunningDeadline() {
        return deadlinePairIds != null && pairsById.values().stream().anyMatch(pair -> pair.deadlineRunning);
    }

    /** Tells the pairs with a running deadline that the login is accepted. A pair without a chain learns it with its first command. */
    void stopDeadlines() {
        if (deadlinePairIds == null || deadlinePairIds.isEmpty()) {
            return;
        }
        for (SessionPair sessionPair : pairsById.values()) {
            if (deadlinePairIds.remove(sessionPair.channel.getPairId())) {
                sessionPair.channel.submitEntry(sessionPair, createFence(sessionPair, true), false);
            }
        }
    }

    Slot createFence(SessionPair sessionPair, boolean accepted) {
        int pairId = sessionPair.channel.getPairId();
        if (fencedPairIds != null) {
            fencedPairIds.add(pairId);
        }
        CommandFields fields = manager.getControlFields()
                .reset(
                        EntryType.SESSION_FENCE,
                        RequestSequences.createRequestSequence(session.getGeneration(), 0),
                        pairId);
        fields.relatedId = cancelGraceMillis;
        fields.price = accepted ? 1 : 0;
        return createSlot(sessionPair, fields);
    }

    /** Frees the state of a pair on which the session has no command and no order. */
    void removeUnusedPair(int pairId) {
        SessionPair sessionPair = pairsById.remove(pairId);
        sessionPair.channel.removeSession(sessionPair);
    }

    /** Returns null if the catalog has no trading pair with pairId. */
    @Nullable
    SessionPair findOrAddPair(int pairId) {
        SessionPair sessionPair = pairsById.get(pairId);
        if (sessionPair != null) {
            return sessionPair;
        }
        PairChannel channel = manager.getRouter().findTradingChannel(pairId);
        if (channel == null) {
            return null;
        }
        sessionPair = addPair(channel, usedPairs == null || usedPairs.containsPair(pairId));
        sessionPair.needsFence = (deadlinePairIds != null && deadlinePairIds.remove(pairId))
                || (fencedPairIds != null && !fencedPairIds.contains(pairId));
        return sessionPair;
    }

    private SessionPair addPair(PairChannel channel, boolean recorded) {
        SessionPair sessionPair = new SessionPair(session, channel, recorded);
        pairsById.put(channel.getPairId(), sessionPair);
        channel.addSession(sessionPair);
        manager.getBudget().recordGrowth(SessionPair.SIZE_BYTES);
        return sessionPair;
    }

    Slot createSlot(@Nullable SessionPair sessionPair, CommandFields fields) {
        Slot slot = resources.slotPool().acquireSlot();
        slot.sessionPair = sessionPair;
        slot.pairId = fields.pairId;
        slot.arrivalNanos = resources.clock().getNanos();
        slot.requestSequence = fields.requestSequence;
        fields.encodeEntry(slot.record, resources.gatewayId(), session);
        for (int mask = fields.optionalFields.getTypeMask(); mask != 0; mask &= mask - 1) {
            Slot continuation = resources.slotPool().acquireSlot();
            fields.optionalFields.writeContinuation(
                    OptionalFields.getFirstType(mask), slot.record, continuation.record);
            continuation.continuation = slot.continuation;
            slot.continuation = continuation;
        }
        return slot;
    }
}
