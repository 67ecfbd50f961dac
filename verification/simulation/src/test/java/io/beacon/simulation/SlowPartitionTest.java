package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.SlowMemberFixture.IDLE_PAIR_COUNT_PER_PARTITION;
import static io.beacon.simulation.SlowMemberFixture.TRADING_PAIR_COUNT_PER_PARTITION;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition that is much slower than its peers loses its trading pairs and gets them back. Otherwise nothing moves. */
class SlowPartitionTest {
    @ParameterizedTest
    @CsvSource({"6, 4, 250", "10, 25, 250", "6, 24, 1500", "14, 3, 100", "40, 40, 80"})
    void shouldMoveEveryTradingPairInOneStep(long stallMillis, long runMillis, long maxMillis) {
        SlowMemberFixture fixture = new SlowMemberFixture(stallMillis, 5);
        Member slow = fixture.getPartition(0);
        long healthyMillis = fixture.flow.measureMaxLatencyMillis(SECOND);

        fixture.stallPeriodically(slow, stallMillis, runMillis);

        assertThat(fixture.measureEvacuationMillis(slow, 2_000)).isLessThan(maxMillis);
        fixture.run.world.runFor(200 * MILLISECOND);
        assertThat(fixture.flow.measureMaxLatencyMillis(SECOND)).isLessThanOrEqualTo(healthyMillis + 1);
        assertThat(fixture.countMoves()).isEqualTo(TRADING_PAIR_COUNT_PER_PARTITION);
        assertThat(fixture.countPairs(slow)).isEqualTo(IDLE_PAIR_COUNT_PER_PARTITION);
    }

    @Test
    void shouldHandPairsOverWhileTheOwnerRunsForAThirdOfTheTime() {
        SlowMemberFixture fixture = new SlowMemberFixture(1, 3);

        fixture.stallPeriodically(fixture.getPartition(0), 6, 4);

        assertThat(fixture.measureEvacuationMillis(fixture.getPartition(0), 2_000))
                .isLessThan(250);
        assertThat(fixture.countTakeovers()).isZero();
    }

    @Test
    void shouldReplaceHandoffsThatTakeLongByTakeovers() {
        SlowMemberFixture fixture = new SlowMemberFixture(1, 3);
        Member slow = fixture.getPartition(0);

        fixture.run.cluster.getProcess(slow).setCpuCost(frameCount -> frameCount * 2L * MILLISECOND / 3);
        fixture.stallPeriodically(slow, 6, 4);

        assertThat(fixture.measureEvacuationMillis(slow, 2_000)).isLessThan(250);
    }

    /** The probe thread responds before the event loop has read its backlog. */
    @Test
    void shouldReturnNoPairDirectlyAfterAPause() {
        SlowMemberFixture fixture = new SlowMemberFixture(1, 3);
        ScriptedRun run = fixture.run;
        run.world.runFor(8 * SECOND);

        AtomicLong roundNanos = new AtomicLong(300 * MILLISECOND);
        run.cluster.getProcess(run.source).setCpuCost(frameCount -> roundNanos.getAndSet(0));
        run.world.runFor(5 * MILLISECOND);
        run.injectFault(run.source, NodeFault.PAUSE, 250 * MILLISECOND);
        run.world.runFor(2 * SECOND);

        assertThat(fixture.countTakeovers()).isGreaterThanOrEqualTo(TRADING_PAIR_COUNT_PER_PARTITION);
        assertThat(fixture.countTradingPairs(run.source)).isZero();
    }

    @Test
    void shouldMovePairsWithoutAStandby() {
        SlowMemberFixture fixture = new SlowMemberFixture(1, 3, "coordinator: {max_standby_count_per_partition: 0}");

        fixture.stallPeriodically(fixture.getPartition(0), 6, 4);

        assertThat(fixture.measureEvacuationMillis(fixture.getPartition(0), 2_000))
                .isLessThan(500);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void shouldMovePairsWhileOnlyTheEventLoopIsDescheduled(long seed) {
        SlowMemberFixture fixture = new SlowMemberFixture(seed, 3);

        fixture.stallEventLoop(fixture.getPartition(0));

        assertThat(fixture.measureEvacuationMillis(fixture.getPartition(0), 2_000))
                .isLessThan(1_000);
        fixture.run.world.runFor(200 * MILLISECOND);
        assertThat(fixture.flow.measureMaxLatencyMillis(2 * SECOND)).isLessThan(15);
    }

    /** The machine is slow from second 3 of its trace. Without the moves, the p99 of second 5 is 16 ms. */
    @Test
    void shouldMovePairsOnlyFromTheSlowMachineOfRecordedStalls() {
        SlowMemberFixture fixture = new SlowMemberFixture(1, 5);
        ScriptedRun run = fixture.run;
        for (Member partition : fixture.getPartitions()) {
            StallTrace trace = partition.index() == 0 ? StallTrace.BECOMES_SLOW : StallTrace.NOISY;
            run.simulation.injector.replayStalls(partition, trace, 5L * partition.index() * SECOND, 100 * SECOND);
        }

        run.world.runFor(3 * SECOND);
        assertThat(fixture.countMoves()).isZero();
        run.world.runFor(2 * SECOND);
        long startNanos = run.world.getMonotonicNanos();
        run.world.runFor(SECOND);

        assertThat(fixture.countMoves()).isEqualTo(TRADING_PAIR_COUNT_PER_PARTITION);
        assertThat(fixture.flow.computePercentileMillis(99, startNanos, startNanos + SECOND))
                .isLessThan(9);
    }

    @Test
    void shouldMovePairsFromBehindASlowLink() {
        SlowMemberFixture fixture = new SlowMemberFixture(1, 3);
        ScriptedRun run = fixture.run;

        run.cluster.catalog.members().stream()
                .filter(member -> !member.equals(run.source))
                .forEach(member ->
                        run.world.getNetwork().setLinkDelayNanos(run.source.host(), member.host(), 5 * MILLISECOND));

        assertThat(fixture.measureEvacuationMillis(run.source, 2_000)).isLessThan(250);
    }

    /** The earlier stalls are those of a minority, so they lengthen no other partition's timeout. */
    @Test
    void shouldReplaceEachStoppedPartitionWithin60MillisecondsAfterOthersHaveStalled() {
        SlowMemberFixture fixture = new SlowMemberFixture(1, 7);
        fixture.stallPeriodically(fixture.getPartition(0), 60, 40);
        fixture.run.world.runFor(SECOND);
        fixture.endStalls();

        for (int index : List.of(4, 5)) {
            fixture.run.world.runFor(2 * SECOND);
            fixture.run.injectFault(fixture.getPartition(index), NodeFault.PAUSE, 250 * MILLISECOND);
            assertThat(fixture.flow.measureMaxLatencyMillis(500 * MILLISECOND)).isLessThan(60);
        }
    }

    /** The budget has 15 tokens, and the two evacuations and their returns have 80 moves. */
    @ParameterizedTest
    @CsvSource({"6, 4", "20, 2"})
    void shouldReturnThePairsOnlyAfterTheRecovery(long stallMillis, long runMillis) {
        SlowMemberFixture fixture = new SlowMemberFixture(1, 3);
        Member slow = fixture.getPartition(0);

        for (int slowSeconds : List.of(13, 1)) {
            fixture.stallPeriodically(slow, stallMillis, runMillis);
            assertThat(fixture.measureEvacuationMillis(slow, 2_000)).isLessThan(250);
            fixture.run.world.runFor(slowSeconds * SECOND);
            assertThat(fixture.countTradingPairs(slow)).isZero();
            fixture.endStalls();
            fixture.run.world.runFor(14 * SECOND);
            assertThat(fixture.countTradingPairs(slow)).isEqualTo(TRADING_PAIR_COUNT_PER_PARTITION);
        }

        assertThat(fixture.countMoves()).isEqualTo(4 * TRADING_PAIR_COUNT_PER_PARTITION);
    }

    @Test
    void shouldDrainOtherPartitionsOntoASlowOneOnlyAfterItsRecovery() {
        SlowMemberFixture fixture = new SlowMemberFixture(7, 3);
        Member slow = fixture.getPartition(0);
        fixture.stallEventLoop(slow);
        fixture.run.world.runFor(SECOND);

        for (int partitionId : new int[] {1, 2}) {
            var unused = fixture.run.cluster.callAdmin(admin -> admin.setDraining(partitionId, true));
        }
        fixture.run.world.runFor(2 * SECOND);
        assertThat(fixture.countTradingPairs(slow)).isZero();
        fixture.endStalls();
        fixture.run.world.runFor(8 * SECOND);

        assertThat(fixture.countPairs(slow))
                .isEqualTo(3 * (TRADING_PAIR_COUNT_PER_PARTITION + IDLE_PAIR_COUNT_PER_PARTITION));
    }

    @Test
    void shouldMovePairsFromTheSlowestOfContendedPartitions() {
        SlowMemberFixture fixture = new SlowMemberFixture(1, 5);
        fixture.getPartitions().subList(1, 5).forEach(partition -> fixture.stallRandomly(partition, 3, 40));
        fixture.run.world.runFor(3 * SECOND);

        fixture.stallPeriodically(fixture.getPartition(0), 6, 4);

        assertThat(fixture.measureEvacuationMillis(fixture.getPartition(0), 2_000))
                .isLessThan(1_000);
        fixture.run.world.runFor(SECOND);
        assertThat(fixture.countMoves()).isEqualTo(TRADING_PAIR_COUNT_PER_PARTITION);
    }

    @ParameterizedTest
    @CsvSource({"3, 3, 30", "5, 3, 10", "5, 4, 4"})
    void shouldMoveNoPairWhileAllPartitionsStallEqually(int partitionCount, long meanStallMillis, long meanRunMillis) {
        SlowMemberFixture fixture = new SlowMemberFixture(1, partitionCount);

        fixture.getPartitions().forEach(partition -> fixture.stallRandomly(partition, meanStallMillis, meanRunMillis));
        fixture.run.world.runFor(10 * SECOND);

        assertThat(fixture.countMoves()).isZero();
    }

    @Test
    void shouldMoveNoPairWhileAllEventLoopsAreDescheduled() {
        SlowMemberFixture fixture = new SlowMemberFixture(5, 3);

        fixture.getPartitions().forEach(fixture::stallEventLoop);
        fixture.run.world.runFor(15 * SECOND);

        assertThat(fixture.countMoves()).isZero();
    }

    @Test
    void shouldMoveNoPairAfterOneShortStall() {
        SlowMemberFixture fixture = new SlowMemberFixture(1, 5);

        for (Member partition : fixture.getPartitions()) {
            fixture.run.injectFault(partition, NodeFault.PAUSE, 18 * MILLISECOND);
            fixture.run.world.runFor(500 * MILLISECOND);
        }

        assertThat(fixture.countMoves()).isZero();
    }

    @Test
    void shouldMoveNoPairFromAPartitionThatIsLateBecauseOfItsOwnRounds() {
        SlowMemberFixture fixture = new SlowMemberFixture(1, 3);

        fixture.run.cluster.getProcess(fixture.getPartition(0)).setCpuCost(frameCount -> 8 * MILLISECOND);

        assertThat(fixture.flow.measureMaxLatencyMillis(3 * SECOND)).isGreaterThan(15);
        assertThat(fixture.countMoves()).isZero();
    }

    @Test
    void shouldMoveNoPairWhileTheJournalIsSlow() {
        SlowMemberFixture fixture = new SlowMemberFixture(1, 3);

        fixture.run.journals.subList(0, 2).forEach(replica -> fixture.stallPeriodically(replica, 20, 5));

        assertThat(fixture.flow.measureMaxLatencyMillis(3 * SECOND)).isGreaterThan(15);
        assertThat(fixture.countMoves()).isZero();
    }

    /** Only another core of its machine is withheld. */
    @Test
    void shouldMoveNoPairFromAPartitionWhoseStealTimeDelaysNoCommand() {
        SlowMemberFixture fixture = new SlowMemberFixture(1, 3);

        fixture.run.cluster.getProcess(fixture.getPartition(0)).setStealFraction(0.5);
        fixture.run.world.runFor(3 * SECOND);

        assertThat(fixture.countMoves()).isZero();
    }
}
