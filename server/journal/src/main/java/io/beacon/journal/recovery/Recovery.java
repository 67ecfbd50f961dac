package io.beacon.journal.recovery;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.journal.LogPosition;
import io.beacon.journal.ReplicaLinks;
import io.beacon.journal.client.PeerRelay;
import io.beacon.journal.recovery.LostReplicaDeclaration.Result;
import io.beacon.journal.replica.DurableReplies;
import io.beacon.journal.replica.GroupMembers;
import io.beacon.journal.replica.PeerRoutes;
import io.beacon.journal.storage.JournalStorage;
import io.beacon.journal.storage.PairLog;
import io.beacon.journal.storage.Promise;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.JournalRecoverDecoder;
import io.beacon.protocol.codec.JournalRecoverEncoder;
import io.beacon.protocol.codec.JournalRecoveryStateDecoder;
import io.beacon.runtime.Connection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns a started replica, whose disk may be old, from a learner into a voter. It also answers the peers' recoveries,
 * in every phase, so that three restarted replicas recover together. The logs are compared one page at a time.
 */
public final class Recovery {
    private enum Phase {
        /** Learns the highest incarnation number that the peers know for this replica, and what both have archived. */
        QUERYING,
        /** Waits until the storage can skip the entries that both peers have archived. */
        AWAITING_STORAGE,
        /** Waits until that is durable. */
        SKIPPING,
        /** No peer knows one, so this replica has never voted. It records that its empty disk has lost nothing. */
        INITIALIZING,
        /** Registers a higher incarnation number, and adopts the highest promise and log of all three replicas. */
        REGISTERING,
        /** Waits until what was adopted is durable. */
        SYNCING,
        RECOVERED,
        /** Another process has a higher incarnation number. Waits until the queued replies have left with the old one. */
        SUPERSEDED
    }

    private static final class Peer {
        private final Member member;
        private boolean lost;
        /** Whether the replica recovers without this peer, because of its restart mark. */
        private boolean omitted;

        private boolean requestOutstanding;

        /** Repetitions keep it, and only the first answer counts, so a relay can neither replay nor reorder answers. */
        private long requestId;

        /** The newest answer in the current phase. */
        private @Nullable RecoveryPage answer;

        Peer(Member member) {
            this.member = member;
        }

        boolean isAwaited() {
            return answer == null && !lost && !omitted;
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    private static final int SKIP_RETRY_TICKS = 20;

    /** A running peer answers within this many ticks of the sponsor, and is then not omitted. */
    private static final int OMISSION_DELAY_TICKS = 2;

    private final GroupMembers group;
    private final Member self;
    private final int replicaIndex;
    private final JournalStorage storage;
    private final DurableReplies replies;
    private final ReplicaLinks links;
    private final PeerRoutes routes;
    private final CatchUp catchUp;
    private final DiskHistory history;
    private final KnownCommits commits;
    private final DeclarationCheck declarationCheck;
    private final List<Peer> peers;
    private final MessageBuffer message = new MessageBuffer();
    private final RestartMark mark;
    /** Null once it is used or void. */
    private RestartMark.@Nullable Proof proof;
    /** The loaded vector, with the incarnation that this process has registered. Any other incarnation voids the proof. */
    private long provenVector;

    private int sponsoredTickCount;
    private Phase phase = Phase.QUERYING;
    private long incarnation;

    /** Whether the peers have answered, but their state does not permit a vote. */
    private boolean blocked;

    /** Whether a peer's archive was not intact in the QUERYING phase, which is repeated once both are. */
    private boolean skipPrevented;

    /** Whether an operator has accepted a loss, for which the disk generations are not raised yet. */
    private boolean lossAccepted;

    private long tickCount;

    private final int pageLogCount;
    private final Set<Integer> copyingPairIds = new LinkedHashSet<>();
    private SkippedHistory skippedHistory = new SkippedHistory();

    // The logs of the current page.
    private int firstPairId = Integer.MIN_VALUE;
    private int lastPairId;

    public Recovery(
            GroupMembers group,
            JournalStorage storage,
            DurableReplies replies,
            ReplicaLinks links,
            PeerRoutes routes,
            CatchUp catchUp,
            DiskHistory history,
            KnownCommits commits,
            RestartMark mark,
            int pageLogCount) {
        this.mark = mark;
        proof = mark.getProof();
        provenVector = storage.getState().getIncarnationVector();
        this.commits = commits;
        declarationCheck = new DeclarationCheck(commits, storage.getState());
        this.history = history;
        this.pageLogCount = pageLogCount;
        this.group = group;
        self = group.self();
        this.storage = storage;
        this.replies = replies;
        this.links = links;
        this.routes = routes;
        this.catchUp = catchUp;
        replicaIndex = self.index() % Catalog.JOURNAL_GROUP_SIZE;
        peers = group.listPeers().stream().map(Peer::new).toList();
    }

    public boolean isRecovered() {
        return phase == Phase.RECOVERED;
    }

    public @Nullable String getNotReadyReason() {
        if (isRecovered()) {
            return null;
        }
        Peer incompletePeer = findSecondIncompleteReplica();
        if (incompletePeer != null) {
            return "learner: the disks of " + self.getName() + " and " + incompletePeer.member.getName()
                    + " were both empty or damaged, so committed entries may be lost; restore one of them, or see"
                    + " `beacon journal declare-lost --accept-data-loss`";
        }
        if (needsSkippedHistory()) {
            return "learner: copying old entries, because a peer's archive is not intact either";
        }
        List<String> awaitedNames = peers.stream()
                .filter(Peer::isAwaited)
                .map(peer -> peer.member.getName())
                .toList();
        return awaitedNames.isEmpty()
                ? "learner: copying " + copyingPairIds.size() + " logs from the peers"
                : "learner: waiting for " + String.join(" and ", awaitedNames)
                        + "; if a replica cannot return, see `beacon journal declare-lost`";
    }

    /** Stops waiting for a peer in this recovery, unless that would lose entries. Calls onResult once, possibly later. */
    public void declareLost(int memberIndex, boolean acceptDataLoss, Consumer<Result> onResult) {
        int peerIndex = peers.stream().map(peer -> peer.member.index()).toList().indexOf(memberIndex);
        if (peerIndex < 0) {
            onResult.accept(new Result(false, "memberIndex=" + memberIndex + " is not a peer of " + self.getName()));
        } else if (isRecovered()) {
            onResult.accept(new Result(
                    true,
                    mark.releaseSponsor(peerIndex) ? "commits with its other peer" : "already votes; nothing changed"));
        } else if (peers.get(1 - peerIndex).lost) {
            onResult.accept(new Result(false, peers.get(1 - peerIndex).member.getName() + " is already declared lost"));
        } else if ((storage.isIncomplete() || storage.isRestored()) && !acceptDataLoss) {
            onResult.accept(new Result(
                    false,
                    "the disk of " + self.getName()
                            + (storage.isIncomplete() ? " was empty or damaged" : " was restored from a backup")
                            + ", so committed entries may exist only on "
                            + peers.get(peerIndex).member.getName()));
        } else {
            declarationCheck.startCheck(acceptDataLoss, onResult);
            recoverWithout(peers.get(peerIndex), acceptDataLoss);
        }
    }

    private void recoverWithout(Peer peer, boolean acceptDataLoss) {
        LOG.warn("{} recovers without {}, which was declared lost", self.getName(), peer.member.getName());
        proof = null;
        peer.lost = true;
        peer.answer = null;
        lossAccepted |= acceptDataLoss;
        if (lossAccepted && phase == Phase.REGISTERING) {
            cancelCopies();
            registerIncarnation();
        } else {
            advancePhase();
        }
    }

    /** Applies `accept-loss` to a voter. A peer that was declared lost and has not returned may hold the lost entries. */
    public void onLossAccepted(long generation) {
        if (isRecovered() && history.isOlderThan(generation)) {
            history.raiseGenerations(generation, listLostPeers());
        }
    }

    public void onPeerResponse(int peerIndex) {
        peers.get(peerIndex).lost &= !isRecovered();
    }

    /**
     * Returns whether incarnationVector may be merged. A voter must never reply with the incarnation number of another process,
     * such as its replacement, so it becomes a learner first.
     */
    public boolean admitVector(long incarnationVector) {
        if (isRecovered() && isSuperseded(incarnationVector)) {
            phase = Phase.SUPERSEDED;
            mark.onVotingStopped();
            catchUp.cancelCopies();
            replies.runWhenDurable(this::restartRecovery);
        }
        return phase != Phase.SUPERSEDED;
    }

    public void onLinkChange(int peerIndex) {
        peers.get(peerIndex).requestOutstanding = false;
        sendRequests();
    }

    public void onTimer() {
        tickCount++;
        declarationCheck.onTimer();
        if (isRecovered()) {
            commits.recordNewestCommit(storage.getState());
        }
        if (phase == Phase.AWAITING_STORAGE) {
            skipHistory();
        }
        omitSilentPeer();
        for (int peerIndex = 0; peerIndex < peers.size() && isCollecting(); peerIndex++) {
            if (peers.get(peerIndex).requestOutstanding && !links.isConnected(peerIndex)) {
                sendRequest(peerIndex, true);
            }
        }
        sendRequests();
    }

    /** Answers a peer's request, whose vector and generations the caller has merged. */
    public void answerPeer(Connection connection, JournalRecoverDecoder request, boolean archiveIntact) {
        long learnerWriteNumber = mark.getPeerWriteNumber(PeerRelay.getOriginIndex(request.requestId()));
        RecoveryPage.encodePage(
                message, request, storage, isRecovered(), learnerWriteNumber, archiveIntact, pageLogCount);
        replies.sendWhenDurable(connection, message);
    }

    /** Returns the index of the peer whose outstanding request has requestId, or -1. */
    public int findRequestedPeer(long requestId) {
        for (int peerIndex = 0; peerIndex < peers.size(); peerIndex++) {
            if (peers.get(peerIndex).requestOutstanding && peers.get(peerIndex).requestId == requestId) {
                return peerIndex;
            }
        }
        return -1;
    }

    /** Receives a peer's answer, whose vector and generations the caller has merged. */
    public void onAnswer(int peerIndex, JournalRecoveryStateDecoder answer) {
        Peer peer = peers.get(peerIndex);
        peer.requestOutstanding = false;
        // The answer counts only if the peer had registered the new incarnation when it took its state.
        if (isCollecting()
                && !peer.omitted
                && answer.firstPairId() == firstPairId
                && IncarnationVectors.getIncarnation(answer.requestVector(), replicaIndex) >= incarnation) {
            peer.answer = RecoveryPage.decodePage(answer);
            if (!peer.answer.incomplete()) {
                history.setConfirmed(true);
            }
            advancePhase();
        }
    }

    private void omitSilentPeer() {
        if (proof == null || !isCollecting() || !isProofConfirmed()) {
            return;
        }
        Peer peer = peers.get(1 - proof.sponsorIndex());
        if (peer.isAwaited() && ++sponsoredTickCount >= OMISSION_DELAY_TICKS) {
            LOG.info(
                    "{} recovers without {}, because its restart mark matches its disk",
                    self.getName(),
                    peer.member.getName());
            peer.omitted = true;
            advancePhase();
        }
    }

    /** Only a voter is sure to know this replica's last incarnation. */
    private boolean isProofConfirmed() {
        if (proof == null) {
            return false;
        }
        RecoveryPage answer = peers.get(proof.sponsorIndex()).answer;
        return answer != null
                && answer.voting()
                && answer.learnerWriteNumber() <= proof.writeNumber()
                && storage.getState().getIncarnationVector() == provenVector;
    }

    private boolean hasOmittedPeer() {
        return peers.stream().anyMatch(peer -> peer.omitted);
    }

    private void recoverFromBothPeers() {
        LOG.warn("the restart mark of {} is void, so it waits for both peers", self.getName());
        proof = null;
        peers.forEach(peer -> peer.omitted = false);
        cancelCopies();
        phase = Phase.QUERYING;
        requestPage(Integer.MIN_VALUE);
    }

    private boolean isSuperseded(long incarnationVector) {
        return IncarnationVectors.getIncarnation(incarnationVector, replicaIndex) > incarnation;
    }

    private void restartRecovery() {
        LOG.warn("another process of {} has a higher number than incarnation={}", self.getName(), incarnation);
        phase = Phase.QUERYING;
        history.setConfirmed(false);
        proof = null;
        peers.forEach(peer -> peer.omitted = false);
        lossAccepted = false;
        peers.forEach(peer -> peer.lost = false);
        requestPage(Integer.MIN_VALUE);
    }

    private List<Member> listLostPeers() {
        return peers.stream().filter(peer -> peer.lost).map(peer -> peer.member).toList();
    }

    private void cancelCopies() {
        copyingPairIds.forEach(catchUp::cancelCopy);
        copyingPairIds.clear();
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
            if (peer.answer == null || peer.lost) {
                return null;
            }
            incompletePeer = peer.answer.incomplete() ? peer : incompletePeer;
        }
        return incompletePeer;
    }

    /** A replica votes without old entries only if both peers hold them. */
    private boolean needsSkippedHistory() {
        return phase == Phase.REGISTERING
                && !storage.getArchiveRange().gaps().isEmpty()
                && listAnswers().stream().anyMatch(answer -> !answer.archiveIntact());
    }

    private List<RecoveryPage> listAnswers() {
        return peers.stream().map(peer -> peer.answer).filter(Objects::nonNull).toList();
    }

    /** Asks again if a peer has truncated the log that was chosen from its answer, or may have caught up since. */
    private void sendRequests() {
        for (int peerIndex = 0; peerIndex < peers.size() && isCollecting(); peerIndex++) {
            Peer peer = peers.get(peerIndex);
            if (!peer.requestOutstanding
                    && (peer.answer == null
                            || catchUp.hasUnavailableTarget()
                            || blocked
                            || (skipPrevented && tickCount % SKIP_RETRY_TICKS == 0))) {
                peer.requestOutstanding = true;
                peer.requestId = routes.createRequestId(peerIndex);
                sendRequest(peerIndex, false);
            }
        }
    }

    private void sendRequest(int peerIndex, boolean repeated) {
        long requestId = peers.get(peerIndex).requestId;
        long vector = storage.getState().getIncarnationVector();
        DiskGenerations generations = history.getGenerations();
        replies.runWhenDurable(() -> {
            boolean relayed = !links.isConnected(peerIndex);
            Connection connection =
                    relayed ? routes.selectRecoveryRelay(peerIndex, repeated) : links.getConnection(peerIndex);
            if (connection != null) {
                JournalRecoverEncoder request = message.beginMessage(new JournalRecoverEncoder())
                        .incarnationVector(vector)
                        .configurationId(group.computeConfigurationId())
                        .firstPairId(firstPairId)
                        .requestId(requestId)
                        .relayed(relayed ? BooleanType.TRUE : BooleanType.FALSE);
                generations.encodeTo(request::putDiskGenerations);
                connection.send(message.getBuffer(), message.getLength());
            }
        });
    }

    private void advancePhase() {
        for (Peer peer : peers) {
            // The peer has to store a raised generation, and to check its own disk against it.
            if (peer.answer != null && !peer.answer.generations().equals(history.getGenerations())) {
                peer.answer = null;
            }
        }
        if (peers.stream().anyMatch(Peer::isAwaited) || !isCollecting()) {
            return;
        }
        if (hasOmittedPeer() && !isProofConfirmed()) {
            recoverFromBothPeers();
            return;
        }
        history.setConfirmed(true);
        blocked = findSecondIncompleteReplica() != null || needsSkippedHistory();
        if (blocked) {
            return;
        }
        List<RecoveryPage> answers = listAnswers();
        lastPairId = answers.stream().mapToInt(RecoveryPage::lastPairId).min().orElseThrow();
        boolean archivesIntact = answers.stream().allMatch(RecoveryPage::archiveIntact);
        if (phase == Phase.REGISTERING && skipPrevented && archivesIntact && !copyingPairIds.isEmpty()) {
            cancelCopies();
            skipPrevented = false;
            phase = Phase.QUERYING;
            requestPage(Integer.MIN_VALUE);
            return;
        }
        if (phase == Phase.REGISTERING) {
            adoptAnswers(answers);
            return;
        }
        skipPrevented |= !archivesIntact;
        skippedHistory.addPages(answers, storage.getState());
        if (lastPairId < Integer.MAX_VALUE) {
            requestPage(lastPairId + 1);
        } else {
            skipHistory();
        }
    }

    private void requestPage(int pairId) {
        firstPairId = pairId;
        peers.forEach(peer -> peer.answer = null);
        sendRequests();
    }

    private void skipHistory() {
        phase = Phase.SKIPPING;
        if (!storage.trySkipHistory(skippedHistory, this::onHistorySkipped)) {
            phase = Phase.AWAITING_STORAGE;
        }
    }

    private void onHistorySkipped() {
        skippedHistory = new SkippedHistory();
        if (IncarnationVectors.getIncarnation(storage.getState().getIncarnationVector(), replicaIndex) == 0) {
            phase = Phase.INITIALIZING;
            storage.markComplete(this::registerIncarnation);
        } else {
            registerIncarnation();
        }
    }

    private void registerIncarnation() {
        if (lossAccepted || storage.isRestored()) {
            history.raiseGenerations(
                    lossAccepted ? history.createGeneration() : history.selectRestoreGeneration(), listLostPeers());
            lossAccepted = false;
        }
        long vector = IncarnationVectors.incrementIncarnation(storage.getState().getIncarnationVector(), replicaIndex);
        if (storage.getState().getIncarnationVector() == provenVector) {
            provenVector = vector;
        }
        storage.mergeVector(vector);
        incarnation = IncarnationVectors.getIncarnation(vector, replicaIndex);
        phase = Phase.REGISTERING;
        requestPage(Integer.MIN_VALUE);
    }

    private void adoptAnswers(List<RecoveryPage> answers) {
        Map<Integer, LogPosition> bestEnds = new LinkedHashMap<>();
        for (RecoveryPage answer : answers) {
            answer.logs().headMap(lastPairId, true).forEach((pairId, summary) -> {
                PairLog log = storage.getState().getLog(pairId);
                Promise merged = log.getPromise().mergePromise(summary.promise());
                if (!merged.equals(log.getPromise())) {
                    storage.storePromise(log, merged);
                }
                if (summary.end().isAfter(bestEnds.getOrDefault(pairId, log.getEnd()))) {
                    bestEnds.put(pairId, summary.end());
                }
            });
        }
        copyingPairIds.removeAll(bestEnds.keySet());
        cancelCopies();
        copyingPairIds.addAll(bestEnds.keySet());
        bestEnds.forEach((pairId, end) -> catchUp.copyLog(storage.getState().getLog(pairId), end, () -> {
            copyingPairIds.remove(pairId);
            finishIfCopied();
        }));
        finishIfCopied();
    }

    private void finishIfCopied() {
        if (!copyingPairIds.isEmpty() || blocked) {
            return;
        }
        if (lastPairId < Integer.MAX_VALUE) {
            requestPage(lastPairId + 1);
        } else if (hasOmittedPeer() && commits.findMissingEntry(storage.getState()) != null) {
            recoverFromBothPeers();
        } else if (!declarationCheck.finishCheck(listLostPeers())) {
            peers.forEach(peer -> peer.lost = false);
            requestPage(Integer.MIN_VALUE);
        } else {
            commits.onLogsAdopted(storage.getState());
            phase = Phase.SYNCING;
            replies.runWhenDurable(() -> storage.markComplete(() -> {
                if (isSuperseded(storage.getState().getIncarnationVector())) {
                    restartRecovery();
                    return;
                }
                phase = Phase.RECOVERED;
                mark.onVotingStarted(incarnation, hasOmittedPeer());
                routes.clearRecoveryRelays();
                LOG.info("{} votes from now on: incarnation={}", self.getName(), incarnation);
            }));
        }
    }
}
