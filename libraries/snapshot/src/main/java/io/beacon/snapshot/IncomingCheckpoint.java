package io.beacon.snapshot;

import io.beacon.matching.SnapshotException;
import io.beacon.protocol.codec.StoreCheckpointDecoder;
import io.beacon.runtime.Connection;
import java.io.IOException;
import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The receiver of a StoreCheckpoint and its fragments. It withholds acks while the disk is behind, so that it buffers at
 * most a few write steps and the client's window.
 */
final class IncomingCheckpoint implements CheckpointServer.Transfer {
    private static final Logger LOG = LoggerFactory.getLogger(IncomingCheckpoint.class);
    private static final int MAX_ACKNOWLEDGED_STEP_COUNT = 2;

    /** The charge for a transfer's objects and its connection, which bounds the number of small transfers. */
    private static final long FIXED_BYTES = 16 << 10;

    interface Destination {
        /** Runs on the writer once the whole file is synced. */
        void finishFile(CheckpointFileWriter file) throws IOException;

        void onFileFinished();
    }

    /** The bytes of one write and sync. */
    private static final class WriteStep {
        private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
        private int length;
    }

    private final CheckpointOutput output;
    private final Destination destination;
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
            CheckpointOutput output,
            Connection connection,
            CheckpointId id,
            StoreCheckpointDecoder header,
            String temporaryPath,
            Destination destination) {
        this.output = output;
        this.destination = destination;
        this.connection = connection;
        this.id = id;
        sizeBytes = header.sizeBytes();
        remainingChunkCount = header.chunkCount();
        file = new CheckpointFileWriter(
                output.disk(), temporaryPath, sizeBytes + output.settings().minFreeBytes());
        openStep.buffer.putBytes(0, CheckpointFormat.encodeHeader(id, remainingChunkCount));
        openStep.length = CheckpointFormat.HEADER_LENGTH;
    }

    /** The buffers of the steps grow by half at a time. */
    @Override
    public long getMaxBufferBytes() {
        long stepBytes = (MAX_ACKNOWLEDGED_STEP_COUNT + 2L) * output.settings().syncIntervalBytes();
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
        if (!writing && !fullSteps.isEmpty() && output.limiter().tryAcquireBytes(fullSteps.getFirst().length)) {
            writeStep(fullSteps.removeFirst());
        }
        return false;
    }

    @Override
    public void close() {
        // A queued task would hold the buffers of a transfer that has never had a budget.
        if (!closed && writeSubmitted) {
            output.writer().submit(file::discardFile, failure -> {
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
        if (--remainingChunkCount == 0 || openStep.length >= output.settings().syncIntervalBytes()) {
            fullSteps.add(openStep);
            openStep = freeSteps.isEmpty() ? new WriteStep() : freeSteps.pop();
        }
    }

    private void writeStep(WriteStep step) {
        boolean last = remainingChunkCount == 0 && fullSteps.isEmpty();
        writing = true;
        writeSubmitted = true;
        output.writer()
                .submit(
                        () -> {
                            file.appendBytes(step.buffer.byteArray(), step.length);
                            if (last) {
                                destination.finishFile(file);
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
            destination.onFileFinished();
        }
    }

    private void abortTransfer(Exception cause) {
        LOG.warn("cannot store checkpoint: {}: {}", id, cause.getMessage());
        close();
        connection.close();
    }
}
