package io.beacon.node.warmup;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.matching.SnapshotWarmUp;
import io.beacon.partition.PartitionSettings;
import io.beacon.routing.PartitionLinks;
import io.beacon.routing.link.LinkRelay;
import io.beacon.runtime.Connector;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.NetworkSecurity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads and compiles a partition's code before it joins the cluster, so that an idle spare can take a surge at once. */
public final class PartitionWarmUp {
    /** The log omits events of threads with this prefix. */
    public static final String THREAD_NAME_PREFIX = "warm-up-";

    private static final Logger LOG = LoggerFactory.getLogger(PartitionWarmUp.class);
    private static final int GATEWAY_COUNT = 3;

    /** While many processes start on one machine, a period is too short to compile the code. A spare then repeats it. */
    private static final int MIN_SPARE_MOVE_COUNT = 40;

    private static final int MAX_PERIOD_COUNT = 4;
    /** A smaller machine would only start later. */
    private static final int MIN_EXTENSION_CORE_COUNT = 8;

    private PartitionWarmUp() {}

    /** Blocks for settings.warmUpMillis, or a multiple. */
    public static void runWarmUp(
            Member member, NetworkSecurity security, Path dataDirectory, PartitionSettings settings)
            throws IOException {
        WarmUpCluster.runWarmUp(member, security, dataDirectory, settings, cluster -> {
            // The member's first port stays closed, so that no real node connects to the warm-up. The journals come
            // first, so that their unused checkpoint addresses also lie within the member's ports.
            int port = member.port();
            Catalog catalog = cluster.startNodes(List.of(port + 1, port + 2, port + 3, port + 4, port + 5, port + 7));
            cluster.startThread("driver", driver -> startTraffic(driver, catalog, cluster.remotePeers));
            boolean extensible =
                    member.spare() && Runtime.getRuntime().availableProcessors() >= MIN_EXTENSION_CORE_COUNT;
            SnapshotWarmUp.runWarmUp();
            long periodCount = 0;
            long moveCount;
            do {
                moveCount = cluster.runPeriod();
                periodCount++;
            } while (extensible && moveCount < MIN_SPARE_MOVE_COUNT && periodCount < MAX_PERIOD_COUNT);
            LOG.info("warmed up: durationMillis={}, moveCount={}", periodCount * settings.warmUpMillis(), moveCount);
        });
    }

    private static void startTraffic(NettyEnvironment driver, Catalog catalog, boolean remotePeers) {
        LinkRelay relay = new LinkRelay(driver);
        // gatewayId 0 subscribes as a feed does.
        for (int gatewayId = 0; gatewayId <= GATEWAY_COUNT; gatewayId++) {
            Connector connector =
                    remotePeers && gatewayId > 0 ? relay.createConnector(driver) : Connector.createDirect(driver);
            PartitionLinks links = new PartitionLinks(driver, connector, catalog, gatewayId);
            for (PairDefinition pair : catalog.getTradingPairs()) {
                WarmUpTraffic.startTraffic(driver.getRandom(), links, gatewayId, pair.pairId());
            }
        }
    }
}
