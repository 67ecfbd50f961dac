package io.beacon.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledIfSystemProperty(named = "user.name", matches = "root")
class DataOwnerTest {
    private static final int SERVICE_USER_ID = 4321;

    @Test
    void shouldTransferOnlyTheMembersFilesAndFollowNoLinkToAnotherOwner(@TempDir Path directory) throws IOException {
        Path dataDirectory = Files.createDirectory(directory.resolve("data"));
        Files.setAttribute(dataDirectory, "unix:uid", SERVICE_USER_ID);
        List<Path> memberFiles = List.of(
                createFile(dataDirectory.resolve("journal-0/journal/wal/restored")),
                createFile(dataDirectory.resolve("cluster-id")),
                createFile(dataDirectory.resolve(".cluster-id.lock")),
                createFile(directory.resolve("large/journal-0/000000000002.keep")),
                dataDirectory.resolve("journal-0"));
        Path unrelatedFile = createFile(directory.resolve("unrelated/file"));
        Files.createSymbolicLink(dataDirectory.resolve("journal-0/link"), unrelatedFile.getParent());
        Path secretFile = createFile(dataDirectory.resolve("secret"));

        DataOwner.transferFiles(dataDirectory, List.of(directory.resolve("large/journal-0")));

        for (Path path : memberFiles) {
            assertThat(Files.getAttribute(path, "unix:uid")).as(path.toString()).isEqualTo(SERVICE_USER_ID);
        }
        for (Path path : List.of(unrelatedFile, unrelatedFile.getParent(), secretFile)) {
            assertThat(Files.getAttribute(path, "unix:uid")).as(path.toString()).isEqualTo(0);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"journal-0", "journal-0/journal/archive", "journal-0/journal/offloaded"})
    void shouldTransferTheFilesOfALinkedVolumeOfTheOwner(String linkName, @TempDir Path directory) throws IOException {
        Path dataDirectory = createServiceDirectory(directory.resolve("data"));
        Path volume = createServiceDirectory(directory.resolve("volume"));
        Files.createDirectories(dataDirectory.resolve(linkName).getParent());
        Files.createSymbolicLink(dataDirectory.resolve(linkName), volume);
        Files.createSymbolicLink(volume.resolve("cycle"), volume);
        Path file = createFile(volume.resolve("000000000/000000000001.lz4"));

        DataOwner.transferFiles(dataDirectory, List.of());

        assertThat(Files.getAttribute(file, "unix:uid")).isEqualTo(SERVICE_USER_ID);
        assertThat(Files.getAttribute(file.getParent(), "unix:uid")).isEqualTo(SERVICE_USER_ID);
    }

    @Test
    void shouldCreateMissingParentDirectoriesForTheOwner(@TempDir Path directory) throws IOException {
        Path dataDirectory = createServiceDirectory(permitSearch(directory).resolve("data"));

        DataOwner.prepareDirectories(dataDirectory, List.of(directory.resolve("large/beacon/journal-0")));

        for (String name : List.of("large", "large/beacon", "large/beacon/journal-0")) {
            assertThat(Files.getAttribute(directory.resolve(name), "unix:uid")).isEqualTo(SERVICE_USER_ID);
        }
    }

    @Test
    void shouldRefuseALinkedVolumeOfAnotherOwner(@TempDir Path directory) throws IOException {
        Path dataDirectory = createServiceDirectory(permitSearch(directory).resolve("data"));
        Path volume = Files.createDirectory(directory.resolve("volume"));
        Path link = Files.createSymbolicLink(dataDirectory.resolve("journal-0"), volume);

        assertThatThrownBy(() -> DataOwner.prepareDirectories(dataDirectory, List.of(link)))
                .hasMessageContainingAll("actualOwner=root", volume.toString());

        assertThat(Files.getAttribute(volume, "unix:uid")).isEqualTo(0);
    }

    @Test
    void shouldRefuseADirectoryThatTheOwnerCannotReach(@TempDir Path directory) throws IOException {
        Path dataDirectory = createServiceDirectory(permitSearch(directory).resolve("data"));
        Path parent = Files.createDirectory(directory.resolve("large"));
        Files.setPosixFilePermissions(parent, PosixFilePermissions.fromString("rwx------"));

        assertThatThrownBy(() -> DataOwner.prepareDirectories(dataDirectory, List.of(parent.resolve("journal-0"))))
                .hasMessageContaining("cannot enter the directory: directory=" + parent);
    }

    private static Path permitSearch(Path directory) throws IOException {
        return Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx--x--x"));
    }

    private static Path createServiceDirectory(Path path) throws IOException {
        return Files.setAttribute(Files.createDirectory(path), "unix:uid", SERVICE_USER_ID);
    }

    private static Path createFile(Path path) throws IOException {
        Files.createDirectories(path.getParent());
        return Files.createFile(path);
    }
}
