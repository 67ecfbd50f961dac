package io.beacon.snapshot;

import io.beacon.cluster.Member;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.CheckpointListEncoder;
import io.beacon.protocol.codec.CheckpointStoredEncoder;
import io.beacon.protocol.codec.CopyCheckpointDecoder;
import io.beacon.protocol.codec.DeleteCheckpointDecoder;
import io.beacon.protocol.codec.ListCheckpointsDecoder;
import io.beacon.protocol.codec.LoadCheckpointDecoder;
import io.beacon.protocol.codec.StoreCheckpointDecoder;
import io.beacon.protocol.codec.WatchCheckpointsDecoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores and serves the checkpoints of one journal member. It runs on its own environment in that process. */
public final class CheckpointServer {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointServer.class);

    /** One checkpoint in transit on a connection. */
    interface Transfer extends Environment.Poller {
        /** Returns the most memory that the transfer takes from its first poll on. */
        long getMaxBufferBytes();

        void onFrame(DirectBuffer buffer, int offset, int length);

        void close();
    }

    /** What the loads of one server share. They have their own worker, so that recovery never waits for a sync. */
    record Resources(Environment environment, CheckpointDirectory directory, Worker reader) {}

    /** A hung volume completes no lookup. Beyond this count, a list omits the archive, as it does after a failed lookup. */
    private static final int MAX_PENDING_LOOKUP_COUNT = 16_384;

    private final Member member;
    private final Resources resources;
    private final CheckpointOutput output;
    private final TransferScheduler loads;
    private final InventoryPublisher inventory;
    private final MessageBuffer message = new MessageBuffer();
    private @Nullable HistoryCheck history;
    private @Nullable CheckpointRepair repair;
    private boolean listening;
    private int pendingLookupCount;

    public CheckpointServer(Environment environment, Member member, CheckpointSettings settings) {
        this.member = member;
        Worker reader = environment.createWorker("checkpoint-reader");
        loads = new TransferScheduler(environment.getRandom(), reader);
        environment.addPoller(loads);
        output = CheckpointOutput.start(environment, environment.getDisk(), settings);
        resources = new Resources(
                environment,
                new CheckpointDirectory(environment.getDisk(), output.writer(), settings.retainedCount()),
                reader);
        inventory = new InventoryPublisher(environment, resources.directory());
    }

    /** Enables the {@link CheckpointAudit} and {@link #advanceRepair}. Call it before {@link #start}. */
    public void enableRepair(HistoryCheck historyCheck) {
        history = historyCheck;
    }

    public void start() {
        Environment environment = resources.environment();
        resources.directory().scanFiles(environment, () -> {
            listening = true;
            environment.listen(member.getCheckpointAddress(), ConnectionKind.INTERNAL, RequestHandler::new);
            if (history != null) {
                new CheckpointAudit(environment, resources.directory(), resources.reader(), history).startAudit();
            }
        });
    }

    /** Copies what this server lacks from peers. Call it regularly, from the feature level of its messages on. */
    public void advanceRepair(List<Member> peers) {
        if (repair == null && listening && history != null) {
            repair = new CheckpointRepair(resources.environment(), resources.directory(), inventory, output, history);
        }
        if (repair != null) {
            repair.advanceRepair(peers);
        }
    }

    /** Returns the number of pairs that lack a checkpoint on this server, or -1 until it has compared them with its peers. */
    public int getIncompletePairCount() {
        return repair == null ? -1 : repair.getIncompletePairCount();
    }

    private final class RequestHandler implements ConnectionHandler {
        private @Nullable Transfer transfer;

        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
            if (transfer != null) {
                transfer.onFrame(buffer, offset, length);
                return;
            }
            int templateId = Messages.getTemplateId(buffer, offset);
            switch (templateId) {
                case ListCheckpointsDecoder.TEMPLATE_ID ->
                    sendList(connection, Messages.wrapMessage(new ListCheckpointsDecoder(), buffer, offset));
                case StoreCheckpointDecoder.TEMPLATE_ID ->
                    startStore(connection, Messages.wrapMessage(new StoreCheckpointDecoder(), buffer, offset));
                case LoadCheckpointDecoder.TEMPLATE_ID ->
                    startLoad(connection, Messages.wrapMessage(new LoadCheckpointDecoder(), buffer, offset));
                case CopyCheckpointDecoder.TEMPLATE_ID ->
                    startCopy(connection, Messages.wrapMessage(new CopyCheckpointDecoder(), buffer, offset));
                case WatchCheckpointsDecoder.TEMPLATE_ID ->
                    inventory.addWatcher(
                            connection,
                            Messages.wrapMessage(new WatchCheckpointsDecoder(), buffer, offset)
                                    .maxCountPerPair());
                case DeleteCheckpointDecoder.TEMPLATE_ID ->
                    deleteCheckpoint(Messages.wrapMessage(new DeleteCheckpointDecoder(), buffer, offset));
                default -> {
                    LOG.warn("closing connection after an unexpected message: templateId={}", templateId);
                    connection.close();
                }
            }
        }

        @Override
        public void onClose(Connection connection) {
            inventory.removeWatcher(connection);
            if (transfer != null) {
                transfer.close();
                output.scheduler().removeTransfer(transfer);
                loads.removeTransfer(transfer);
            }
        }

        private void sendList(Connection connection, ListCheckpointsDecoder request) {
            int requestId = request.requestId();
            int pairId = request.pairId();
            long maxOutcomeSequence = request.maxOutcomeSequence();
            List<CheckpointId> checkpoints =
                    new ArrayList<>(resources.directory().getCheckpoints(pairId));
            if (maxOutcomeSequence == Long.MAX_VALUE || pendingLookupCount >= MAX_PENDING_LOOKUP_COUNT) {
                sendList(connection, requestId, checkpoints);
                return;
            }
            pendingLookupCount++;
            resources
                    .reader()
                    .submit(
                            () -> {
                                CheckpointId archived =
                                        resources.directory().archive.findCheckpoint(pairId, maxOutcomeSequence);
                                if (archived != null) {
                                    checkpoints.add(archived);
                                }
                            },
                            failure -> {
                                pendingLookupCount--;
                                sendList(connection, requestId, checkpoints);
                            });
        }

        private void sendList(Connection connection, int requestId, List<CheckpointId> checkpoints) {
            CheckpointListEncoder.CheckpointsEncoder group = message.beginMessage(new CheckpointListEncoder())
                    .requestId(requestId)
                    .checkpointsCount(checkpoints.size());
            for (CheckpointId id : checkpoints) {
                group.next().appliedSequence(id.appliedSequence()).outcomeSequence(id.outcomeSequence());
            }
            connection.send(message.getBuffer(), message.getLength());
        }

        private void deleteCheckpoint(DeleteCheckpointDecoder request) {
            LOG.warn(
                    "deleting any checkpoint of a lost entry: pairId={}, appliedSequence={}",
                    request.pairId(),
                    request.appliedSequence());
            resources.directory().deleteCheckpoint(request.pairId(), request.appliedSequence());
        }

        private void startStore(Connection connection, StoreCheckpointDecoder request) {
            CheckpointId id = new CheckpointId(request.pairId(), request.appliedSequence(), request.outcomeSequence());
            IncomingCheckpoint.Destination destination = new IncomingCheckpoint.Destination() {
                @Override
                public void finishFile(CheckpointFileWriter file) throws IOException {
                    file.publishFile(id);
                }

                @Override
                public void onFileFinished() {
                    resources.directory().addCheckpoint(id);
                    message.beginMessage(new CheckpointStoredEncoder());
                    connection.send(message.getBuffer(), message.getLength());
                }
            };
            transfer = new IncomingCheckpoint(
                    output, connection, id, request, resources.directory().createTemporaryPath(), destination);
            if (output.settings().maxWriteBytesPerSecond() > 0
                    && resources.directory().listUsableCheckpoints(id.pairId()).isEmpty()) {
                output.scheduler().addFirstStore(transfer);
            } else {
                output.scheduler().addTransfer(transfer);
            }
        }

        private void startCopy(Connection connection, CopyCheckpointDecoder request) {
            CheckpointId id = new CheckpointId(request.pairId(), request.appliedSequence(), request.outcomeSequence());
            transfer = new OutgoingCheckpoint(resources, connection, id, true);
            loads.addTransfer(transfer);
        }

        private void startLoad(Connection connection, LoadCheckpointDecoder request) {
            CheckpointId id = new CheckpointId(request.pairId(), request.appliedSequence(), request.outcomeSequence());
            transfer = new OutgoingCheckpoint(resources, connection, id, false);
            loads.addTransfer(transfer);
        }
    }
}
