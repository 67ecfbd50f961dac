package io.beacon.runtime.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * A directory tree with blocking operations, usable from any thread. Paths are relative, with '/' as the separator. A
 * create, rename or delete survives power loss only after {@link #syncDirectory} of the file's directory.
 */
public interface Disk {
    /** Opens a file for reading and writing. Creates it if needed, and durably creates its missing parents. */
    DiskFile openFile(String path) throws IOException;

    /** Returns the sorted names of the files in a directory, or none if it does not exist. "" is the root. */
    List<String> listFiles(String directory) throws IOException;

    /** Atomically replaces targetPath. */
    void renameFile(String sourcePath, String targetPath) throws IOException;

    /** Has no effect if the file does not exist. */
    void deleteFile(String path) throws IOException;

    void syncDirectory(String directory) throws IOException;

    long getFreeBytes() throws IOException;

    /** Atomically and durably replaces a file of the root directory. */
    default void replaceFile(String fileName, String content) throws IOException {
        replaceFile(fileName, content.getBytes(StandardCharsets.UTF_8));
    }

    /** The content is the concatenation of parts. */
    default void replaceFile(String fileName, byte[]... parts) throws IOException {
        String temporaryName = fileName + ".tmp";
        try (DiskFile temporary = openFile(temporaryName)) {
            temporary.truncate(0);
            long position = 0;
            for (byte[] part : parts) {
                temporary.write(ByteBuffer.wrap(part), position);
                position += part.length;
            }
            temporary.sync();
        }
        renameFile(temporaryName, fileName);
        syncDirectory("");
    }
}
