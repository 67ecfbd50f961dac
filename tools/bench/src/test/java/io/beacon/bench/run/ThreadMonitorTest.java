package io.beacon.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.bench.report.ThreadInterval;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ThreadMonitorTest {
    @TempDir
    Path procDirectory;

    @Test
    void shouldReportTheTimesSinceThePreviousSampleOfThreadsThatRan() throws IOException {
        ThreadMonitor monitor = new ThreadMonitor(procDirectory, () -> Map.of(7L, "gateway", 8L, "ended"));
        writeThread(70, "gateway-12 (a)", 1000, 100, 10);
        writeThread(71, "idle", 5, 0, 0);
        monitor.recordSample(0);
        writeThread(70, "gateway-12 (a)", 1500, 350, 35);
        monitor.recordSample(1);

        assertThat(monitor.listIntervals())
                .containsExactly(new ThreadInterval(
                        0, 1, List.of(new ThreadInterval.ThreadTime("gateway", "gateway (a)", 70, 0.5, 0.25, 0.25))));
    }

    private void writeThread(int threadId, String name, long runMillis, long runQueueMillis, long kernelTicks)
            throws IOException {
        Path task = Files.createDirectories(procDirectory.resolve("7/task/" + threadId));
        Files.writeString(task.resolve("schedstat"), runMillis + "000000 " + runQueueMillis + "000000 3\n");
        Files.writeString(
                task.resolve("stat"), threadId + " (" + name + ") S 1 2 3 4 5 6 7 8 9 10 11 " + kernelTicks + " 0 0\n");
    }
}
