package io.beacon.reference;

import io.beacon.protocol.RequestSequences;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a pair stores about one session. */
final class Session {
    final int sessionId;
    final int accountId;
    long highestRequestSequence;
    int gatewayId;
    boolean cancelOnDisconnect;
    boolean revoked;
    boolean disabled;
    long chainEndSequence;

    /** The last continuation of the next outcome in the chain, or 0. */
    long continuationSequence;

    long chainEndTimestampNanos;

    @Nullable
    Long lastLoginNonce;

    boolean lastLoginHasRelatedId;
    long loginSequence;
    /** The generation of the last fence with a grace period, or null. */
    @Nullable
    Integer graceGeneration;

    long graceNanos;
    long deadlineNanos;
    boolean deadlineRunning;
    int historyId;
    int restoreCount;
    /** The blocks of the bitmap of used pairs, most recently created first. */
    final List<UsedPairBlock> usedPairBlocks = new ArrayList<>(0);

    Session(int sessionId, int accountId) {
        this.sessionId = sessionId;
        this.accountId = accountId;
    }

    boolean hasLoginEnded() {
        return RequestSequences.getCounter(highestRequestSequence) == RequestSequences.MAX_COUNTER;
    }

    int getGeneration() {
        return RequestSequences.getGeneration(highestRequestSequence);
    }

    boolean hasGracePeriod() {
        return graceGeneration != null && graceGeneration == getGeneration();
    }
}
