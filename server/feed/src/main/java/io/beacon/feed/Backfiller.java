package io.beacon.feed;

import io.beacon.runtime.Environment;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Fills new gaps before a reader asks for them, at a rate that leaves the other feeds their capacity. The pairs take turns. The end
 * of a gap that no other feed has is regenerated. Used on the environment's thread.
 */
final class Backfiller {
    /** Older outcomes of a gap are obtained only on demand. */
    private static final int MAX_GAP_OUTCOME_COUNT = 4 << 20;

    /** Lets a starting feed connect to the others, and receive the live outcomes first. */
    private static final long START_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A step starts at most about one window or MAX_COPY_COUNT copies: 400,000 outcomes/s, or 1,600 small gaps/s. */
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private static final int MAX_COPY_COUNT = 8;
    private static final int MAX_STEP_GAP_COUNT = 32;

    private record Gap(long firstSequence, long lastSequence) {}

    private final Environment environment;
    private final OutcomeStore store;
    private final PeerCopier copier;
    private final Regenerator regenerator;
    private final Map<PairStream, Gap> gaps = new LinkedHashMap<>();
    private boolean stepScheduled;

    Backfiller(Environment environment, OutcomeStore store, PeerCopier copier, Regenerator regenerator) {
        this.environment = environment;
        this.store = store;
        this.copier = copier;
        this.regenerator = regenerator;
    }

    void addGap(PairStream stream, long firstSequence, long lastSequence) {
        Gap earlier = gaps.get(stream);
        long startSequence = earlier == null ? firstSequence : earlier.firstSequence();
        gaps.put(stream, new Gap(Math.max(startSequence, lastSequence - MAX_GAP_OUTCOME_COUNT), lastSequence));
        scheduleStep(START_DELAY_NANOS);
    }

    void removeGap(PairStream stream) {
        gaps.remove(stream);
    }

    private void scheduleStep(long delayNanos) {
        if (!stepScheduled && !gaps.isEmpty()) {
            stepScheduled = true;
            environment.schedule(delayNanos, this::runStep);
        }
    }

    private void runStep() {
        stepScheduled = false;
        for (int remaining = Math.min(gaps.size(), MAX_STEP_GAP_COUNT); remaining > 0 && canStartCopy(); remaining--) {
            PairStream stream = gaps.keySet().iterator().next();
            continueGap(stream, gaps.remove(stream));
        }
        scheduleStep(STEP_NANOS);
    }

    private boolean canStartCopy() {
        return copier.getCopyCount() < MAX_COPY_COUNT
                && copier.getPendingOutcomeCount() < PeerCopier.WINDOW_OUTCOME_COUNT
                && !store.getLog().isBacklogged();
    }

    private void continueGap(PairStream stream, Gap gap) {
        long sequence = gap.firstSequence();
        while (sequence <= gap.lastSequence() && !stream.isMissing(sequence)) {
            sequence = stream.getIndex().getPresentEnd(sequence);
        }
        long unavailableSequence =
                copier.findLastUnavailableSequence(stream.getPair().pairId(), sequence);
        if (sequence <= gap.lastSequence() && copier.requestOutcome(stream, sequence)) {
            gaps.put(stream, new Gap(sequence, gap.lastSequence()));
        } else if (sequence <= unavailableSequence && unavailableSequence < gap.lastSequence()) {
            gaps.put(stream, new Gap(unavailableSequence + 1, gap.lastSequence()));
        } else if (stream.isMissing(gap.lastSequence())) {
            regenerator.scheduleBackfill(stream.getPair(), gap.lastSequence());
        }
    }
}
