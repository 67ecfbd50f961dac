package io.beacon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.coordinator.admin.MigrationRecord;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * The policy on generated surges, against the best placement in hindsight: the one that knows each moment's demand and
 * moves pairs at no cost. The figures of journal/placement-cost.md come from this workload.
 */
class SurgePatternTest {
    private static final int SEED_COUNT = Integer.getInteger("beacon.patternCount", 20);
    private static final int PARTITION_COUNT = 5;
    private static final int STEP_MILLIS = 50;
    private static final int DURATION_MILLIS = 16_000;
    private static final long REVERSAL_NANOS = 5_000_000_000L;

    /** A surge adds peakUtilization of a partition's capacity. A rampMillis of 1 is a step. */
    private record Surge(
            int pairId, int startMillis, int rampMillis, int endMillis, double peakUtilization, int workPerCommand) {
        double getUtilization(int millis) {
            double rampFraction = Math.max(0, Math.min(1, (double) (millis - startMillis) / rampMillis));
            return millis < endMillis ? rampFraction * peakUtilization : 0;
        }
    }

    /** Sums of the partitions' squared utilizations, which grow with the work that each command competes with. */
    private double actualContention;

    private double bestContention;
    private double offeredWork;
    private double unservedWork;
    private int surgeCount;
    private int migrationCount;
    private int reversalCount;

    @Test
    void shouldStayCloseToTheBestPlacementWithFewMovesAndNoReversal() {
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            runPattern(seed);
        }
        String figures = String.format(
                "contentionRatio=%.3f, unservedFraction=%.5f, surgeCount=%d, migrationCount=%d, reversalCount=%d",
                actualContention / bestContention,
                unservedWork / offeredWork,
                surgeCount,
                migrationCount,
                reversalCount);
        System.out.println(figures);

        assertThat(actualContention / bestContention).as(figures).isLessThan(1.01);
        assertThat(unservedWork / offeredWork).as(figures).isLessThan(0.0001);
        assertThat(migrationCount).as(figures).isLessThan(surgeCount * 5 / 4);
        assertThat(reversalCount).as(figures).isZero();
    }

    private void runPattern(int seed) {
        ScriptedCluster cluster = ScriptedCluster.startCluster(seed);
        SplittableRandom random = new SplittableRandom(seed);
        List<Surge> surges = random.ints(1, ScriptedCluster.PAIR_COUNT + 1)
                .distinct()
                .limit(random.nextInt(2, PARTITION_COUNT + 1))
                .mapToObj(pairId -> drawSurge(pairId, seed % 2 == 0 ? 500 : 8_000, random))
                .toList();
        for (int millis = 0; millis < DURATION_MILLIS; millis += STEP_MILLIS) {
            for (Surge surge : surges) {
                ScriptedCluster.PairLog log = cluster.getLog(surge.pairId());
                double surgeWork = surge.getUtilization(millis) * ScriptedPartition.CAPACITY_PER_SECOND;
                log.commandsPerSecond = 3_000 + surgeWork / surge.workPerCommand();
                log.workPerCommand = (3_000 + surgeWork) / log.commandsPerSecond;
            }
            cluster.runMillis(STEP_MILLIS);
            recordStep(cluster, surges, millis);
        }
        surgeCount += surges.size();
        countMigrations(cluster.getMigrations());
    }

    private static Surge drawSurge(int pairId, int maxStartMillis, SplittableRandom random) {
        int startMillis = random.nextInt(maxStartMillis);
        return new Surge(
                pairId,
                startMillis,
                random.nextInt(3) == 0 ? 1 : random.nextInt(200, 3_000),
                startMillis + random.nextInt(3_000, 12_000),
                0.03 * Math.pow(30, random.nextDouble()),
                random.nextInt(5) == 0 ? 1_000 : 1);
    }

    /** There are no more surges than partitions, so the best placement gives each surge its own, and serves all work. */
    private void recordStep(ScriptedCluster cluster, List<Surge> surges, int millis) {
        double[] utilizations = new double[PARTITION_COUNT];
        for (Surge surge : surges) {
            int ownerId = cluster.getOwnerId(surge.pairId());
            if (ownerId >= 0) {
                double utilization = surge.getUtilization(millis);
                utilizations[ownerId] += utilization;
                offeredWork += utilization;
                bestContention += utilization * utilization;
            }
        }
        actualContention +=
                Arrays.stream(utilizations).map(value -> value * value).sum();
        unservedWork +=
                Arrays.stream(utilizations).map(value -> Math.max(0, value - 1)).sum();
    }

    private void countMigrations(List<MigrationRecord> migrations) {
        migrationCount += migrations.size();
        Map<Integer, MigrationRecord> previousByPairId = new HashMap<>();
        for (MigrationRecord migration : migrations) {
            MigrationRecord previous = previousByPairId.put(migration.pairId(), migration);
            if (previous != null
                    && previous.sourcePartitionId() == migration.targetPartitionId()
                    && migration.requestEpochNanos() - previous.requestEpochNanos() < REVERSAL_NANOS) {
                reversalCount++;
            }
        }
    }
}
