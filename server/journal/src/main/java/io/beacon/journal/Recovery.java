package io.beacon.journal;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.JournalRecoverEncoder;
import io.beacon.protocol.codec.JournalRecoveryStateDecoder;
import io.beacon.protocol.codec.JournalRecoveryStateEncoder;
import io.beacon.runtime.Connection;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns a started replica, whose disk may be old, from a learner into a voter. It also answers the peers' recoveries,
 * in every phase, so that three restarted replicas recover together.
 */
final class Recovery {
    private enum Phase {
        /** Learns the highest incarnation number that the peers know for this replica. */
        QUERYING,
        /** No peer knows one, so this replica has never voted. It records that its empty disk has lost nothing. */
        INITIALIZING,
        /** Registers a higher incarnation number, and adopts the highest promise and log of all three replicas. */
        REGISTERING,
        /** Waits until what was adopted is durable. */
        SYNCING,
        RECOVERED
    }

    private record PairSummary(int pairId, Promise promise, LogPosition end) {}

    private static final class Peer {
        private final Member member;
        private boolean lost;
        private boolean requestOutstanding;
        /** Whether the peer's disk was empty or damaged, according to its newest answer. */
        private boolean incomplete;
        /** The newest answer in the current phase. */
        private @Nullable List<PairSummary> answer;

        Peer(Member member) {
            this.member = member;
        }

        boolean isAwaited() {
            return answer == null && !lost;
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    private final Member self;
    private final int replicaIndex;
    private final JournalStorage storage;
    private final DurableReplies replies;
    private final ReplicaLinks links;
    private final CatchUp catchUp;
    private final List<Peer> peers;
    private final MessageBuffer message = new MessageBuffer();
    private Phase phase = Phase.QUERYING;
    private long incarnation;
    private int copyingPairCount;

    Recovery(
            Member self,
            List<Member> peerMembers,
            JournalStorage storage,
            DurableReplies replies,
            ReplicaLinks links,
            CatchUp catchUp) {
        this.self = self;
        this.storage = storage;
        this.replies = replies;
        this.links = links;
        this.catchUp = catchUp;
        replicaIndex = self.index() % Catalog.JOURNAL_GROUP_SIZE;
        peers = peerMembers.stream().map(Peer::new).toList();
    }

    boolean isRecovered() {
        return phase == Phase.RECOVERED;
    }

    @Nullable
    String getNotReadyReason() {
        if (isRecovered()) {
            return null;
        }
        Peer incompletePeer = findSecondIncompleteReplica();
        if (incompletePeer != null) {
            return "learner: the disks of " + self.getName() + " and " + incompletePeer.member.getName()
                    + " were both empty or damaged, so committed entries may be lost; restore one of them, or see"
                    + " `beacon journal declare-lost --accept-data-loss`";
        }
        List<String> awaitedNames = peers.stream()
                .filter(Peer::isAwaited)
                .map(peer -> peer.member.getName())
                .toList();
        return awaitedNames.isEmpty()
                ? "learner: copying " + copyingPairCount + " logs from the peers"
                : "learner: waiting for " + String.join(" and ", awaitedNames)
                        + "; if a replica cannot return, see `beacon journal declare-lost`";
    }

    /** Stops waiting for a peer in this recovery. Returns null, or the reason for the refusal. */
    @Nullable
    String declareLost(int memberIndex, boolean acceptDataLoss) {
        int peerIndex = peers.stream().map(peer -> peer.member.index()).toList().indexOf(memberIndex);
        if (peerIndex < 0) {
            return "memberIndex=" + memberIndex + " is not a peer of " + self.getName();
        }
        if (isRecovered()) {
            return null;
        }
        Peer peer = peers.get(peerIndex);
        if (peers.get(1 - peerIndex).lost) {
            return peers.get(1 - peerIndex).member.getName() + " is already declared lost";
        }
        if (storage.isIncomplete() && !acceptDataLoss) {
            return "the disk of " + self.getName() + " was empty or damaged, so committed entries may exist only on "
                    + peer.member.getName();
        }
        LOG.warn("{} recovers without {}, which was declared lost", self.getName(), peer.member.getName());
        peer.lost = true;
        peer.answer = null;
        advancePhase();
        return null;
    }

    void onLinkChange(int peerIndex) {
        peers.get(peerIndex).requestOutstanding = false;
        sendRequests();
    }

    void onTimer() {
        sendRequests();
    }

    /** Answers a peer's request, whose vector the caller has merged. */
    void answerPeer(Connection connection, long requestVector) {
        long vector = storage.getState().getIncarnationVector();
        List<PairLog> logs = storage.getState().getLogs();
        MessageBuffer answer = new MessageBuffer();
        JournalRecoveryStateEncoder.PairsEncoder pairs = answer.beginMessage(new JournalRecoveryStateEncoder())
                .requestVector(requestVector)
                .incarnationVector(vector)
                .incomplete(storage.isIncomplete() ? BooleanType.TRUE : BooleanType.FALSE)
                .pairsCount(logs.size());
        for (PairLog log : logs) {
            pairs.next()
                    .pairId(log.getPairId())
                    .partitionId(log.getPromise().partitionId())
                    .promisedEpoch(log.getPromise().epoch())
                    .ownerId(log.getPromise().ownerId())
                    .lastSequence(log.getLastSequence())
                    .lastEpoch(log.getLastEpoch());
        }
        replies.runWhenDurable(() -> connection.send(answer.getBuffer(), answer.getLength()));
    }

    /** Receives a peer's answer, whose vector the caller has merged. */
    void onAnswer(int peerIndex, JournalRecoveryStateDecoder answer) {
        Peer peer = peers.get(peerIndex);
        peer.requestOutstanding = false;
        // The answer counts only if the peer had registered the new incarnation when it took its state.
        if (isCollecting() && IncarnationVectors.getIncarnation(answer.requestVector(), replicaIndex) >= incarnation) {
            peer.incomplete = answer.incomplete() == BooleanType.TRUE;
            List<PairSummary> summaries = new ArrayList<>();
            for (JournalRecoveryStateDecoder.PairsDecoder pair : answer.pairs()) {
                summaries.add(new PairSummary(
                        pair.pairId(),
                        new Promise(pair.promisedEpoch(), pair.ownerId(), pair.partitionId()),
                        new LogPosition(pair.lastSequence(), pair.lastEpoch())));
            }
            peer.answer = summaries;
            advancePhase();
        }
    }

    private boolean isCollecting() {
        return phase == Phase.QUERYING || phase == Phase.REGISTERING;
    }

    /**
     * Returns a peer that has lost data as this replica has, or null. An entry may have been committed on just those
     * two. Declaring a peer lost accepts that risk.
     */
    private @Nullable Peer findSecondIncompleteReplica() {
        if (phase != Phase.REGISTERING || !storage.isIncomplete()) {
            return null;
        }
        Peer incompletePeer = null;

        for (Peer peer : peers) {
            if (peer.answer == null) {
                return null;
            }
            incompletePeer = peer.incomplete ? peer : incompletePeer;
        }
        return incompletePeer;
    }

    /** Asks again if a peer has truncated the log that was chosen from its answer, or may have caught up since. */
    private void sendRequests() {
        for (int index = 0; index < peers.size() && isCollecting(); index++) {
            int peerIndex = index;
            Peer peer = peers.get(peerIndex);
            if (!peer.requestOutstanding
                    && links.isConnected(peerIndex)
                    && (peer.answer == null
                            || catchUp.hasUnavailableTarget()
                            || findSecondIncompleteReplica() != null)) {
                peer.requestOutstanding = true;
                long vector = storage.getState().getIncarnationVector();
                replies.runWhenDurable(() -> {
                    message.beginMessage(new JournalRecoverEncoder()).incarnationVector(vector);
                    links.sendMessage(peerIndex, message);
                });
            }
        }
    }

    private void advancePhase() {
        if (peers.stream().anyMatch(Peer::isAwaited)) {
            return;
        }
        if (phase == Phase.QUERYING
                && IncarnationVectors.getIncarnation(storage.getState().getIncarnationVector(), replicaIndex) == 0) {
            phase = Phase.INITIALIZING;
            storage.markComplete(this::registerIncarnation);
        } else if (phase == Phase.QUERYING) {
            registerIncarnation();
        } else if (phase == Phase.REGISTERING && findSecondIncompleteReplica() == null) {
            adoptAnswers();
        }
    }

    private void registerIncarnation() {
        long vector = IncarnationVectors.incrementIncarnation(storage.getState().getIncarnationVector(), replicaIndex);
        storage.mergeVector(vector);
        incarnation = IncarnationVectors.getIncarnation(vector, replicaIndex);
        phase = Phase.REGISTERING;
        peers.forEach(peer -> peer.answer = null);
        sendRequests();
    }

    private void adoptAnswers() {
        Map<Integer, LogPosition> bestEnds = new LinkedHashMap<>();
        for (Peer peer : peers) {
            for (PairSummary summary : peer.answer == null ? List.<PairSummary>of() : peer.answer) {
                PairLog log = storage.getState().getLog(summary.pairId());
                Promise merged = log.getPromise().mergePromise(summary.promise());
                if (!merged.equals(log.getPromise())) {
                    storage.storePromise(log, merged);
                }
                if (summary.end().isAfter(bestEnds.getOrDefault(summary.pairId(), log.getEnd()))) {
                    bestEnds.put(summary.pairId(), summary.end());
                }
            }
        }
        for (PairLog log : storage.getState().getLogs()) {
            LogPosition bestEnd = bestEnds.get(log.getPairId());
            if (bestEnd == null) {
                catchUp.cancelCopy(log.getPairId());
            } else {
                catchUp.copyLog(log, bestEnd, this::onLogCopied);
            }
        }
        copyingPairCount = bestEnds.size();
        finishIfCopied();
    }

    private void onLogCopied() {
        copyingPairCount--;
        finishIfCopied();
    }

    private void finishIfCopied() {
        if (copyingPairCount == 0) {
            phase = Phase.SYNCING;
            replies.runWhenDurable(() -> storage.markComplete(() -> {
                phase = Phase.RECOVERED;
                LOG.info("{} votes from now on: incarnation={}", self.getName(), incarnation);
            }));
        }
    }
}
