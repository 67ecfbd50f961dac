package io.beacon.fix;

import io.beacon.gateway.PairCursor;
import io.beacon.protocol.Cursors;
import io.beacon.protocol.codec.OutcomeDecoder;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Checks during a resume that each pair still has the outcome at the session's cursor. After a restore or an accepted loss it
 * may not, and a FIX client cannot drop a cursor. Such a pair's chain is replayed from its start into a {@link PairRebuild}.
 */
final class CursorCheck {
    private final TradingState state;
    private final Consumer<PairRebuild> onRebuilt;
    private final Map<Integer, PairCursor> unverifiedCursors = new HashMap<>();
    private final Set<Integer> divergedPairIds = new HashSet<>();
    private final Map<Integer, PairRebuild> rebuildsByPairId = new TreeMap<>();
    private boolean loginInvalid;

    CursorCheck(TradingState state, Consumer<PairRebuild> onRebuilt) {
        this.state = state;
        this.onRebuilt = onRebuilt;
    }

    void startLogin() {
        unverifiedCursors.clear();
        rebuildsByPairId.clear();
        loginInvalid = false;
    }

    void invalidateLogin() {
        loginInvalid = true;
    }

    /** Returns whether the replay started at a lost cursor or lacks a pair, so that its further events are void and it must be repeated. */
    boolean isLoginInvalid() {
        return loginInvalid;
    }

    long selectReplayCursor(PairCursor cursor, PairCursor chainEnd, long firstAmbiguousSequence) {
        int pairId = cursor.pairId();
        if (cursor.findError(chainEnd, firstAmbiguousSequence) != null || divergedPairIds.contains(pairId)) {
            rebuildsByPairId.put(pairId, new PairRebuild(state, pairId, cursor.sequence()));
            return 0;
        } else if (cursor.sequence() > 0 && cursor.sequence() < chainEnd.sequence()) {
            unverifiedCursors.put(pairId, cursor);
            return cursor.sequence() - 1;
        }
        return cursor.sequence(); // A logon without missed reports needs no feed.
    }

    /** Returns false for an outcome that must not be reported. */
    boolean checkOutcome(int pairId, OutcomeDecoder outcome) {
        PairCursor cursor = unverifiedCursors.remove(pairId);
        if (cursor != null) {
            if (outcome.sequence() != cursor.sequence()
                    || (cursor.timestampNanos() != Cursors.NO_TIMESTAMP
                            && cursor.timestampNanos() != outcome.timestampNanos())) {
                divergedPairIds.add(pairId);
                loginInvalid = true;
            }
            return false;
        }
        PairRebuild rebuild = rebuildsByPairId.get(pairId);
        if (loginInvalid || (rebuild != null && rebuild.tryApplyOutcome(outcome))) {
            return false;
        }
        if (rebuild != null) {
            rebuildsByPairId.remove(pairId);
            divergedPairIds.remove(pairId);
            onRebuilt.accept(rebuild);
        }
        return true;
    }

    /** The replay has ended. */
    void finishRebuilds() {
        rebuildsByPairId.values().forEach(onRebuilt);
        rebuildsByPairId.clear();
    }

    long getHeapBytes() {
        return rebuildsByPairId.isEmpty()
                ? 0
                : rebuildsByPairId.values().stream()
                        .mapToLong(PairRebuild::getHeapBytes)
                        .sum();
    }
}
