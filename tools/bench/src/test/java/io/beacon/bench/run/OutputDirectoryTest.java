package io.beacon.bench.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutputDirectoryTest {
    @TempDir
    Path root;

    @Test
    void shouldReplaceAnEarlierRunAndKeepOtherFiles() throws IOException {
        OutputDirectory output = new OutputDirectory(root);
        output.prepareDirectory(false);
        Path history = Files.createDirectories(output.getHistoryDirectory().resolve("old"));
        Path report = Files.createFile(output.getReportFile());
        Path notes = Files.createFile(root.resolve("notes.txt"));
        output.prepareDirectory(false);
        assertThat(history).doesNotExist();
        assertThat(report).doesNotExist();
        assertThat(notes).exists();
    }

    @Test
    void shouldRefuseToDeleteADirectoryThatNoRunCreated() throws IOException {
        Path cluster = Files.createDirectories(root.resolve("cluster"));
        assertThatThrownBy(() -> new OutputDirectory(root).prepareDirectory(false))
                .hasMessageContaining("is not from a bench run");
        assertThat(cluster).exists();
    }

    @Test
    void shouldRefuseToReplaceAReportThatNoRunCreated() throws IOException {
        Path report = Files.writeString(root.resolve("report.html"), "another program's report");
        assertThatThrownBy(() -> new OutputDirectory(root).prepareDirectory(false))
                .hasMessageContaining("report.html exists and is not from a bench run");
        assertThat(report).hasContent("another program's report");
    }
}
