package io.beacon.bench.run;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;

/** The files of a run. A later run in the same directory replaces them, and never deletes a file that it did not create. */
public record OutputDirectory(Path root) {
    private static final String MARKER_NAME = ".beacon-bench";

    public Path getReportFile() {
        return root.resolve("report.json");
    }

    public Path getHtmlReportFile() {
        return root.resolve("report.html");
    }

    public Path getHistoryDirectory() {
        return root.resolve("history");
    }

    public void deleteHistory() {
        deleteRecursively(getHistoryDirectory());
    }

    public void deleteSamples() {
        deleteRecursively(getSampleDirectory());
    }

    public Path getSampleDirectory() {
        return root.resolve("samples");
    }

    Path getClusterDirectory() {
        return root.resolve("cluster");
    }

    /** Creates the directory, or removes an earlier run from it. The cluster directory stays if the run attaches. */
    public void prepareDirectory(boolean attached) throws IOException {
        Path marker = Files.createDirectories(root).resolve(MARKER_NAME);
        boolean usedBefore = Files.exists(marker);
        for (Path path : List.of(
                getHistoryDirectory(),
                getSampleDirectory(),
                getClusterDirectory(),
                getReportFile(),
                getHtmlReportFile())) {
            if (!usedBefore && Files.exists(path)) {
                throw new IllegalArgumentException(
                        path + " exists and is not from a bench run; choose another --output");
            }
        }
        deleteHistory();
        deleteSamples();
        if (!attached) {
            deleteRecursively(getClusterDirectory());
        }
        Files.deleteIfExists(getReportFile());
        Files.deleteIfExists(getHtmlReportFile());
        Files.write(marker, new byte[0]);
    }

    static void deleteRecursively(Path path) {
        try {
            FileUtils.deleteDirectory(path.toFile());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot delete " + path + ": " + e, e);
        }
    }
}
