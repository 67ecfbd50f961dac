package io.beacon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.cluster.PeerStatuses;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.protocol.codec.PairRole;
import io.beacon.protocol.codec.PeerStatus;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** No copy goes to a partition that lacks the memory for it. All durations are simulated time. */
class MemoryPlacementTest {
    private static final long MEGABYTE = 1_000_000;

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(41);

    @Test
    void shouldMoveAHotPairOnlyToASpareWithRoom() {
        setSizes(100, 1);
        setBudgets(90, 3);
        cluster.getLog(1).commandsPerSecond = 200_000;
        cluster.runMillis(1_000);

        assertThat(cluster.getOwnerId(1)).isEqualTo(4);
        assertThatThrownBy(() -> cluster.callAdmin(admin -> admin.migratePair(1, 3)))
                .isInstanceOf(AdminException.class)
                .hasMessageContaining("requiredBytes=100000000, availableBytes=90000000");
    }

    @Test
    @Tag("without-standby")
    void shouldCountTheMemoryOfSimultaneousTakeovers() {
        setSizes(100, 1, 2, 3);
        setBudgets(150, 1, 2, 3);
        setBudgets(90, 4);

        cluster.getPartition(0).crashProcess();
        cluster.runMillis(100);

        assertThat(cluster.getOwnerIds(1, 2, 3)).containsExactlyInAnyOrder(1, 2, 3);
    }

    @Test
    @Tag("without-standby")
    void shouldReportAPairThatFitsNowhereAndPlaceItWhenAPartitionHasRoom() {
        setBudgets(400, 1, 2, 3, 4);
        setSizes(500, 1);

        cluster.getPartition(0).crashProcess();
        cluster.runMillis(5_000);
        assertThat(cluster.takeoverOrders).hasSize(2).noneMatch(order -> order.pairId() == 1);
        assertThat(cluster.getStatus().problems())
                .contains("PAIR-1: no ready partition has enough memory: requiredBytes=500000000");

        cluster.startMember(cluster.fileCatalog.findMember(Role.PARTITION, 0));
        cluster.waitUntilReady();
    }

    @Test
    void shouldCountTheMemoryOfATakeoverThatIsStillLoading() {
        setBudgets(0, 0, 1, 2, 3, 4);
        setSizes(100, 1, 4);
        removeStandbys(1, 4);
        cluster.getPartition(0).crashProcess();
        cluster.getPartition(3).takeoversStall = true;
        setBudgets(150, 3);
        assertThat(cluster.getPartition(3).getRole(1)).isEqualTo(PairRole.TAKING_OVER);

        cluster.getPartition(1).crashProcess();
        cluster.runMillis(200);

        assertThat(cluster.takeoverOrders).noneMatch(order -> order.pairId() == 4);
        setBudgets(150, 4);
        assertThat(cluster.getOwnerId(4)).isEqualTo(4);
    }

    @Test
    void shouldNotPromoteAStandbyWhoseMemoryAnotherTakeoverNeeds() {
        setBudgets(0, 0, 1, 2, 3, 4);
        setSizes(100, 1, 2);
        removeStandbys(1, 2);
        ScriptedPartition.Copy standby = new ScriptedPartition.Copy();
        standby.role = PairRole.STANDBY;
        cluster.getPartition(3).copies.put(2, standby);
        setBudgets(150, 3);

        cluster.getPartition(0).crashProcess();
        cluster.runMillis(10);

        assertThat(cluster.getOwnerIds(1, 2)).containsOnlyOnce(3);
    }

    @Test
    void shouldUseAPartitionThatMostGatewaysCannotReachUntilAReadyOneHasMemory() {
        setBudgets(90, 1, 2);
        setSizes(100, 1);
        PeerStatuses statuses = new PeerStatuses();
        statuses.setStatus(Role.PARTITION, 3, PeerStatus.UNREACHABLE);
        statuses.setStatus(Role.PARTITION, 4, PeerStatus.UNREACHABLE);
        cluster.getProcess("gateway-0")
                .execute(() -> cluster.gatewayShards.forEach(shard -> statuses.broadcastReport(shard::broadcast)));
        cluster.runMillis(1_000);

        cluster.getPartition(0).crashProcess();
        cluster.runMillis(30_000);

        assertThat(cluster.getOwnerId(1)).isIn(3, 4);
        assertThat(cluster.takeoverOrders)
                .filteredOn(order -> order.pairId() == 1)
                .hasSize(1);
        setBudgets(150, 2);
        assertThat(cluster.getOwnerId(1)).isEqualTo(2);
    }

    @Test
    void shouldMoveAStandbyWhoseMemoryAnotherPairMayNeed() {
        setBudgets(300, 3);
        setSizes(200, 1);
        assertThat(cluster.getStatus().findPair(1).standbyPartitionId()).isEqualTo(3);

        setSizes(125, 2);
        cluster.runMillis(1_000);

        assertThat(cluster.getStatus().findPair(1).standbyPartitionId()).isEqualTo(4);
    }

    @Test
    void shouldTakeAPairOverOnMemoryThatStandbysOccupy() {
        int hostId = cluster.getStatus().findPair(4).standbyPartitionId();
        int ownerId = hostId == 0 ? 2 : 0;
        int pairId = 3 * ownerId + 1;
        cluster.getLog(4).sizeBytes = 60 * MEGABYTE;
        cluster.getLog(pairId).sizeBytes = 75 * MEGABYTE;
        for (int partitionId = 0; partitionId < 5; partitionId++) {
            cluster.getPartition(partitionId).budgetBytes = partitionId == hostId ? 130 * MEGABYTE : 0;
            if (partitionId != ownerId) {
                cluster.getPartition(partitionId).copies.remove(pairId);
            }
        }
        cluster.runMillis(1_000);
        assertThat(cluster.getStatus().findPair(4).standbyPartitionId()).isEqualTo(hostId);
        assertThat(cluster.getStatus().findPair(pairId).standbyPartitionId()).isEqualTo(-1);

        cluster.getPartition(ownerId).crashProcess();
        cluster.runMillis(5_000);

        assertThat(cluster.getOwnerId(pairId)).isEqualTo(hostId);
    }

    @Test
    void shouldNotReturnAPairToAPartitionWhereItWouldRefuseOrders() {
        setBudgets(300, 0, 1, 2, 3, 4);
        cluster.getLog(1).commandsPerSecond = 200_000;
        cluster.runMillis(1_000);
        int spareId = cluster.getOwnerId(1);
        setSizes(110, 1, 2, 4, 7);

        cluster.getLog(1).commandsPerSecond = 1_000;
        cluster.runMillis(60_000);

        assertThat(cluster.getOwnerId(1)).isEqualTo(spareId).isIn(3, 4);
    }

    @Test
    void shouldMoveOneOfTwoPairsThatRefuseOrdersForLackOfMemory() {
        setBudgets(300, 0);
        setBudgets(200, 1, 2, 3, 4);
        cluster.getLog(1).growing = true;
        cluster.getLog(2).growing = true;
        setSizes(110, 1, 2);
        assertThat(cluster.getStatus().problems()).anyMatch(problem -> problem.startsWith("PAIR-1 refuses new orders"));
        assertThat(cluster.getOwnerIds(1, 2)).containsOnly(0);

        setBudgets(300, 3, 4);
        cluster.runMillis(60_000);

        assertThat(cluster.getOwnerIds(1, 2)).containsOnlyOnce(0);
        assertThat(cluster.getStatus().problems()).isEmpty();
    }

    @Test
    void shouldMoveAPairThatWasOnceFullToAPartitionWithClearlyMoreRoom() {
        setBudgets(300, 0, 1, 2, 3, 4);
        cluster.getLog(1).growing = true;
        setSizes(80, 2);
        setSizes(160, 1);

        cluster.runMillis(60_000);

        assertThat(cluster.getOwnerId(1)).isPositive();
        assertThat(cluster.getMigrations()).hasSize(1);
    }

    @Test
    void shouldNotCountAFullBookAsAStartProblem() {
        cluster.getLog(1).growing = true;
        setBudgets(150, 0, 1, 2, 3, 4);
        setSizes(110, 1);
        assertThat(cluster.getStatus().problems()).singleElement().asString().startsWith("PAIR-1 refuses new orders");
        assertThat(cluster.getStatus().listStartProblems()).isEmpty();

        cluster.getPartition(2).crashProcess();
        cluster.runMillis(1_000);

        assertThat(cluster.getStatus().listStartProblems()).containsExactly("partition-2: connection lost");
    }

    private void removeStandbys(int... pairIds) {
        for (int pairId : pairIds) {
            IntStream.range(0, 5)
                    .filter(partitionId -> partitionId != cluster.getOwnerId(pairId))
                    .forEach(partitionId ->
                            cluster.getPartition(partitionId).copies.remove(pairId));
        }
    }

    private void setSizes(long megabytes, int... pairIds) {
        IntStream.of(pairIds).forEach(pairId -> cluster.getLog(pairId).sizeBytes = megabytes * MEGABYTE);
        cluster.runMillis(1_000);
    }

    private void setBudgets(long megabytes, int... partitionIds) {
        IntStream.of(partitionIds).forEach(id -> cluster.getPartition(id).budgetBytes = megabytes * MEGABYTE);
        cluster.runMillis(100);
    }
}
