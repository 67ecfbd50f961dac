package io.beacon.partition.memory;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.beacon.cluster.Json;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import io.beacon.runtime.disk.Disk;
import io.beacon.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores the direct memory of each feed that has less than this partition. A larger feed limits no book here. */
public final class FeedMemoryFile {
    private static final Logger LOG = LoggerFactory.getLogger(FeedMemoryFile.class);
    private static final String FILE_NAME = "feed-memory.json";
    private static final int FORMAT_VERSION = 1;

    private record Document(int formatVersion, Map<Integer, Long> bytesByFeedIndex) {}

    private final Environment environment;
    private final Map<Integer, Long> bytesByFeedIndex = new TreeMap<>();
    private @Nullable Worker worker;

    /** Blocks while it reads the file. An unreadable one counts as empty, because each feed reports its memory again. */
    public FeedMemoryFile(Environment environment) {
        this.environment = environment;
        try {
            readFile(environment.getDisk());
        } catch (IOException | IllegalArgumentException e) {
            LOG.warn("cannot read the feeds' memory: fileName={}, cause={}", FILE_NAME, e.toString());
        }
    }

    Map<Integer, Long> getBytesByFeedIndex() {
        return bytesByFeedIndex;
    }

    void storeFeedMemory(int feedIndex, long directMemoryBytes) {
        boolean changed = directMemoryBytes < environment.getDirectMemoryLimitBytes()
                ? !Long.valueOf(directMemoryBytes).equals(bytesByFeedIndex.put(feedIndex, directMemoryBytes))
                : bytesByFeedIndex.remove(feedIndex) != null;
        if (changed) {
            writeFile();
        }
    }

    private void readFile(Disk disk) throws IOException {
        if (!disk.listFiles("").contains(FILE_NAME)) {
            return;
        }
        try (DiskFile file = disk.openFile(FILE_NAME)) {
            ByteBuffer content = ByteBuffer.allocate((int) file.getSize());
            file.read(content, 0);
            Document document = Json.parseStrictJson(new String(content.array(), UTF_8), Document.class);
            if (document.formatVersion() != FORMAT_VERSION || document.bytesByFeedIndex() == null) {
                throw new IOException("expectedFormatVersion=" + FORMAT_VERSION + ", document=" + document);
            }
            bytesByFeedIndex.putAll(document.bytesByFeedIndex());
        }
    }

    private void writeFile() {
        String content = Json.formatJson(new Document(FORMAT_VERSION, bytesByFeedIndex));
        Disk disk = environment.getDisk();
        worker = worker == null ? environment.createWorker("feed-memory") : worker;
        worker.submit(() -> disk.replaceFile(FILE_NAME, content), failure -> {
            if (failure != null) {
                LOG.warn("cannot store the feeds' memory: fileName={}, cause={}", FILE_NAME, failure.toString());
            }
        });
    }
}
