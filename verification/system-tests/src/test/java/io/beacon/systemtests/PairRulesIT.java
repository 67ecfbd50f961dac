package io.beacon.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.client.BeaconClient;
import io.beacon.client.Order;
import io.beacon.client.Report;
import io.beacon.cluster.Role;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Side;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Changes a pair's settings and delists it with the commands, while clients trade on it. */
@Timeout(300)
class PairRulesIT {
    private static final String CLUSTER = """
            {zookeepers: 1, coordinators: 1, feeds: 1, partitions: 1, spares: 1, gateways: 1,
             pairs: [{symbol: ETH-BTC, price_band_basis_points: 1000}],
             settings: {partition: {warm_up_millis: 0}, gateway: {shard_count: 1, max_queue_delay_millis: 30000}}}
            """;
    private static final int ORDER_COUNT = 3_000;

    @TempDir
    Path directory;

    private final BlockingQueue<Report> cancellations = new LinkedBlockingQueue<>();
    private long lastClientOrderId;

    @Test
    void shouldApplyBandSettingsAndDelistingAcrossMigrations() throws InterruptedException {
        try (TestCluster cluster = new TestCluster(StallTolerantSettings.applyToCluster(CLUSTER), directory)) {
            cluster.start();
            try (BeaconClient maker = connectClient(cluster, 1);
                    BeaconClient taker = connectClient(cluster, 2)) {
                verifyPriceBand(maker, taker);
                verifyReferencePrice(cluster, maker, taker);
                verifySettings(cluster, maker, taker);
                verifyDelisting(cluster, maker);
            }
            assertThat(runCommand(cluster, "replay ETH-BTC", 0)).contains("PASSED", "resting orders  0");
        }
    }

    private void verifyPriceBand(BeaconClient maker, BeaconClient taker) throws InterruptedException {
        placeOrder(maker, Side.BUY, 3_000, 1).join();
        placeOrder(maker, Side.BUY, 11, 3).join();

        taker.placeOrder(taker.getPair("ETH-BTC"), Order.createMarketOrder(++lastClientOrderId, Side.SELL, 2))
                .join();

        assertThat(cancellations.take())
                .extracting(Report::reason, Report::filledQuantity)
                .containsExactly(OutcomeReason.PRICE_BAND, 1L);
        assertThat(placeOrder(taker, Side.SELL, 11, 1).join().reason()).isEqualTo(OutcomeReason.PRICE_BAND);
    }

    private void verifyReferencePrice(TestCluster cluster, BeaconClient maker, BeaconClient taker) {
        placeOrder(maker, Side.SELL, 90_000, 1).join();
        long dustOrderId = placeOrder(maker, Side.BUY, 89_999, 1).join().clientOrderId();
        assertThat(placeOrder(taker, Side.BUY, 90_000, 1).join().reason()).isEqualTo(OutcomeReason.PRICE_BAND);
        maker.cancelOrder(maker.getPair("ETH-BTC"), dustOrderId).join();

        assertThat(runCommand(cluster, "pair set ETH-BTC --reference-price-ticks 0", 2))
                .contains("reference_price_ticks must be from 1");
        assertThat(runCommand(cluster, "pair set ETH-BTC --reference-price-ticks 9 --price-band-basis-points 0", 3))
                .contains("needs a price band");
        assertThat(runCommand(cluster, "pair set ETH-BTC --reference-price-ticks 85000", 0))
                .contains("price 850.00");
        assertThat(placeOrder(taker, Side.BUY, 90_000, 1).join().reason()).isEqualTo(OutcomeReason.NONE);
    }

    private void verifySettings(TestCluster cluster, BeaconClient maker, BeaconClient taker) {
        assertThat(runCommand(cluster, "pair set ETH-BTC --min-quantity-lots 9 --max-quantity-lots 8", 2))
                .contains("max_quantity_lots must be from 9");
        runCommand(cluster, "pair set ETH-BTC --price-increment-ticks 5 --quantity-increment-lots 2", 0);
        assertThat(placeOrder(maker, Side.BUY, 6, 2).join().reason()).isEqualTo(OutcomeReason.PRICE_INCREMENT);
        runCommand(cluster, "pair migrate ETH-BTC", 0);
        runCommand(cluster, "pair set ETH-BTC --max-quantity-lots 10 --price-band-basis-points 0", 0);

        assertThat(runCommand(cluster, "pair set ETH-BTC", 0)).containsPattern("price_increment_ticks +5");
        assertThat(placeOrder(maker, Side.BUY, 5, 3).join().reason()).isEqualTo(OutcomeReason.QUANTITY_INCREMENT);
        assertThat(placeOrder(maker, Side.BUY, 5, 12).join().reason()).isEqualTo(OutcomeReason.INVALID_QUANTITY);
        taker.refreshPairs();
        assertThat(taker.getPair("ETH-BTC").priceIncrement()).isEqualTo(5);
        placeOrder(taker, Side.SELL, 10, 2).join();
        assertThat(maker.cancelOrder(maker.getPair("ETH-BTC"), 2).join())
                .extracting(Report::price, Report::filledQuantity)
                .containsExactly(11L, 2L);
    }

    private void verifyDelisting(TestCluster cluster, BeaconClient maker) throws InterruptedException {
        Stream.generate(() -> placeOrder(maker, Side.BUY, 5, 2))
                .limit(ORDER_COUNT)
                .toList()
                .forEach(CompletableFuture::join);

        runCommand(cluster, "pair delist ETH-BTC", 0);

        for (int count = 0; count < ORDER_COUNT; count++) {
            assertThat(cancellations.take().reason()).isEqualTo(OutcomeReason.PAIR_DELISTED);
        }
        assertThat(runCommand(cluster, "pair resume ETH-BTC", 3)).contains("the pair is delisted");
        assertThat(runCommand(cluster, "pair list", 0)).containsIgnoringCase("DELISTED");
        assertThat(placeOrder(maker, Side.BUY, 5, 2).join().reason()).isEqualTo(OutcomeReason.PAIR_DELISTED);
    }

    private CompletableFuture<Report> placeOrder(BeaconClient client, Side side, long price, long quantity) {
        return client.placeOrder(
                client.getPair("ETH-BTC"), Order.createLimitOrder(++lastClientOrderId, side, price, quantity));
    }

    private BeaconClient connectClient(TestCluster cluster, int accountId) {
        String apiKey = runCommand(cluster, "key create " + accountId, 0).strip();
        return BeaconClient.connect(cluster.getClientAddresses(Role.GATEWAY), apiKey, report -> {
            if (report.outcomeType() == OutcomeType.CANCELLED) {
                cancellations.add(report);
            }
        });
    }

    private static String runCommand(TestCluster cluster, String command, int expectedExitCode) {
        TestCommands.CommandResult result = TestCommands.runCommand(cluster.file, command.split(" ", -1));
        assertThat(result.exitCode()).as("%s: %s", command, result).isEqualTo(expectedExitCode);
        return result.output();
    }
}
