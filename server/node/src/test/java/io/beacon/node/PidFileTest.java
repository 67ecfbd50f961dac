package io.beacon.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PidFileTest {
    @Test
    void shouldFindTheProcessOfARenamedDirectoryButNotOfACopy(@TempDir Path root) throws IOException {
        Path original = Files.createDirectory(root.resolve("original"));
        PidFile.writeFile(original);
        Path copy = Files.createDirectory(root.resolve("copy"));
        Files.copy(original.resolve(".pid"), copy.resolve(".pid"));

        Path renamed = Files.move(original, root.resolve("renamed"));

        assertThat(PidFile.findProcess(renamed)).contains(ProcessHandle.current());
        assertThat(PidFile.findProcess(copy)).isEmpty();
    }
}
