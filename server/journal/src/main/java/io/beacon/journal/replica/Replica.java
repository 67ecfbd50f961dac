package io.beacon.journal.replica;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.LossReporter;
import io.beacon.cluster.Member;
import io.beacon.journal.JournalSettings;
import io.beacon.journal.ReceivedEntries;
import io.beacon.journal.ReplicaLinks;
import io.beacon.journal.archive.ArchiveRepair;
import io.beacon.journal.backup.BackupServer;
import io.beacon.journal.client.PeerRelay;
import io.beacon.journal.recovery.CatchUp;
import io.beacon.journal.recovery.DiskGenerations;
import io.beacon.journal.recovery.DiskHistory;
import io.beacon.journal.recovery.EntryLookup;
import io.beacon.journal.recovery.KnownCommits;
import io.beacon.journal.recovery.LossCheck;
import io.beacon.journal.recovery.PeerComparison;
import io.beacon.journal.recovery.Recovery;
import io.beacon.journal.recovery.RestartMark;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.JournalStorage;
import io.beacon.journal.storage.PairLog;
import io.beacon.journal.storage.StorageLoader;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.JournalAppendDecoder;
import io.beacon.protocol.codec.JournalAppendProbeDecoder;
import io.beacon.protocol.codec.JournalBackupStartDecoder;
import io.beacon.protocol.codec.JournalCommitNoticeDecoder;
import io.beacon.protocol.codec.JournalCommitProbeDecoder;
import io.beacon.protocol.codec.JournalCompareDecoder;
import io.beacon.protocol.codec.JournalComparisonDecoder;
import io.beacon.protocol.codec.JournalDeclareLostDecoder;
import io.beacon.protocol.codec.JournalDeclareLostResultEncoder;
import io.beacon.protocol.codec.JournalFenceDecoder;
import io.beacon.protocol.codec.JournalFileReadDecoder;
import io.beacon.protocol.codec.JournalPollDecoder;
import io.beacon.protocol.codec.JournalReadDecoder;
import io.beacon.protocol.codec.JournalReadResultDecoder;
import io.beacon.protocol.codec.JournalRecoverDecoder;
import io.beacon.protocol.codec.JournalRecoveryStateDecoder;
import io.beacon.protocol.codec.JournalUnwatchDecoder;
import io.beacon.protocol.codec.JournalVectorUpdateDecoder;
import io.beacon.protocol.codec.JournalVectorUpdateEncoder;
import io.beacon.protocol.codec.JournalWatchDecoder;
import io.beacon.protocol.codec.JournalWriterHelloDecoder;
import io.beacon.protocol.codec.PeerStatus;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import io.beacon.runtime.RunClock;
import io.beacon.runtime.disk.BootRecord;
import io.beacon.runtime.metrics.MetricSink;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica whose files are loaded. It routes messages to its parts, and drives group commit. */
public final class Replica {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
    private static final long TIMER_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final DurableReplies replies = new DurableReplies(this::restrictVector);
    private final GroupMembers group;
    private final JournalStorage storage;
    private final ReplicaLinks peers;
    private final PeerRoutes routes;
    private final ReplicaRelay relay;
    private final CatchUp catchUp;
    private final DiskHistory history;
    private final RestartMark mark;
    private final EntryLookup lookup;
    private final LossCheck lossCheck;
    private final Recovery recovery;
    private final Acceptor acceptor;
    private final ReadServer readServer;
    private final ArchiveRepair repair;
    private final PeerComparison comparison;
    private final BackupServer backups;
    private final MessageBuffer message = new MessageBuffer();
    private final ReceivedEntries received = new ReceivedEntries();
    private final JournalAppendDecoder appendDecoder = new JournalAppendDecoder();
    private final JournalCommitNoticeDecoder noticeDecoder = new JournalCommitNoticeDecoder();
    private final JournalReadDecoder readDecoder = new JournalReadDecoder();
    private final JournalReadResultDecoder resultDecoder = new JournalReadResultDecoder();

    public Replica(
            Environment environment,
            GroupMembers group,
            JournalSettings settings,
            JournalFiles files,
            StorageLoader.Result loaded,
            KnownCommits commits,
            LossReporter reporter,
            BootRecord bootRecord) {
        this.group = group;
        Member self = group.self();
        List<Member> peerMembers = group.listPeers();
        storage = new JournalStorage(environment, files, settings, loaded, this::onBatchDurable);
        mark = new RestartMark(bootRecord, storage, peerMembers);
        peers = new ReplicaLinks(environment, group::listPeers, new PeerListener());
        routes = new PeerRoutes(self, peerMembers, peers, environment.getRandom());
        relay = new ReplicaRelay(peerMembers, peers);
        catchUp = new CatchUp(environment, storage, routes, settings);
        history = new DiskHistory(self, storage, replies, environment);
        commits.onDiskLoaded(storage, self.index() % Catalog.JOURNAL_GROUP_SIZE);
        lookup = new EntryLookup(environment, files, storage, routes);
        lossCheck = new LossCheck(storage.getState(), commits, lookup, reporter);
        recovery = new Recovery(
                group,
                storage,
                replies,
                peers,
                routes,
                catchUp,
                history,
                commits,
                lossCheck,
                mark,
                settings.readEntryCount());
        acceptor = new Acceptor(storage, replies, catchUp, recovery, environment);
        readServer = new ReadServer(environment, storage, settings, files, history, recovery, this::onDamagedArchive);
        repair = new ArchiveRepair(
                environment, files, settings, storage, group::listMembers, peers, lookup, this::onArchiveReplaced);
        RunClock clock = new RunClock(environment, 2 * TIMER_NANOS);
        comparison = new PeerComparison(
                clock, replies, self, peerMembers, storage, peers, catchUp, history, mark, recovery::isRecovered);
        backups = new BackupServer(
                clock,
                environment.createWorker("journal-backup"),
                files,
                storage,
                comparison,
                peers,
                () -> recovery.isRecovered() ? findRedundancyProblem().orElse(null) : getNotReadyReason(),
                this::onDamagedArchive);
        environment.addPoller(this::pollWork);
        environment.scheduleRepeating(TIMER_NANOS, this::onTimer);
        environment.listen(self.getInternalAddress(), ConnectionKind.INTERNAL, RequestHandler::new);
    }

    public @Nullable String getNotReadyReason() {
        if (isDiscarded()) {
            return getDiscardReason();
        }
        String failure = storage.getFailureMessage();
        if (failure != null) {
            return "cannot write the journal: " + failure;
        }
        return recovery.isRecovered() ? comparison.getExclusionReason() : recovery.getNotReadyReason();
    }

    public @Nullable String getDegradedReason() {
        return findRedundancyProblem()
                .map(reason -> "reduced redundancy: " + reason)
                .or(() -> Optional.ofNullable(repair.getOffloadFailure()))
                .orElse(acceptor.getLimitReason());
    }

    public PeerStatus getPairWriterStatus() {
        return acceptor.getPairWriterStatus();
    }

    public void collectMetrics(MetricSink sink) {
        storage.collectMetrics(sink);
    }

    /** An operator has accepted a loss of this group's entries. generation identifies that acceptance. */
    public void onLossAccepted(long generation) {
        long vector = storage.getState().getIncarnationVector();
        if (!isDiscarded()) {
            recovery.onLossAccepted(generation);
        }
        if (storage.getState().getIncarnationVector() != vector) {
            broadcastVector();
        }
    }

    private boolean isDiscarded() {
        return getDiscardReason() != null;
    }

    private @Nullable String getDiscardReason() {
        String reason = history.getDiscardReason();
        return reason != null ? reason : lossCheck.getConflictReason();
    }

    private Optional<String> findRedundancyProblem() {
        return Stream.of(storage.getDegradedReason(), comparison.getDegradedReason(), repair.getDegradedReason())
                .filter(Objects::nonNull)
                .reduce((first, second) -> first + "; " + second);
    }

    private boolean pollWork() {
        catchUp.sendReads();
        if (storage.canWriteBatch() && (storage.needsBatch() || replies.hasOpenReplies())) {
            replies.sealReplies(
                    storage.getState().getIncarnationVector(),
                    storage.getState().getDiskGenerations().getMaxGeneration());
            if (storage.needsBatch()) {
                mark.onBatchSealed();
                storage.writeBatch();
            } else {
                replies.releaseSealedReplies();
            }
        }
        readServer.serveWaitingReads();
        return storage.canWriteBatch() && replies.hasOpenReplies();
    }

    private long restrictVector(long incarnationVector) {
        return mark.restrictVector(incarnationVector);
    }

    private void onBatchDurable() {
        mark.onBatchDurable();
        replies.releaseSealedReplies();
    }

    private void onTimer() {
        if (isDiscarded()) {
            return;
        }
        storage.probeIdleDisk();
        catchUp.onTimer();
        recovery.onTimer();

        repair.onTimer();
        if (recovery.isRecovered()) {
            repair.compareUnnamedFiles();
        }
        comparison.onTimer();
        backups.onTimer();
        repair.requireNamedFiles();
    }

    private void onDamagedArchive(long segmentId) {
        repair.reportDamage(segmentId);
    }

    private void onArchiveReplaced(long segmentId) {
        readServer.onArchiveReplaced(segmentId);
        backups.onArchiveReplaced(segmentId);
    }

    private void mergeVector(long incarnationVector) {
        if (recovery.admitVector(incarnationVector) && storage.mergeVector(incarnationVector)) {
            broadcastVector();
        }
    }

    /** Two voters form a quorum only once both know of a restart, even if the restarted replica reaches only one. */
    private void broadcastVector() {
        long vector = storage.getState().getIncarnationVector();
        replies.runWhenDurable(() -> {
            message.beginMessage(new JournalVectorUpdateEncoder()).incarnationVector(vector);
            peers.broadcastMessage(message);
        });
    }

    private void onCommitNotice(JournalCommitNoticeDecoder notice) {
        PairLog log = storage.getState().getLog(notice.pairId());
        if (log.holdsEntry(notice.sequence(), notice.epoch())) {
            log.advanceCommit(notice.sequence());
        }
    }

    private void onReadResult(DirectBuffer buffer, int offset, int length) {
        catchUp.onReadResult(
                Messages.wrapMessage(resultDecoder, buffer, offset), received.decodeFrame(buffer, offset, length));
        backups.onReadResult(resultDecoder);
    }

    private void onRecover(Connection connection, JournalRecoverDecoder request) {
        if (request.configurationId() != group.computeConfigurationId()
                || !history.admitGenerations(DiskGenerations.createFrom(request::diskGenerations))
                || !recovery.admitVector(request.incarnationVector())) {
            if (request.relayed() == BooleanType.FALSE) {
                connection.close(); // The learner asks again on its next connection.
            }
            return;
        }
        mergeVector(request.incarnationVector());
        recovery.answerPeer(connection, request, !storage.isSkipping() && repair.getDegradedReason() == null);
    }

    private void onRecoveryState(@Nullable Connection connection, DirectBuffer buffer, int offset) {
        JournalRecoveryStateDecoder answer = Messages.wrapMessage(new JournalRecoveryStateDecoder(), buffer, offset);
        int peerIndex = recovery.findRequestedPeer(answer.requestId());
        if (peerIndex >= 0 && history.admitGenerations(DiskGenerations.createFrom(answer::diskGenerations))) {
            routes.onRecoveryAnswer(peerIndex, connection);
            mergeVector(answer.incarnationVector());
            recovery.onAnswer(peerIndex, answer);
        }
    }

    private void onRead(Connection connection, DirectBuffer buffer, int offset, int length) {
        JournalReadDecoder request = Messages.wrapMessage(readDecoder, buffer, offset);
        if (request.requestId() == PeerRelay.PROBE_REQUEST_ID && request.maxEntryCount() == 0) {
            routes.addWriterConnection(connection);
        }
        // Only a peer's read has a target.
        if (request.targetSequence() == 0 || !relay.tryForwardRequest(connection, buffer, offset, length)) {
            readServer.onRead(connection, request);
        }
    }

    private void onCompare(Connection connection, JournalCompareDecoder request) {
        if (history.admitGenerations(DiskGenerations.createFrom(request::diskGenerations))) {
            comparison.onRequest(connection, request);
        }
    }

    private void onDeclareLost(Connection connection, JournalDeclareLostDecoder request) {
        recovery.declareLost(request.memberIndex(), request.acceptDataLoss() == BooleanType.TRUE, result -> {
            message.beginMessage(new JournalDeclareLostResultEncoder())
                    .accepted(result.accepted() ? BooleanType.TRUE : BooleanType.FALSE)
                    .detail(result.detail());
            connection.send(message.getBuffer(), message.getLength());
        });
    }

    private final class RequestHandler implements ConnectionHandler {
        private DurableReplies.@Nullable Outbox outbox;

        @Override
        public void onClose(Connection connection) {
            readServer.onConnectionClosed(connection);
            comparison.onConnectionClosed(connection);
            routes.onConnectionClosed(connection);
        }

        @Override
        public void onOpen(Connection connection) {
            readServer.onConnectionOpened();
        }

        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
            if (isDiscarded()) {
                connection.close();
                return;
            }
            if (outbox == null) {
                outbox = new DurableReplies.Outbox(connection);
            }
            int templateId = Messages.getTemplateId(buffer, offset);
            switch (templateId) {
                case JournalAppendDecoder.TEMPLATE_ID ->
                    acceptor.onAppend(
                            outbox,
                            Messages.wrapMessage(appendDecoder, buffer, offset),
                            received.decodeFrame(buffer, offset, length));
                case JournalCommitNoticeDecoder.TEMPLATE_ID ->
                    onCommitNotice(Messages.wrapMessage(noticeDecoder, buffer, offset));
                case JournalReadDecoder.TEMPLATE_ID -> onRead(connection, buffer, offset, length);
                default -> onRareFrame(connection, templateId, buffer, offset, length);
            }
        }

        /** The first use of a decoder's class discards the compiled code of the method that creates it. */
        private void onRareFrame(Connection connection, int templateId, DirectBuffer buffer, int offset, int length) {
            switch (templateId) {
                case JournalWatchDecoder.TEMPLATE_ID ->
                    readServer.onWatch(connection, Messages.wrapMessage(new JournalWatchDecoder(), buffer, offset));
                case JournalUnwatchDecoder.TEMPLATE_ID ->
                    readServer.onUnwatch(connection, Messages.wrapMessage(new JournalUnwatchDecoder(), buffer, offset));
                case JournalPollDecoder.TEMPLATE_ID ->
                    readServer.onPoll(connection, Messages.wrapMessage(new JournalPollDecoder(), buffer, offset));
                case JournalReadResultDecoder.TEMPLATE_ID -> onReadResult(buffer, offset, length);
                case JournalCommitProbeDecoder.TEMPLATE_ID ->
                    acceptor.onCommitProbe(
                            connection, Messages.wrapMessage(new JournalCommitProbeDecoder(), buffer, offset));
                case JournalAppendProbeDecoder.TEMPLATE_ID ->
                    acceptor.onAppendProbe(
                            connection, Messages.wrapMessage(new JournalAppendProbeDecoder(), buffer, offset));
                case JournalFenceDecoder.TEMPLATE_ID ->
                    acceptor.onFence(connection, Messages.wrapMessage(new JournalFenceDecoder(), buffer, offset));
                case JournalRecoverDecoder.TEMPLATE_ID -> {
                    if (!relay.tryForwardRequest(connection, buffer, offset, length)) {
                        onRecover(connection, Messages.wrapMessage(new JournalRecoverDecoder(), buffer, offset));
                    }
                }
                case JournalRecoveryStateDecoder.TEMPLATE_ID -> onRecoveryState(connection, buffer, offset);
                case JournalVectorUpdateDecoder.TEMPLATE_ID ->
                    mergeVector(Messages.wrapMessage(new JournalVectorUpdateDecoder(), buffer, offset)
                            .incarnationVector());
                case JournalCompareDecoder.TEMPLATE_ID ->
                    onCompare(connection, Messages.wrapMessage(new JournalCompareDecoder(), buffer, offset));
                case JournalWriterHelloDecoder.TEMPLATE_ID ->
                    comparison.onWriterHello(
                            connection, Messages.wrapMessage(new JournalWriterHelloDecoder(), buffer, offset));
                case JournalDeclareLostDecoder.TEMPLATE_ID ->
                    onDeclareLost(connection, Messages.wrapMessage(new JournalDeclareLostDecoder(), buffer, offset));
                case JournalBackupStartDecoder.TEMPLATE_ID -> backups.onStart(connection);
                case JournalFileReadDecoder.TEMPLATE_ID ->
                    backups.onFileRead(connection, Messages.wrapMessage(new JournalFileReadDecoder(), buffer, offset));
                default -> {
                    LOG.warn("closing a connection after an unknown message: templateId={}", templateId);
                    connection.close();
                }
            }
        }
    }

    private final class PeerListener implements ReplicaLinks.Listener {
        @Override
        public void onLinkChange(int peerIndex) {
            if (isDiscarded()) {
                return;
            }
            if (peers.isConnected(peerIndex)) {
                broadcastVector();
            }
            recovery.onLinkChange(peerIndex);
            comparison.onLinkChange(peerIndex);
        }

        @Override
        public void onFrame(int peerIndex, DirectBuffer buffer, int offset, int length) {
            if (isDiscarded()) {
                return;
            }
            routes.onDirectFrame(peerIndex);
            int templateId = Messages.getTemplateId(buffer, offset);
            if (templateId == JournalReadResultDecoder.TEMPLATE_ID) {
                if (!relay.tryForwardResponse(buffer, offset, length)) {
                    onReadResult(buffer, offset, length);
                    lookup.onReadResult(peerIndex, resultDecoder, received);
                }
            } else if (templateId == JournalRecoveryStateDecoder.TEMPLATE_ID) {
                if (!relay.tryForwardResponse(buffer, offset, length)) {
                    onRecoveryState(peers.getConnection(peerIndex), buffer, offset);
                }
            } else if (templateId == JournalComparisonDecoder.TEMPLATE_ID) {
                recovery.onPeerResponse(peerIndex);
                comparison.onResponse(peerIndex, Messages.wrapMessage(new JournalComparisonDecoder(), buffer, offset));
            }
        }
    }
}
