package io.beacon.gateway;

import io.beacon.protocol.Records;
import io.beacon.protocol.RequestSequences;
import java.util.List;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The untrusted fields of a login, in any client protocol.
 *
 * @param replaySinceNanos unless it is 0, the outcomes since this time are replayed on each pair without a cursor
 * @param instanceId identifies the logins of one client, or is 0
 * @param attemptNumber orders the logins of instanceId, and is 0 without one
 * @param cancelGraceMillis how long cancelOnDisconnect waits for the next login
 */
public record LoginRequest(
        String apiKey,
        boolean cancelOnDisconnect,
        int previousGeneration,
        long firstUnresolvedRequestSequence,
        int unresolvedCount,
        List<PairCursor> cursors,
        long replaySinceNanos,
        int instanceId,
        int attemptNumber,
        int cancelGraceMillis) {
    static final int MAX_UNRESOLVED_COUNT = 1 << 24;

    public LoginRequest(
            String apiKey,
            boolean cancelOnDisconnect,
            int previousGeneration,
            long firstUnresolvedRequestSequence,
            int unresolvedCount,
            List<PairCursor> cursors,
            long replaySinceNanos) {
        this(
                apiKey,
                cancelOnDisconnect,
                previousGeneration,
                firstUnresolvedRequestSequence,
                unresolvedCount,
                cursors,
                replaySinceNanos,
                0,
                0,
                0);
    }

    LoginRequest withReplaySinceNanos(long timestampNanos) {
        return new LoginRequest(
                apiKey,
                cancelOnDisconnect,
                previousGeneration,
                firstUnresolvedRequestSequence,
                unresolvedCount,
                cursors,
                timestampNanos,
                instanceId,
                attemptNumber,
                cancelGraceMillis);
    }

    /** Returns the lowest request sequence whose result a resuming client has not received. */
    long getFirstUnseenRequestSequence() {
        return unresolvedCount > 0
                ? firstUnresolvedRequestSequence
                : RequestSequences.createRequestSequence(previousGeneration, RequestSequences.MAX_COUNTER);
    }

    /** Returns why the fields contradict each other, or null if they do not. */
    @Nullable
    String findError() {
        if (replaySinceNanos < 0 || (replaySinceNanos > 0 && previousGeneration > 0)) {
            return "replaySinceNanos=" + replaySinceNanos + " must be positive and needs previousGeneration=0";
        }
        if (previousGeneration < 0 || previousGeneration > RequestSequences.MAX_GENERATION) {
            return "previousGeneration=" + previousGeneration + " is out of range";
        }
        if (unresolvedCount < 0 || unresolvedCount > MAX_UNRESOLVED_COUNT) {
            return "unresolvedCount=" + unresolvedCount + " is not between 0 and " + MAX_UNRESOLVED_COUNT;
        }
        if (unresolvedCount > 0 && !isUnresolvedRangeValid()) {
            return "firstUnresolvedRequestSequence=" + firstUnresolvedRequestSequence + " and unresolvedCount="
                    + unresolvedCount + " are not commands of previousGeneration=" + previousGeneration;
        }
        if (instanceId < 0 || attemptNumber < 0 || (instanceId == 0) != (attemptNumber == 0)) {
            return "instanceId=" + instanceId + " and attemptNumber=" + attemptNumber
                    + " must both be positive or both be 0";
        }
        if (cancelGraceMillis < 0 || cancelGraceMillis > (cancelOnDisconnect ? Records.MAX_CANCEL_GRACE_MILLIS : 0)) {
            return "cancelGraceMillis=" + cancelGraceMillis + " needs cancelOnDisconnect, and must be from 0 to "
                    + Records.MAX_CANCEL_GRACE_MILLIS;
        }
        IntHashSet pairIds = new IntHashSet();
        for (PairCursor cursor : cursors) {
            if (cursor.sequence() < 0 || !pairIds.add(cursor.pairId())) {
                return "negative or repeated cursor: pairId=" + cursor.pairId() + ", sequence=" + cursor.sequence();
            }
        }
        return null;
    }

    private boolean isUnresolvedRangeValid() {
        long firstCounter = RequestSequences.getCounter(firstUnresolvedRequestSequence);
        return previousGeneration > 0
                && firstUnresolvedRequestSequence
                        == RequestSequences.createRequestSequence(previousGeneration, firstCounter)
                && firstCounter > 0
                && firstCounter + unresolvedCount <= RequestSequences.MAX_COUNTER;
    }
}
