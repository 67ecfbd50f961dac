package io.beacon.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.CharacterCodingException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;

/** The file with the secret from which all credentials derive, and the file with its staged successor. */
public final class SecretFiles {
    private static final int MIN_LENGTH = 32;

    private SecretFiles() {}

    public static Path getStagedFile(Path file) {
        return file.resolveSibling(file.getFileName() + ".next");
    }

    /** Returns the staged secret, if there is one, and then the current one. */
    public static List<byte[]> readSecrets(Path file) throws IOException {
        byte[] staged;
        try {
            staged = readFile(getStagedFile(file));
        } catch (NoSuchFileException e) {
            return List.of(readFile(file));
        }
        return List.of(staged, readFile(file));
    }

    /** Creates the staged file, with the owner, group and mode of file, unless it exists. */
    public static void stageSecret(Path file) throws IOException {
        Path staged = getStagedFile(file);
        if (!Files.exists(staged)) {
            PosixFileAttributes attributes = Files.readAttributes(file, PosixFileAttributes.class);
            createIfAbsent(Objects.requireNonNull(file.getParent()), staged);
            setAccess(staged, attributes);
        }
    }

    /** Gives file the owner, group and mode in attributes. */
    static void setAccess(Path file, PosixFileAttributes attributes) throws IOException {
        PosixFileAttributeView view = Files.getFileAttributeView(file, PosixFileAttributeView.class);
        view.setOwner(attributes.owner());
        view.setGroup(attributes.group());
        view.setPermissions(attributes.permissions());
    }

    /** Durably replaces file by the staged file. */
    public static void commitSecret(Path file) throws IOException {
        Files.move(getStagedFile(file), file, StandardCopyOption.ATOMIC_MOVE);
        try (FileChannel parent = FileChannel.open(file.getParent())) {
            parent.force(true);
        }
    }

    /** Returns the file's text without surrounding white space. */
    static byte[] readFile(Path file) throws IOException {
        String text;
        try {
            text = Files.readString(file);
        } catch (CharacterCodingException e) {
            throw new IOException("the secret file is not UTF-8 text: path=" + file, e);
        }
        byte[] secret = text.replace("\uFEFF", "").strip().getBytes(UTF_8);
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
