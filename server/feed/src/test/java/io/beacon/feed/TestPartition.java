package io.beacon.feed;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.journal.client.JournalClient;
import io.beacon.journal.client.LogWriter;
import io.beacon.matching.PageAllocator;
import io.beacon.matching.PairState;
import io.beacon.matching.Snapshot;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.CommitStatusEncoder;
import io.beacon.protocol.codec.CommitStatusRequestDecoder;
import io.beacon.protocol.codec.ConfirmOwnerDecoder;
import io.beacon.protocol.codec.ConsumerHelloDecoder;
import io.beacon.protocol.codec.OutcomeEncoder;
import io.beacon.protocol.codec.OwnerConfirmedEncoder;
import io.beacon.protocol.codec.OwnerHeartbeatEncoder;
import io.beacon.protocol.codec.RouteEncoder;
import io.beacon.protocol.codec.SubscribeDecoder;
import io.beacon.protocol.codec.SubscriptionRejectedEncoder;
import io.beacon.protocol.codec.SubscriptionRejection;
import io.beacon.protocol.codec.UnsubscribeDecoder;
import io.beacon.replay.JournalReplayer;
import io.beacon.replay.OutcomeSink;
import io.beacon.replay.ReplayBuffers;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import io.beacon.snapshot.CheckpointClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The owner of one pair, on the real journal and matcher. It records its outcomes and publishes them to one feed. */
final class TestPartition implements LogWriter.Listener {
    final List<Emitted> outcomes = new ArrayList<>();
    /** Older outcomes get CURSOR_NOT_RETAINED. */
    long firstRetainedSequence = 1;
    /** Makes each rejection also advance firstRetainedSequence, as on a busy pair. */
    boolean retentionAdvancing;

    /** Whether it also confirms the list of pairs. */
    boolean ownsRegistry;
    /** The outcome that is published with a wrong quantity, or 0. */
    long corruptedSequence;

    private final Environment environment;
    private final PairDefinition pair;
    private final Member member;
    private final JournalClient journal;
    private final CheckpointClient checkpoints;
    private final JournalReplayer replayer;
    private final OutcomeSink sink;
    private final MessageBuffer message = new MessageBuffer();
    private final BatchSender sender = new BatchSender();
    private LogWriter writer;
    private long epoch;
    private int unappliedEntryCount;
    private Connection feed;
    private int subscriptionId;
    private long cursor;

    TestPartition(Environment environment, Catalog catalog, Member member, PairDefinition pair) {
        this.environment = environment;
        this.pair = pair;
        this.member = member;
        journal = new JournalClient(environment, catalog, 0);
        checkpoints = new CheckpointClient(environment, () -> catalog, new PageAllocator());
        PairState state = new PairState(pair.pairId(), new PageAllocator());
        // The labels are this owner's own, so that the tests compare them with those that a replay derives.
        sink = (unusedPartitionId, unusedEpoch, firstSequence, buffer, offset, count) -> {
            for (int i = 0; i < count; i++) {
                outcomes.add(Emitted.copyOutcome(member.index(), epoch, buffer, offset + i * OUTCOME_LENGTH));
            }
        };
        replayer = new JournalReplayer(journal, state, new ReplayBuffers(Long.MAX_VALUE), null, entry -> {});
        environment.addPoller(this::poll);
        environment.scheduleRepeating(TimeUnit.MILLISECONDS.toNanos(500), () -> {
            if (subscriptionId != 0) {
                OwnerHeartbeatEncoder heartbeat = message.beginMessage(new OwnerHeartbeatEncoder());
                heartbeat.stalledGroupsCount(0);
                heartbeat.stalledPairsCount(0);
                feed.send(message.getBuffer(), message.getLength());
            }
        });
        environment.listen(member.getInternalAddress(), ConnectionKind.INTERNAL, () -> this::onFrame);
    }

    /** Takes the pair over in a new term. Every earlier entry must have been applied. */
    void startEpoch() {
        if (writer != null) {
            writer.close();
        }
        long previousEpoch = epoch;
        epoch = 0;
        writer = journal.takeOver(pair.pairId(), previousEpoch, member.index(), 1 + previousEpoch, this);
    }

    /** Makes OwnerConfirmed report a matcher that trails the journal. */
    void setUnappliedEntryCount(int entryCount) {
        unappliedEntryCount = entryCount;
    }

    void recordAcceptedLoss() {
        journal.recordAcceptedLoss();
    }

    boolean isIdle() {
        return epoch != 0 && replayer.getState().getAppliedSequence() == writer.getNextSequence() - 1;
    }

    PairState getState() {
        return replayer.getState();
    }

    void appendEntries(DirectBuffer entries, int entryCount) {
        writer.appendEntries(entries, 0, entryCount);
    }

    void storeCheckpoint(Consumer<Boolean> onDone) {
        checkpoints.storeCheckpoint(pair, replayer.getState().freeze(), Snapshot::close, onDone);
    }

    @Override
    public void onStart(long startedEpoch, long epochStartSequence, DirectBuffer entry, int offset) {
        epoch = startedEpoch;
        subscriptionId = 0;
        sendRoute();
    }

    @Override
    public void onCommit(long committedSequence) {}

    @Override
    public void onFenced(long higherEpoch, int ownerPartitionId) {
        throw new AssertionError("fenced: higherEpoch=" + higherEpoch);
    }

    private boolean poll() {
        boolean replayed = epoch != 0 && replayer.submitEntries(Long.MAX_VALUE, 512);
        replayer.emitOutcomes(sink);
        while (subscriptionId != 0 && cursor < outcomes.size()) {
            sendBatch((int) Math.min(37, outcomes.size() - cursor));
        }
        return replayed;
    }

    private void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
        if (Messages.getTemplateId(buffer, offset) == ConfirmOwnerDecoder.TEMPLATE_ID) {
            ConfirmOwnerDecoder confirmation = Messages.wrapMessage(new ConfirmOwnerDecoder(), buffer, offset);
            message.beginMessage(new OwnerConfirmedEncoder())
                    .pairId(confirmation.pairId())
                    .requestId(confirmation.requestId())
                    .lastSequence(outcomes.size())
                    .timestampNanos(environment.getEpochNanos())
                    .catalogVersion(0)
                    .pairCount(0)
                    .appliedSequence(writer.getCommittedSequence() - unappliedEntryCount)
                    .committedSequence(writer.getCommittedSequence());
            connection.send(message.getBuffer(), message.getLength());
            return;
        }
        if (Messages.getTemplateId(buffer, offset) == CommitStatusRequestDecoder.TEMPLATE_ID) {
            CommitStatusEncoder status = message.beginMessage(new CommitStatusEncoder());
            status.journalGroupsCount(0);
            status.pairsCount(0);
            connection.send(message.getBuffer(), message.getLength());
            return;
        }
        feed = connection;
        subscriptionId = 0;
        if (Messages.getTemplateId(buffer, offset) == ConsumerHelloDecoder.TEMPLATE_ID) {
            sendRoute();
            return;
        }
        if (Messages.getTemplateId(buffer, offset) == UnsubscribeDecoder.TEMPLATE_ID) {
            return;
        }
        SubscribeDecoder request = Messages.wrapMessage(new SubscribeDecoder(), buffer, offset);
        cursor = request.cursor() < 0 ? outcomes.size() : request.cursor();
        if (cursor + 1 >= firstRetainedSequence) {
            subscriptionId = request.subscriptionId();
            sendBatch(0);
            return;
        }
        message.beginMessage(new SubscriptionRejectedEncoder())
                .pairId(pair.pairId())
                .subscriptionId(request.subscriptionId())
                .reason(SubscriptionRejection.CURSOR_NOT_RETAINED)
                .partitionId(member.index())
                .epoch(epoch)
                .historyGeneration(0)
                .firstRetainedSequence(firstRetainedSequence);
        feed.send(message.getBuffer(), message.getLength());
        firstRetainedSequence += retentionAdvancing ? 1 : 0;
    }

    private void sendRoute() {
        sendRoute(pair.pairId());
        if (ownsRegistry) {
            sendRoute(Records.SESSION_REGISTRY_PAIR_ID);
        }
    }

    private void sendRoute(int pairId) {
        if (feed != null && epoch != 0) {
            message.beginMessage(new RouteEncoder())
                    .pairId(pairId)
                    .partitionId(member.index())
                    .epoch(epoch)
                    .historyGeneration(0);
            feed.send(message.getBuffer(), message.getLength());
        }
    }

    /** Sends up to maxCount outcomes of one epoch. */
    private void sendBatch(int maxCount) {
        UnsafeBuffer payload = new UnsafeBuffer(new byte[maxCount * OUTCOME_LENGTH]);
        long batchEpoch = maxCount == 0 ? epoch : outcomes.get((int) cursor).epoch();
        int count = 0;
        for (; count < maxCount && outcomes.get((int) cursor + count).epoch() == batchEpoch; count++) {
            payload.putBytes(
                    count * OUTCOME_LENGTH, outcomes.get((int) cursor + count).bytes(), 0, OUTCOME_LENGTH);
            if (cursor + count + 1 == corruptedSequence) {
                new OutcomeEncoder().wrap(payload, count * OUTCOME_LENGTH).quantity(-1);
            }
        }
        EntryMark entry = cursor + count == 0
                ? EntryMark.NONE
                : EntryMark.readOutcomeMark(
                        new UnsafeBuffer(outcomes.get((int) cursor + count - 1).bytes()), 0);
        sender.sendBatch(
                feed,
                subscriptionId,
                new StreamBatch(
                        pair.pairId(),
                        member.index(),
                        batchEpoch,
                        cursor,
                        cursor + count,
                        entry,
                        payload,
                        0,
                        count,
                        false,
                        getState().getHistoryBounds().getFirstAmbiguousSequence()));
        cursor += count;
    }
}
