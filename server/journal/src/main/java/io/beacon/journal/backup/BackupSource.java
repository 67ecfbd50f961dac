package io.beacon.journal.backup;

import io.beacon.cluster.Member;
import io.beacon.journal.client.JournalClient;
import io.beacon.journal.client.PeerRelay;
import io.beacon.journal.recovery.DiskGenerations;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.JournalBackupReadyDecoder;
import io.beacon.protocol.codec.JournalBackupStartEncoder;
import io.beacon.protocol.codec.JournalFileChunkDecoder;
import io.beacon.protocol.codec.JournalFileReadEncoder;
import io.beacon.protocol.codec.JournalReadResultDecoder;
import io.beacon.protocol.codec.JournalRecoverEncoder;
import io.beacon.protocol.codec.JournalRecoveryStateDecoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A blocking client of one replica and its {@link BackupServer}. It is unusable after a {@link SourceException}. */
final class BackupSource implements ConnectionHandler, AutoCloseable {
    /** A failure of the replica or of its connection, which another replica may not have. */
    static class SourceException extends IOException {
        private static final long serialVersionUID = 1;

        SourceException(String message) {
            super(message);
        }

        String getReason() {
            return String.valueOf(getMessage());
        }
    }

    static final int TIMEOUT_SECONDS = 30;

    /** The other two replicas suffice for a query, so a silent one should not delay the backup for long. */
    private static final int QUERY_TIMEOUT_SECONDS = 5;

    /** Not PeerRelay.PROBE_REQUEST_ID, which would make the replica relay through this connection. */
    private static final long STATUS_REQUEST_ID = -1;

    private final BlockingClient client;
    private final Member replica;
    private final MessageBuffer message = new MessageBuffer();
    private final CompletableFuture<Connection> opened = new CompletableFuture<>();
    private volatile CompletableFuture<UnsafeBuffer> response = new CompletableFuture<>();

    BackupSource(BlockingClient client, Member replica) {
        this.client = client;
        this.replica = replica;
        client.executeTask(
                environment -> environment.connect(replica.getInternalAddress(), ConnectionKind.INTERNAL, this));
    }

    /** See {@link BackupCut#encodeEndRequest}. */
    JournalReadResultDecoder readStatus() throws SourceException {
        BackupCut.encodeEndRequest(message, STATUS_REQUEST_ID, JournalClient.CATALOG_LOG_ID);
        return Messages.wrapMessage(new JournalReadResultDecoder(), sendRequest(QUERY_TIMEOUT_SECONDS), 0);
    }

    /** The replica answers after a sync, and closes the connection if it has another configurationId. */
    JournalRecoveryStateDecoder readLogPage(long configurationId, int firstLogId) throws SourceException {
        JournalRecoverEncoder request = message.beginMessage(new JournalRecoverEncoder())
                .incarnationVector(0)
                .firstPairId(firstLogId)
                .configurationId(configurationId)
                .requestId(PeerRelay.encodeRequestId(1, replica, replica))
                .relayed(BooleanType.FALSE);
        DiskGenerations.INITIAL.encodeTo(request::putDiskGenerations);
        return Messages.wrapMessage(new JournalRecoveryStateDecoder(), sendRequest(QUERY_TIMEOUT_SECONDS), 0);
    }

    /** Makes the replica archive what it holds, and returns the new file. */
    long startBackup() throws IOException {
        message.beginMessage(new JournalBackupStartEncoder());
        JournalBackupReadyDecoder ready =
                Messages.wrapMessage(new JournalBackupReadyDecoder(), sendRequest(TIMEOUT_SECONDS), 0);
        if (ready.lastFileId() == 0) {
            throw new SourceException(ready.refusal());
        }
        return ready.lastFileId();
    }

    ByteBuffer readFile(long fileId) throws IOException {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        while (true) {
            message.beginMessage(new JournalFileReadEncoder()).fileId(fileId).filePosition(content.size());
            UnsafeBuffer frame = sendRequest(TIMEOUT_SECONDS);
            if (Messages.wrapMessage(new JournalFileChunkDecoder(), frame, 0).failed() != BooleanType.FALSE) {
                throw new SourceException("it can neither read nor repair " + JournalFiles.getArchivePath(fileId));
            }
            int offset = Messages.getPayloadOffset(frame, 0);
            if (offset == frame.capacity()) {
                return ByteBuffer.wrap(content.toByteArray());
            }
            content.write(frame.byteArray(), offset, frame.capacity() - offset);
        }
    }

    @Override
    public void close() {
        client.executeTask(environment -> {
            var unused = opened.thenAccept(Connection::close);
        });
    }

    @Override
    public void onOpen(Connection connection) {
        opened.complete(connection);
    }

    @Override
    public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
        byte[] frame = new byte[length];
        buffer.getBytes(offset, frame);
        response.complete(new UnsafeBuffer(frame));
    }

    @Override
    public void onClose(Connection connection) {
        response.completeExceptionally(new SourceException("the connection was closed"));
    }

    @Override
    public void onConnectFailed() {
        opened.completeExceptionally(new SourceException("cannot connect"));
    }

    private UnsafeBuffer sendRequest(int timeoutSeconds) throws SourceException {
        Connection connection = awaitResult(opened, timeoutSeconds);
        response = new CompletableFuture<>();
        client.executeTask(environment -> {
            connection.send(message.getBuffer(), message.getLength());
            if (!connection.isOpen()) {
                onClose(connection);
            }
        });
        return awaitResult(response, timeoutSeconds);
    }

    private <T> T awaitResult(CompletableFuture<T> result, int timeoutSeconds) throws SourceException {
        client.awaitCompletion(result, TimeUnit.SECONDS.toNanos(timeoutSeconds));
        if (!result.isDone()) {
            throw new SourceException("no response within timeoutSeconds=" + timeoutSeconds);
        }
        try {
            return result.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof SourceException cause) {
                throw cause;
            }
            throw e;
        }
    }
}
