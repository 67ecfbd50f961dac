package io.beacon.systemtests;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.beacon.client.BeaconClient;
import io.beacon.client.FeedClient;
import io.beacon.client.Report;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Role;
import io.beacon.protocol.codec.OutcomeType;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A fixture is a ZIP file with a cluster file, its test-only secret, the data directory that a release wrote, and what
 * that release's clients saw. {@link StoredDataWriter} writes one, and {@link StoredDataIT} opens them all.
 */
final class StoredDataFixture {
    static final String CLUSTER_FILE = "template.yaml";
    static final String EXPECTED_FILE = "expected.json";

    /** Written by `beacon journal backup` after the workload. Release 0.1.0 has no backups. */
    static final String BACKUP_DIRECTORY = "backup";

    /** apiKeys has one key for each account that traded over the binary protocol. features is null before release 0.4.0. */
    record Expected(
            List<String> apiKeys,
            String revokedApiKey,
            List<ExpectedPair> pairs,
            int migrationCount,
            ExpectedFixSession fixSession,
            StoredFeatures.@Nullable Expected features) {}

    /** fills covers the outcomes up to lastOutcomeSequence. Each fill or order is one line of text. */
    record ExpectedPair(
            int pairId,
            String symbol,
            String tradingStatus,
            long lastOutcomeSequence,
            List<String> fills,
            List<String> openOrders) {}

    /** execIds are those of the session's reports. openClOrdId names a resting bid on symbol. */
    record ExpectedFixSession(
            String apiKey,
            int nextClientSequence,
            int nextGatewaySequence,
            List<String> execIds,
            String symbol,
            String openClOrdId) {}

    private StoredDataFixture() {}

    /** Returns the pair's FILL outcomes up to lastSequence, from a feed. */
    static List<String> readFills(TestCluster cluster, int pairId, long lastSequence) throws Exception {
        String key = new ApiKeys(cluster.file.readSecret()).createKey(new ApiKeys.Identity(1, 1, true));
        List<String> fills = new ArrayList<>();
        CompletableFuture<List<String>> result = new CompletableFuture<>();
        try (FeedClient feed = new FeedClient(cluster.getClientAddresses(Role.FEED), key)) {
            CompletableFuture<Void> subscription = feed.subscribeToOutcomes(pairId, 1, outcome -> {
                if (outcome.outcomeType() == OutcomeType.FILL) {
                    fills.add(outcome.sequence() + " " + outcome.timestampNanos() + " " + outcome.relatedId() + " "
                            + formatOrder(outcome) + " " + outcome.quantity());
                }
                if (outcome.sequence() == lastSequence) {
                    result.complete(List.copyOf(fills));
                }
            });
            CompletableFuture.anyOf(result, subscription).get(2, MINUTES);
            return result.join();
        }
    }

    /** Returns the open orders of the keys' accounts on one pair, sorted. */
    static List<String> readOpenOrders(TestCluster cluster, List<String> apiKeys, String symbol) throws Exception {
        ConcurrentLinkedQueue<String> orders = new ConcurrentLinkedQueue<>();
        for (String apiKey : apiKeys) {
            try (BeaconClient client =
                    BeaconClient.connect(cluster.getClientAddresses(Role.GATEWAY), apiKey, report -> {
                        if (report.outcomeType() == OutcomeType.OPEN_ORDER) {
                            orders.add(formatOrder(report));
                        }
                    })) {
                client.listOrders(client.getPair(symbol)).get(2, MINUTES);
                // The list follows its ack, and precedes the ack of the next command.
                client.cancelOrder(client.getPair(symbol), Long.MAX_VALUE).get(2, MINUTES);
            }
        }
        return orders.stream().sorted().toList();
    }

    static void extractArchive(Path archive, Path directory) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(archive)) {
            copyFiles(zip.getPath("/"), directory);
        }
    }

    static void createArchive(Path directory, Path archive) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(archive, Map.of("create", "true"))) {
            copyFiles(directory, zip.getPath("/"));
        }
    }

    /** Returns the regular files under directory. */
    static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(Files::isRegularFile).sorted().toList();
        }
    }

    private static void copyFiles(Path source, Path destination) throws IOException {
        for (Path file : listFiles(source)) {
            Path copy = destination.resolve(source.relativize(file).toString());
            Files.createDirectories(copy.resolveSibling("").toAbsolutePath());
            Files.copy(file, copy);
        }
    }

    private static String formatOrder(Report report) {
        return report.accountId() + " " + report.orderId() + " " + report.clientOrderId() + " " + report.side() + " "
                + report.price() + " " + report.remainingQuantity();
    }
}
