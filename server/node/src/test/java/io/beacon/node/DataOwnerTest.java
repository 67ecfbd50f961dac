package io.beacon.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

@EnabledIfSystemProperty(named = "user.name", matches = "root")
class DataOwnerTest {
    private static final int SERVICE_USER_ID = 4321;

    @Test
    void shouldTransferOnlyTheMembersFilesAndFollowNoLink(@TempDir Path directory) throws IOException {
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

    private static Path createFile(Path path) throws IOException {
        Files.createDirectories(path.getParent());
        return Files.createFile(path);
    }
}
