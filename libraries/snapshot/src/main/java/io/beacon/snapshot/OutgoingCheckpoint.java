package io.beacon.snapshot;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.StoreCheckpointEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.disk.DiskFile;
import java.io.IOException;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The server's side of a LoadCheckpoint or CopyCheckpoint request. It checks each chunk as it reads it, and deletes a damaged file. */
final class OutgoingCheckpoint implements CheckpointServer.Transfer {
    private static final Logger LOG = LoggerFactory.getLogger(OutgoingCheckpoint.class);

    private final CheckpointServer.Resources server;
    private final Connection connection;
    private final CheckpointId id;
    private final boolean sendsHeader;
    private @Nullable ChunkPrefetcher chunks;
    private @Nullable ChunkSender sender;
    private boolean started;
    private boolean closed;

    OutgoingCheckpoint(CheckpointServer.Resources server, Connection connection, CheckpointId id, boolean sendsHeader) {
        this.sendsHeader = sendsHeader;
        this.server = server;
        this.connection = connection;
        this.id = id;
    }

    @Override
    public long getMaxBufferBytes() {
        return ChunkPrefetcher.MAX_BUFFER_BYTES;
    }

    @Override
    public void onFrame(DirectBuffer buffer, int offset, int length) {
        if (sender != null) {
            sender.onFrame(buffer, offset);
        }
    }

    @Override
    public boolean poll() {
        if (!started) {
            started = true;
            FileSource source = new FileSource();
            server.reader().submit(source::openFile, failure -> onFileOpened(source, failure));
        }
        if (sender == null || chunks == null) {
            return false;
        }
        boolean hasMore = sender.sendFragments();
        chunks.releaseChunksBefore(sender.getNextChunkIndex());
        return hasMore;
    }

    @Override
    public void close() {
        closed = true;
        if (chunks != null) {
            chunks.close();
        }
    }

    private void onFileOpened(FileSource source, @Nullable IOException failure) {
        if (failure != null) {
            source.close();
            onReadFailure(failure);
        } else if (closed) {
            source.close();
        } else {
            if (sendsHeader) {
                sendHeader(source);
            }
            chunks = new ChunkPrefetcher(server.reader(), source, this::onReadFailure);
            sender = new ChunkSender(server.environment(), connection, chunks, 0);
        }
    }

    private void sendHeader(FileSource source) {
        MessageBuffer message = new MessageBuffer();
        message.beginMessage(new StoreCheckpointEncoder())
                .pairId(id.pairId())
                .appliedSequence(id.appliedSequence())
                .outcomeSequence(id.outcomeSequence())
                .chunkCount(source.chunkCount)
                .sizeBytes(source.sizeBytes);
        connection.send(message.getBuffer(), message.getLength());
    }

    private void onReadFailure(IOException failure) {
        LOG.warn("cannot read checkpoint: {}: {}", id, failure.getMessage());
        if (failure instanceof CheckpointFormat.DamagedFileException) {
            server.directory().deleteCheckpoint(id);
        }
        connection.close();
    }

    private final class FileSource implements ChunkSource {
        private final String path = server.directory().findPath(id);
        private @Nullable DiskFile file;
        private int chunkCount;
        private long sizeBytes;
        private long position = CheckpointFormat.HEADER_LENGTH;

        private void openFile() throws IOException {
            file = server.environment().getDisk().openFile(path);
            chunkCount = CheckpointFormat.readHeader(file, id);
            sizeBytes = file.getSize();
        }

        @Override
        public int getChunkCount() {
            return chunkCount;
        }

        @Override
        public int readChunk(int chunkIndex, MutableDirectBuffer destination, int offset) throws IOException {
            int length = CheckpointFormat.readRecord(
                    Objects.requireNonNull(file), position, destination.byteArray(), offset);
            position += CheckpointFormat.RECORD_HEADER_LENGTH + length;
            return length;
        }

        @Override
        public void close() {
            if (file != null) {
                server.reader().submit(file::close, failure -> {
                    if (failure != null) {
                        LOG.warn("cannot close checkpoint: {}: {}", id, failure.getMessage());
                    }
                });
            }
        }
    }
}
