package io.beacon.gateway;

import io.beacon.protocol.PairBitmaps;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.collections.IntHashSet;

/**
 * One login's copy of the pairs that the registry has recorded for its session. A command leaves the gateway only for a recorded
 * pair, and the registry records none for a superseded login. The next login therefore has to fence no other pair.
 */
final class UsedPairs {
    private final SessionManager manager;
    private final Session session;
    private final IntHashSet recordedPairIds = new IntHashSet();

    /** The pairs whose commands wait for a SESSION_USE. Those before submittedCount are in an entry. */
    private final List<SessionPair> waitingPairs = new ArrayList<>();

    private int submittedCount;
    private int pendingEntryCount;

    /** Whether the list of the {@link PairRecorder} contains this object. */
    boolean expiryScheduled;

    UsedPairs(SessionManager manager, Session session) {
        this.manager = manager;
        this.session = session;
    }

    boolean containsPair(int pairId) {
        return recordedPairIds.contains(pairId);
    }

    IntStream streamPairIds() {
        return recordedPairIds.stream().mapToInt(Integer::intValue);
    }

    long getHeapBytes() {
        return (long) recordedPairIds.capacity() * Integer.BYTES;
    }

    boolean isWaitingForRegistry() {
        return !session.isClosed() && (pendingEntryCount > 0 || !waitingPairs.isEmpty());
    }

    /** Adds the pairs of a USED_PAIRS outcome, or of the outcome of a SESSION_USE. */
    void addBlock(OutcomeDecoder block) {
        RegistryEntries.forEachPairId(block, recordedPairIds::add);
    }

    /** Records the pair together with the session's other new pairs of this round, and then releases its commands. */
    void requestRecord(SessionPair sessionPair) {
        if (submittedCount == waitingPairs.size()) {
            manager.getPairRecorder().scheduleSubmission(this);
        }
        waitingPairs.add(sessionPair);
    }

    void submitRequests() {
        if (!session.isClosed()) {
            submitPairs(waitingPairs.subList(submittedCount, waitingPairs.size()).stream()
                    .mapToInt(sessionPair -> sessionPair.channel.getPairId()));
            submittedCount = waitingPairs.size();
        }
    }

    /**
     * Makes the set complete for historyId. Requires that this login has fenced every pair, and that pairIds are those with a chain. The
     * registry's channel keeps the order of its entries, so the mark cannot commit before them.
     */
    void completeSet(IntStream pairIds, int historyId) {
        submitPairs(pairIds.filter(pairId -> !containsPair(pairId)));
        submitEntry(RegistryEntries.encodeCompletion(manager.getControlFields(), session.getGeneration(), historyId));
    }

    void onUseOutcome(OutcomeDecoder outcome) {
        pendingEntryCount--;
        if (outcome.reason() != OutcomeReason.NONE) {
            // A later login has closed the session before this outcome, so the registry has lost entries.
            session.disconnect(
                    DisconnectReason.UNAVAILABLE, "the registry does not have generation=" + session.getGeneration());
        } else if (RequestSequences.getCounter(outcome.requestSequence()) != PairBitmaps.COMPLETION_COUNTER) {
            addBlock(outcome);
            int previousCount = waitingPairs.size();
            waitingPairs.subList(0, submittedCount).removeIf(this::tryReleaseCommands);
            submittedCount -= previousCount - waitingPairs.size();
        }
    }

    /** Refuses the waiting orders, and with includesCancels all waiting commands, that arrived at latestArrivalNanos or earlier. */
    void expireCommands(long latestArrivalNanos, boolean includesCancels) {
        waitingPairs.forEach(sessionPair ->
                sessionPair.channel.expireUnrecordedCommands(sessionPair, latestArrivalNanos, includesCancels));
    }

    private boolean tryReleaseCommands(SessionPair sessionPair) {
        boolean recorded = containsPair(sessionPair.channel.getPairId());
        if (recorded) {
            sessionPair.channel.onPairRecorded(sessionPair);
        }
        return recorded;
    }

    private void submitPairs(IntStream pairIds) {
        RegistryEntries.encodeUses(manager.getControlFields(), session.getGeneration(), pairIds, this::submitEntry);
    }

    private void submitEntry(CommandFields fields) {
        pendingEntryCount++;
        session.getPairs().submitRegistryEntry(fields);
    }
}
