package io.beacon.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TmpfsRecordTest {
    private static final String NAME = "record";

    private Path directory;

    @BeforeEach
    void writeRecord() throws IOException {
        directory = Files.createTempDirectory(Path.of("/dev/shm"), "beacon-test-");
        openRecord().writeContent(new byte[] {1, 2, 3});
    }

    @AfterEach
    void deleteDirectory() throws IOException {
        Files.deleteIfExists(directory.resolve(NAME));
        Files.delete(directory);
    }

    @Test
    void shouldReturnTheLastContentToAnotherInstance() {
        openRecord().writeContent(new byte[] {4});
        assertThat(openRecord().readContent()).containsExactly(4);

        openRecord().writeContent(new byte[0]);
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void shouldCreateItsDirectoryAgain() throws IOException {
        BootRecord record = openRecord();
        deleteDirectory();

        record.writeContent(new byte[] {4});

        assertThat(openRecord().readContent()).containsExactly(4);
    }

    @Test
    void shouldIgnoreTheContentOfAnotherBoot() throws IOException {
        byte[] bytes = Files.readAllBytes(directory.resolve(NAME));
        bytes[0] ^= 1;
        Files.write(directory.resolve(NAME), bytes);

        assertThat(openRecord().readContent()).isEmpty();
    }

    @Test
    void shouldIgnoreADirectoryThatOtherUsersCanWrite() throws IOException {
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));

        assertThat(openRecord()).isSameAs(BootRecord.NONE);
    }

    private BootRecord openRecord() {
        return TmpfsRecord.openRecord(directory, NAME);
    }
}
