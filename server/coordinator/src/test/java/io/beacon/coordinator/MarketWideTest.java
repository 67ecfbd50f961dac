package io.beacon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.MigrationRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The pattern of scenarios/venue-market-wide.yaml: 400 pairs on 40 partitions rise to 2.5 times their rate, three surge to
 * 200,000 commands/s and seven to 50,000. In hindsight, the best placement gives the three spares to the three large surges
 * and moves nothing else.
 */
class MarketWideTest {
    private static final int PAIR_COUNT = 400;
    private static final int SHARED_COUNT = 40;
    private static final int SPARE_COUNT = 3;
    private static final int SURGE_COUNT = 10;
    private static final int STEP_MILLIS = 50;

    /** The sum over the surges of their demand times their partition's demand. */
    private double actualContention;

    private double bestContention;

    /** With a positive largeDelayMillis, the smaller surges take the spares first, and must be displaced. */
    @ParameterizedTest
    @CsvSource({"-1000, 1000000, 3, 1.02", "-1000, 260000, 3, 1.02", "0, 1000000, 3, 1.02", "1000, 1000000, 9, 1.03"})
    void shouldGiveTheSparesToTheLargestSurges(
            int largeDelayMillis, int capacityPerSecond, int maxMigrationCount, double maxContentionRatio) {
        ScriptedCluster cluster = startVenue(capacityPerSecond);
        SplittableRandom random = new SplittableRandom(1);
        for (int millis = 0; millis < 9_000; millis += STEP_MILLIS) {
            double baseRate = 3_000 + 4_500 * computeRampFraction(millis);
            for (int pairId = 1; pairId <= PAIR_COUNT; pairId++) {
                double surgeRate = pairId <= SPARE_COUNT
                        ? 200_000 * computeRampFraction(millis - Math.max(0, largeDelayMillis))
                        : 50_000 * computeRampFraction(millis + Math.min(0, largeDelayMillis));
                cluster.getLog(pairId).commandsPerSecond =
                        Math.max(baseRate, pairId <= SURGE_COUNT ? surgeRate : 0) * random.nextDouble(0.85, 1.15);
            }
            cluster.runMillis(STEP_MILLIS);
            recordStep(cluster);
        }

        List<MigrationRecord> migrations = cluster.getMigrations();
        String figures = String.format(
                "contentionRatio=%.3f, migrationCount=%d", actualContention / bestContention, migrations.size());
        System.out.println(figures);
        assertThat(cluster.getOwnerIds(1, 2, 3)).containsExactlyInAnyOrder(40, 41, 42);
        assertThat(migrations.size()).as(figures).isLessThanOrEqualTo(maxMigrationCount);
        assertThat(actualContention / bestContention).as(figures).isLessThan(maxContentionRatio);
    }

    private void recordStep(ScriptedCluster cluster) {
        double[] demands = new double[SHARED_COUNT + SPARE_COUNT];
        double[] bestDemands = new double[SHARED_COUNT + SPARE_COUNT];
        for (int pairId = 1; pairId <= PAIR_COUNT; pairId++) {
            int ownerId = cluster.getOwnerId(pairId);
            if (ownerId < 0) {
                return; // The step ended inside a cutover.
            }
            demands[ownerId] += cluster.getLog(pairId).commandsPerSecond;
            bestDemands[getBestPartitionId(pairId)] += cluster.getLog(pairId).commandsPerSecond;
        }
        for (int pairId = 1; pairId <= SURGE_COUNT; pairId++) {
            actualContention += cluster.getLog(pairId).commandsPerSecond * demands[cluster.getOwnerId(pairId)];
            bestContention += cluster.getLog(pairId).commandsPerSecond * bestDemands[getBestPartitionId(pairId)];
        }
    }

    private static int getBestPartitionId(int pairId) {
        return pairId <= SPARE_COUNT ? SHARED_COUNT + pairId - 1 : (pairId - 1) % SHARED_COUNT;
    }

    private static double computeRampFraction(int millis) {
        return Math.max(0, Math.min(1, millis / 2e3));
    }

    private static ScriptedCluster startVenue(int capacityPerSecond) {
        ScriptedCluster cluster = new ScriptedCluster(1);
        List<Member> members = new ArrayList<>(cluster.fileCatalog.members());
        members.removeIf(member -> member.role() == Role.PARTITION);
        for (int index = 0; index < SHARED_COUNT + SPARE_COUNT; index++) {
            members.add(ScriptedCluster.createMember(Role.PARTITION, index, index >= SHARED_COUNT));
        }
        List<PairDefinition> pairs = new ArrayList<>(List.of(PairDefinition.createSessionRegistry(SHARED_COUNT - 1)));
        for (int pairId = 1; pairId <= PAIR_COUNT; pairId++) {
            pairs.add(PairDefinition.createDefault(pairId, "PAIR-" + pairId, 0, (pairId - 1) % SHARED_COUNT));
            cluster.getLog(pairId).commandsPerSecond = 3_000;
            cluster.getLog(pairId).sizeBytes = pairId <= SPARE_COUNT ? 170_000_000 : 1_000_000;
        }
        cluster.fileCatalog = cluster.fileCatalog.withMembers(members).withPairs(pairs);
        members.forEach(cluster::startMember);
        for (int index = 0; index < SHARED_COUNT + SPARE_COUNT; index++) {
            cluster.getPartition(index).capacityPerSecond = capacityPerSecond;
        }
        cluster.waitUntilReady();
        cluster.runMillis(3_000);
        return cluster;
    }
}
