package io.beacon.cli;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIllegalArgumentException;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restore selects a machine's replica by its position in the file, so it has to refuse another order than the backup's. */
class ReorderedJournalsTest {
    @TempDir
    Path directory;

    @Test
    @ExpectedToFail(
            value = "the restore checks only that each address is known",
            withExceptions = BrokenPromiseException.class)
    void shouldRefuseAListWhoseOrderDiffersFromTheBackup() throws IOException {
        Catalog stored = writeFile(1, 2, 3).getCatalog().withVersion(Catalog.MIN_COMMITTED_VERSION);
        RestoredMembers.verifyMembers(stored, writeFile(1, 2, 3));
        ClusterFile reordered = writeFile(1, 3, 2);
        assertThat(reordered.getMember("journal-1").host()).isEqualTo("127.0.0.3");

        IllegalArgumentException refusal =
                catchIllegalArgumentException(() -> RestoredMembers.verifyMembers(stored, reordered));

        checkPromise(refusal != null, "journal-1 would be restored on the machine of journal-2");
    }

    private ClusterFile writeFile(int... hostNumbers) throws IOException {
        String journals = IntStream.of(hostNumbers)
                .mapToObj(number -> "'127.0.0." + number + ":7100'")
                .collect(Collectors.joining(", "));
        return ClusterFile.readFile(
                Files.writeString(directory.resolve("cluster.yaml"), "journals: [" + journals + "]\n"));
    }
}
