package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.Side;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A host deschedules a partition's virtual cores for half of the time, which does not saturate the partition. */
class StarvationDrainTest {
    private static final int PAIR_COUNT = 90;
    private static final long MEAN_PAUSE_NANOS = 20 * MILLISECOND;

    private final Random random = new Random(1);
    private ScriptedRun run;
    private CommandFlow flow;
    private boolean starving = true;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void shouldMoveAllPairsWhileOnlyTheEventLoopIsDescheduled(long seed) {
        startTrading(seed);

        starveEventLoop(run.source);

        assertPairsLeaveSource();
    }

    @Test
    void shouldMoveAllPairsWhileTheWholeProcessIsDescheduled() {
        startTrading(4);

        run.cluster.getProcess(run.source).setStealFraction(0.5);
        schedulePauses(pauseNanos -> run.injectFault(run.source, NodeFault.PAUSE, pauseNanos));

        assertPairsLeaveSource();
    }

    @Test
    void shouldMoveNoPairWhileAllPartitionsAreStarved() {
        startTrading(5);

        run.cluster.catalog.getMembers(Role.PARTITION).forEach(this::starveEventLoop);
        run.world.runFor(15 * SECOND);

        assertThat(run.cluster.callAdmin(AdminService::getMigrations)).isEmpty();
    }

    @Test
    void shouldMoveNoPairAfterAStarvationOfOneSecond() {
        startTrading(6);

        starveEventLoop(run.source);
        run.world.runFor(SECOND);
        starving = false;
        run.world.runFor(8 * SECOND);

        assertThat(run.cluster.callAdmin(AdminService::getMigrations)).isEmpty();
    }

    @Test
    void shouldEndTheDrainAfterTheStarvation() {
        startTrading(7);
        starveEventLoop(run.source);
        assertPairsLeaveSource();

        starving = false;
        run.world.runFor(8 * SECOND);
        for (int partitionId : new int[] {1, 2}) {
            var unused = run.cluster.callAdmin(admin -> admin.setDraining(partitionId, true));
        }
        run.world.runFor(5 * SECOND);

        assertThat(countPairs(run.source)).isEqualTo(PAIR_COUNT);
    }

    private void assertPairsLeaveSource() {
        run.world.runFor(7 * SECOND);

        assertThat(countPairs(run.source)).isZero();
        assertThat(flow.measureMaxLatencyMillis(2 * SECOND)).isLessThan(15);
    }

    private long countPairs(Member partition) {
        return IntStream.rangeClosed(1, PAIR_COUNT)
                .filter(pairId -> partition.equals(run.cluster.findOwner(pairId)))
                .count();
    }

    private void startTrading(long seed) {
        List<PairDefinition> pairs = new ArrayList<>(List.of(PairDefinition.createSessionRegistry(2)));
        for (int pairId = 1; pairId <= PAIR_COUNT; pairId++) {
            pairs.add(PairDefinition.createDefault(pairId, "PAIR-" + pairId, 0, (pairId - 1) % 3));
        }
        Catalog catalog = ClusterPlan.createFixed().catalog().withPairs(pairs);
        run = new ScriptedRun(seed, TestPlans.createPlan(catalog, "partition: {}"));
        flow = new CommandFlow(run, 0);
        List<CommandFlow> flows = List.of(flow, new CommandFlow(run, 1));
        for (int pairId = 1; pairId <= PAIR_COUNT; pairId++) {
            Trader.Command cancel = Trader.Command.createWithoutOrder(pairId, EntryType.CANCEL, Side.NONE, 1);
            flows.forEach(each -> each.sendPeriodically(cancel, 1, PAIR_COUNT * MILLISECOND));
            run.world.runFor(MILLISECOND);
        }
        run.world.runFor(3 * SECOND);
    }

    /** The thread that answers probes runs on another core. */
    private void starveEventLoop(Member partition) {
        run.cluster.getProcess(partition).setStealFraction(0.5);
        AtomicLong pauseEndNanos = new AtomicLong();
        run.cluster
                .getProcess(partition)
                .setCpuCost(frameCount -> Math.max(0, pauseEndNanos.get() - run.world.getMonotonicNanos()));
        schedulePauses(pauseNanos -> pauseEndNanos.set(run.world.getMonotonicNanos() + pauseNanos));
    }

    private void schedulePauses(LongConsumer startPause) {
        if (starving) {
            long pauseNanos = drawDurationNanos();
            startPause.accept(pauseNanos);
            run.world.schedule(pauseNanos + drawDurationNanos(), () -> schedulePauses(startPause));
        }
    }

    private long drawDurationNanos() {
        return 1 + (long) (MEAN_PAUSE_NANOS * Math.min(5, random.nextExponential()));
    }
}
