package io.beacon.journal.archive;

import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.JournalFiles.DamageException;
import io.beacon.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** A checksummed range of an archive file. */
public record Extent(long position, int length, int checksum) {
    static final int ENCODED_LENGTH = 16;

    /** Describes the remaining bytes of content, stored at position. */
    static Extent describeContent(long position, ByteBuffer content) {
        int length = content.remaining();
        return new Extent(position, length, JournalFiles.computeChecksum(content, content.position(), length));
    }

    static Extent decodeExtent(ByteBuffer source) {
        return new Extent(source.getLong(), source.getInt(), source.getInt());
    }

    /** Decodes a count and that many extents. */
    static List<Extent> decodeExtents(ByteBuffer source) {
        Extent[] extents = new Extent[source.getInt()];
        Arrays.setAll(extents, index -> decodeExtent(source));
        return List.of(extents);
    }

    long getEndPosition() {
        return position + length;
    }

    void encodeExtent(ByteBuffer target) {
        target.putLong(position).putInt(length).putInt(checksum);
    }

    ByteBuffer readContent(DiskFile file, long segmentId) throws IOException {
        return readContent(file, segmentId, JournalFiles.allocateBuffer(length));
    }

    /** Reads the range to the start of destination and verifies it. */
    ByteBuffer readContent(DiskFile file, long segmentId, ByteBuffer destination) throws IOException {
        if (file.read(destination.clear().limit(length), position) != length
                || JournalFiles.computeChecksum(destination, 0, length) != checksum) {
            throw new DamageException(segmentId, "checksum mismatch, offset=" + position);
        }
        return destination.flip();
    }
}
