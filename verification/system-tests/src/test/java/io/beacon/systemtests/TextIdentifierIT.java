package io.beacon.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.beacon.client.BeaconClient;
import io.beacon.client.Order;
import io.beacon.client.Pair;
import io.beacon.client.Report;
import io.beacon.cluster.Role;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Side;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A Java client uses text identifiers through a migration, a takeover and a restore. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class TextIdentifierIT {
    private static final String SYMBOL = "BTC-USD";
    private static final String UUID_TEXT = "123e4567-e89b-12d3-a456-426614174000";
    private static final String CLUSTER = """
            zookeepers: 1
            coordinators: 1
            gateways: 1
            feeds: 1
            partitions: 2
            spares: 0
            pairs: [{symbol: BTC-USD}]
            processes: {all: {heap_mebibytes: 128}}
            settings: {partition: {warm_up_millis: 0}}
            """;

    private final BlockingQueue<Report> reports = new LinkedBlockingQueue<>();

    @Test
    void shouldReturnEachTextUnchanged(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = new TestCluster(StallTolerantSettings.applyToCluster(CLUSTER), directory)) {
            cluster.start();
            cluster.admin.setPolicyEnabled(false);
            String makerKey = cluster.admin.createKey(1, false).key();
            String takerKey = cluster.admin.createKey(2, false).key();
            try (BeaconClient maker = connectClient(cluster, makerKey);
                    BeaconClient taker =
                            BeaconClient.connect(cluster.getClientAddresses(Role.GATEWAY), takerKey, report -> {})) {
                Pair pair = maker.getPair(SYMBOL);
                assertThat(placeBid(maker, "007", 100).clientOrderText()).isEqualTo("007");
                assertThat(placeBid(maker, "7", 99))
                        .returns(7L, Report::clientOrderId)
                        .returns("", Report::clientOrderText);
                assertThat(placeBid(maker, "007", 98).reason()).isEqualTo(OutcomeReason.DUPLICATE_CLIENT_ORDER_ID);

                cluster.admin.waitUntilFinished(cluster.admin.migratePair(1, 1).migrationId(), Duration.ofMinutes(1));
                assertThat(maker.replaceOrder(pair, "007", UUID_TEXT, 101, 10).join())
                        .returns(true, Report::isAccepted)
                        .returns("007", Report::clientOrderText)
                        .returns(UUID_TEXT, Report::newClientOrderText);

                cluster.processes.killMember(cluster.file.getMember("partition-1"));
                cluster.start();
                taker.placeOrder(pair, Order.createMarketOrder("taker/1", Side.SELL, 4))
                        .join();
                assertThat(takeReports(OutcomeType.FILL, 1))
                        .extracting(Report::clientOrderText, Report::remainingQuantity)
                        .containsExactly(tuple(UUID_TEXT, 6L));
            }

            restoreFromBackup(cluster, directory.resolve("backup"));

            try (BeaconClient maker = connectClient(cluster, makerKey)) {
                Pair pair = maker.getPair(SYMBOL);
                maker.listOrders(pair).join();
                assertThat(takeReports(OutcomeType.OPEN_ORDER, 2))
                        .extracting(Report::clientOrderText)
                        .containsExactly("", UUID_TEXT);
                assertThat(maker.cancelOrder(pair, "007").join().reason()).isEqualTo(OutcomeReason.UNKNOWN_ORDER);
                assertThat(maker.cancelOrder(pair, UUID_TEXT).join().isAccepted())
                        .isTrue();
            }
            assertThat(cluster.runReplay(SYMBOL).exitCode()).isZero();
        }
    }

    private static void restoreFromBackup(TestCluster cluster, Path backup) throws Exception {
        assertThat(TestCommands.runCommand(cluster.file, "journal", "backup", backup.toString())
                        .exitCode())
                .isZero();
        cluster.processes.stop();
        cluster.file
                .getCatalog()
                .members()
                .forEach(member ->
                        IoUtil.delete(cluster.file.getDataDirectory(member).toFile(), false));
        assertThat(TestCommands.runCommand(cluster.file, "journal", "restore", backup.toString())
                        .exitCode())
                .isZero();
        cluster.confirmRestore();
    }

    private static Report placeBid(BeaconClient client, String clientOrderText, long price) {
        return client.placeOrder(client.getPair(SYMBOL), Order.createLimitOrder(clientOrderText, Side.BUY, price, 10))
                .join();
    }

    private List<Report> takeReports(OutcomeType type, int reportCount) throws InterruptedException {
        List<Report> selected = new ArrayList<>();
        while (selected.size() < reportCount) {
            Report report = Objects.requireNonNull(reports.poll(1, TimeUnit.MINUTES), "no report within 1 minute");
            if (report.outcomeType() == type) {
                selected.add(report);
            }
        }
        return selected;
    }

    private BeaconClient connectClient(TestCluster cluster, String apiKey) {
        return BeaconClient.connect(cluster.getClientAddresses(Role.GATEWAY), apiKey, reports::add);
    }
}
