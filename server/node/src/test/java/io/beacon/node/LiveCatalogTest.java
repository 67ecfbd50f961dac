package io.beacon.node;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Json;
import io.beacon.runtime.FileDisk;
import io.beacon.simulatedruntime.SimulatedDisk;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LiveCatalogTest {
    private static final Catalog CATALOG = Catalog.EMPTY.withVersion(1_000).withRevokedSessions(List.of(1234));

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedDisk simulatedDisk = world.getHost("node").getDisk();
    private final List<Catalog> checkedCatalogs = new ArrayList<>();

    @TempDir
    Path directory;

    @Test
    void shouldRefuseACopyWithAnyFlippedBit() throws IOException {
        try (FileDisk disk = FileDisk.open(directory)) {
            CatalogFile.writeFile(disk, CATALOG);
        }
        assertThat(LiveCatalog.readStoredCopy(directory)).isEqualTo(CATALOG);
        Path file = directory.resolve(CatalogFile.FILE_NAME);
        byte[] intact = Files.readAllBytes(file);

        for (int bitIndex = 0; bitIndex < intact.length * Byte.SIZE; bitIndex++) {
            byte[] damaged = intact.clone();
            damaged[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            Files.write(file, damaged);

            assertThatIOException()
                    .as("bitIndex=" + bitIndex)
                    .isThrownBy(() -> LiveCatalog.readStoredCopy(directory))
                    .withMessageContaining("cannot read the stored catalog");
        }
    }

    @Test
    void shouldReadACopyOfFormatVersion2() throws IOException {
        Files.writeString(directory.resolve(CatalogFile.FILE_NAME), "beacon-catalog 2\n" + Json.formatJson(CATALOG));

        assertThat(LiveCatalog.readStoredCopy(directory)).isEqualTo(CATALOG);
    }

    @Test
    void shouldCheckMembershipWithAFullDiskAndStoreTheCatalogLater() throws IOException {
        simulatedDisk.setCapacityBytes(0);
        receiveCatalog();
        assertThat(checkedCatalogs).contains(CATALOG);
        assertThat(simulatedDisk.listPaths()).doesNotContain(CatalogFile.FILE_NAME);

        simulatedDisk.setCapacityBytes(Long.MAX_VALUE);
        world.runFor(SECONDS.toNanos(2));

        assertThat(simulatedDisk.listPaths()).contains(CatalogFile.FILE_NAME);
    }

    @Test
    void shouldCheckMembershipWithAStalledDisk() throws IOException {
        simulatedDisk.setSyncLatencyNanos(HOURS.toNanos(1), HOURS.toNanos(2));

        receiveCatalog();

        assertThat(checkedCatalogs).contains(CATALOG);
    }

    private void receiveCatalog() throws IOException {
        LiveCatalog live = new LiveCatalog(directory, Catalog.EMPTY, checkedCatalogs::add);
        world.startProcess("node", environment -> live.createWriter(environment).accept(CATALOG));
        world.runFor(SECONDS.toNanos(3));
    }
}
