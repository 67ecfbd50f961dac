package io.beacon.node;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the file to which a node's standard output is appended. The JVM writes to that descriptor too and cannot reopen
 * it, so the file is copied and truncated instead of renamed.
 */
public final class LogRotation {
    /** The environment variable that names the file. */
    public static final String FILE_VARIABLE = "BEACON_LOG_FILE";

    private static final long MAX_FILE_BYTES = 16 << 20;
    private static final int ROTATED_FILE_COUNT = 4;

    private static final Logger LOG = LoggerFactory.getLogger(LogRotation.class);

    private LogRotation() {}

    /** Checks the file that {@link #FILE_VARIABLE} names, if any, every second. */
    public static void startIfConfigured() {
        String file = System.getenv(FILE_VARIABLE);
        if (file != null && !file.isBlank()) {
            var unused = Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("log-rotation", true))
                    .scheduleWithFixedDelay(() -> rotateIfFull(Path.of(file)), 0, 1, TimeUnit.SECONDS);
        }
    }

    private static void rotateIfFull(Path file) {
        if (file.toFile().length() < MAX_FILE_BYTES) {
            return;
        }
        try (FileChannel current = FileChannel.open(file, StandardOpenOption.WRITE)) {
            try {
                for (int number = ROTATED_FILE_COUNT - 1; number > 0; number--) {
                    if (Files.exists(getRotatedFile(file, number))) {
                        Files.move(
                                getRotatedFile(file, number),
                                getRotatedFile(file, number + 1),
                                StandardCopyOption.REPLACE_EXISTING);
                    }
                }
                Files.copy(file, getRotatedFile(file, 1), StandardCopyOption.REPLACE_EXISTING);
            } finally {
                // Also on a full disk, where the copy fails.
                current.truncate(0);
            }
        } catch (IOException e) {
            LOG.warn("cannot rotate the log: file={}, cause={}", file, e.toString());
        }
    }

    private static Path getRotatedFile(Path file, int number) {
        return file.resolveSibling(file.getFileName() + "." + number);
    }
}
