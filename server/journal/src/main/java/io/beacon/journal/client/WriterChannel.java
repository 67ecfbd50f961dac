package io.beacon.journal.client;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.journal.ClockOffset;
import io.beacon.journal.LogPosition;
import io.beacon.journal.ReplicaLinks;
import io.beacon.journal.storage.Promise;
import io.beacon.protocol.EntryCodec;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.JournalAckDecoder;
import io.beacon.protocol.codec.JournalAcksDecoder;
import io.beacon.protocol.codec.JournalAppendProbeEncoder;
import io.beacon.protocol.codec.JournalAppendProbeResultDecoder;
import io.beacon.protocol.codec.JournalAppendRefusedDecoder;
import io.beacon.protocol.codec.JournalCommitProbeDecoder;
import io.beacon.protocol.codec.JournalFenceGrantedDecoder;
import io.beacon.protocol.codec.JournalPromiseConflictDecoder;
import io.beacon.protocol.codec.JournalReadDecoder;
import io.beacon.protocol.codec.JournalReadEncoder;
import io.beacon.protocol.codec.JournalReadResultDecoder;
import io.beacon.protocol.codec.JournalRecoverDecoder;
import io.beacon.protocol.codec.JournalRecoveryStateDecoder;
import io.beacon.protocol.codec.JournalWriterHelloEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.Environment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** What all writers of one client share: the links to the replicas, timers and memory. Routes replies by ownerId. */
public final class WriterChannel implements ReplicaLinks.Listener {
    /** A fence round or a writer. */
    interface Endpoint {

        void onLinkChange(int replicaIndex);

        /** Runs once after each {@link WriterChannel#requestTimer}. */
        void onTimer();

        void onConflict(int replicaIndex, long promisedEpoch, int promisedPartitionId);

        default void onFenceGranted(
                int replicaIndex,
                LogPosition end,
                long incarnationVector,
                long maxDiskGeneration,
                long requiredLogSequence,
                ClockOffset clockOffset) {}

        /** The replica's clock has been measured for the first time on its connection. */
        default void onClockMeasured(int replicaIndex) {}

        default void onAck(
                int replicaIndex, int streamId, long matchSequence, long incarnationVector, long maxDiskGeneration) {}

        default void onRefusal(int replicaIndex, int streamId) {}
    }

    public static final long TIMER_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    private static final long COMMIT_NOTICE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final int RETENTION_MEMORY_DIVISOR = 32;

    /** Paces the probes that no commit waits for, so that a returning replica is not probed for thousands of logs at once. */
    private static final int MAX_QUEUED_PROBES_PER_TICK = 128;

    private final Environment environment;
    private final JournalClientSettings settings;
    private final ReplicaLinks links;
    private final PeerRelay relay;
    private final CommitMonitor commitMonitor;
    private final RecordQueue.ChunkPool pool;
    private final MessageBuffer message = new MessageBuffer();
    private final JournalAcksDecoder acksDecoder = new JournalAcksDecoder();
    private final JournalAckDecoder ackDecoder = new JournalAckDecoder();
    private final Long2ObjectHashMap<Endpoint> endpointsByOwnerId = new Long2ObjectHashMap<>();
    private final ArrayDeque<Endpoint> activeEndpoints = new ArrayDeque<>();
    private final Set<Takeover> preVotingTakeovers = new LinkedHashSet<>();
    /** For each replica, the writers that wait to probe it. */
    private final List<Set<EpochWriter>> probeQueues = new ArrayList<>();

    private final List<EpochWriter> blockedWriters = new ArrayList<>();
    private final List<EpochWriter> notifyingWriters = new ArrayList<>();
    private final boolean[] awaitingResponse = new boolean[Catalog.JOURNAL_GROUP_SIZE];
    private final ProbeTimer[] probeTimers = new ProbeTimer[Catalog.JOURNAL_GROUP_SIZE];

    /** Whether the process at each connection is known to vote, which it then does until it ends. */
    private final boolean[] voting = new boolean[Catalog.JOURNAL_GROUP_SIZE];
    /** Whether the process at each connection may have an older disk, because it has not shown a required entry. */
    private final boolean[] unverified = new boolean[Catalog.JOURNAL_GROUP_SIZE];
    /** For each replica, the pairs whose last append probe on the current connection it answered positively. */
    private final List<IntHashSet> acceptedPairIds = new ArrayList<>();

    private final EntryCodec codec = new EntryCodec();
    private final Runnable noticeTask = this::sendCommitNotices;

    /** Empty until the first writer starts. */
    private final MessageBuffer hello = new MessageBuffer();

    private final JournalWriterHelloEncoder helloEncoder = new JournalWriterHelloEncoder();
    private boolean preVotePending;

    // The entries whose payload the codec holds.
    private @Nullable RecordQueue encodedQueue;
    private long encodedSequence;
    private int encodedEntryCount;
    private int encodedLength;

    RequiredEntry requiredEntry = RequiredEntry.NONE;
    long minDiskGeneration;
    long maxDiskGeneration = Long.MAX_VALUE;
    /** The disk generation on which the last writer of this channel has started. */
    long usedDiskGeneration;
    /** Whether the writers of pairs record an accepted loss in EPOCH_START. */
    boolean lossAccepted;

    public WriterChannel(Environment environment, Supplier<List<Member>> replicas, JournalClientSettings settings) {
        this.environment = environment;
        this.settings = settings;
        long retentionBytes = environment.getDirectMemoryLimitBytes() / RETENTION_MEMORY_DIVISOR;
        pool = RecordQueue.ChunkPool.createWithParts(
                Records.ENTRY_LENGTH, settings.memoryChunkShift(), retentionBytes / 2 / Records.ENTRY_LENGTH);
        replicas.get().forEach(replica -> acceptedPairIds.add(new IntHashSet()));
        replicas.get().forEach(replica -> probeQueues.add(new LinkedHashSet<>()));
        Arrays.setAll(probeTimers, index -> new ProbeTimer());
        links = new ReplicaLinks(environment, replicas, this);
        relay = new PeerRelay(links, settings.maxQueuedBytes());
        commitMonitor = new CommitMonitor(environment, links);
        environment.scheduleRepeating(TIMER_NANOS, this::onTimer);
        environment.addPoller(() -> {
            if (!blockedWriters.isEmpty()) {
                blockedWriters.removeIf(EpochWriter::resumeSending);
            }
            return false;
        });
    }

    Environment getEnvironment() {
        return environment;
    }

    JournalClientSettings getSettings() {
        return settings;
    }

    ReplicaLinks getLinks() {
        return links;
    }

    CommitMonitor getCommitMonitor() {
        return commitMonitor;
    }

    /** Sends a status request on each link, which counts as reachable again once it is answered. */
    void probeLinks() {
        for (int index = 0; index < Catalog.JOURNAL_GROUP_SIZE; index++) {
            probeLink(index);
        }
    }

    private void onTimer() {
        for (int index = 0; index < voting.length; index++) {
            if ((!voting[index] || unverified[index]) && !awaitingResponse[index]) {
                probeLink(index);
            }
            sendQueuedProbes(index);
        }
        for (int remainingCount = activeEndpoints.size(); remainingCount > 0; remainingCount--) {
            activeEndpoints.remove().onTimer();
        }
    }

    void requestTimer(Endpoint endpoint) {
        activeEndpoints.add(endpoint);
    }

    /** Calls the writer's sendQueuedProbe once, in turn. */
    void queueProbe(int replicaIndex, EpochWriter writer) {
        probeQueues.get(replicaIndex).add(writer);
    }

    private void sendQueuedProbes(int replicaIndex) {
        Set<EpochWriter> queue = probeQueues.get(replicaIndex);
        for (int remainingCount = Math.min(queue.size(), MAX_QUEUED_PROBES_PER_TICK);
                remainingCount > 0;
                remainingCount--) {
            EpochWriter writer = queue.iterator().next();
            queue.remove(writer);
            writer.sendQueuedProbe(replicaIndex);
        }
    }

    private void probeLink(int index) {
        awaitingResponse[index] = true;
        if (links.isConnected(index)) {
            probeTimers[index].recordRequest(environment.getMonotonicNanos());
        }
        message.beginMessage(new JournalReadEncoder())
                .requestId(PeerRelay.PROBE_REQUEST_ID)
                .pairId(requiredEntry.logId())
                .maxEntryCount(0)
                .firstSequence(requiredEntry.sequence() + 1)
                .targetSequence(0)
                .targetEpoch(0);
        links.sendMessage(index, message);
    }

    void cancelPreVote(Takeover takeover) {
        preVotingTakeovers.remove(takeover);
    }

    /** Calls the takeover's onPreVote once a quorum has responded. */
    void requestPreVote(Takeover takeover) {
        preVotingTakeovers.add(takeover);
        if (!preVotePending) {
            preVotePending = true;
            probeLinks();
        }
    }

    private void completePreVote() {
        if (preVotePending && isQuorumReachable()) {
            preVotePending = false;
            List<Takeover> takeovers = List.copyOf(preVotingTakeovers);
            preVotingTakeovers.clear();
            takeovers.forEach(Takeover::onPreVote);
        }
    }

    /** Returns whether the replica has reported on its current connection that it votes. */
    boolean isVoting(int replicaIndex) {
        return voting[replicaIndex];
    }

    boolean isQuorumReachable() {
        int connectedCount = 0;
        for (int index = 0; index < Catalog.JOURNAL_GROUP_SIZE; index++) {
            connectedCount += voting[index] && !awaitingResponse[index] ? 1 : 0;
        }
        return connectedCount > Catalog.JOURNAL_GROUP_SIZE / 2;
    }

    boolean isQuorumSlow(long minCommitNanos, int syncCount) {
        long nowNanos = environment.getMonotonicNanos();
        int fastCount = 0;
        for (int index = 0; index < Catalog.JOURNAL_GROUP_SIZE; index++) {
            long commitNanos =
                    commitMonitor.estimateAppendNanos(index, probeTimers[index].getRoundTripNanos(nowNanos), syncCount);
            fastCount += voting[index] && commitNanos < minCommitNanos ? 1 : 0;
        }
        return fastCount <= Catalog.JOURNAL_GROUP_SIZE / 2;
    }

    /** On intact disks, one replica of every quorum holds the required entry. */
    boolean isQuorumVerified(int firstReplicaIndex, int secondReplicaIndex) {
        return !unverified[firstReplicaIndex] || !unverified[secondReplicaIndex];
    }

    void probeAppend(int pairId, long sequence) {
        message.beginMessage(new JournalAppendProbeEncoder()).pairId(pairId).sequence(sequence);
        links.broadcastMessage(message);
    }

    void clearAppendProbes(int pairId) {
        acceptedPairIds.forEach(pairIds -> pairIds.remove(pairId));
    }

    boolean isQuorumAccepting(int pairId) {
        int acceptingCount = 0;
        for (int index = 0; index < Catalog.JOURNAL_GROUP_SIZE; index++) {
            acceptingCount += acceptedPairIds.get(index).contains(pairId) ? 1 : 0;
        }
        return acceptingCount > Catalog.JOURNAL_GROUP_SIZE / 2;
    }

    public RecordQueue.ChunkPool getPool() {
        return pool;
    }

    /** Returns how many committed entries a writer may keep for a lagging replica. */
    int getRetainedEntryCount() {
        long usedBytes = pool.getUsedRecordCount() * Records.ENTRY_LENGTH;
        return usedBytes > environment.getDirectMemoryLimitBytes() / RETENTION_MEMORY_DIVISOR
                ? 0
                : settings.retainedEntryCount();
    }

    /** Sends the current message, followed by adjacent entries of a queue in which no entry is ever replaced. */
    void sendEntries(Connection connection, RecordQueue queue, long sequence, int entryCount) {
        if (queue != encodedQueue || sequence != encodedSequence || entryCount != encodedEntryCount) {
            encodedQueue = queue;
            encodedSequence = sequence;
            encodedEntryCount = entryCount;
            encodedLength = codec.encodeEntries(queue.getBuffer(sequence), queue.getOffset(sequence), entryCount);
        }
        connection.send(message.getBuffer(), message.getLength(), codec.getPayload(), 0, encodedLength);
    }

    MessageBuffer getMessage() {
        return message;
    }

    /** The incarnation alone would let a second writer of one process reuse the epoch of a closed one. */
    Promise createPromise(long epoch, int partitionId, long incarnation) {
        if (hello.getLength() == 0) {
            hello.beginMessage(helloEncoder).partitionId(partitionId);
            broadcastHello();
        }
        return new Promise(epoch, (incarnation ^ environment.getRandom().nextLong()) | Long.MIN_VALUE, partitionId);
    }

    private void broadcastHello() {
        if (hello.getLength() > 0) {
            int voterMask = 0;
            for (int index = 0; index < voting.length; index++) {
                voterMask |= voting[index] ? 1 << index : 0;
            }
            helloEncoder.voterMask(voterMask);
            links.broadcastMessage(hello);
        }
    }

    void addEndpoint(long ownerId, Endpoint endpoint) {
        endpointsByOwnerId.put(ownerId, endpoint);
    }

    void removeEndpoint(long ownerId) {
        endpointsByOwnerId.remove(ownerId);
    }

    /** Calls resumeSending after each round of events, until it returns true. */
    void addBlockedWriter(EpochWriter writer) {
        blockedWriters.add(writer);
    }

    /** Calls sendCommitNoticesIfIdle periodically, until it returns true. */
    void addNotifyingWriter(EpochWriter writer) {
        if (notifyingWriters.isEmpty()) {
            environment.schedule(COMMIT_NOTICE_DELAY_NANOS, noticeTask);
        }
        notifyingWriters.add(writer);
    }

    @Override
    public void onLinkChange(int replicaIndex) {

        acceptedPairIds.get(replicaIndex).clear();
        voting[replicaIndex] = false;
        commitMonitor.onLinkChange(replicaIndex);
        broadcastHello();
        probeTimers[replicaIndex] = new ProbeTimer();
        unverified[replicaIndex] = requiredEntry.sequence() > 0;
        relay.onLinkChange();
        probeLink(replicaIndex); // The kernel accepts a connection even for a paused replica.
        probeQueues.get(replicaIndex).clear();
        copyEndpoints().forEach(endpoint -> endpoint.onLinkChange(replicaIndex));
        sendQueuedProbes(replicaIndex);
    }

    @Override
    public void onFrame(int replicaIndex, DirectBuffer buffer, int offset, int length) {
        int templateId = Messages.getTemplateId(buffer, offset);
        awaitingResponse[replicaIndex] = false;
        if (templateId == JournalAcksDecoder.TEMPLATE_ID) {
            completePreVote();
            onAcks(replicaIndex, buffer, offset, length);
        } else {
            onRareFrame(replicaIndex, templateId, buffer, offset, length);
        }
    }

    /** The first use of a decoder's class discards the compiled code of the method that creates it. */
    private void onRareFrame(int replicaIndex, int templateId, DirectBuffer buffer, int offset, int length) {
        if (templateId == JournalReadResultDecoder.TEMPLATE_ID) {
            var result = Messages.wrapMessage(new JournalReadResultDecoder(), buffer, offset);
            if (!voting[replicaIndex] && result.lastSequence() >= 0) {
                voting[replicaIndex] = true;
                broadcastHello();
            }
            if (result.requestId() == PeerRelay.PROBE_REQUEST_ID) {
                probeTimers[replicaIndex].recordResponse(environment.getMonotonicNanos());
                if (result.lastSequence() + 1 >= result.firstSequence()) {
                    unverified[replicaIndex] = false;
                }
            }
        }
        completePreVote();
        switch (templateId) {
            case JournalCommitProbeDecoder.TEMPLATE_ID ->
                onCommitProbe(replicaIndex, Messages.wrapMessage(new JournalCommitProbeDecoder(), buffer, offset));
            case JournalAppendRefusedDecoder.TEMPLATE_ID -> {
                var refusal = Messages.wrapMessage(new JournalAppendRefusedDecoder(), buffer, offset);
                Endpoint endpoint = endpointsByOwnerId.get(refusal.ownerId());
                if (endpoint != null) {
                    endpoint.onRefusal(replicaIndex, refusal.streamId());
                }
            }
            case JournalFenceGrantedDecoder.TEMPLATE_ID -> {
                var grant = Messages.wrapMessage(new JournalFenceGrantedDecoder(), buffer, offset);
                relay.forwardVector(replicaIndex, grant.incarnationVector());
                Endpoint endpoint = endpointsByOwnerId.get(grant.ownerId());
                if (endpoint != null) {
                    LogPosition end = new LogPosition(grant.lastSequence(), grant.lastEpoch());
                    endpoint.onFenceGranted(
                            replicaIndex,
                            end,
                            grant.incarnationVector(),
                            grant.maxDiskGeneration(),
                            grant.requiredLogSequence(),
                            new ClockOffset(grant.minClockOffsetNanos(), grant.maxClockOffsetNanos())
                                    .addOffset(commitMonitor.getClockOffset(replicaIndex)));
                }
            }
            case JournalPromiseConflictDecoder.TEMPLATE_ID -> {
                var conflict = Messages.wrapMessage(new JournalPromiseConflictDecoder(), buffer, offset);
                Endpoint endpoint = endpointsByOwnerId.get(conflict.ownerId());
                if (endpoint != null) {
                    endpoint.onConflict(replicaIndex, conflict.promisedEpoch(), conflict.promisedPartitionId());
                }
            }
            case JournalAppendProbeResultDecoder.TEMPLATE_ID -> {
                var result = Messages.wrapMessage(new JournalAppendProbeResultDecoder(), buffer, offset);
                if (result.accepting() == BooleanType.TRUE) {
                    acceptedPairIds.get(replicaIndex).add(result.pairId());
                } else {
                    acceptedPairIds.get(replicaIndex).remove(result.pairId());
                }
            }
            case JournalReadDecoder.TEMPLATE_ID, JournalRecoverDecoder.TEMPLATE_ID ->
                relay.forwardRequest(buffer, offset, length);
            case JournalReadResultDecoder.TEMPLATE_ID, JournalRecoveryStateDecoder.TEMPLATE_ID ->
                relay.forwardResponse(buffer, offset, length);
            default -> {}
        }
    }

    private void onCommitProbe(int replicaIndex, JournalCommitProbeDecoder response) {
        boolean wasKnown = commitMonitor.getClockOffset(replicaIndex).isKnown();
        commitMonitor.recordResponse(replicaIndex, response);
        if (!wasKnown && commitMonitor.getClockOffset(replicaIndex).isKnown()) {
            copyEndpoints().forEach(endpoint -> endpoint.onClockMeasured(replicaIndex));
        }
    }

    private void onAcks(int replicaIndex, DirectBuffer buffer, int offset, int length) {
        long vector = Messages.wrapMessage(acksDecoder, buffer, offset).incarnationVector();
        relay.forwardVector(replicaIndex, vector);
        for (int ackOffset = Messages.getPayloadOffset(buffer, offset);
                ackOffset < offset + length;
                ackOffset += JournalAckDecoder.BLOCK_LENGTH) {
            Endpoint endpoint = endpointsByOwnerId.get(ackDecoder
                    .wrap(buffer, ackOffset, JournalAckDecoder.BLOCK_LENGTH, 0)
                    .ownerId());
            if (endpoint != null) {
                endpoint.onAck(
                        replicaIndex,
                        ackDecoder.streamId(),
                        ackDecoder.matchSequence(),
                        vector,
                        acksDecoder.maxDiskGeneration());
            }
        }
    }

    private void sendCommitNotices() {
        notifyingWriters.removeIf(EpochWriter::sendCommitNoticesIfIdle);
        if (!notifyingWriters.isEmpty()) {
            environment.schedule(COMMIT_NOTICE_DELAY_NANOS, noticeTask);
        }
    }

    /** A callback may add or remove endpoints. */
    private List<Endpoint> copyEndpoints() {
        return new ArrayList<>(endpointsByOwnerId.values());
    }
}
