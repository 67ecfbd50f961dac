package io.beacon.systemtests;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.client.BeaconClient;
import io.beacon.cluster.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Runs with -Dbeacon.catalogScale=N, on N times the venue's 400 pairs and 60,000 keys, with the default heaps. */
@EnabledIfSystemProperty(named = "beacon.catalogScale", matches = "\\d+")
@Timeout(value = 10, unit = MINUTES)
class CatalogSizeIT {
    private static final int PAIR_COUNT = 400 * Integer.getInteger("beacon.catalogScale", 1);
    private static final int KEY_COUNT = 150 * PAIR_COUNT;
    private static final int THREAD_COUNT = 64;

    @Test
    void shouldDistributeEveryKeyAfterAChangeOfTheSecret(@TempDir Path directory) throws Exception {
        List<String> keys;
        String yaml;
        ExecutorService pool = Executors.newFixedThreadPool(THREAD_COUNT);
        try (TestCluster cluster = new TestCluster("{partitions: 4, pairs: " + PAIR_COUNT + "}", directory)) {
            cluster.start();
            long startNanos = System.nanoTime();
            List<CompletableFuture<String>> responses = IntStream.rangeClosed(1, KEY_COUNT)
                    .mapToObj(accountId -> CompletableFuture.supplyAsync(
                            () -> cluster.admin.createKey(accountId, false).key(), pool))
                    .toList();
            keys = responses.stream().map(CompletableFuture::join).toList();
            printDuration("create " + KEY_COUNT + " keys", startNanos);
            cluster.processes.requireAllRunning();
            yaml = Files.readString(cluster.file.getPath());
            Files.delete(cluster.file.getDataDirectory().resolve("cluster-secret"));
        } finally {
            pool.shutdownNow();
        }
        try (TestCluster cluster = new TestCluster(yaml, directory)) {
            long startNanos = System.nanoTime();
            cluster.start();
            printDuration("restart with another secret", startNanos);
            for (String key : List.of(keys.get(0), keys.get(KEY_COUNT / 2), keys.get(KEY_COUNT - 1))) {
                try (BeaconClient client =
                        BeaconClient.connect(cluster.getClientAddresses(Role.GATEWAY), key, report -> {})) {
                    assertThat(client.getPairs()).hasSize(PAIR_COUNT);
                }
            }
            cluster.admin.revokeKeysAfter(0);
            assertThatThrownBy(() -> BeaconClient.connect(
                                    cluster.getClientAddresses(Role.GATEWAY), keys.get(0), report -> {})
                            .close())
                    .hasMessageContaining("KEY_REVOKED");
            cluster.processes.requireAllRunning();
        }
    }

    private static void printDuration(String step, long startNanos) {
        System.out.println(step + ": durationMillis=" + NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    }
}
