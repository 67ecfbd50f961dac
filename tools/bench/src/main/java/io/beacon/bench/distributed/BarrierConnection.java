package io.beacon.bench.distributed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.beacon.cluster.Json;
import io.beacon.runtime.security.Hmac;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import javax.crypto.Mac;

/** A blocking connection between a bench process and a generator process, for JSON messages and record files. */
final class BarrierConnection implements AutoCloseable {
    private static final int NONCE_LENGTH = 32;
    private static final int MAX_MESSAGE_LENGTH = 16 << 20;
    private static final int BUFFER_LENGTH = 256 << 10;
    private static final Pattern FILE_NAME = Pattern.compile("[a-z]+(-[0-9]+){1,2}\\.[a-z]+");

    private final Socket socket;
    private final DataInputStream input;
    private final DataOutputStream output;

    BarrierConnection(Socket socket) throws IOException {
        this.socket = socket;
        socket.setTcpNoDelay(true);
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream(), BUFFER_LENGTH));
        output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), BUFFER_LENGTH));
    }

    static long computeChecksum(Path file) throws IOException {
        CRC32C checksum = new CRC32C();
        checksum.update(Files.readAllBytes(file));
        return checksum.getValue();
    }

    void setReadTimeoutMillis(int timeoutMillis) throws IOException {
        socket.setSoTimeout(timeoutMillis);
    }

    /** Proves knowledge of the cluster secret to the peer, and requires the same of it. */
    void authenticatePeer(byte[] secret, boolean accepted) throws IOException {
        byte[] ownNonce = new byte[NONCE_LENGTH];
        new SecureRandom().nextBytes(ownNonce);
        output.write(ownNonce);
        output.flush();
        output.write(createProof(secret, accepted, input.readNBytes(NONCE_LENGTH)));
        output.flush();
        if (!MessageDigest.isEqual(input.readNBytes(Hmac.LENGTH), createProof(secret, !accepted, ownNonce))) {
            throw new IOException(
                    "the peer has a different cluster secret: address=" + socket.getRemoteSocketAddress());
        }
    }

    void writeMessage(Object message) throws IOException {
        byte[] json = Json.formatJson(message).getBytes(UTF_8);
        output.writeInt(json.length);
        output.write(json);
        output.flush();
    }

    <T> T readMessage(Class<T> type) throws IOException {
        int length = input.readInt();
        if (length < 0 || length > MAX_MESSAGE_LENGTH) {
            throw new IOException("invalid message length: length=" + length + ", maxLength=" + MAX_MESSAGE_LENGTH);
        }
        byte[] json = new byte[length];
        input.readFully(json);
        return Json.parseJson(new String(json, UTF_8), type);
    }

    void writeFiles(Path directory) throws IOException {
        List<Path> files;
        try (Stream<Path> paths = Files.list(directory)) {
            files = paths.toList();
        }
        output.writeInt(files.size());
        for (Path file : files) {
            output.writeUTF(file.getFileName().toString());
            output.writeLong(Files.size(file));
            Files.copy(file, output);
        }
        output.flush();
    }

    /** Stores the files of one {@link #writeFiles} call in directory. Replaces no file. */
    void readFiles(Path directory) throws IOException {
        Files.createDirectories(directory);
        byte[] buffer = new byte[BUFFER_LENGTH];
        for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
            String name = input.readUTF();
            if (!FILE_NAME.matcher(name).matches()) {
                throw new IOException("invalid record file name: name=" + name);
            }
            try (OutputStream file = Files.newOutputStream(directory.resolve(name), StandardOpenOption.CREATE_NEW)) {
                for (long remainingLength = input.readLong(); remainingLength > 0; ) {
                    int length = input.read(buffer, 0, (int) Math.min(buffer.length, remainingLength));
                    if (length < 0) {
                        throw new EOFException("truncated file: name=" + name + ", missingLength=" + remainingLength);
                    }
                    file.write(buffer, 0, length);
                    remainingLength -= length;
                }
            }
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private static byte[] createProof(byte[] secret, boolean byAcceptor, byte[] nonce) {
        Mac mac = Hmac.createMac(Hmac.deriveKey(secret, "bench-barrier"));
        mac.update((byte) (byAcceptor ? 1 : 0));
        return mac.doFinal(nonce);
    }
}
