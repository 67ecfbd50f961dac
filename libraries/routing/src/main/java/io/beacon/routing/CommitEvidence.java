package io.beacon.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.protocol.codec.CommitStatusDecoder;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;

/**
 * A gateway shard's knowledge of when one partition was last able to commit. Only a CommitStatus renews it, so it also expires
 * if the partition is paused or cut off. Used on the environment's thread.
 */
final class CommitEvidence {
    /** Leaves 100 ms of the documented second for the delay of the last responses. */
    private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(900);

    /** Every second tick of a shard sends a request. */
    private static final long REQUEST_INTERVAL_NANOS = MILLISECONDS.toNanos(150);

    /** Applies while an order waits for evidence, which a pause of this process may have let expire. */
    private static final long URGENT_REQUEST_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

    private final Runnable sendRequest;
    private final Long2LongHashMap stallNanosByPairId = new Long2LongHashMap(0);
    private final LongArrayList stallNanosByGroup = new LongArrayList();
    private long requestNanos;
    private long responseNanos;

    /** Requests are pipelined, so only one that is sent while none is outstanding is timed. */
    private int outstandingCount;

    private boolean timing;
    private long timedRequestNanos;
    private long roundTripNanos;

    CommitEvidence(long nowNanos, Runnable sendRequest) {
        this.sendRequest = sendRequest;
        requestNanos = nowNanos - TIMEOUT_NANOS;
        responseNanos = requestNanos;
    }

    /** A new connection responds to no earlier request. */
    void onConnect(long nowNanos) {
        outstandingCount = 0;
        requestStatus(nowNanos);
    }

    /** Returns the last measured time from a request to its response, or 0. */
    long getRoundTripNanos() {
        return roundTripNanos;
    }

    void requestPeriodically(long nowNanos) {
        requestIfDue(nowNanos, REQUEST_INTERVAL_NANOS);
    }

    /** Returns whether the pair could commit within the timeout. If not, it requests newer evidence. */
    boolean checkPair(int pairId, int journalGroup, long nowNanos) {
        long stallNanos = journalGroup < stallNanosByGroup.size() ? stallNanosByGroup.getLong(journalGroup) : 0;
        if (!stallNanosByPairId.isEmpty()) {
            stallNanos = Math.max(stallNanos, stallNanosByPairId.get(pairId));
        }
        if (nowNanos - responseNanos + stallNanos < TIMEOUT_NANOS) {
            return true;
        }
        requestIfDue(nowNanos, URGENT_REQUEST_INTERVAL_NANOS);
        return false;
    }

    /** Returns whether {@link #checkPair} may be false for some pair. */
    boolean hasStall(long nowNanos) {
        long stallNanos = 0;
        for (int group = 0; group < stallNanosByGroup.size(); group++) {
            stallNanos = Math.max(stallNanos, stallNanosByGroup.getLong(group));
        }
        return !stallNanosByPairId.isEmpty() || nowNanos - responseNanos + stallNanos >= TIMEOUT_NANOS;
    }

    /** Returns whether some journal group could commit within the timeout. */
    boolean hasCommittingGroup(long nowNanos) {
        return stallNanosByGroup
                .longStream()
                .anyMatch(stallNanos -> nowNanos - responseNanos + stallNanos < TIMEOUT_NANOS);
    }

    void recordStatus(CommitStatusDecoder status, long nowNanos) {
        responseNanos = nowNanos;
        roundTripNanos = timing ? nowNanos - timedRequestNanos : roundTripNanos;
        timing = false;
        outstandingCount = Math.max(0, outstandingCount - 1);
        stallNanosByGroup.clear();
        status.journalGroups().forEach(group -> stallNanosByGroup.addLong(group.stallNanos()));
        stallNanosByPairId.clear();
        status.pairs().forEach(pair -> stallNanosByPairId.put(pair.pairId(), pair.stallNanos()));
    }

    private void requestIfDue(long nowNanos, long intervalNanos) {
        if (nowNanos - requestNanos >= intervalNanos) {
            requestNanos = nowNanos;
            requestStatus(nowNanos);
        }
    }

    private void requestStatus(long nowNanos) {
        if (outstandingCount++ == 0) {
            timing = true;
            timedRequestNanos = nowNanos;
        }
        sendRequest.run();
    }
}
