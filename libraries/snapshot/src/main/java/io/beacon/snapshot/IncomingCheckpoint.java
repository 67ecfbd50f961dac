package io.beacon.snapshot;

import io.beacon.matching.SnapshotException;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.CheckpointStoredEncoder;
import io.beacon.runtime.Connection;
import java.io.IOException;
import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The server's side of a StoreCheckpoint request. It withholds acks while the disk is behind, so that it buffers at
 * most a few write steps and the client's window.
 */
final class IncomingCheckpoint implements CheckpointServer.Transfer {
    private static final Logger LOG = LoggerFactory.getLogger(IncomingCheckpoint.class);
    private static final int MAX_ACKNOWLEDGED_STEP_COUNT = 2;

    /** The charge for a transfer's objects and its connection, which bounds the number of small transfers. */
    private static final long FIXED_BYTES = 16 << 10;

    /** The bytes of one write and sync. */
    private static final class WriteStep {
        private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
        private int length;
    }

    private final CheckpointServer.Resources server;
    private final Connection connection;
    private final CheckpointId id;
    private final long sizeBytes;
    private final CheckpointFileWriter file;
    private final ChunkAssembler assembler = new ChunkAssembler(this::addChunk);
    private final ArrayDeque<WriteStep> fullSteps = new ArrayDeque<>();
    private final ArrayDeque<WriteStep> freeSteps = new ArrayDeque<>();
    private WriteStep openStep = new WriteStep();
    private int remainingChunkCount;
    private boolean writing;
    private boolean writeSubmitted;
    private boolean closed;

    IncomingCheckpoint(
            CheckpointServer.Resources server, Connection connection, CheckpointId id, int chunkCount, long sizeBytes) {
        this.server = server;
        this.connection = connection;
        this.id = id;
        this.sizeBytes = sizeBytes;
        remainingChunkCount = chunkCount;
        file = new CheckpointFileWriter(
                server.environment().getDisk(),
                server.directory().createTemporaryPath(),
                sizeBytes + server.settings().minFreeBytes());
        openStep.buffer.putBytes(0, CheckpointFormat.encodeHeader(id, chunkCount));
        openStep.length = CheckpointFormat.HEADER_LENGTH;
    }

    /** The buffers of the steps grow by half at a time. */
    @Override
    public long getMaxBufferBytes() {
        long stepBytes = (MAX_ACKNOWLEDGED_STEP_COUNT + 2L) * server.settings().syncIntervalBytes();
        return Math.min(
                TransferScheduler.MAX_BUFFER_BYTES,
                FIXED_BYTES + Math.min(sizeBytes, CongestionWindow.MAX_WINDOW_BYTES + stepBytes) * 3 / 2);
    }

    @Override
    public void onFrame(DirectBuffer buffer, int offset, int length) {
        try {
            assembler.addFragment(buffer, offset, length);
        } catch (SnapshotException e) {
            abortTransfer(e);
        }
    }

    @Override
    public boolean poll() {
        if (closed) {
            return false;
        }
        if (fullSteps.size() <= MAX_ACKNOWLEDGED_STEP_COUNT) {
            assembler.sendAck(connection);
        }
        if (!writing && !fullSteps.isEmpty() && server.writeLimiter().tryAcquireBytes(fullSteps.getFirst().length)) {
            writeStep(fullSteps.removeFirst());
        }
        return false;
    }

    @Override
    public void close() {
        // A queued task would hold the buffers of a transfer that has never had a budget.
        if (!closed && writeSubmitted) {
            server.writer().submit(file::discardFile, failure -> {
                if (failure != null) {
                    LOG.warn("cannot delete unfinished checkpoint: {}: {}", id, failure.toString());
                }
            });
        }
        closed = true;
    }

    private void addChunk(DirectBuffer buffer, int offset, int length) throws SnapshotException {
        if (remainingChunkCount <= 0) {
            throw new SnapshotException("chunk after the announced chunkCount: length=" + length);
        }
        openStep.length += CheckpointFormat.encodeRecord(buffer, offset, length, openStep.buffer, openStep.length);
        if (--remainingChunkCount == 0 || openStep.length >= server.settings().syncIntervalBytes()) {
            fullSteps.add(openStep);
            openStep = freeSteps.isEmpty() ? new WriteStep() : freeSteps.pop();
        }
    }

    private void writeStep(WriteStep step) {
        boolean last = remainingChunkCount == 0 && fullSteps.isEmpty();
        writing = true;
        writeSubmitted = true;
        server.writer()
                .submit(
                        () -> {
                            file.appendBytes(step.buffer.byteArray(), step.length);
                            if (last) {
                                file.publishFile(id);
                            }
                        },
                        failure -> onStepWritten(step, last, failure));
    }

    private void onStepWritten(WriteStep step, boolean last, @Nullable IOException failure) {
        writing = false;
        step.length = 0;
        freeSteps.push(step);
        if (failure != null) {
            abortTransfer(failure);
        } else if (last) {
            closed = true;
            server.directory().addCheckpoint(id);
            MessageBuffer message = new MessageBuffer();
            message.beginMessage(new CheckpointStoredEncoder());
            connection.send(message.getBuffer(), message.getLength());
        }
    }

    private void abortTransfer(Exception cause) {
        LOG.warn("cannot store checkpoint: {}: {}", id, cause.getMessage());
        close();
        connection.close();
    }
}
