package io.beacon.fix;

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
    private final int sessionId;
    private final TradingState state;
    private final Consumer<PairRebuild> onRebuilt;
    private final Map<Integer, Long> unverifiedCursors = new HashMap<>();
    private final Set<Integer> divergedPairIds = new HashSet<>();
    private final Map<Integer, PairRebuild> rebuildsByPairId = new TreeMap<>();
    private boolean loginInvalid;

    CursorCheck(int sessionId, TradingState state, Consumer<PairRebuild> onRebuilt) {
        this.sessionId = sessionId;
        this.state = state;
        this.onRebuilt = onRebuilt;
    }

    void startLogin() {
        unverifiedCursors.clear();
        rebuildsByPairId.clear();
        loginInvalid = false;
    }

    /** Returns whether the replay started at a lost cursor, so that its further events are void and it must be repeated. */
    boolean isLoginInvalid() {
        return loginInvalid;
    }

    long selectCursor(int pairId, long cursor, long chainEnd, long chainEndTimestampNanos) {
        if (cursor > chainEnd
                || (cursor == chainEnd && differsFromCursor(pairId, chainEndTimestampNanos))
                || divergedPairIds.contains(pairId)) {
            rebuildsByPairId.put(pairId, new PairRebuild(sessionId, state, pairId, cursor));
            return 0;
        } else if (cursor < chainEnd) {
            unverifiedCursors.put(pairId, cursor);
            return cursor - 1;
        }
        return cursor; // A logon without missed reports needs no feed.
    }

    /** Returns false for an outcome that must not be reported. */
    boolean checkOutcome(int pairId, OutcomeDecoder outcome) {
        Long cursor = unverifiedCursors.remove(pairId);
        if (cursor != null) {
            if (outcome.sequence() != cursor || differsFromCursor(pairId, outcome.timestampNanos())) {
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

    /** A timestamp of 0 is unknown. */
    private boolean differsFromCursor(int pairId, long timestampNanos) {
        long cursorNanos = state.getCursorTimestampNanos(pairId);
        return cursorNanos != 0 && timestampNanos != 0 && timestampNanos != cursorNanos;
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
