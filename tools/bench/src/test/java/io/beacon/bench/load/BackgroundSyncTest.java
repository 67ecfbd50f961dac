package io.beacon.bench.load;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackgroundSyncTest {
    @Test
    void shouldSyncAFileOncePerStepOfGrowth(@TempDir Path directory) throws IOException {
        Path growing = Files.createFile(directory.resolve("growing"));
        Files.createFile(directory.resolve("empty"));
        byte[] halfStep = new byte[(int) BackgroundSync.STEP_BYTES / 2];
        try (BackgroundSync sync = new BackgroundSync()) {
            sync.addFiles(directory);

            for (int stepIndex = 0; stepIndex < 2; stepIndex++) {
                Files.write(growing, halfStep, APPEND);
                assertThat(sync.syncGrownFiles()).isZero();
                Files.write(growing, halfStep, APPEND);
                assertThat(sync.syncGrownFiles()).isEqualTo(1);
            }
        }
    }
}
