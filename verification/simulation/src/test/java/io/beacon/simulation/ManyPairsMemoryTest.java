package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.partition.memory.MemoryBudget;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.JournalReadDecoder;
import io.beacon.protocol.codec.StoreCheckpointDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

/** Transfers that many pairs of one partition start at once. */
class ManyPairsMemoryTest {
    private static final int PAIR_COUNT = 40;

    private final ScriptedRun run = new ScriptedRun(1, createPlan());

    @Test
    void shouldLimitConcurrentCheckpointStoresAndServeEveryPair() {
        Set<Integer> storingPairIds = new HashSet<>();
        observeSends(
                run.source,
                StoreCheckpointDecoder.TEMPLATE_ID,
                (buffer, offset) ->
                        storingPairIds.add(Messages.wrapMessage(new StoreCheckpointDecoder(), buffer, offset)
                                .pairId()));
        // Every checkpoint becomes due within the 2 s for which a new owner stores none.
        for (int pairId = 1; pairId <= PAIR_COUNT; pairId++) {
            run.simulation.workload.sendBurst(List.of(pairId), 400);
            run.world.runFor(10 * MILLISECOND);
        }
        assertThat(storingPairIds).isEmpty();

        setSyncLatencyNanos(300 * MILLISECOND);
        assertThat(run.world.runUntil(() -> !storingPairIds.isEmpty(), 5 * SECOND))
                .isTrue();
        run.world.runFor(200 * MILLISECOND);
        assertThat(storingPairIds).hasSize(8);

        setSyncLatencyNanos(MILLISECOND);

        run.world.runFor(5 * SECOND);
        assertThat(storingPairIds).hasSize(PAIR_COUNT);
    }

    @Test
    void shouldKeepTheJournalReadsOfATakeoverWithinTheEntryBudget() {
        long limitBytes = 8 << 20;
        Map<Integer, Integer> readCountsByPairId = new HashMap<>();
        observeSends(run.target, JournalReadDecoder.TEMPLATE_ID, (buffer, offset) -> {
            JournalReadDecoder read = Messages.wrapMessage(new JournalReadDecoder(), buffer, offset);
            readCountsByPairId.merge(read.pairId(), read.maxEntryCount(), Math::max);
        });
        run.world.getHost(run.target.host()).setDirectMemoryLimitBytes(limitBytes);
        run.cluster.getProcess(run.target).kill();
        run.cluster.startMember(run.target);
        run.injectFault(run.cluster.findOwner(0), NodeFault.KILL, 60 * SECOND);
        run.world.runFor(3 * SECOND);

        run.injectFault(run.source, NodeFault.KILL, 60 * SECOND);
        run.world.runFor(3 * SECOND);

        assertThat(run.cluster.findOwner(PAIR_COUNT)).isEqualTo(run.target);
        assertThat(2
                        * readCountsByPairId.values().stream()
                                .mapToLong(count -> count)
                                .sum())
                .isBetween(1L, MemoryBudget.divideLimit(limitBytes).entryCount());
    }

    private void setSyncLatencyNanos(long nanos) {
        run.journals.forEach(journal -> run.cluster.getDisk(journal).setSyncLatencyNanos(nanos, nanos));
    }

    private void observeSends(Member member, int templateId, ObjIntConsumer<DirectBuffer> observer) {
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (sender.getHost().getName().equals(member.host())
                    && Messages.getTemplateId(buffer, offset) == templateId) {
                observer.accept(buffer, offset);
            }
        });
    }

    private static ClusterPlan createPlan() {
        Catalog fixed = ClusterPlan.createFixed().catalog();
        List<PairDefinition> pairs = new ArrayList<>(fixed.pairs());
        for (int pairId = 2; pairId <= PAIR_COUNT; pairId++) {
            pairs.add(PairDefinition.createDefault(pairId, "PAIR-" + pairId, 0, 0));
        }
        return TestPlans.createPlan(new Catalog(0, fixed.members(), pairs, 1, List.of(), List.of()), "{}");
    }
}
