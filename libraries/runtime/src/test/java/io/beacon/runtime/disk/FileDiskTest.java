package io.beacon.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
    private static final int FILE_BYTES = 4 * BlockReclaimer.STEP_BYTES;

    @TempDir
    Path directory;

    @Test
    @Timeout(120)
    void shouldTruncateADeletedFileInStepsUnlessItIsOpenOrLinked() throws Exception {
        try (FileDisk disk = FileDisk.open(directory);
                DiskFile open = createFile(disk, "open");
                DiskFile renamed = createFile(disk, "temporary")) {
            disk.renameFile("temporary", "renamed");
            for (String name : new String[] {"linked", "target", "unused"}) {
                createFile(disk, name).close();
            }
            Files.createLink(directory.resolve("backup"), directory.resolve("linked"));
            Files.createSymbolicLink(directory.resolve("symbolic"), directory.resolve("target"));

            try (FileChannel observer = FileChannel.open(directory.resolve("unused"))) {
                for (String name : new String[] {"open", "renamed", "linked", "symbolic", "missing", "unused"}) {
                    disk.deleteFile(name);
                }
                assertThat(disk.listFiles("")).containsExactly("backup", "target");
                // Files are truncated in order of deletion, so the others' turn has passed after this wait.
                while (observer.size() > BlockReclaimer.STEP_BYTES) {
                    Thread.sleep(1);
                }
            }

            assertThat(open.getSize()).isEqualTo(FILE_BYTES);
            assertThat(renamed.getSize()).isEqualTo(FILE_BYTES);
            assertThat(directory.resolve("backup")).hasSize(FILE_BYTES);
            assertThat(directory.resolve("target")).hasSize(FILE_BYTES);
        }
    }

    @Test
    void shouldNotOmitEntryWhoseAttributesAreUnreadable() throws IOException {
        Files.createSymbolicLink(directory.resolve("loop"), directory.resolve("loop"));
        try (FileDisk disk = FileDisk.open(directory)) {
            assertThatThrownBy(() -> disk.listFiles(""))
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("loop");
        }
    }

    @Test
    void shouldRestrictNewFilesAndDirectoriesToTheirOwner() throws IOException {
        try (FileDisk disk = FileDisk.open(directory)) {
            disk.openFile("journal/wal/1").close();
            disk.renameFile("journal/wal/1", "journal/archive/1");
        }

        assertThat(getPermissions("journal")).isEqualTo("rwx------");
        assertThat(getPermissions("journal/archive")).isEqualTo("rwx------");
        assertThat(getPermissions("journal/archive/1")).isEqualTo("rw-------");
    }

    private String getPermissions(String path) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(path)));
    }

    private static DiskFile createFile(FileDisk disk, String path) throws IOException {
        DiskFile file = disk.openFile(path);
        file.write(ByteBuffer.allocate(FILE_BYTES), 0);
        return file;
    }
}
