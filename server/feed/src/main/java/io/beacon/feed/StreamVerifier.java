package io.beacon.feed;

import io.beacon.cluster.LossReporter;
import io.beacon.journal.client.JournalClient;
import io.beacon.protocol.EntryMark;
import io.beacon.runtime.Environment;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one pair's stored outcomes in agreement with the journal. They all belong to one history, because the owner checks
 * the cursor of each subscription, so it suffices that the journal holds the entry of the last one.
 */
final class StreamVerifier {
    interface Listener {
        /** The stream may be served, and continued after lastEntry. */
        void onVerified(EntryMark lastEntry);

        /** The stream must not be served or continued until the next onVerified. */
        void onContradicted();

        /** The stream has become servable, or has stopped being so. */
        void onVerificationChange();

        /** Returns the entry that caused the last outcome of a verified stream, or a later one, or NONE. */
        EntryMark getLastEntry();
    }

    private enum State {
        /** Compares the outcomes of an earlier process with the journal. */
        UNVERIFIED,
        VERIFIED,
        /** Waits until the loss is accepted and the outcomes are discarded. */
        CONTRADICTED
    }

    private static final Logger LOG = LoggerFactory.getLogger(StreamVerifier.class);
    private static final int MIN_TIMEOUT_TICK_COUNT = 10;
    private static final int MAX_TIMEOUT_TICK_COUNT = 80;

    private final int pairId;
    private final OutcomeStore store;
    private final JournalClient journal;
    private final LossReporter losses;
    private final VerificationQueue queue;
    private final Listener listener;
    private State state = State.UNVERIFIED;
    private boolean repeating;
    private boolean foreign;
    private int waitTickCount;
    private int timeoutTickCount = MIN_TIMEOUT_TICK_COUNT;
    private Environment.Cancellable verification = () -> {};
    private EntryMark storedEntry = EntryMark.NONE;

    StreamVerifier(
            int pairId,
            OutcomeStore store,
            JournalClient journal,
            LossReporter losses,
            VerificationQueue queue,
            Listener listener) {
        this.queue = queue;
        this.pairId = pairId;
        this.store = store;
        this.journal = journal;
        this.losses = losses;
        this.listener = listener;
    }

    void verifyStoredOutcomes() {
        queue.unreadyPairIds.add(pairId);
        store.readLastEntry(pairId, (entry, foreignBlock) -> {
            storedEntry = entry;
            foreign = foreignBlock;
            queueComparison();
        });
    }

    /** Compares a verified stream with the journal again. It continues meanwhile, but is not served. */
    void repeatVerification() {
        if (state == State.VERIFIED) {
            repeating = true;
            queueComparison();
            listener.onVerificationChange();
        }
    }

    void raisePriority(VerificationQueue.Priority priority) {
        if (repeating || (state == State.UNVERIFIED && storedEntry.sequence() > 0)) {
            queue.addVerifier(this, priority);
        }
    }

    /** Called once per tick while the comparison runs and others wait. */
    void requeueIfStalled() {
        if (++waitTickCount > timeoutTickCount) {
            timeoutTickCount = Math.min(2 * timeoutTickCount, MAX_TIMEOUT_TICK_COUNT);
            queueComparison();
        }
    }

    boolean isRepeating() {
        return repeating || queue.isProbing();
    }

    /** Discards a verified stream whose loss an operator has already accepted. */
    void discardLostOutcomes() {
        suspendStream();
        discardOutcomes();
    }

    /** Returns the last entry that this cluster's stored outcomes show, until the journal has responded; or NONE. */
    EntryMark getUnverifiedEntry() {
        return state == State.UNVERIFIED && !foreign ? storedEntry : EntryMark.NONE;
    }

    @Nullable
    String getNotReadyReason() {
        return switch (state) {
            case UNVERIFIED -> "comparing the stored outcomes with the journal: pairId=" + pairId;
            case VERIFIED -> null;
            case CONTRADICTED -> "the stored outcomes contradict the journal, and are not served: pairId=" + pairId;
        };
    }

    private void queueComparison() {
        cancelComparison();
        queue.addVerifier(this, VerificationQueue.Priority.BACKGROUND);
    }

    private void cancelComparison() {
        verification.cancel();
        verification = () -> {};
        queue.removeVerifier(this);
    }

    void startComparison() {
        EntryMark entry = state == State.VERIFIED ? listener.getLastEntry() : storedEntry;
        waitTickCount = 0;
        if (entry.sequence() == 0) {
            resumeStream(entry);
            return;
        }
        verification = journal.verifyEntry(pairId, entry, found -> {
            if (found) {
                queue.onEntryFound(this);
                resumeStream(entry);
            } else if (foreign) {
                LOG.warn("discarding outcomes of another cluster: pairId={}", pairId);
                discardLostOutcomes();
            } else {
                suspendStream();
                losses.reportLoss(pairId, entry, "stored outcomes", this::discardOutcomes);
            }
        });
    }

    private void resumeStream(EntryMark lastEntry) {
        cancelComparison();
        repeating = false;
        foreign = false;
        timeoutTickCount = MIN_TIMEOUT_TICK_COUNT;
        if (state != State.VERIFIED) {
            state = State.VERIFIED;
            queue.unreadyPairIds.remove(pairId);
            listener.onVerified(lastEntry);
        }
        listener.onVerificationChange();
    }

    private void suspendStream() {
        cancelComparison();
        repeating = false;
        queue.unreadyPairIds.add(pairId);
        state = State.CONTRADICTED;
        listener.onContradicted();
    }

    /** The outcomes before the loss are regenerated on demand. */
    private void discardOutcomes() {
        store.discardOutcomes(pairId, () -> resumeStream(EntryMark.NONE));
    }
}
