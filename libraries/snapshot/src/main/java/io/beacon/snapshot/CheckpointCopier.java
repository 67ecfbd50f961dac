package io.beacon.snapshot;

import io.beacon.cluster.Member;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.CopyCheckpointEncoder;
import io.beacon.protocol.codec.StoreCheckpointDecoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.Environment;
import io.beacon.runtime.disk.Disk;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies checkpoints from servers to files, without loading their states. Used on the environment's thread. */
public final class CheckpointCopier {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointCopier.class);
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Environment environment;
    private final CheckpointOutput output;

    public CheckpointCopier(Environment environment, Disk disk, CheckpointSettings settings) {
        this(environment, CheckpointOutput.start(environment, disk, settings));
    }

    CheckpointCopier(Environment environment, CheckpointOutput output) {
        this.environment = environment;
        this.output = output;
    }

    /**
     * Writes and syncs the file temporaryPath. The caller publishes it only if the log holds the entry that onDone receives, which is
     * {@link EntryMark#NONE} if this release cannot load the checkpoint. After a failure onDone receives null, and no file remains.
     */
    public void copyCheckpoint(
            Member server, CheckpointId id, String temporaryPath, Consumer<@Nullable EntryMark> onDone) {
        var unused = new Copy(server, id, temporaryPath, onDone);
    }

    private final class Copy implements TransferConnection.Listener, IncomingCheckpoint.Destination {
        private final Member server;
        private final CheckpointId id;
        private final String temporaryPath;
        private final Consumer<@Nullable EntryMark> onDone;
        private final TransferConnection connection;
        private @Nullable IncomingCheckpoint transfer;
        private EntryMark lastEntry = EntryMark.NONE;
        private boolean finished;

        private Copy(Member server, CheckpointId id, String temporaryPath, Consumer<@Nullable EntryMark> onDone) {
            this.server = server;
            this.id = id;
            this.temporaryPath = temporaryPath;
            this.onDone = onDone;
            connection = new TransferConnection(environment, server, TIMEOUT_NANOS, this);
        }

        @Override
        public void onOpen(Connection opened) {
            MessageBuffer message = new MessageBuffer();
            message.beginMessage(new CopyCheckpointEncoder())
                    .pairId(id.pairId())
                    .appliedSequence(id.appliedSequence())
                    .outcomeSequence(id.outcomeSequence());
            opened.send(message.getBuffer(), message.getLength());
        }

        @Override
        public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
            if (transfer != null) {
                transfer.onFrame(buffer, offset, length);
            } else if (Messages.getTemplateId(buffer, offset) == StoreCheckpointDecoder.TEMPLATE_ID) {
                StoreCheckpointDecoder header = Messages.wrapMessage(new StoreCheckpointDecoder(), buffer, offset);
                transfer = new IncomingCheckpoint(output, source, id, header, temporaryPath, this);
                output.scheduler().addCopy(transfer);
            } else {
                onFailure("unexpected templateId=" + Messages.getTemplateId(buffer, offset));
            }
        }

        @Override
        public void onFailure(String cause) {
            LOG.warn("cannot copy checkpoint: {}, server={}: {}", id, server.getName(), cause);
            finishCopy(null);
        }

        @Override
        public void finishFile(CheckpointFileWriter file) throws IOException {
            file.closeFile();
            try (CheckpointFileReader reader = new CheckpointFileReader(output.disk(), temporaryPath, id)) {
                lastEntry = reader.getLastEntry();
            }
        }

        @Override
        public void onFileFinished() {
            finishCopy(lastEntry);
        }

        private void finishCopy(@Nullable EntryMark result) {
            if (finished) {
                return;
            }
            finished = true;
            connection.close();
            if (transfer != null) {
                transfer.close();
                output.scheduler().removeTransfer(transfer);
            }
            // The deletion of a failed copy's file precedes the caller's next use of temporaryPath.
            output.writer().submit(() -> {}, failure -> onDone.accept(result));
        }
    }
}
