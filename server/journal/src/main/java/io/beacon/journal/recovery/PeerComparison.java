package io.beacon.journal.recovery;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.journal.LogPosition;
import io.beacon.journal.ReplicaLinks;
import io.beacon.journal.replica.DurableReplies;
import io.beacon.journal.storage.ChangedLogs;
import io.beacon.journal.storage.JournalStorage;
import io.beacon.journal.storage.PairLog;
import io.beacon.journal.storage.Promise;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.JournalCompareDecoder;
import io.beacon.protocol.codec.JournalCompareEncoder;
import io.beacon.protocol.codec.JournalComparisonDecoder;
import io.beacon.protocol.codec.JournalComparisonEncoder;
import io.beacon.protocol.codec.JournalWriterHelloDecoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.PeerLiveness;
import io.beacon.runtime.RunClock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Compares this replica with its peers, to learn whether the group would survive the loss of one of them: whether the
 * peers and their writers reach this replica, and whether it holds what they know to be committed and has reached a voter's
 * {@link PeerLogEnds}. It copies missing entries itself, because a log whose writer has left gets no more probes.
 */
public final class PeerComparison {
    /** A committed entry that this replica lacked at reportNanos, and the promise of the peer that reported it. */
    private record Target(LogPosition position, Promise promise, long reportNanos) {}

    private record Writer(int partitionId, int voterMask) {}

    private static final class Lag {
        private final PairLog log;
        private Target oldest;
        private Target newest;

        /** Stays set until a target is reached within MAX_LAG_NANOS, so that a long catch-up is reported throughout. */
        private boolean overdue;

        Lag(PairLog log, Target target, boolean overdue) {
            this.log = log;
            this.overdue = overdue;
            oldest = target;
            newest = target;
        }
    }

    private static final class Peer {
        private final Member member;
        private final PeerLiveness outgoing;
        private final PeerLiveness incoming;
        private final PeerLogEnds ends;
        private long requestSentNanos = RunClock.NEVER;
        private long requestWriteNumber;
        private int slowResponseMillis;
        private boolean reachedByThirdReplica;
        private boolean respondedOnLink;
        /** Whether its last request came from a voter. A response of release 0.4.0 does not say so. */
        private boolean requestedAsVoter;
        /** Whether its last request arrived while its response was overdue, as with a hung or full disk. */
        private boolean requestedWhileStalled;
        /** When the peer counts as down, unless it responds first. */
        private long outageStartNanos = SILENT_OUTAGE_NANOS;

        /** When each writer was first reported as connected to this peer, but not to this replica. */
        private Map<Integer, Long> missingNanosByPartitionId = Map.of();

        Peer(Member member, RunClock clock, PeerLogEnds ends) {
            this.ends = ends;
            this.member = member;
            outgoing = new PeerLiveness(clock);
            incoming = new PeerLiveness(clock);
        }

        void recordLinkChange(long nowNanos) {
            if (respondedOnLink && outgoing.getSilenceNanos() < CONTACT_TIMEOUT_NANOS) {
                outageStartNanos = nowNanos + RESPONSE_TIMEOUT_NANOS;
            }
            respondedOnLink = false;
            requestedAsVoter = false;
            requestedWhileStalled = false;
            ends.clearEnds();
        }

        /** A process's last request may be read after its other connection has closed. */
        void recordRequestTime(long nowNanos) {
            if (nowNanos >= outageStartNanos || outageStartNanos - nowNanos > RESPONSE_TIMEOUT_NANOS) {
                outageStartNanos = nowNanos + SILENT_OUTAGE_NANOS;
            }
        }

        boolean isResponding() {
            return respondedOnLink && outgoing.getWaitNanos() < RESPONSE_TIMEOUT_NANOS;
        }

        boolean isStalled() {
            return requestedWhileStalled && !isSilent();
        }

        boolean isSilent() {
            return incoming.getSilenceNanos() >= CONTACT_TIMEOUT_NANOS;
        }
    }

    private static final long REQUEST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    /** A silent peer may still vote, and a restart mark would exclude it. One that has closed its connection has usually ended. */
    private static final long SILENT_OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** Until this long after the start, a peer with a hung disk may not count as stalled yet. */
    private static final long STALL_DETECTION_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long MAX_LAG_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long CONTACT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long MIN_SLOW_RESPONSE_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    private static final long SLOW_CONFIRMATION_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** No more logs are requested while this many lag. The peer keeps them marked for a later response. */
    private static final int MAX_LAG_COUNT = 4096;

    private final RunClock clock;
    private final DurableReplies replies;
    private final Member self;
    private final JournalStorage storage;
    private final ReplicaLinks links;
    private final CatchUp catchUp;
    private final DiskHistory history;
    private final RestartMark mark;
    private final BooleanSupplier isRecovered;
    private final List<Peer> peers;
    private final LoadedEntries loadedEntries;
    private final MessageBuffer message = new MessageBuffer();
    private final Map<Integer, Lag> lagsByPairId = new LinkedHashMap<>();
    private final Map<Connection, Writer> writersByConnection = new LinkedHashMap<>();
    private final Map<Connection, ChangedLogs> changedLogsByConnection = new LinkedHashMap<>();

    /** When at least one peer last did not find this replica slow. */
    private long fastNanos;

    public PeerComparison(
            RunClock clock,
            DurableReplies replies,
            Member self,
            List<Member> peerMembers,
            JournalStorage storage,
            ReplicaLinks links,
            CatchUp catchUp,
            DiskHistory history,
            RestartMark mark,
            BooleanSupplier isRecovered) {
        this.mark = mark;
        this.history = history;
        this.clock = clock;
        this.replies = replies;
        this.self = self;
        this.storage = storage;
        this.links = links;
        this.catchUp = catchUp;
        this.isRecovered = isRecovered;
        peers = peerMembers.stream()
                .map(member -> new Peer(member, clock, new PeerLogEnds(storage, catchUp)))
                .toList();
        loadedEntries = new LoadedEntries(storage.getState());
    }

    /** Returns why this replica could not stand in for a peer, or null. A stopped peer is no reason. */
    public @Nullable String getDegradedReason() {
        if (peers.stream().allMatch(Peer::isSilent)) {
            return "no peer reaches it at " + self.getInternalAddress();
        }
        for (int index = 0; index < peers.size(); index++) {
            if (mark.excludesMember(peers.get(index).member.index()) && !mark.isMarked()) {
                return "it does not commit with " + peers.get(index).member.getName() + " yet";
            }
            String sender = findDisconnectedSender(peers.get(index), peers.get(1 - index));
            if (sender != null) {
                return sender + " reaches " + peers.get(index).member.getName() + ", but not this replica at "
                        + self.getInternalAddress();
            }
        }
        long missingEntryCount = lagsByPairId.values().stream()
                .filter(lag -> lag.overdue)
                .mapToLong(lag -> Math.max(1, lag.newest.position().sequence() - lag.log.getCommittedSequence()))
                .sum();
        boolean outdated = isComparisonOutdated();
        if (missingEntryCount == 0 && outdated) {
            missingEntryCount = Math.max(
                    peers.get(0).ends.countMissingEntries(), peers.get(1).ends.countMissingEntries());
        }
        if (missingEntryCount > 0) {
            return "it is behind its peers: missingEntryCount=" + missingEntryCount;
        }
        if (hasElapsed(fastNanos, SLOW_CONFIRMATION_NANOS)) {
            return "it is slow: responseMillis=" + peers.get(0).slowResponseMillis;
        }
        return outdated ? "it has not compared its logs with a voting peer's" : null;
    }

    /** Returns whether this replica holds every entry that was committed before startNanos, provided that it is not degraded. */
    public boolean isCurrentAt(long startNanos) {
        return getCoveredNanos() >= startNanos
                && lagsByPairId.values().stream()
                        .allMatch(lag -> lag.oldest.reportNanos() > startNanos + MAX_LAG_NANOS);
    }

    public void onWriterHello(Connection connection, JournalWriterHelloDecoder hello) {
        writersByConnection.put(connection, new Writer(hello.partitionId(), hello.voterMask()));
    }

    public void onConnectionClosed(Connection connection) {
        writersByConnection.remove(connection);
        ChangedLogs changedLogs = changedLogsByConnection.remove(connection);
        if (changedLogs != null) {
            storage.getState().stopTracking(changedLogs);
        }
    }

    public void onLinkChange(int peerIndex) {
        peers.get(peerIndex).outgoing.cancelRequest();
        peers.get(peerIndex).recordLinkChange(clock.getNanos());
        sendRequest(peerIndex);
    }

    /** Returns why this voter and a peer that responds commit nothing, or null. */
    public @Nullable String getExclusionReason() {
        for (int index = 0; index < peers.size(); index++) {
            Peer peer = peers.get(index);
            Peer sponsor = peers.get(1 - index);
            if (mark.excludesMember(peer.member.index()) && peer.isResponding() && sponsor.isSilent()) {
                return "it commits with " + peer.member.getName() + " only once " + sponsor.member.getName()
                        + " has responded; if that replica cannot return, see `beacon journal declare-lost`";
            }
        }
        return null;
    }

    private void updateMark() {
        for (int index = 0; index < peers.size(); index++) {
            Peer peer = peers.get(index);
            boolean down = clock.getNanos() >= peer.outageStartNanos
                    || (mark.wasOmitted(index)
                            && !peer.outgoing.hasResponded()
                            && (!peer.incoming.hasResponded() || peer.isStalled()));
            int peerMask = 1 << (peer.member.index() % Catalog.JOURNAL_GROUP_SIZE);
            // A writer's voterMask shows a connection, and no durable write.
            if (down
                    && !peer.isStalled()
                    && writersByConnection.values().stream().anyMatch(writer -> (writer.voterMask() & peerMask) != 0)) {
                withdrawMark(index);
            } else if (down && peers.get(1 - index).isResponding()) {
                mark.createMark(1 - index);
            }
        }
    }

    private void withdrawMark(int excludedIndex) {
        boolean mayBeStalled = mark.wasOmitted(excludedIndex)
                && !peers.get(excludedIndex).outgoing.hasResponded()
                && clock.getNanos() < STALL_DETECTION_NANOS;
        if (!mayBeStalled && mark.tryWithdrawMark(excludedIndex)) {
            sendRequest(1 - excludedIndex);
        }
    }

    public void onTimer() {
        updateMark();
        if (isRecovered.getAsBoolean()) {
            loadedEntries.announceLogs();
        }
        long nowNanos = clock.getNanos();
        if (peers.stream().anyMatch(peer -> peer.slowResponseMillis == 0 || peer.isSilent())) {
            fastNanos = nowNanos;
        }
        lagsByPairId.values().removeIf(lag -> !isRecovered.getAsBoolean() || advanceLag(lag));
        peers.forEach(peer -> peer.ends.removeReachedEnds());
        if (!isRecovered.getAsBoolean()) {
            peers.forEach(peer -> peer.ends.clearEnds());
        } else if (hasElapsed(getCoveredNanos(), MAX_LAG_NANOS)) {
            // While the other voter lacks a peer's entries too, they are not committed.
            peers.forEach(peer -> peer.ends.copyTails(nowNanos - MAX_LAG_NANOS));
        }
        for (int index = 0; index < peers.size(); index++) {
            if (isComparisonOutdated() || hasElapsed(peers.get(index).requestSentNanos, REQUEST_INTERVAL_NANOS)) {
                sendRequest(index);
            }
        }
    }

    public void onRequest(Connection connection, JournalCompareDecoder request) {
        for (Peer peer : peers) {
            if (peer.member.index() == request.memberIndex()) {
                peer.incoming.recordResponse();
                // A higher writeNumber shows no write, because the withdrawal of a mark also raises it.
                peer.requestedWhileStalled = peer.outgoing.getWaitNanos() >= RESPONSE_TIMEOUT_NANOS;
                if (!peer.requestedWhileStalled) {
                    peer.recordRequestTime(clock.getNanos());
                    withdrawMark(peers.indexOf(peer));
                }
                mark.recordPeerWriteNumber(request.memberIndex(), request.writeNumber());
                peer.requestedAsVoter = request.writeNumber() > 0;
                peer.slowResponseMillis = request.slowResponseMillis();
                peer.reachedByThirdReplica = request.reachedByThirdReplica() == BooleanType.TRUE;
            }
        }
        ChangedLogs changedLogs = changedLogsByConnection.computeIfAbsent(
                connection, key -> storage.getState().startTracking());
        // A row's acceptedSequence counts as a vote.
        int maxLogCount = mark.excludesMember(request.memberIndex()) ? 0 : request.maxLogCount();
        List<PairLog> logs = changedLogs.removeLogs(maxLogCount);
        JournalComparisonEncoder response = message.beginMessage(new JournalComparisonEncoder())
                .complete(logs.size() < maxLogCount ? BooleanType.TRUE : BooleanType.FALSE)
                .voting(isRecovered.getAsBoolean() ? BooleanType.TRUE : BooleanType.FALSE);
        JournalComparisonEncoder.WritersEncoder writers = response.writersCount(writersByConnection.size());
        writersByConnection.values().forEach(writer -> writers.next().partitionId(writer.partitionId()));
        JournalComparisonEncoder.LogsEncoder rows = response.logsCount(logs.size());
        for (PairLog log : logs) {
            rows.next()
                    .pairId(log.getPairId())
                    .partitionId(log.getPromise().partitionId())
                    .promisedEpoch(log.getPromise().epoch())
                    .ownerId(log.getPromise().ownerId())
                    .committedSequence(log.getCommittedSequence())
                    .committedEpoch(log.getEpochHistory().getEpoch(log.getCommittedSequence()))
                    .lastSequence(log.getLastSequence())
                    .lastEpoch(log.getLastEpoch())
                    .acceptedSequence(
                            isRecovered.getAsBoolean()
                                            && log.getLastEpoch()
                                                    == log.getPromise().epoch()
                                    ? log.getLastSequence()
                                    : 0);
        }
        // The response time then includes the disk, as that of an append does.
        replies.sendWhenDurable(connection, message);
    }

    public void onResponse(int peerIndex, JournalComparisonDecoder response) {
        long nowNanos = clock.getNanos();
        Peer peer = peers.get(peerIndex);
        peer.outgoing.recordResponse();
        peer.respondedOnLink = true;
        peer.requestedWhileStalled = false;
        peer.outageStartNanos = nowNanos + SILENT_OUTAGE_NANOS;
        mark.onPeerResponse(peerIndex, peer.requestWriteNumber);
        withdrawMark(peerIndex);
        boolean complete = response.complete() == BooleanType.TRUE;
        boolean hasEnds = response.actingVersion() >= JournalComparisonDecoder.votingSinceVersion();
        boolean voting = hasEnds ? response.voting() == BooleanType.TRUE : peer.requestedAsVoter;
        boolean outdated = isComparisonOutdated();
        Map<Integer, Long> missingNanos = new TreeMap<>();
        for (JournalComparisonDecoder.WritersDecoder writer : response.writers()) {
            int partitionId = writer.partitionId();
            missingNanos.put(partitionId, peer.missingNanosByPartitionId.getOrDefault(partitionId, nowNanos));
        }
        writersByConnection.values().forEach(writer -> missingNanos.remove(writer.partitionId()));
        peer.missingNanosByPartitionId = missingNanos;
        JournalComparisonDecoder.LogsDecoder rows = response.logs();
        for (JournalComparisonDecoder.LogsDecoder row : rows) {
            LogPosition position = new LogPosition(row.committedSequence(), row.committedEpoch());
            Promise promise = new Promise(row.promisedEpoch(), row.ownerId(), row.partitionId());
            PairLog log = storage.getState().getLog(row.pairId());
            compareLog(log, new Target(position, promise, nowNanos), outdated);
            LogPosition acceptedEnd = new LogPosition(row.acceptedSequence(), promise.epoch());
            LogPosition knownEnd = acceptedEnd.sequence() > 0 ? acceptedEnd : position;
            LogPosition end = hasEnds ? new LogPosition(row.lastSequence(), row.lastEpoch()) : knownEnd;
            peer.ends.recordEnd(log, end, promise, peer.requestSentNanos);
            if (isRecovered.getAsBoolean()) {
                loadedEntries.commitSharedEntries(log, acceptedEnd);
            }
        }
        if (complete && voting) {
            peer.ends.recordCompleteResponse(peer.requestSentNanos);
        } else if (!complete && rows.count() > 0) {
            sendRequest(peerIndex);
        }
    }

    private void compareLog(PairLog log, Target target, boolean overdue) {
        if (!isReached(log, target)) {
            Lag lag = lagsByPairId.computeIfAbsent(log.getPairId(), pairId -> new Lag(log, target, overdue));
            // The other peer may have reported more, and does not repeat it.
            if (target.position().sequence() >= lag.newest.position().sequence()) {
                lag.newest = target;
            }
        } else if (log.getPromise().epoch() >= target.promise().epoch()) {
            log.advanceCommit(target.position().sequence());
        }
    }

    /** Returns whether the lag has ended. Until it is overdue, the writer's stream or probes are expected to end it. */
    private boolean advanceLag(Lag lag) {
        if (isReached(lag.log, lag.oldest)) {
            lag.overdue = hasElapsed(lag.oldest.reportNanos(), MAX_LAG_NANOS);
            lag.oldest = lag.newest;
            return isReached(lag.log, lag.newest);
        }
        lag.overdue |= hasElapsed(lag.oldest.reportNanos(), MAX_LAG_NANOS);
        if (lag.overdue) {
            // The peer's promise excludes every writer that could overwrite the committed entries.
            if (lag.oldest.promise().epoch() > lag.log.getPromise().epoch()) {
                storage.storePromise(lag.log, lag.oldest.promise());
                catchUp.cancelCopy(lag.log.getPairId());
            }
            if (!catchUp.isCopying(lag.log.getPairId())) {
                catchUp.copyLog(lag.log, lag.oldest.position(), () -> {});
            }
        }
        return false;
    }

    private static boolean isReached(PairLog log, Target target) {
        return log.holdsEntry(target.position().sequence(), target.position().epoch());
    }

    /** Returns the name of a node that reaches peer but not this replica, or null. */
    private @Nullable String findDisconnectedSender(Peer peer, Peer thirdReplica) {
        if (peer.reachedByThirdReplica && thirdReplica.isSilent()) {
            return thirdReplica.member.getName();
        }
        long silenceNanos = peer.outgoing.getSilenceNanos();
        return peer.missingNanosByPartitionId.entrySet().stream()
                .filter(entry -> silenceNanos < CONTACT_TIMEOUT_NANOS
                        && hasElapsed(entry.getValue(), CONTACT_TIMEOUT_NANOS + silenceNanos))
                .map(entry -> entry.getKey() >= 0 ? "partition-" + entry.getKey() : "a gateway or coordinator")
                .findFirst()
                .orElse(null);
    }

    private void sendRequest(int peerIndex) {
        Peer peer = peers.get(peerIndex);
        if (peer.outgoing.isWaiting() || !links.isConnected(peerIndex)) {
            return;
        }
        Peer thirdReplica = peers.get(1 - peerIndex);
        peer.outgoing.recordRequest();
        peer.requestSentNanos = clock.getNanos();
        peer.requestWriteNumber = mark.getWriteNumber();
        // Half of the timeout, so that a stopped replica is withdrawn here before the recipient misses it.
        boolean reached = thirdReplica.incoming.getSilenceNanos() < CONTACT_TIMEOUT_NANOS / 2;
        long slowNanos = peer.outgoing.isSlowerThan(thirdReplica.outgoing, MIN_SLOW_RESPONSE_NANOS)
                ? peer.outgoing.getResponseTimeNanos()
                : 0;
        int freeLagCount = MAX_LAG_COUNT - Math.max(lagsByPairId.size(), peer.ends.getTailCount());
        JournalCompareEncoder request = message.beginMessage(new JournalCompareEncoder())
                .memberIndex(self.index())
                .writeNumber(mark.getWriteNumber())
                .slowResponseMillis((int) TimeUnit.NANOSECONDS.toMillis(slowNanos))
                .maxLogCount(isRecovered.getAsBoolean() ? Math.max(0, freeLagCount) : 0)
                .reachedByThirdReplica(reached ? BooleanType.TRUE : BooleanType.FALSE);
        history.getDurableGenerations().encodeTo(request::putDiskGenerations);
        links.sendMessage(peerIndex, message);
    }

    private boolean isComparisonOutdated() {
        return hasElapsed(getCoveredNanos(), CONTACT_TIMEOUT_NANOS);
    }

    private long getCoveredNanos() {
        return Math.max(peers.get(0).ends.getCoveredNanos(), peers.get(1).ends.getCoveredNanos());
    }

    private boolean hasElapsed(long startNanos, long durationNanos) {
        return clock.getNanos() - startNanos >= durationNanos;
    }
}
