package io.beacon.journal.client;

import static io.beacon.cluster.Catalog.JOURNAL_GROUP_SIZE;

import io.beacon.cluster.Member;
import io.beacon.journal.ReplicaLinks;
import io.beacon.journal.recovery.DiskGenerations;
import io.beacon.journal.recovery.DiskHistory;
import io.beacon.protocol.EntryCodec;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.JournalChangesDecoder;
import io.beacon.protocol.codec.JournalPollEncoder;
import io.beacon.protocol.codec.JournalReadEncoder;
import io.beacon.protocol.codec.JournalReadResultDecoder;
import io.beacon.protocol.codec.JournalUnwatchEncoder;
import io.beacon.protocol.codec.JournalWatchEncoder;
import io.beacon.replay.LogReader;
import io.beacon.runtime.Connection;
import io.beacon.runtime.Environment;
import io.beacon.runtime.PeerLiveness;
import io.beacon.runtime.RunClock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * What all readers of one client share. They have their own links, so that acknowledgements never queue behind history.
 * A requestId is a readerId in its high half and that reader's request number in its low half.
 *
 * <p>Each reader watches its log on all replicas. One poll per replica returns the logs that changed, so an idle reader costs nothing.
 */
public final class ReaderChannel implements ReplicaLinks.Listener {
    private record GenerationQuery(long requestNanos, LongConsumer onResult) {}

    private static final long TIMER_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long NO_GENERATION = -1;
    private static final long MIN_SLOW_RESPONSE_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    private final Environment environment;
    private final ReplicaLinks links;
    private final int readEntryCount;
    private final MessageBuffer message = new MessageBuffer();
    private final EntryCodec codec = new EntryCodec();
    private final JournalReadEncoder readEncoder = new JournalReadEncoder();
    private final JournalReadResultDecoder resultDecoder = new JournalReadResultDecoder();
    private final Int2ObjectHashMap<CommittedLogReader> readersById = new Int2ObjectHashMap<>();
    private final List<Runnable> reconnectListeners = new ArrayList<>();
    /** For each replica, the responses to polls. */
    private final List<PeerLiveness> polls;

    /** For each replica, the disk generations that it last reported on its current connection. */
    private final long[][] reportedGenerations = new long[JOURNAL_GROUP_SIZE][JOURNAL_GROUP_SIZE];

    /** The replicas of which a response was ignored, so that the readers may have missed a change. */
    private final BitSet ignoredReplicas = new BitSet(JOURNAL_GROUP_SIZE);
    /** For each replica, when the last poll was sent that it answered as a voter. */
    private final long[] polledNanos = new long[JOURNAL_GROUP_SIZE];

    /** The replicas whose last answer says that their group lacks a witnessed entry. */
    private final BitSet stoppedReplicas = new BitSet(JOURNAL_GROUP_SIZE);
    /** As polledNanos, but a stopped replica's answer counts too. */
    private final long[] generationNanos = new long[JOURNAL_GROUP_SIZE];
    /** For each replica, its history generation in that answer, or NO_GENERATION if the connection has changed since. */
    private final long[] polledGenerations = new long[JOURNAL_GROUP_SIZE];

    private final ArrayDeque<GenerationQuery> generationQueries = new ArrayDeque<>();
    private final ArrayDeque<CommittedLogReader> activeReaders = new ArrayDeque<>();
    private final IntToLongFunction resultGenerations = resultDecoder::diskGenerations;
    private final int[] delayedReadCounts = new int[JOURNAL_GROUP_SIZE];
    private final int[] previousDelayedReadCounts = new int[JOURNAL_GROUP_SIZE];
    private final int firstReplicaIndex;
    private int nextReaderId;

    public ReaderChannel(Environment environment, Supplier<List<Member>> replicas, int readEntryCount) {
        this.environment = environment;
        this.readEntryCount = readEntryCount;
        firstReplicaIndex = environment.getRandom().nextInt(replicas.get().size());
        RunClock clock = new RunClock(environment, 2 * TIMER_NANOS);
        polls = replicas.get().stream().map(replica -> new PeerLiveness(clock)).toList();
        links = new ReplicaLinks(environment, replicas, this);
        environment.scheduleRepeating(TIMER_NANOS, () -> {
            // The clock advances only when it is read, and poll responses must also expire while no reader is open.
            clock.getNanos();
            onTimer();
        });
        Arrays.fill(polledNanos, LogFreshness.NEVER);
        Arrays.fill(generationNanos, LogFreshness.NEVER);
    }

    /** Counts a read of committed entries that has waited since the previous tick, and returns that replica's count at the previous tick. */
    int countDelayedRead(int replicaIndex) {
        delayedReadCounts[replicaIndex]++;
        return previousDelayedReadCounts[replicaIndex];
    }

    private void onTimer() {
        System.arraycopy(delayedReadCounts, 0, previousDelayedReadCounts, 0, JOURNAL_GROUP_SIZE);
        Arrays.fill(delayedReadCounts, 0);
        for (int remainingCount = activeReaders.size(); remainingCount > 0; remainingCount--) {
            activeReaders.remove().onTimer();
        }
        for (int index = 0;
                index < JOURNAL_GROUP_SIZE && !(readersById.isEmpty() && generationQueries.isEmpty());
                index++) {
            sendPoll(index);
        }
    }

    /** Polls each replica that has no outstanding poll. */
    void probeReplicas() {
        for (int index = 0; index < JOURNAL_GROUP_SIZE; index++) {
            if (!polls.get(index).isWaiting()) {
                sendPoll(index);
            }
        }
    }

    private void sendPoll(int replicaIndex) {
        if (links.isConnected(replicaIndex)) {
            message.beginMessage(new JournalPollEncoder()).requestNanos(getNanos());
            links.sendMessage(replicaIndex, message);
            polls.get(replicaIndex).recordRequest();
        }
    }

    /** Calls the reader's onTimer once, at the next tick. */
    void requestTimer(CommittedLogReader reader) {
        activeReaders.add(reader);
    }

    /** Returns a time after which every log's end on the replica was the one that its readers last received, or NEVER. */
    long getPolledNanos(int replicaIndex) {
        return polledNanos[replicaIndex];
    }

    void sendWatch(int replicaIndex, int readerId, int pairId) {
        message.beginMessage(new JournalWatchEncoder()).readerId(readerId).pairId(pairId);
        links.sendMessage(replicaIndex, message);
    }

    public LogReader openReader(int pairId, long firstSequence, LogReader.Listener listener) {
        return openReader(pairId, firstSequence, EntryMark.NONE, readEntryCount, listener);
    }

    LogReader openReader(
            int pairId, long firstSequence, EntryMark predecessor, int maxEntryCount, LogReader.Listener listener) {
        int replicaIndex = Math.floorMod(firstReplicaIndex + nextReaderId, links.getLinkCount());
        CommittedLogReader reader = new CommittedLogReader(
                this,
                nextReaderId,
                pairId,
                firstSequence,
                replicaIndex,
                Math.min(maxEntryCount, readEntryCount),
                listener);
        readersById.put(nextReaderId++, reader);
        reader.start(predecessor);
        return reader;
    }

    void addReconnectListener(Runnable listener) {
        reconnectListeners.add(listener);
    }

    long getDiskGeneration() {
        return Arrays.stream(reportedGenerations)
                .flatMapToLong(Arrays::stream)
                .max()
                .orElse(0);
    }

    int countStoppedReplicas() {
        return stoppedReplicas.cardinality();
    }

    long getPolledGeneration() {
        return Math.max(Math.max(0, polledGenerations[0]), Math.max(polledGenerations[1], polledGenerations[2]));
    }

    Environment.Cancellable readHistoryGeneration(LongConsumer onResult) {
        GenerationQuery query = new GenerationQuery(getNanos(), onResult);
        generationQueries.add(query);
        probeReplicas();
        return () -> generationQueries.remove(query);
    }

    private void completeGenerationQueries() {
        while (!generationQueries.isEmpty()) {
            long requestNanos = generationQueries.element().requestNanos();
            LongSummaryStatistics generations = IntStream.range(0, JOURNAL_GROUP_SIZE)
                    .filter(index ->
                            polledGenerations[index] != NO_GENERATION && generationNanos[index] >= requestNanos)
                    .mapToLong(index -> polledGenerations[index])
                    .summaryStatistics();
            if (generations.getCount() <= JOURNAL_GROUP_SIZE / 2) {
                return;
            }
            generationQueries.remove().onResult().accept(generations.getMax());
        }
    }

    void removeReader(int readerId) {
        if (readersById.remove(readerId) != null) {
            message.beginMessage(new JournalUnwatchEncoder()).readerId(readerId);
            links.broadcastMessage(message);
        }
    }

    long getNanos() {
        return environment.getMonotonicNanos();
    }

    boolean isConnected(int replicaIndex) {
        return links.isConnected(replicaIndex);
    }

    /** With maxEntryCount 0, the replica answers at once and without entries. */
    void sendRead(
            int replicaIndex, int readerId, int requestNumber, int pairId, long firstSequence, int maxEntryCount) {
        Connection connection = links.getConnection(replicaIndex);
        if (connection != null) {
            message.beginMessage(readEncoder)
                    .requestId((long) readerId << Integer.SIZE | Integer.toUnsignedLong(requestNumber))
                    .pairId(pairId)
                    .maxEntryCount(maxEntryCount)
                    .firstSequence(firstSequence)
                    .targetSequence(0)
                    .targetEpoch(0);
            connection.send(message.getBuffer(), message.getLength());
            if (maxEntryCount == 0) {
                polls.get(replicaIndex).recordRequest();
            }
        }
    }

    void flushRequests(int replicaIndex) {
        Connection connection = links.getConnection(replicaIndex);
        if (connection != null) {
            connection.flush();
        }
    }

    boolean isPollOverdue(int replicaIndex) {
        return polls.get(replicaIndex).getWaitNanos() >= TIMER_NANOS / 2;
    }

    /** Returns whether replicaIndex has responded while the outstanding poll of otherIndex has waited. */
    boolean hasRespondedEarlier(int replicaIndex, int otherIndex) {
        return polls.get(replicaIndex).getSilenceNanos() < polls.get(otherIndex).getWaitNanos();
    }

    boolean isSlowerThan(int replicaIndex, int otherIndex) {
        return isConnected(otherIndex)
                && polls.get(replicaIndex).isSlowerThan(polls.get(otherIndex), MIN_SLOW_RESPONSE_NANOS);
    }

    @Override
    public void onLinkChange(int replicaIndex) {
        Arrays.fill(reportedGenerations[replicaIndex], 0);
        polledGenerations[replicaIndex] = NO_GENERATION;
        ignoredReplicas.clear(replicaIndex);
        stoppedReplicas.clear(replicaIndex);
        copyReaders().forEach(reader -> reader.onLinkChange(replicaIndex));
        if (links.isConnected(replicaIndex)) {
            reconnectListeners.forEach(Runnable::run);
        }
    }

    @Override
    public void onFrame(int replicaIndex, DirectBuffer buffer, int offset, int length) {
        if (Messages.getTemplateId(buffer, offset) == JournalChangesDecoder.TEMPLATE_ID) {
            onChanges(replicaIndex, Messages.wrapMessage(new JournalChangesDecoder(), buffer, offset));
            return;
        }
        JournalReadResultDecoder result = Messages.wrapMessage(resultDecoder, buffer, offset);
        if ((int) result.requestId() < 0) {
            polls.get(replicaIndex).recordResponse();
        }
        CommittedLogReader reader = readersById.get((int) (result.requestId() >>> Integer.SIZE));
        boolean current = admitResponse(replicaIndex, result.isolated(), resultGenerations);
        if (reader != null && !current) {
            reader.onFailure((int) result.requestId());
        } else if (reader != null) {
            reader.onStatus(replicaIndex, (int) result.requestId(), result.committedSequence(), result.lastSequence());
            if (result.lastSequence() >= 0) {
                reader.onVoterLogEnd(replicaIndex, result.firstSequence(), result.lastSequence());
            }
            if (result.failed() == BooleanType.FALSE) {
                int entryCount = codec.decodeFramePayload(buffer, offset, length);
                reader.onEntries((int) result.requestId(), result.firstSequence(), codec.getEntries(), 0, entryCount);
            } else {
                reader.onFailure((int) result.requestId());
            }
        }
    }

    private void onChanges(int replicaIndex, JournalChangesDecoder changes) {
        polls.get(replicaIndex).recordResponse();
        boolean current = admitResponse(replicaIndex, changes.isolated(), changes::diskGenerations);
        for (JournalChangesDecoder.LogsDecoder row : changes.logs()) {
            CommittedLogReader reader = readersById.get(row.readerId());
            if (reader != null) {
                reader.recordStatus(
                        replicaIndex, current ? row.committedSequence() : -1, current ? row.lastSequence() : -1);
            }
        }
        if (current && changes.voting() == BooleanType.TRUE) {
            polledNanos[replicaIndex] = changes.requestNanos();
        }
        stoppedReplicas.set(replicaIndex, current && changes.stopped() == BooleanType.TRUE);
        // `accept-loss` needs the generation of stopped replicas.
        if ((current && changes.voting() == BooleanType.TRUE) || stoppedReplicas.get(replicaIndex)) {
            generationNanos[replicaIndex] = changes.requestNanos();
            polledGenerations[replicaIndex] =
                    DiskGenerations.createFrom(changes::diskGenerations).getMaxGeneration();
            completeGenerationQueries();
        }
    }

    /**
     * Returns false if another replica knows that this one's disk is discarded, which it may not have learned itself, or if
     * neither it nor this reader hears another replica.
     */
    private boolean admitResponse(int replicaIndex, BooleanType isolated, IntToLongFunction generations) {
        boolean current = true;
        boolean confirmed = isolated != BooleanType.TRUE;
        for (int index = 0; index < JOURNAL_GROUP_SIZE; index++) {
            reportedGenerations[replicaIndex][index] = generations.applyAsLong(index);
            current &= reportedGenerations[index][replicaIndex] <= generations.applyAsLong(replicaIndex);
            confirmed = confirmed
                    || (index != replicaIndex
                            && polls.get(index).getSilenceNanos() <= DiskHistory.REPORT_VALIDITY_NANOS);
        }
        boolean admitted = current && confirmed;
        if (admitted && ignoredReplicas.get(replicaIndex)) {
            copyReaders().forEach(reader -> reader.pollReplica(replicaIndex));
        }
        ignoredReplicas.set(replicaIndex, !admitted);
        return admitted;
    }

    private List<CommittedLogReader> copyReaders() {
        return new ArrayList<>(readersById.values());
    }
}
