package io.beacon.runtime.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** A file with blocking positional operations. Power loss keeps any subset of the sectors written since sync. */
public interface DiskFile extends Closeable {
    /** Reads until destination is full or the file ends, and returns the number of bytes read. */
    int read(ByteBuffer destination, long position) throws IOException;

    /** Writes all remaining bytes of source. */
    void write(ByteBuffer source, long position) throws IOException;

    /** Calls fdatasync. */
    void sync() throws IOException;

    long getSize() throws IOException;

    void truncate(long size) throws IOException;
}
