package io.beacon.snapshot;

import io.beacon.cluster.Member;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.CheckpointListEncoder;
import io.beacon.protocol.codec.DeleteCheckpointDecoder;
import io.beacon.protocol.codec.ListCheckpointsDecoder;
import io.beacon.protocol.codec.LoadCheckpointDecoder;
import io.beacon.protocol.codec.StoreCheckpointDecoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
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

    /** What the transfers of one server share. Reads have their own worker, so that recovery never waits for a sync. */
    record Resources(
            Environment environment,
            CheckpointSettings settings,
            CheckpointDirectory directory,
            Worker writer,
            Worker reader,
            RateLimiter writeLimiter) {}

    /** A hung volume completes no lookup. Beyond this count, a list omits the archive, as it does after a failed lookup. */
    private static final int MAX_PENDING_LOOKUP_COUNT = 16_384;

    private final Member member;
    private final Resources resources;
    private final TransferScheduler stores;
    private final TransferScheduler loads;
    private final MessageBuffer message = new MessageBuffer();
    private int pendingLookupCount;

    public CheckpointServer(Environment environment, Member member, CheckpointSettings settings) {
        this.member = member;
        Worker writer = environment.createWorker("checkpoint-writer");
        Worker reader = environment.createWorker("checkpoint-reader");
        stores = new TransferScheduler(environment.getRandom(), writer);
        loads = new TransferScheduler(environment.getRandom(), reader);
        resources = new Resources(
                environment,
                settings,
                new CheckpointDirectory(environment.getDisk(), writer, settings.retainedCount()),
                writer,
                reader,
                new RateLimiter(environment, settings.maxWriteBytesPerSecond()));
    }

    public void start() {
        Environment environment = resources.environment();
        environment.addPoller(loads);
        environment.addPoller(stores);
        resources
                .directory()
                .scanFiles(
                        environment,
                        () -> environment.listen(
                                member.getCheckpointAddress(), ConnectionKind.INTERNAL, RequestHandler::new));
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
            if (transfer != null) {
                transfer.close();
                stores.removeTransfer(transfer);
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
            transfer = new IncomingCheckpoint(resources, connection, id, request.chunkCount(), request.sizeBytes());
            stores.addTransfer(transfer);
        }

        private void startLoad(Connection connection, LoadCheckpointDecoder request) {
            CheckpointId id = new CheckpointId(request.pairId(), request.appliedSequence(), request.outcomeSequence());

            transfer = new OutgoingCheckpoint(resources, connection, id);
            loads.addTransfer(transfer);
        }
    }
}
