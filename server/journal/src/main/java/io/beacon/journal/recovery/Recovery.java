package io.beacon.journal.recovery;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.journal.ReplicaLinks;
import io.beacon.journal.client.JournalClient;
import io.beacon.journal.client.PeerRelay;
import io.beacon.journal.recovery.LostReplicaDeclaration.Result;
import io.beacon.journal.recovery.RecoveryPeers.Peer;
import io.beacon.journal.replica.DurableReplies;
import io.beacon.journal.replica.GroupMembers;
import io.beacon.journal.replica.PeerRoutes;
import io.beacon.journal.storage.JournalStorage;
import io.beacon.journal.storage.PairLog;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.JournalRecoverDecoder;
import io.beacon.protocol.codec.JournalRecoveryStateDecoder;
import io.beacon.runtime.Connection;
import java.util.HashSet;
import java.util.List;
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
        /** Looks up the witnesses' entries, and waits until what was adopted is durable. */
        SYNCING,
        RECOVERED,
        /** Another process has a higher incarnation number. Waits until the queued replies have left with the old one. */
        SUPERSEDED
    }

    private record AnswerRoute(Connection connection, int originIndex) {}

    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    private static final int SKIP_RETRY_TICKS = 20;

    private static final int COMPARISON_INTERVAL_TICKS = 20;

    /** A running peer answers within this many ticks of the sponsor, and is then not omitted. */
    private static final int OMISSION_DELAY_TICKS = 2;

    private final Member self;
    private final int replicaIndex;
    private final JournalStorage storage;
    private final DurableReplies replies;
    private final PeerRoutes routes;
    private final CatchUp catchUp;
    private final DiskHistory history;
    private final KnownCommits commits;
    private final LossCheck lossCheck;
    private final DeclarationCheck declarationCheck;
    private final RecoveryPeers peers;
    private final MessageBuffer message = new MessageBuffer();
    private final RestartMark mark;
    private final ProofCheck proof;
    private final LogAdoption adoption;
    private final Set<AnswerRoute> waitingRelayedAnswers = new HashSet<>();
    private int sponsoredTickCount;
    private Phase phase = Phase.QUERYING;
    private long incarnation;

    /** Whether the peers have answered, but their state does not permit a vote. */
    private boolean blocked;

    /** Whether a peer's archive was not intact in the QUERYING phase, which is repeated once both are. */
    private boolean skipPrevented;

    /** Whether an operator has accepted a loss, for which the disk generations are not raised yet. */
    private boolean lossAccepted;

    private boolean comparingLog;
    private long tickCount;

    private final int pageLogCount;
    private SkippedHistory skippedHistory = new SkippedHistory();

    /** The last log of the current page. */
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
            LossCheck lossCheck,
            RestartMark mark,
            int pageLogCount) {
        this.mark = mark;
        proof = new ProofCheck(mark.getProof(), storage.getState());
        adoption = new LogAdoption(storage, catchUp);
        this.commits = commits;
        declarationCheck = new DeclarationCheck(commits, storage, mark);
        this.lossCheck = lossCheck;
        this.history = history;
        this.pageLogCount = pageLogCount;
        self = group.self();
        this.storage = storage;
        this.replies = replies;
        this.routes = routes;
        this.catchUp = catchUp;
        replicaIndex = self.index() % Catalog.JOURNAL_GROUP_SIZE;
        peers = new RecoveryPeers(group, storage.getState(), replies, links, routes, history);
    }

    /** Returns whether this replica votes for every log. */
    public boolean isRecovered() {
        return isComplete() && !lossCheck.hasLostEntries();
    }

    /** Returns whether this replica has recovered, and its group lacks a witnessed entry whose loss is not accepted. */
    public boolean isStopped() {
        return isComplete() && lossCheck.hasLostEntries();
    }

    /** A stopped replica still votes for the catalog's log, because only a leader can accept the loss. */
    public boolean isVoting(int logId) {
        return logId == JournalClient.CATALOG_LOG_ID ? isComplete() : isRecovered();
    }

    private boolean isComplete() {
        return phase == Phase.RECOVERED;
    }

    public @Nullable String getNotReadyReason() {
        if (isComplete()) {
            return lossCheck.getLossReason();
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
        List<String> awaitedNames = peers.listAwaitedNames();
        if (!awaitedNames.isEmpty() && proof.isConfirmed(peers)) {
            return "learner: its sponsor has confirmed its restart mark";
        }
        return awaitedNames.isEmpty()
                ? "learner: copying " + adoption.getCopyCount() + " logs from the peers"
                : "learner: waiting for " + String.join(" and ", awaitedNames)
                        + "; if a replica cannot return, see `beacon journal declare-lost`";
    }

    /** Stops waiting for a peer in this recovery, unless that would lose entries. Calls onResult once, possibly later. */
    public void declareLost(int memberIndex, boolean acceptDataLoss, Consumer<Result> onResult) {
        int peerIndex = peers.findPeerIndex(memberIndex);
        if (peerIndex < 0) {
            onResult.accept(new Result(false, "memberIndex=" + memberIndex + " is not a peer of " + self.getName()));
        } else if (isComplete()) {
            onResult.accept(new Result(
                    true,
                    mark.releaseSponsor(peerIndex) ? "commits with its other peer" : "already votes; nothing changed"));
        } else if (peers.getPeer(1 - peerIndex).lost) {
            onResult.accept(
                    new Result(false, peers.getPeer(1 - peerIndex).member.getName() + " is already declared lost"));
        } else if ((storage.isIncomplete() || storage.isRestored()) && !acceptDataLoss) {
            onResult.accept(new Result(
                    false,
                    "the disk of " + self.getName()
                            + (storage.isIncomplete() ? " was empty or damaged" : " was restored from a backup")
                            + ", so committed entries may exist only on "
                            + peers.getPeer(peerIndex).member.getName()));
        } else if (acceptDataLoss || declarationCheck.hasProof()) {
            declarationCheck.startCheck(acceptDataLoss, onResult);
            recoverWithout(peers.getPeer(peerIndex), acceptDataLoss);
        } else {
            onResult.accept(DeclarationCheck.createRefusal(peers.getPeer(peerIndex).member));
        }
    }

    private void recoverWithout(Peer peer, boolean acceptDataLoss) {
        LOG.warn("{} recovers without {}, which was declared lost", self.getName(), peer.member.getName());
        proof.discardProof();
        peer.lost = true;
        peer.answer = null;
        lossAccepted |= acceptDataLoss;
        if (lossAccepted && phase == Phase.REGISTERING) {
            adoption.cancelCopies();
            registerIncarnation();
        } else {
            advancePhase();
        }
    }

    /** Applies `accept-loss` to a voter. A peer that was declared lost and has not returned may hold the lost entries. */
    public void onLossAccepted(long generation) {
        if (isComplete()) {
            history.applyAcceptance(generation, peers.listLostPeers());
        }
    }

    public void onPeerResponse(int peerIndex) {
        peers.getPeer(peerIndex).lost &= !isComplete();
    }

    /**
     * Returns whether incarnationVector may be merged. A voter must never reply with the incarnation number of another process,
     * such as its replacement, so it becomes a learner first.
     */
    public boolean admitVector(long incarnationVector) {
        if (isComplete() && isSuperseded(incarnationVector)) {
            phase = Phase.SUPERSEDED;
            mark.onVotingStopped();
            catchUp.cancelCopies();
            replies.runWhenDurable(this::restartRecovery);
        }
        return phase != Phase.SUPERSEDED;
    }

    public void onLinkChange(int peerIndex) {
        peers.endRequest(peerIndex);
        sendRequests();
    }

    public void onTimer() {
        tickCount++;
        declarationCheck.onTimer();
        if (isRecovered()) {
            commits.recordNewestCommit(storage.getState());
        }
        compareCopiedLog();
        if (phase == Phase.AWAITING_STORAGE) {
            skipHistory();
        }
        omitSilentPeer();
        if (isCollecting()) {
            peers.repeatRelayedRequests();
        }
        sendRequests();
    }

    /** Answers a peer's request, whose vector and generations the caller has merged. */
    public void answerPeer(Connection connection, JournalRecoverDecoder request, boolean archiveIntact) {
        AnswerRoute route = new AnswerRoute(connection, PeerRelay.getOriginIndex(request.requestId()));
        // The learner repeats a relayed request at each tick, also while this replica's disk does not respond.
        if (request.relayed() == BooleanType.TRUE && !waitingRelayedAnswers.add(route)) {
            return;
        }
        long learnerWriteNumber = mark.getPeerWriteNumber(route.originIndex());
        RecoveryPage.encodePage(
                message,
                request,
                storage,
                isRecovered(),
                learnerWriteNumber,
                archiveIntact,
                mayStartNewGroup() ? null : commits.getOwnEntry(),
                pageLogCount);
        replies.sendWhenDurable(connection, message);
        replies.runWhenDurable(() -> waitingRelayedAnswers.remove(route));
    }

    /** Returns the index of the peer whose outstanding request has requestId, or -1. */
    public int findRequestedPeer(long requestId) {
        return peers.findRequestedPeer(requestId);
    }

    /** Receives a peer's answer, whose vector and generations the caller has merged. */
    public void onAnswer(int peerIndex, JournalRecoveryStateDecoder answer) {
        Peer peer = peers.getPeer(peerIndex);
        peers.endRequest(peerIndex);
        // The answer counts only if the peer had registered the new incarnation when it took its state.
        if (isCollecting()
                && !peer.omitted
                && answer.firstPairId() == peers.getFirstPairId()
                && IncarnationVectors.getIncarnation(answer.requestVector(), replicaIndex) >= incarnation) {
            peer.answer = RecoveryPage.decodePage(answer);
            if (!peer.answer.incomplete()) {
                history.setConfirmed(true);
            }
            advancePhase();
        }
    }

    /** The copy of a log never completes if the peers have replaced one of its committed entries. */
    private void compareCopiedLog() {
        if (phase == Phase.REGISTERING
                && adoption.getCopyCount() > 0
                && !comparingLog
                && tickCount % COMPARISON_INTERVAL_TICKS == 0) {
            comparingLog = true;
            PairLog log = adoption.selectCopiedLog();
            lossCheck.compareLog(
                    log, log.getCommittedSequence(), peers.listAnsweredIndexes(), () -> comparingLog = false);
        }
    }

    private void omitSilentPeer() {
        if (!isCollecting() || !proof.isConfirmed(peers)) {
            return;
        }
        Peer peer = peers.getPeer(proof.getOmissibleIndex());
        if (peer.isAwaited() && ++sponsoredTickCount >= OMISSION_DELAY_TICKS) {
            LOG.info(
                    "{} recovers without {}, because its restart mark matches its disk",
                    self.getName(),
                    peer.member.getName());
            peer.omitted = true;
            advancePhase();
        }
    }

    private void recoverFromBothPeers() {
        LOG.warn("the restart mark of {} is void, so it waits for both peers", self.getName());
        proof.discardProof();
        peers.clearOmissions();
        adoption.cancelCopies();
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
        proof.discardProof();
        peers.clearOmissions();
        lossAccepted = false;
        peers.clearLosses();
        requestPage(Integer.MIN_VALUE);
    }

    private boolean isCollecting() {
        return phase == Phase.QUERYING || phase == Phase.REGISTERING;
    }

    /**
     * Returns a peer that has lost data as this replica has, or null. An entry may have been committed on just those
     * two. Declaring a peer lost accepts that risk.
     */
    private @Nullable Peer findSecondIncompleteReplica() {
        return phase == Phase.REGISTERING && storage.isIncomplete() ? peers.findIncompletePeer() : null;
    }

    /** A replica votes without old entries only if both peers hold them. */
    private boolean needsSkippedHistory() {
        return phase == Phase.REGISTERING
                && !storage.getArchiveRange().gaps().isEmpty()
                && peers.listAnswers().stream().anyMatch(answer -> !answer.archiveIntact());
    }

    /** Asks again if a peer has truncated the log that was chosen from its answer, or may have caught up since. */
    private void sendRequests() {
        if (isCollecting()) {
            peers.sendRequests(
                    catchUp.hasUnavailableTarget() || blocked || (skipPrevented && tickCount % SKIP_RETRY_TICKS == 0));
        }
    }

    private void advancePhase() {
        peers.discardOutdatedAnswers();
        if (!peers.listAwaitedNames().isEmpty() || !isCollecting()) {
            return;
        }
        if (peers.hasOmittedPeer() && !proof.isConfirmed(peers)) {
            recoverFromBothPeers();
            return;
        }
        history.setConfirmed(true);
        blocked = findSecondIncompleteReplica() != null || needsSkippedHistory();
        if (blocked) {
            return;
        }
        List<RecoveryPage> answers = peers.listAnswers();
        lastPairId = answers.stream().mapToInt(RecoveryPage::lastPairId).min().orElseThrow();
        boolean archivesIntact = answers.stream().allMatch(RecoveryPage::archiveIntact);
        if (phase == Phase.REGISTERING && skipPrevented && archivesIntact && adoption.getCopyCount() > 0) {
            adoption.cancelCopies();
            skipPrevented = false;
            phase = Phase.QUERYING;
            requestPage(Integer.MIN_VALUE);
            return;
        }
        if (phase == Phase.REGISTERING) {
            adoption.adoptAnswers(answers, lastPairId, this::finishIfCopied);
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
        peers.startPage(pairId);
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
        if (hasKnownIncarnation() || storage.isRestored()) {
            registerIncarnation();
            return;
        }
        phase = Phase.INITIALIZING;
        Runnable markComplete = () -> storage.markComplete(this::registerIncarnation);
        if (storage.isIncomplete()) {
            commits.discardOwnEntry(markComplete);
        } else {
            markComplete.run();
        }
    }

    private boolean hasKnownIncarnation() {
        return IncarnationVectors.getIncarnation(storage.getState().getIncarnationVector(), replicaIndex) > 0;
    }

    /** The witness may then belong to an earlier group, whose three disks were all deleted. */
    private boolean mayStartNewGroup() {
        return storage.isIncomplete() && !hasKnownIncarnation();
    }

    private void registerIncarnation() {
        if (lossAccepted || storage.isRestored()) {
            history.raiseGenerations(
                    lossAccepted ? history.createGeneration() : history.selectRestoreGeneration(),
                    peers.listLostPeers());
            lossAccepted = false;
        }
        long vector = IncarnationVectors.incrementIncarnation(storage.getState().getIncarnationVector(), replicaIndex);
        proof.recordOwnIncarnation(vector);
        storage.mergeVector(vector);
        incarnation = IncarnationVectors.getIncarnation(vector, replicaIndex);
        declarationCheck.recordOwnIncarnation(incarnation);
        phase = Phase.REGISTERING;
        requestPage(Integer.MIN_VALUE);
    }

    private void finishIfCopied() {
        if (adoption.getCopyCount() > 0 || blocked) {
            return;
        }
        if (lastPairId < Integer.MAX_VALUE) {
            requestPage(lastPairId + 1);
        } else if (lossCheck.recordMissingEntries(commits.listWitnessedEntries(storage, peers.listAnswers()))) {
            peers.endRequests();
            requestPage(Integer.MIN_VALUE);
        } else if (peers.hasOmittedPeer() && commits.findMissingEntry(storage, peers.listAnswers()) != null) {
            recoverFromBothPeers();
        } else if (!declarationCheck.finishCheck(peers.listLostPeers(), peers.listAnswers())) {
            peers.clearLosses();
            requestPage(Integer.MIN_VALUE);
        } else {
            phase = Phase.SYNCING;
            lossCheck.verifyWitnesses(
                    commits.listWitnessedEntries(storage, peers.listAnswers()),
                    peers.listAnsweredIndexes(),
                    () -> commits.discardObsoleteEntry(
                            storage, () -> replies.runWhenDurable(() -> storage.markComplete(this::startVoting))));
        }
    }

    private void startVoting() {
        if (isSuperseded(storage.getState().getIncarnationVector())) {
            restartRecovery();
            return;
        }
        phase = Phase.RECOVERED;
        mark.onVotingStarted(incarnation, peers.hasOmittedPeer());
        declarationCheck.onVotingStarted();
        routes.clearRecoveryRelays();
        if (isStopped()) {
            LOG.error("{} votes only for the catalog's log: {}", self.getName(), lossCheck.getLossReason());
        } else {
            LOG.info("{} votes from now on: incarnation={}", self.getName(), incarnation);
        }
    }
}
