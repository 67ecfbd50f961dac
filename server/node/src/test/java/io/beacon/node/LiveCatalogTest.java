package io.beacon.node;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.CatalogFile;
import io.beacon.cluster.Feature;
import io.beacon.cluster.Json;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.runtime.disk.FileDisk;
import io.beacon.runtime.security.ClusterIdentity;
import io.beacon.simulatedruntime.SimulatedDisk;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LiveCatalogTest {
    private static final Catalog CATALOG = Catalog.EMPTY.withVersion(1_000).withRevokedSessions(List.of(1234));

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedDisk simulatedDisk = world.getHost("node").getDisk();
    private final List<Catalog> checkedCatalogs = new ArrayList<>();

    @TempDir
    Path directory;

    @Test
    void shouldNotRetainEveryCopyToFindTheNewest() throws IOException {
        List<WeakReference<Catalog>> copies = new ArrayList<>();

        Catalog newest = LiveCatalog.readNewestCopy(
                Stream.of("3", "9", "4", "5").map(Path::of).toList(), ClusterIdentity.NONE, member -> {
                    System.gc();
                    assertThat(copies)
                            .filteredOn(reference -> reference.get() != null)
                            .hasSizeLessThan(2);
                    Catalog copy = Catalog.EMPTY.withVersion(Long.parseLong(member.toString()));
                    copies.add(new WeakReference<>(copy));
                    return copy;
                });

        assertThat(newest.version()).isEqualTo(9);
    }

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
    void shouldAwaitAWriteInProgress() throws IOException {
        LiveCatalog live = openReplica(directory, catalog -> {});
        live.adoptCatalog(CATALOG);
        assertThat(live.awaitStoredCopy(0)).isFalse();

        world.startProcess("node", live::createWriter);
        world.runFor(SECONDS.toNanos(1));
        assertThat(live.awaitStoredCopy(0)).isTrue();
    }

    @Test
    void shouldStopAFeedAfterStoringAChangedPairId() throws IOException {
        Catalog copy = CATALOG.withPairs(List.of(PairDefinition.createDefault(1, "OLD", 0, 0)));
        Catalog merged = copy.withVersion(1_001).withPairs(List.of(PairDefinition.createDefault(1, "NEW", 1, 0)));
        try (FileDisk disk = FileDisk.open(directory)) {
            CatalogFile.writeFile(disk, copy);
        }
        Member feed = new Member(Role.FEED, 0, "node", 1000, false);
        LiveCatalog live = new LiveCatalog(
                directory, Catalog.EMPTY, feed, new ClusterIdentity("node", ClusterIdentity.NONE), catalog -> {});
        world.startProcess("node", environment -> live.createWriter(environment).accept(merged));

        assertThatThrownBy(() -> world.runFor(SECONDS.toNanos(3))).hasStackTraceContaining("start the feed again");
        assertThat(simulatedDisk.listPaths()).contains(CatalogFile.FILE_NAME);
    }

    @Test
    void shouldWriteFormatVersion4AndAlsoReadVersion3() throws IOException {
        try (FileDisk disk = FileDisk.open(directory)) {
            CatalogFile.writeFile(disk, CATALOG);
        }
        Path file = directory.resolve(CatalogFile.FILE_NAME);
        assertThat(file).content().startsWith("beacon-catalog 4");
        assertThat(LiveCatalog.readStoredCopy(directory)).isEqualTo(CATALOG);

        Files.writeString(file, Files.readString(file).replaceFirst("beacon-catalog 4", "beacon-catalog 3"));

        assertThat(LiveCatalog.readStoredCopy(directory)).isEqualTo(CATALOG);
    }

    @Test
    void shouldRefuseAnUnsupportedFeatureLevel() throws IOException {
        Catalog finalized = CATALOG.withMinFeatureLevel(Feature.NEWEST_LEVEL + 1);
        LiveCatalog running = openReplica(directory, catalog -> {});
        try (FileDisk disk = FileDisk.open(directory)) {
            CatalogFile.writeFile(disk, finalized);
        }

        assertThatThrownBy(() -> running.adoptCatalog(finalized)).hasMessageContaining("does not support");
        assertThatThrownBy(() -> openReplica(directory, catalog -> {})).hasMessageContaining("does not support");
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

    @Test
    void shouldNotSelectTheNewerCopyOfALeftoverDirectory() throws IOException {
        Catalog own = CATALOG.withClusterId("00000000000000aa");
        Catalog foreign = CATALOG.withClusterId("00000000000000bb").withVersion(2_000);

        List<Catalog> copies = List.of(own.withVersion(999), foreign, own, Catalog.EMPTY);
        List<Path> members = Stream.of("0", "1", "2", "3").map(Path::of).toList();

        assertThat(LiveCatalog.readNewestCopy(members, own.clusterId(), member -> copies.get(members.indexOf(member))))
                .isEqualTo(own);
    }

    private static LiveCatalog openReplica(Path root, Consumer<Catalog> checkMembership) throws IOException {
        return new LiveCatalog(
                root,
                Catalog.EMPTY,
                new Member(Role.JOURNAL, 0, "journal-0", 1000, false),
                new ClusterIdentity("node", ClusterIdentity.NONE),
                checkMembership);
    }

    private void receiveCatalog() throws IOException {
        LiveCatalog live = openReplica(directory, checkedCatalogs::add);
        world.startProcess("node", environment -> live.createWriter(environment).accept(CATALOG));
        world.runFor(SECONDS.toNanos(3));
    }
}
