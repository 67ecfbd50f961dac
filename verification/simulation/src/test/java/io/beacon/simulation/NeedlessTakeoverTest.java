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
            value = "a first stall of over 350 ms counts as a cut",
            withExceptions = BrokenPromiseException.class)
    void shouldNotMoveEveryPairAfterOneStallOfTheJournalLinks() {
        int movedCount = countMovesAfterStall(700);

        checkPromise(movedCount < PAIR_COUNT, "movedCount=" + movedCount);
    }

    @Test
    void shouldNotMoveEveryPairAfterAShortStallOfTheJournalLinks() {
        assertThat(countMovesAfterStall(150)).isLessThan(PAIR_COUNT);
    }

    private int countMovesAfterStall(int stallMillis) {
        List<PairDefinition> pairs = new ArrayList<>(List.of(PairDefinition.createSessionRegistry(2)));
        IntStream.rangeClosed(1, PAIR_COUNT)
                .forEach(pairId -> pairs.add(PairDefinition.createDefault(pairId, "PAIR-" + pairId, 0, 0)));
        ScriptedRun run = new ScriptedRun(
                1, TestPlans.createPlan(ClusterPlan.createFixed().catalog().withPairs(pairs), "{}"));
        run.world.runFor(3 * SECOND);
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
