package io.beacon.fix;

import io.beacon.gateway.PairCursor;
import io.beacon.protocol.Cursors;
import io.beacon.protocol.codec.OutcomeDecoder;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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

    /** The rebuilds that cannot continue without a search. */
    private final Set<PairRebuild> backloggedRebuilds = new LinkedHashSet<>();

    private final SessionLog log;
    private final Runnable progressListener;
    private @Nullable ReportedOutcomeSearch search;
    private boolean loginInvalid;

    CursorCheck(TradingState state, SessionLog log, Runnable progressListener, Consumer<PairRebuild> onRebuilt) {
        this.state = state;
        this.log = log;
        this.progressListener = progressListener;
        this.onRebuilt = onRebuilt;
    }

    void startLogin() {
        unverifiedCursors.clear();
        rebuildsByPairId.clear();
        backloggedRebuilds.clear();
        loginInvalid = false;
    }

    void invalidateLogin() {
        loginInvalid = true;
    }

    /** Returns whether the replay started at a lost cursor or lacks a pair, so that its further events are void and it must be repeated. */
    boolean isLoginInvalid() {
        return loginInvalid;
    }

    long selectReplayCursor(
            PairCursor cursor, PairCursor chainEnd, long firstAmbiguousSequence, long maxTimestampDecreaseNanos) {
        int pairId = cursor.pairId();
        if (cursor.findError(chainEnd, firstAmbiguousSequence) != null || divergedPairIds.contains(pairId)) {
            rebuildsByPairId.put(pairId, new PairRebuild(state, pairId, cursor.sequence(), maxTimestampDecreaseNanos));
            return 0;
        } else if (cursor.sequence() > 0 && cursor.sequence() < chainEnd.sequence()) {
            unverifiedCursors.put(pairId, cursor);
            return cursor.sequence() - 1;
        }
        return cursor.sequence(); // A logon without missed reports needs no feed.
    }

    /** Returns false for an outcome that must not be reported, or that a rebuild has taken. */
    boolean checkOutcome(int pairId, PairRebuild.ReplayedOutcome replayed) {
        OutcomeDecoder outcome = replayed.fields();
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
        if (loginInvalid) {
            return false;
        }
        if (rebuild != null && rebuild.tryAddOutcome(replayed)) {
            if (rebuild.hasBacklog()) {
                backloggedRebuilds.add(rebuild);
                searchBacklogs();
            }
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

    /** Returns true if every outcome of rebuild is decided. Otherwise the session is polled after a read. */
    boolean tryDecideOutcomes(PairRebuild rebuild) {
        if (rebuild.needsSearch() && !isReadingLog()) {
            search = new ReportedOutcomeSearch(rebuild, log, progressListener);
        }
        return !rebuild.needsSearch();
    }

    void searchBacklogs() {
        backloggedRebuilds.removeIf(rebuild -> !rebuild.hasBacklog() || tryDecideOutcomes(rebuild));
    }

    /** Returns the memory that searches will release. The core pauses its replay for it, as for unsent output. */
    long getBacklogBytes() {
        long outcomeCount = 0;
        for (PairRebuild rebuild : backloggedRebuilds) {
            outcomeCount += rebuild.undecidedOutcomes.size();
        }
        return PairRebuild.OUTCOME_BYTES * outcomeCount;
    }

    boolean isReadingLog() {
        return search != null && search.isRunning();
    }

    void closeReader() {
        if (search != null) {
            search.closeReader();
        }
    }

    long getHeapBytes() {
        return rebuildsByPairId.isEmpty()
                ? 0
                : rebuildsByPairId.values().stream()
                        .mapToLong(PairRebuild::getHeapBytes)
                        .sum();
    }
}
