package io.beacon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.cluster.Zones;
import io.beacon.coordinator.admin.ClusterStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Partitions 0 to 5 are shared, and partition i is in zone i modulo 3. All durations are simulated time. */
class ZoneStandbyTest {
    private static final int PARTITION_COUNT = 6;

    private ScriptedCluster cluster;

    /** Starts a cluster in which every pair trades 5 commands per second. */
    static ScriptedCluster startZonedCluster(int pairCount) {
        return startZonedCluster(pairCount, 0);
    }

    private static ScriptedCluster startZonedCluster(int pairCount, int spareCount) {
        ScriptedCluster cluster = new ScriptedCluster(1);
        List<PairDefinition> pairs = new ArrayList<>(List.of(PairDefinition.createSessionRegistry(2)));
        for (int pairId = 1; pairId <= pairCount; pairId++) {
            pairs.add(PairDefinition.createDefault(pairId, "PAIR-" + pairId, 0, (pairId - 1) % PARTITION_COUNT));
            cluster.getLog(pairId).commandsPerSecond = 5;
        }
        List<Member> members = new ArrayList<>();
        for (Role role : List.of(Role.COORDINATOR, Role.JOURNAL, Role.FEED, Role.PARTITION, Role.GATEWAY)) {
            for (int index = 0; index < (role == Role.PARTITION ? PARTITION_COUNT + spareCount : 3); index++) {
                members.add(ScriptedCluster.createMember(role, index, index >= PARTITION_COUNT));
            }
        }
        cluster.fileCatalog = cluster.fileCatalog
                .withMembers(members)
                .withPairs(pairs)
                .withFeeds(2, Map.of())
                .withZones(Zones.createModulo(3));
        cluster.settings = CoordinatorSettings.createDefault();
        return ScriptedCluster.startCluster(cluster);
    }

    @Test
    void shouldKeepAStandbyInAnotherZoneForEveryPairThatTrades() {
        cluster = startZonedCluster(900);

        assertZonesAreSeparate();
    }

    @Test
    void shouldMoveAStandbyOutOfTheZoneOfEachMigrationsTarget() {
        cluster = startZonedCluster(12);
        for (int count = 0; count < 6; count++) {
            int targetId = (cluster.getStatus().findPair(1).standbyPartitionId() + 3) % PARTITION_COUNT;

            cluster.waitUntilFinished(cluster.callAdmin(admin -> admin.migratePair(1, targetId)));

            for (int elapsedMillis = 0; elapsedMillis < 2_500; elapsedMillis += 10) {
                assertThat(IntStream.range(0, PARTITION_COUNT))
                        .anyMatch(id -> id % 3 != targetId % 3
                                && cluster.getPartition(id).getRole(1) != null);
                cluster.runMillis(10);
            }
            assertZonesAreSeparate();
        }
    }

    @Test
    void shouldReplaceALostZonesStandbysAndReturnThemAtALimitedRate() {
        cluster = startZonedCluster(900);
        List<Member> zone = cluster.fileCatalog.members().stream()
                .filter(member -> member.index() % 3 == 1)
                .toList();
        zone.forEach(member -> cluster.getProcess(member.getName()).kill());
        cluster.runMillis(5_000);
        assertZonesAreSeparate();

        zone.forEach(cluster::startMember);
        int copyCount = 0;
        for (int elapsedMillis = 0; elapsedMillis < 18_000; elapsedMillis += 200) {
            cluster.runMillis(200);
            assertThat(cluster.getPartition(1).copies.size() - copyCount).isLessThanOrEqualTo(40);
            copyCount = cluster.getPartition(1).copies.size();
        }

        assertThat(copyCount).isBetween(250, 350);
        assertZonesAreSeparate();
    }

    @Test
    void shouldTakeAHotPairOverOnASpareOfAnotherZone() {
        cluster = startZonedCluster(12, 3);
        cluster.getLog(1).sizeBytes = 200_000_000;
        cluster.getLog(1).commandsPerSecond = 200_000;
        cluster.runMillis(15_000);
        int ownerId = cluster.getOwnerId(1);
        assertThat(ownerId).isGreaterThanOrEqualTo(PARTITION_COUNT);

        cluster.getProcess("partition-" + ownerId).kill();
        cluster.runMillis(3_000);

        assertThat(cluster.getOwnerId(1))
                .isGreaterThanOrEqualTo(PARTITION_COUNT)
                .isNotEqualTo(ownerId);
        assertThat(cluster.getMigrations()).hasSize(1);
    }

    @Test
    void shouldPlaceLargeStandbysOnDifferentSparesAlthoughOneHasShortDelays() {
        cluster = startZonedCluster(12, 3);
        cluster.getLog(4).sizeBytes = 200_000_000;
        cluster.getLog(10).sizeBytes = 200_000_000;
        cluster.runMillis(2_000);
        for (int count = 0; count < 12; count++) {
            cluster.getPartition(8).queueDelayMillis = 10;
            cluster.runMillis(75);
            cluster.getPartition(8).queueDelayMillis = 0;
            cluster.runMillis(175);
            cluster.getLog(1).sizeBytes = count < 8 ? 0 : 200_000_000;
            cluster.getLog(7).sizeBytes = cluster.getLog(1).sizeBytes;
        }

        assertThat(List.of(getStandbyId(1), getStandbyId(7))).containsExactlyInAnyOrder(7, 8);
    }

    @Test
    void shouldMoveAHotPairsStandbyToASpareOnlyAfterAGroupOfSurges() {
        cluster = startZonedCluster(12, 9);
        cluster.getLog(1).sizeBytes = 200_000_000;
        cluster.runMillis(15_000);
        cluster.getLog(2).commandsPerSecond = 200_000;
        cluster.getLog(1).commandsPerSecond = 200_000;

        for (int pairId = 3; pairId <= 5; pairId++) {
            cluster.runMillis(1_200);
            assertThat(cluster.getOwnerId(1)).isGreaterThanOrEqualTo(PARTITION_COUNT);
            assertThat(getStandbyId(1)).isBetween(0, PARTITION_COUNT - 1);
            cluster.getLog(pairId).commandsPerSecond = 200_000;
        }
        cluster.runMillis(5_000);

        assertThat(getStandbyId(1)).isGreaterThanOrEqualTo(PARTITION_COUNT);
    }

    private int getStandbyId(int pairId) {
        return cluster.getStatus().findPair(pairId).standbyPartitionId();
    }

    private void assertZonesAreSeparate() {
        assertThat(cluster.getStatus().pairs().stream()
                        .filter(pair -> pair.ownerPartitionId() < 0
                                || pair.standbyPartitionId() < 0
                                || pair.ownerPartitionId() % 3 == pair.standbyPartitionId() % 3)
                        .map(ClusterStatus.PairStatus::pairId))
                .as("pairs without an owner and a standby in different zones")
                .isEmpty();
    }
}
