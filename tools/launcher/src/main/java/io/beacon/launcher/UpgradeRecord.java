package io.beacon.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A file that names the member that a {@link RollingUpgrade} has drained and not undrained yet. Its lock excludes a second upgrade. */
final class UpgradeRecord implements AutoCloseable {
    private static final String FILE_NAME = ".upgrade";
    private static final int MAX_NAME_BYTES = 64;

    private final FileChannel channel;

    private UpgradeRecord(FileChannel channel) {
        this.channel = channel;
    }

    static UpgradeRecord lockRecord(Path dataDirectory) throws IOException {
        Path path = dataDirectory.resolve(FILE_NAME);
        FileChannel channel =
                FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        if (channel.tryLock() == null) {
            channel.close();
            throw new IllegalStateException("another `beacon cluster upgrade` is running: lock=" + path);
        }
        return new UpgradeRecord(channel);
    }

    /** Returns an empty string without such a member. */
    String readDrainedName() throws IOException {
        ByteBuffer content = ByteBuffer.allocate(MAX_NAME_BYTES);
        channel.read(content, 0);
        return UTF_8.decode(content.flip()).toString();
    }

    void writeDrainedName(String name) throws IOException {
        channel.truncate(0).write(UTF_8.encode(name), 0);
        channel.force(true);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
