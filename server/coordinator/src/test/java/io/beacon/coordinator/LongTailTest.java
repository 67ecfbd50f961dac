package io.beacon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.protocol.codec.PairRole;
import io.beacon.protocol.codec.TradingStatus;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The policy with 1,000 pairs on each shared partition, of which 900 are nearly idle. All durations are simulated time. */
class LongTailTest {
    private static final int PAIR_COUNT = 3_000;
    private static final int ACTIVE_PAIR_COUNT = 300;

    private final ScriptedCluster cluster = new ScriptedCluster(1);

    @BeforeEach
    void startCluster() {
        List<PairDefinition> pairs = new ArrayList<>(List.of(PairDefinition.createSessionRegistry(2)));
        for (int pairId = 1; pairId <= PAIR_COUNT; pairId++) {
            pairs.add(PairDefinition.createDefault(pairId, "PAIR-" + pairId, 0, (pairId - 1) % 3));
            cluster.getLog(pairId).commandsPerSecond = pairId <= ACTIVE_PAIR_COUNT ? 10_000 / Math.pow(pairId, 0.6) : 1;
        }
        cluster.fileCatalog = cluster.fileCatalog.withPairs(pairs);
        cluster.settings = CoordinatorSettings.createDefault();
        cluster.snapshotMillis = 10;
        ScriptedCluster.startCluster(cluster);
    }

    @Test
    void shouldMoveOnlyTheHotPairOffAPartitionThatItSaturates() {
        cluster.snapshotMillis = 300;
        cluster.getLog(1).sizeBytes = 200_000_000;
        IntStream.rangeClosed(1, 4)
                .forEach(partitionId -> cluster.getPartition(partitionId).copies.remove(1));
        cluster.getLog(1).commandsPerSecond = 1_200_000;

        cluster.runMillis(3_000);

        assertThat(cluster.getMigrations()).extracting(MigrationRecord::pairId).containsExactly(1);
    }

    @Test
    void shouldPutEveryPairOnSomePageAndAHaltedOneOnEach() {
        cluster.completeRequest(admin -> admin.setTradingStatus(2_999, TradingStatus.HALTED));
        Set<Integer> pairIds = new HashSet<>();

        for (long pageNumber : new long[] {4, 5, 6, 7, 8, 9}) {
            ClusterStatus page = cluster.callAdmin(admin -> admin.getOverviewPage(pageNumber))
                    .status();
            assertThat(page.pairs().size()).isLessThanOrEqualTo(513);
            assertThat(page.findPair(2_999).tradingStatus()).isEqualTo("HALTED");
            page.pairs().forEach(pair -> pairIds.add(pair.pairId()));
        }

        assertThat(pairIds.size()).isEqualTo(PAIR_COUNT + 1);
    }

    @Test
    void shouldMoveNothingForAShortSlowdown() {
        cluster.getPartition(0).capacityPerSecond = 50_000;
        cluster.runMillis(300);
        cluster.getPartition(0).capacityPerSecond = ScriptedPartition.CAPACITY_PER_SECOND;
        cluster.runMillis(3_000);

        assertThat(cluster.getMigrations()).isEmpty();
    }

    @Test
    void shouldMoveOnlyTheBusiestPairsWithinTheBudgetOffAPartitionThatStaysSlow() {
        cluster.getPartition(0).capacityPerSecond = 5_000;

        cluster.runMillis(5_000);

        assertThat(cluster.getMigrations())
                .extracting(MigrationRecord::pairId)
                .containsExactlyInAnyOrder(1, 4, 7, 10, 13, 16, 19, 22, 25, 28);
    }

    @Test
    void shouldReturnOnlyBusyPairsToARestartedPartition() {
        cluster.getProcess("partition-0").kill();
        cluster.runMillis(1_000);
        cluster.startMember(cluster.fileCatalog.findMember(Role.PARTITION, 0));

        cluster.runMillis(28_000);

        assertThat(cluster.getMigrations()).extracting(MigrationRecord::pairId).containsExactly(1, 4);
        assertThat(cluster.getOwnerIds(1, 4)).containsOnly(0);
    }

    @Test
    void shouldDrainAThousandPairsWithinEightSeconds() {
        cluster.completeRequest(admin -> admin.setDraining(0, true));

        cluster.runMillis(8_000);

        assertThat(cluster.getPartition(0).copies.size()).isZero();
        assertThat(IntStream.rangeClosed(1, PAIR_COUNT)
                        .filter(pairId -> cluster.getPartition(1).getRole(pairId) == PairRole.OWNER)
                        .count())
                .isBetween(1_400L, 1_600L);
        assertThat(cluster.takeoverOrders).isEmpty();
    }
}
