package io.beacon.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;

/** The file that holds the secret from which API keys and the admin token derive. */
final class ClusterSecret {
    private static final int MIN_LENGTH = 32;

    private ClusterSecret() {}

    /** Returns the file's text without surrounding white space. */
    static byte[] readFile(Path file) throws IOException {
        byte[] secret = Files.readString(file).replace("\uFEFF", "").strip().getBytes(UTF_8);
        if (secret.length < MIN_LENGTH) {
            throw new IOException("secret is too short: length=" + secret.length + ", minLength=" + MIN_LENGTH);
        }
        return secret;
    }

    /** Durably creates a random secret with mode 0600. Of several concurrent callers, one succeeds for all. */
    static void createIfAbsent(Path directory, Path file) throws IOException {
        if (Files.exists(file)) {
            return;
        }
        byte[] randomBytes = new byte[MIN_LENGTH];
        new SecureRandom().nextBytes(randomBytes);
        Files.createDirectories(directory);
        Path temporary = Files.createTempFile(
                directory,
                "secret",
                ".tmp",
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        try (FileChannel content = FileChannel.open(temporary, StandardOpenOption.WRITE);
                FileChannel parent = FileChannel.open(directory)) {
            content.write(ByteBuffer.wrap((HexFormat.of().formatHex(randomBytes) + "\n").getBytes(UTF_8)));
            content.force(true);
            Files.createLink(file, temporary);
            parent.force(true);
        } catch (FileAlreadyExistsException e) {
            // Another process created the secret first.
        } finally {
            Files.delete(temporary);
        }
    }
}
