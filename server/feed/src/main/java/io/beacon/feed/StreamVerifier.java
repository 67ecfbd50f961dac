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
    }

    private enum State {
        /** Compares the outcomes of an earlier process with the journal. */
        UNVERIFIED,
        VERIFIED,
        /** Waits until the loss is accepted and the outcomes are discarded. */
        CONTRADICTED
    }

    private static final Logger LOG = LoggerFactory.getLogger(StreamVerifier.class);

    private final int pairId;
    private final OutcomeStore store;
    private final JournalClient journal;
    private final LossReporter losses;
    private final Listener listener;
    private State state = State.UNVERIFIED;
    private boolean repeating;
    private Environment.Cancellable verification = () -> {};
    private EntryMark unverifiedEntry = EntryMark.NONE;

    StreamVerifier(int pairId, OutcomeStore store, JournalClient journal, LossReporter losses, Listener listener) {
        this.pairId = pairId;
        this.store = store;
        this.journal = journal;
        this.losses = losses;
        this.listener = listener;
    }

    void verifyStoredOutcomes() {
        store.readLastEntry(pairId, (entry, foreign) -> {
            unverifiedEntry = foreign ? EntryMark.NONE : entry;
            verifyEntry(entry, foreign);
        });
    }

    /** Compares a verified stream with the journal again. It continues meanwhile, but is not served. */
    void repeatVerification(EntryMark lastEntry) {
        if (state == State.VERIFIED) {
            repeating = true;
            verifyEntry(lastEntry, false);
        }
    }

    boolean isRepeating() {
        return repeating;
    }

    /** Discards a verified stream whose loss an operator has already accepted. */
    void discardLostOutcomes() {
        suspendStream();
        discardOutcomes();
    }

    /** Returns the last entry that this cluster's stored outcomes show, until the journal has responded; or NONE. */
    EntryMark getUnverifiedEntry() {
        return state == State.UNVERIFIED ? unverifiedEntry : EntryMark.NONE;
    }

    @Nullable
    String getNotReadyReason() {
        return switch (state) {
            case UNVERIFIED -> "comparing the stored outcomes with the journal: pairId=" + pairId;
            case VERIFIED -> null;
            case CONTRADICTED -> "the stored outcomes contradict the journal, and are not served: pairId=" + pairId;
        };
    }

    private void verifyEntry(EntryMark entry, boolean foreign) {
        verification.cancel();
        if (entry.sequence() == 0) {
            resumeStream(entry);
            return;
        }
        verification = journal.verifyEntry(pairId, entry, found -> {
            if (found) {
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
        repeating = false;
        if (state != State.VERIFIED) {
            state = State.VERIFIED;
            listener.onVerified(lastEntry);
        }
    }

    private void suspendStream() {
        verification.cancel();
        state = State.CONTRADICTED;
        listener.onContradicted();
    }

    /** The outcomes before the loss are regenerated on demand. */
    private void discardOutcomes() {
        store.discardOutcomes(pairId, () -> resumeStream(EntryMark.NONE));
    }
}
