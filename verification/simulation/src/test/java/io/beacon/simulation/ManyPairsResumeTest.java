package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A cancel-on-disconnect maker resumes, and has missed the cancellation of each of its orders. The session's buffer holds
 * 512 missed reports, so an equal share is 12 for each of 40 pairs, as for each of 4,000 by default. Times are simulated.
 */
class ManyPairsResumeTest {
    private static final int PAIR_COUNT = 40;
    private static final int ORDER_COUNT = 5_000;

    @Test
    void shouldNotSlowALongResumeDownForOneReportOnEachOtherPair() {
        long onePairNanos = measureResumeNanos(1);

        long allPairsNanos = measureResumeNanos(PAIR_COUNT);

        checkPromise(
                allPairsNanos < 3 * onePairNanos, "onePairNanos=" + onePairNanos + ", allPairsNanos=" + allPairsNanos);
    }

    private static long measureResumeNanos(int usedPairCount) {
        ScriptedRun run = new ScriptedRun(1, createPlan());
        Trader maker = new Trader(
                run.cluster,
                run.simulation.workload.history.createWriter(),
                100,
                new ApiKeys.Identity(100, 100, false),
                true,
                List.of(run.cluster.getMember(Role.GATEWAY, 0).getClientAddress()));
        assertThat(run.world.runUntil(maker::canSend, SECOND)).isTrue();
        for (int index = 1; index <= ORDER_COUNT; index++) {
            maker.sendCommand(ScriptedRun.createRestingOrder(index));
            if (index % 100 == 0) {
                run.world.runFor(20 * MILLISECOND);
            }
        }
        for (int pairId = 2; pairId <= usedPairCount; pairId++) {
            maker.sendCommand(new Trader.Command(
                    pairId,
                    EntryType.NEW_ORDER,
                    Side.BUY,
                    OrderType.GOOD_TILL_CANCELLED,
                    SelfTradePrevention.CANCEL_TAKER,
                    1,
                    1,
                    1,
                    0));
        }
        run.world.runFor(SECOND);
        assertThat(maker.getAcceptedCount()).isEqualTo(ORDER_COUNT + usedPairCount - 1);
        run.world.getNetwork().setLatencyNanos(MILLISECOND, MILLISECOND);
        long startNanos = run.world.getMonotonicNanos();

        maker.process.execute(maker.session::reconnect);

        assertThat(run.world.runUntil(() -> maker.session.getGeneration() > 1 && maker.canSend(), 30 * SECOND))
                .isTrue();
        return run.world.getMonotonicNanos() - startNanos;
    }

    private static ClusterPlan createPlan() {
        Catalog fixed = ClusterPlan.createFixed().catalog();
        List<PairDefinition> pairs = new ArrayList<>(fixed.pairs());
        for (int pairId = 2; pairId <= PAIR_COUNT; pairId++) {
            pairs.add(PairDefinition.createDefault(pairId, "PAIR-" + pairId, 0, 0));
        }
        return TestPlans.createPlan(
                new Catalog(0, fixed.members(), pairs, 1, List.of(), List.of()),
                "gateway: {max_session_buffer_bytes: 524288}");
    }
}
