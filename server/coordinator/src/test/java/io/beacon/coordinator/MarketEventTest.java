package io.beacon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.coordinator.admin.MigrationRecord;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The policy in random market-wide events on partitions with a capacity of 1,000,000 commands/s. The figures of
 * journal/migration-policy.md come from this workload.
 */
class MarketEventTest {
    private static final int SEED_COUNT = 2;
    private static final int EVENT_COUNT = 6;
    private static final int HOT_PAIR_COUNT = 4;
    private static final int STEP_MILLIS = 50;
    private static final int SURGE_MILLIS = 8_000;
    private static final int[] PEAKS_PER_SECOND = {30_000, 100_000, 300_000, 600_000, 850_000};

    /** The time that calm pairs spend on a partition that is over half full. */
    private double sharedPairSeconds;

    /** The demand above the partitions' capacities. */
    private double unservedCommandCount;

    @Test
    void shouldEndEachOverloadWithFewMigrationsAndReturnEveryPair() {
        int migrationCount = 0;
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            ScriptedCluster cluster = ScriptedCluster.startCluster(seed);
            SplittableRandom random = new SplittableRandom(seed);
            for (int event = 0; event < EVENT_COUNT; event++) {
                runEvent(cluster, random);
                cluster.runMillis(random.nextInt(2_000, 20_000));
            }
            List<MigrationRecord> migrations = cluster.getMigrations();
            migrationCount += migrations.size();
            cluster.runMillis(120_000);

            assertThat(cluster.getOwnerIds(1, 2, 3, 4, 5, 6, 7, 8, 9)).containsExactly(0, 0, 0, 1, 1, 1, 2, 2, 2);
        }
        int eventCount = SEED_COUNT * EVENT_COUNT;

        assertThat(migrationCount).isLessThan(2 * HOT_PAIR_COUNT * eventCount);
        assertThat(sharedPairSeconds / eventCount).isLessThan(6);
        assertThat(unservedCommandCount / eventCount).isLessThan(20_000);
    }

    /** Each hot pair starts within the first second, and reaches its peak a second later. */
    private void runEvent(ScriptedCluster cluster, SplittableRandom random) {
        int[] pairIds = random.ints(1, ScriptedCluster.PAIR_COUNT + 1)
                .distinct()
                .limit(HOT_PAIR_COUNT)
                .toArray();
        int[] startsMillis = random.ints(HOT_PAIR_COUNT, 0, 1_000).toArray();
        int[] peaks = random.ints(HOT_PAIR_COUNT, 0, PEAKS_PER_SECOND.length)
                .map(index -> PEAKS_PER_SECOND[index])
                .toArray();
        for (int millis = 0; millis < SURGE_MILLIS; millis += STEP_MILLIS) {
            for (int index = 0; index < HOT_PAIR_COUNT; index++) {
                double fraction = Math.max(0, Math.min(1, (millis - startsMillis[index]) / 1e3));
                cluster.getLog(pairIds[index]).commandsPerSecond = 3_000 + fraction * peaks[index];
            }
            cluster.runMillis(STEP_MILLIS);
            for (int partitionId = 0; partitionId < 5; partitionId++) {
                recordStep(cluster, partitionId);
            }
        }
        IntStream.of(pairIds).forEach(pairId -> cluster.getLog(pairId).commandsPerSecond = 3_000);
    }

    private void recordStep(ScriptedCluster cluster, int partitionId) {
        double demandPerSecond = 0;
        int calmPairCount = 0;
        for (int pairId = 1; pairId <= ScriptedCluster.PAIR_COUNT; pairId++) {
            if (cluster.getOwnerId(pairId) == partitionId) {
                demandPerSecond += cluster.getLog(pairId).commandsPerSecond;
                calmPairCount += cluster.getLog(pairId).commandsPerSecond <= 3_000 ? 1 : 0;
            }
        }
        double seconds = STEP_MILLIS / 1e3;
        sharedPairSeconds += demandPerSecond > 500_000 ? calmPairCount * seconds : 0;
        unservedCommandCount += Math.max(0, demandPerSecond - 1_000_000) * seconds;
    }
}
