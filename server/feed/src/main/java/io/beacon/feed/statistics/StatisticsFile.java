package io.beacon.feed.statistics;

import io.beacon.protocol.EntryMark;
import io.beacon.runtime.disk.Disk;
import io.beacon.runtime.disk.DiskFile;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The statistics of all pairs on disk (docs/formats/feed.md). They can be recomputed, so a lost write costs only time. Blocking. */
public final class StatisticsFile {
    /** statistics has the pair's trades up to outcome cursor, which entry caused. */
    public record Row(int pairId, long cursor, EntryMark entry, TradeStatistics statistics) {}

    private static final int VERSION = 1;
    private static final String NAME = "statistics";

    /** A large writeback would delay the journal's syncs on a shared disk. */
    private static final int SYNC_INTERVAL_BYTES = 512 << 10;

    private StatisticsFile() {}

    public static void writeRows(Disk disk, String directory, List<Row> rows) throws IOException {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (DataOutputStream output =
                new DataOutputStream(new BufferedOutputStream(new GZIPOutputStream(compressed)))) {
            output.writeInt(VERSION);
            output.writeInt(rows.size());
            for (Row row : rows) {
                output.writeInt(row.pairId());
                output.writeLong(row.cursor());
                output.writeLong(row.entry().sequence());
                output.writeLong(row.entry().timestampNanos());
                row.statistics().writeStatistics(output);
            }
        }
        byte[] bytes = compressed.toByteArray();
        String path = directory + "/" + NAME;
        try (DiskFile file = disk.openFile(path + ".tmp")) {
            file.truncate(0);
            for (int offset = 0; offset < bytes.length; offset += SYNC_INTERVAL_BYTES) {
                file.write(
                        ByteBuffer.wrap(bytes, offset, Math.min(SYNC_INTERVAL_BYTES, bytes.length - offset)), offset);
                file.sync();
            }
        }
        disk.renameFile(path + ".tmp", path);
    }

    /** Returns no rows if there is no file, and throws if it is damaged. */
    public static List<Row> readRows(Disk disk, String directory) throws IOException {
        if (!disk.listFiles(directory).contains(NAME)) {
            return List.of();
        }
        byte[] bytes;
        try (DiskFile file = disk.openFile(directory + "/" + NAME)) {
            bytes = new byte[(int) file.getSize()];
            file.read(ByteBuffer.wrap(bytes), 0);
        }
        try (DataInputStream input =
                new DataInputStream(new BufferedInputStream(new GZIPInputStream(new ByteArrayInputStream(bytes))))) {
            int version = input.readInt();
            if (version != VERSION) {
                throw new IOException("unknown format: expectedVersion=" + VERSION + ", actualVersion=" + version);
            }
            List<Row> rows = new ArrayList<>();
            for (int remaining = input.readInt(); remaining > 0; remaining--) {
                rows.add(new Row(
                        input.readInt(),
                        input.readLong(),
                        new EntryMark(input.readLong(), input.readLong()),
                        TradeStatistics.readStatistics(input)));
            }
            if (input.read() >= 0) { // Reading the end also verifies the checksum.
                throw new IOException("the file continues after rowCount=" + rows.size());
            }
            return rows;
        }
    }
}
