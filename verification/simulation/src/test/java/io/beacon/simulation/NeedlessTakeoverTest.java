package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.PairDefinition;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.TakeOverPairDecoder;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An owner whose journal links stall once should lose no more pairs than the move budget permits. */
class NeedlessTakeoverTest {
    private static final int PAIR_COUNT = 40;

    @Test
    @ExpectedToFail(
            value = "a first stall of over 500 ms counts as a cut",
            withExceptions = BrokenPromiseException.class)
    void shouldNotMoveEveryPairAfterOneStallOfTheJournalLinks() {
        int movedCount = countMovesAfterStall(startRun(), 700);

        checkPromise(movedCount < PAIR_COUNT, "movedCount=" + movedCount);
    }

    @Test
    void shouldNotMoveEveryPairAfterAShortStallOfTheJournalLinks() {
        assertThat(countMovesAfterStall(startRun(), 150)).isLessThan(PAIR_COUNT);
    }

    @Test
    void shouldMoveNoIdlePairAfterAStallOf450Millis() {
        assertThat(countMovesAfterStall(startRun(), 450)).isZero();
    }

    @Test
    void shouldMoveAPairAtItsFirstCommandDuringACutAndIdlePairsWithin600Millis() {
        ScriptedRun run = startRun();
        Set<Integer> movedPairIds = observeTakeovers(run);
        run.injectFault(run.source, NodeFault.CUT, 60 * SECOND, run.journals);
        run.world.runFor(420 * MILLISECOND);
        assertThat(movedPairIds).isEmpty();

        run.sendOrders(1);
        run.world.runFor(60 * MILLISECOND);
        assertThat(movedPairIds).containsExactly(ScriptedRun.PAIR_ID);

        run.world.runFor(120 * MILLISECOND);
        assertThat(movedPairIds).hasSize(PAIR_COUNT);
    }

    private static ScriptedRun startRun() {
        List<PairDefinition> pairs = new ArrayList<>(List.of(PairDefinition.createSessionRegistry(2)));
        IntStream.rangeClosed(1, PAIR_COUNT)
                .forEach(pairId -> pairs.add(PairDefinition.createDefault(pairId, "PAIR-" + pairId, 0, 0)));
        ScriptedRun run = new ScriptedRun(
                1, TestPlans.createPlan(ClusterPlan.createFixed().catalog().withPairs(pairs), "{}"));
        run.world.runFor(3 * SECOND);
        return run;
    }

    private static int countMovesAfterStall(ScriptedRun run, int stallMillis) {
        Set<Integer> movedPairIds = observeTakeovers(run);

        run.injectFault(run.source, NodeFault.CUT, stallMillis * MILLISECOND, run.journals);
        run.world.runFor(3 * SECOND);

        return movedPairIds.size();
    }

    private static Set<Integer> observeTakeovers(ScriptedRun run) {
        Set<Integer> pairIds = new HashSet<>();
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) == TakeOverPairDecoder.TEMPLATE_ID) {
                pairIds.add(Messages.wrapMessage(new TakeOverPairDecoder(), buffer, offset)
                        .pairId());
            }
        });
        return pairIds;
    }
}
