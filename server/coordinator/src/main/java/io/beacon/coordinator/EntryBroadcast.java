package io.beacon.coordinator;

import io.beacon.runtime.RunClock;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/** Submits an entry to the owner of every trading pair, and repeats it until the pair has applied it passCount times. */
final class EntryBroadcast {
    private static final long PASS_INTERVAL_MILLIS = 250;
    private static final long REPEAT_MILLIS = 500;
    private static final long NO_REQUEST = 0;

    private static final class PairProgress {
        int passCount;
        long requestId = NO_REQUEST;
        long sentNanos = RunClock.NEVER;
    }

    private final CoordinatorContext context;
    private final int passCount;
    private final ObjLongConsumer<PairCopy> entrySender;
    private final Map<Integer, PairProgress> pairs = new HashMap<>();

    /** entrySender gets an owner and a requestId. */
    EntryBroadcast(CoordinatorContext context, int passCount, ObjLongConsumer<PairCopy> entrySender) {
        this.context = context;
        this.passCount = passCount;
        this.entrySender = entrySender;
    }

    /** Returns whether every trading pair for which isRequired holds has applied all passes. */
    boolean advancePasses(Predicate<PairView> isRequired) {
        boolean finished = true;
        for (PairView pair : context.view.pairs) {
            if (pair.definition.isTradingPair()) {
                PairProgress progress = pairs.computeIfAbsent(pair.getId(), pairId -> new PairProgress());
                advancePair(pair, progress);
                finished &= progress.passCount == passCount || !isRequired.test(pair);
            }
        }
        return finished;
    }

    void resetPasses() {
        pairs.values().forEach(progress -> context.unappliedRequestIds.remove(progress.requestId));
        pairs.clear();
    }

    private void advancePair(PairView pair, PairProgress progress) {
        if (progress.requestId != NO_REQUEST && !context.unappliedRequestIds.contains(progress.requestId)) {
            progress.requestId = NO_REQUEST;
            progress.passCount++;
        }
        PairCopy owner = context.failures.findOwner(pair);
        long delayMillis = progress.requestId == NO_REQUEST ? PASS_INTERVAL_MILLIS : REPEAT_MILLIS;
        if (owner == null
                || progress.passCount == passCount
                || !context.clock.hasElapsed(progress.sentNanos, delayMillis)) {
            return;
        }
        if (progress.requestId == NO_REQUEST) {
            // Owners confirm to every coordinator, so each leader needs identifiers of its own.
            context.lastRequestId = Math.max(context.lastRequestId + 1, context.clock.getEpochNanos());
            progress.requestId = context.lastRequestId;
            context.unappliedRequestIds.add(progress.requestId);
        }
        progress.sentNanos = context.clock.getNanos();
        entrySender.accept(owner, progress.requestId);
    }
}
