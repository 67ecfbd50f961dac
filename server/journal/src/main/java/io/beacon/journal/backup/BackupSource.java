package io.beacon.journal.backup;

import io.beacon.cluster.Member;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.JournalBackupReadyDecoder;
import io.beacon.protocol.codec.JournalBackupStartEncoder;
import io.beacon.protocol.codec.JournalFileChunkDecoder;
import io.beacon.protocol.codec.JournalFileReadEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.NettyEnvironment;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A blocking client of one replica's {@link BackupServer}. Its connection ends with the environment. */
final class BackupSource implements ConnectionHandler {
    /** A failure of the replica or of its connection, which another replica may not have. */
    static final class SourceException extends IOException {
        private static final long serialVersionUID = 1;

        SourceException(String message) {
            super(message);
        }
    }

    static final int TIMEOUT_SECONDS = 30;

    private final NettyEnvironment environment;
    private final MessageBuffer message = new MessageBuffer();
    private final CompletableFuture<Connection> opened = new CompletableFuture<>();
    private volatile CompletableFuture<UnsafeBuffer> response = new CompletableFuture<>();

    BackupSource(NettyEnvironment environment, Member replica) {
        this.environment = environment;
        environment.execute(() -> environment.connect(replica.getInternalAddress(), ConnectionKind.INTERNAL, this));
    }

    /** Returns the last of the archive files that hold every entry committed before this call. */
    long startBackup() throws IOException {
        message.beginMessage(new JournalBackupStartEncoder());
        JournalBackupReadyDecoder ready = Messages.wrapMessage(new JournalBackupReadyDecoder(), sendRequest(), 0);
        if (ready.lastFileId() == 0) {
            throw new SourceException(ready.refusal());
        }
        return ready.lastFileId();
    }

    ByteBuffer readFile(long fileId) throws IOException {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        while (true) {
            message.beginMessage(new JournalFileReadEncoder()).fileId(fileId).filePosition(content.size());
            UnsafeBuffer frame = sendRequest();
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

    private UnsafeBuffer sendRequest() throws IOException {
        Connection connection = awaitResult(opened);
        response = new CompletableFuture<>();
        environment.execute(() -> {
            connection.send(message.getBuffer(), message.getLength());
            if (!connection.isOpen()) {
                onClose(connection);
            }
        });
        return awaitResult(response);
    }

    private static <T> T awaitResult(CompletableFuture<T> result) throws IOException {
        try {
            return result.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof IOException cause
                    ? cause
                    : new SourceException("no response within timeoutSeconds=" + TIMEOUT_SECONDS);
        }
    }
}
