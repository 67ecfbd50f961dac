package io.beacon.journal.client;

import static io.beacon.cluster.Catalog.JOURNAL_GROUP_SIZE;
import static io.beacon.protocol.Records.ENTRY_LENGTH;

import io.beacon.protocol.EntryMark;
import io.beacon.replay.LogReader;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads from one replica with one outstanding request, and watches the committed sequence of all three to notice when
 * that replica lags or is silent. Replicas send only committed entries, so a late answer is as good as any other.
 *
 * <p>A journal that has lost entries reuses their sequences. So the first request to a replica, and the first after a
 * reconnection, includes the last entry that the listener has, and the reader compares the two.
 */
final class CommittedLogReader implements LogReader {
    private static final Logger LOG = LoggerFactory.getLogger(CommittedLogReader.class);
    private static final int NO_REQUEST = 0;
    private static final int MIN_TIMEOUT_TICKS = 2;
    private static final int MAX_TIMEOUT_TICKS = 40;

    /** The timeout allows for the client's other reads at this rate. Repeating them elsewhere would only lengthen every queue. */
    private static final int MIN_READS_PER_TICK = 32;

    /** With more entries in a timer interval, a batch would delay the listener's other work. */
    private static final int MAX_BATCHED_ENTRY_COUNT = 512;

    /** A listener consumes fewer entries in less time than a separate write of the next request takes. */
    private static final int MIN_PREFETCH_ENTRY_COUNT = 32;

    private final ReaderChannel channel;
    private final int readerId;
    private final int pairId;
    private final Listener listener;
    private final int maxEntryCount;
    /** What each replica last reported on its current connection, or -1. */
    private final long[] committedSequences = new long[JOURNAL_GROUP_SIZE];

    /** As committedSequences, for the end of a voter's log. */
    private final long[] lastSequences = new long[JOURNAL_GROUP_SIZE];

    private final LogFreshness freshness = new LogFreshness();

    /** For each replica, the last nextSequence whose predecessor it lacked while it voted. */
    private final long[] deniedSequences = new long[JOURNAL_GROUP_SIZE];

    private long nextSequence;

    /** The entry before nextSequence, or NONE if there is nothing to compare. */
    private EntryMark predecessor = EntryMark.NONE;

    private boolean comparing;
    private boolean predecessorFound = true;
    private long knownCommittedSequence = -1;
    private long knownCommittedSequenceAtTimer = -1;
    private int replicaIndex;
    private int requestCount;
    private int outstandingRequestNumber = NO_REQUEST;
    private int waitedTicks;
    private int timeoutTicks = MIN_TIMEOUT_TICKS;
    private int failureCount;
    private boolean batched;
    /** Whether the last timer interval had too many entries for one batch. */
    private boolean streaming;

    private long nextSequenceAtTimer;
    private boolean timerRequested;
    private boolean paused;
    private boolean closed;

    CommittedLogReader(
            ReaderChannel channel,
            int readerId,
            int pairId,
            long firstSequence,
            int replicaIndex,
            int maxEntryCount,
            Listener listener) {
        this.maxEntryCount = maxEntryCount;
        this.channel = channel;
        this.readerId = readerId;
        this.pairId = pairId;
        this.replicaIndex = replicaIndex;
        this.listener = listener;
        nextSequence = firstSequence;
        Arrays.fill(committedSequences, -1);
        Arrays.fill(lastSequences, -1);
    }

    /** firstPredecessor is the committed entry before firstSequence, or NONE if that is unknown. */
    void start(EntryMark firstPredecessor) {
        predecessor = firstPredecessor;
        comparing = predecessor.sequence() > 0;
        predecessorFound = !comparing;
        for (int index = 0; index < JOURNAL_GROUP_SIZE; index++) {
            watchReplica(index);
        }
        requestEntries();
    }

    @Override
    public void setPaused(boolean paused) {
        this.paused = paused;
        requestEntries();
    }

    @Override
    public void setBatched(boolean newBatched) {
        if (batched != newBatched) {
            batched = newBatched;
            requestEntries();
        }
    }

    @Override
    public void probeReplicas() {
        channel.probeReplicas();
    }

    @Override
    public void leaveSilentReplica() {
        for (int index = 0; index < JOURNAL_GROUP_SIZE; index++) {
            if (committedSequences[index] >= 0 && channel.hasRespondedEarlier(index, replicaIndex)) {
                abandonRequest();
                replicaIndex = index;
                requestEntries();
                return;
            }
        }
    }

    @Override
    public long getKnownCommittedSequence() {
        return knownCommittedSequence;
    }

    @Override
    public long computeStalenessNanos(long appliedSequence) {
        if (closed || !predecessorFound) {
            return Long.MAX_VALUE;
        }
        freshness.confirmReachedEnds(appliedSequence);
        for (int index = 0; index < JOURNAL_GROUP_SIZE; index++) {
            if (lastSequences[index] >= 0) {
                freshness.recordLogEnd(index, lastSequences[index], channel.getPolledNanos(index));
            }
        }
        freshness.confirmReachedEnds(appliedSequence);
        return freshness.computeStalenessNanos(channel.getNanos());
    }

    @Override
    public void close() {
        closed = true;
        channel.removeReader(readerId);
    }

    void onLinkChange(int changedIndex) {
        recordStatus(changedIndex, -1, -1);
        if (changedIndex == replicaIndex) {
            abandonRequest();
        }
        watchReplica(changedIndex);
        requestEntries();
    }

    void onTimer() {
        timerRequested = false;
        if (closed) {
            return;
        }
        // Some replica reported the next entry as committed a whole interval ago.
        if (outstandingRequestNumber != NO_REQUEST && knownCommittedSequenceAtTimer >= getRequestSequence()) {
            if (committedSequences[replicaIndex] < getRequestSequence()) {
                switchReplica();
            } else if (++waitedTicks >= timeoutTicks + channel.countDelayedRead(replicaIndex) / MIN_READS_PER_TICK) {
                timeoutTicks = Math.min(2 * timeoutTicks, MAX_TIMEOUT_TICKS);
                switchReplica();
            }
        }
        knownCommittedSequenceAtTimer = knownCommittedSequence;
        failureCount = 0;
        streaming = nextSequence - nextSequenceAtTimer > MAX_BATCHED_ENTRY_COUNT;
        boolean advanced = nextSequence != nextSequenceAtTimer;
        nextSequenceAtTimer = nextSequence;
        boolean lossSuspected = !advanced && isPredecessorBeyondQuorum();
        if (lossSuspected) {
            pollReplicas();
        }
        requestEntries();
        boolean waitingAtLogEnd =
                outstandingRequestNumber != NO_REQUEST && knownCommittedSequence < getRequestSequence();
        if (advanced || lossSuspected || !(waitingAtLogEnd || (paused && outstandingRequestNumber == NO_REQUEST))) {
            requestTimer();
        }
    }

    void onStatus(int sourceIndex, int requestNumber, long committedSequence, long lastSequence) {
        if (requestNumber < 0 && lastSequence >= 0) {
            long nowNanos = channel.getNanos();
            long ageMillis = (TimeUnit.NANOSECONDS.toMillis(nowNanos) - requestNumber) & Integer.MAX_VALUE;
            freshness.recordLogEnd(sourceIndex, lastSequence, nowNanos - TimeUnit.MILLISECONDS.toNanos(ageMillis));
        }
        recordStatus(sourceIndex, committedSequence, lastSequence);
    }

    void recordStatus(int sourceIndex, long committedSequence, long lastSequence) {
        requestTimer();
        lastSequences[sourceIndex] = lastSequence;
        committedSequences[sourceIndex] = committedSequence;
        knownCommittedSequence = Math.max(knownCommittedSequence, committedSequence);
        if (outstandingRequestNumber != NO_REQUEST
                && committedSequence >= nextSequence
                && committedSequences[replicaIndex] < nextSequence
                && channel.isPollOverdue(replicaIndex)
                && !channel.isPollOverdue(sourceIndex)) {
            // A takeover would otherwise wait two more ticks for a paused replica.
            abandonRequest();
            replicaIndex = sourceIndex;
            requestEntries();
        }
    }

    /** Any two voters hold every entry that was committed before they were asked for firstSequence. */
    void onVoterLogEnd(int sourceIndex, long firstSequence, long lastSequence) {
        if (firstSequence == nextSequence && lastSequence < predecessor.sequence()) {
            deniedSequences[sourceIndex] = nextSequence;
            if (deniedSequences[(sourceIndex + 1) % JOURNAL_GROUP_SIZE] == nextSequence
                    || deniedSequences[(sourceIndex + 2) % JOURNAL_GROUP_SIZE] == nextSequence) {
                reportLoss();
            }
        }
    }

    void onFailure(int requestNumber) {
        if (requestNumber == outstandingRequestNumber) {
            failureCount++;
            switchReplica();
            requestEntries();
        }
    }

    void onEntries(int requestNumber, long firstSequence, DirectBuffer entries, int offset, int entryCount) {
        long predecessorIndex = predecessor.sequence() - firstSequence;
        boolean hasPredecessor = predecessorIndex >= 0 && predecessorIndex < entryCount;
        if (hasPredecessor
                && !predecessor.matchesTimestamp(readTimestampNanos(entries, offset, (int) predecessorIndex))) {
            reportLoss();
        }
        if (closed) {
            return;
        }
        long sequence = nextSequence;
        int newCount = (int) Math.max(0, firstSequence + entryCount - sequence);
        nextSequence += newCount;
        if (newCount > 0) {
            predecessor = new EntryMark(nextSequence - 1, readTimestampNanos(entries, offset, entryCount - 1));
        }
        if (hasPredecessor && !predecessorFound) {
            predecessorFound = true;
            listener.onPredecessorFound();
        }
        if (requestNumber == outstandingRequestNumber) {
            comparing &= !hasPredecessor;
            outstandingRequestNumber = NO_REQUEST;
            // With a fixed timeout below the round trip, every replica would be asked for every batch.
            timeoutTicks = Math.min(Math.max(MIN_TIMEOUT_TICKS, 3 * waitedTicks), MAX_TIMEOUT_TICKS);
            failureCount = 0;
            // The faster replica may lack the range, and the first response after a switch may hold only the
            // predecessor.
            if (newCount > 0) {
                leaveSlowReplica();
            }
            streaming |= newCount > MAX_BATCHED_ENTRY_COUNT;
            if (!batched || streaming || entryCount == 0 || nextSequence <= knownCommittedSequence) {
                requestEntries();
                if (newCount >= MIN_PREFETCH_ENTRY_COUNT) {
                    // The replica prepares the next entries while the listener consumes the current ones.
                    channel.flushRequests(replicaIndex);
                }
            }
        }
        if (newCount > 0 && !closed) {
            listener.onEntries(sequence, entries, offset + (entryCount - newCount) * ENTRY_LENGTH, newCount);
        }
    }

    private static long readTimestampNanos(DirectBuffer entries, int offset, int index) {
        return EntryMark.readTimestampNanos(entries, offset + index * ENTRY_LENGTH);
    }

    private void reportLoss() {
        LOG.warn("the log lacks a committed entry: pairId={}, sequence={}", pairId, predecessor.sequence());
        close();
        listener.onEntryLost(predecessor);
    }

    private long getRequestSequence() {
        return comparing ? nextSequence - 1 : nextSequence;
    }

    private void abandonRequest() {
        outstandingRequestNumber = NO_REQUEST;
        comparing = predecessor.sequence() > 0;
    }

    private void requestTimer() {
        if (!timerRequested) {
            timerRequested = true;
            channel.requestTimer(this);
        }
    }

    /** The reports may be older than the predecessor's commit, so only a new poll can show a loss. */
    private boolean isPredecessorBeyondQuorum() {
        int shorterLogCount = 0;
        for (long lastSequence : lastSequences) {
            shorterLogCount += lastSequence >= 0 && lastSequence < predecessor.sequence() ? 1 : 0;
        }
        return shorterLogCount > JOURNAL_GROUP_SIZE / 2;
    }

    private void watchReplica(int index) {
        channel.sendWatch(index, readerId, pairId);
        pollReplica(index);
    }

    private void pollReplicas() {
        for (int index = 0; index < JOURNAL_GROUP_SIZE; index++) {
            pollReplica(index);
        }
    }

    /** The request number of a poll is negative, and its other 31 bits are the time in milliseconds. */
    void pollReplica(int index) {
        int requestNumber = Integer.MIN_VALUE | (int) TimeUnit.NANOSECONDS.toMillis(channel.getNanos());
        channel.sendRead(index, readerId, requestNumber, pairId, nextSequence, 0);
    }

    /** After a failure on every replica, the next attempt waits for the timer. */
    private void requestEntries() {
        if (closed || paused || outstandingRequestNumber != NO_REQUEST || failureCount >= JOURNAL_GROUP_SIZE) {
            return;
        }
        requestTimer();
        if (!channel.isConnected(replicaIndex)) {
            switchReplica();
        }
        if (channel.isConnected(replicaIndex)) {
            requestCount = requestCount % Integer.MAX_VALUE + 1;
            outstandingRequestNumber = requestCount;
            waitedTicks = 0;
            int entryCount = (int) Math.min(maxEntryCount, listener.getMaxReadCount());
            channel.sendRead(
                    replicaIndex, readerId, outstandingRequestNumber, pairId, getRequestSequence(), entryCount);
        }
    }

    private void leaveSlowReplica() {
        for (int index = 0; index < JOURNAL_GROUP_SIZE; index++) {
            if (committedSequences[index] >= Math.max(0, knownCommittedSequenceAtTimer)
                    && channel.isSlowerThan(replicaIndex, index)) {
                abandonRequest();
                replicaIndex = index;
            }
        }
    }

    /** Selects the next replica that has reported the next entry as committed, or else the next connected one. */
    private void switchReplica() {
        int first = (replicaIndex + 1) % JOURNAL_GROUP_SIZE;
        int second = (replicaIndex + 2) % JOURNAL_GROUP_SIZE;
        abandonRequest();
        long sequence = predecessorFound ? nextSequence : nextSequence - 1;
        boolean preferSecond = committedSequences[first] < sequence && committedSequences[second] >= sequence;
        replicaIndex = preferSecond || !channel.isConnected(first) ? second : first;
    }
}
