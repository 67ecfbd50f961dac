package io.beacon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.PeerStatuses;
import io.beacon.cluster.Role;
import io.beacon.protocol.codec.PeerStatus;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The partitions start before the gateway, one of them a second after the others. All durations are simulated time. */
class GatewayStartupTest {
    private static final int[] ALL_PAIR_IDS = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9};
    private static final int[] ALL_PARTITION_IDS = {0, 1, 2, 3, 4};

    private final ScriptedCluster cluster = new ScriptedCluster(1);

    @BeforeEach
    void startClusterWithoutGateway() {
        cluster.fileCatalog.getMembers(Role.COORDINATOR).forEach(cluster::startMember);
        cluster.fileCatalog.getMembers(Role.JOURNAL).forEach(cluster::startMember);
        cluster.runMillis(5_000);
        Member lastPartition = cluster.fileCatalog.findMember(Role.PARTITION, 2);
        cluster.fileCatalog.getMembers(Role.PARTITION).stream()
                .filter(member -> !member.equals(lastPartition))
                .forEach(cluster::startMember);
        cluster.runMillis(1_000);
        cluster.startMember(lastPartition);
        cluster.runMillis(500);
        assertThat(cluster.getOwnerIds(ALL_PAIR_IDS)).doesNotContain(-1);
        reportGatewayStatus(PeerStatus.UNREACHABLE, ALL_PARTITION_IDS);
        cluster.takeoverOrders.clear();
    }

    @Test
    void shouldNotCompareOwnersWithAPartitionInItsGracePeriod() {
        cluster.runMillis(800);
        reportGatewayStatus(PeerStatus.RESPONSIVE, 2);
        cluster.runMillis(100);

        assertThat(cluster.takeoverOrders).isEmpty();
    }

    @Test
    void shouldKeepOwnersWhileTheFirstPingsArrive() {
        cluster.runMillis(800);
        reportGatewayStatus(PeerStatus.RESPONSIVE, 0);
        cluster.runMillis(100);
        reportGatewayStatus(PeerStatus.RESPONSIVE, ALL_PARTITION_IDS);
        cluster.runMillis(3_000);

        assertThat(cluster.takeoverOrders).isEmpty();
    }

    @Test
    void shouldKeepOwnersBeforeTheFirstReportOfAConnectedGateway() {
        cluster.runMillis(3_000);
        cluster.takeoverOrders.clear();
        cluster.fileCatalog.getMembers(Role.GATEWAY).forEach(cluster::startMember);
        reportGatewayStatus(PeerStatus.RESPONSIVE, 0);
        cluster.runMillis(400);

        assertThat(cluster.takeoverOrders).isEmpty();
    }

    @Test
    void shouldReplaceTheOnlyOwnerThatReceivesNoPing() {
        reportGatewayStatus(PeerStatus.RESPONSIVE, 0, 2, 3, 4);
        cluster.runMillis(1_000);

        assertThat(cluster.getOwnerIds(4, 5, 6)).doesNotContain(1, -1);
    }

    private void reportGatewayStatus(PeerStatus status, int... partitionIds) {
        PeerStatuses statuses = new PeerStatuses();
        statuses.setStatus(Role.GATEWAY, PeerStatuses.ANY_GATEWAY_INDEX, status);
        statuses.setStatus(Role.GATEWAY, 0, status);
        for (int partitionId : partitionIds) {
            cluster.getProcess("partition-" + partitionId)
                    .execute(() -> statuses.broadcastReport(cluster.getPartition(partitionId).client::broadcast));
        }
    }
}
