package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.JournalFenceDecoder;
import io.beacon.protocol.codec.TakeOverPairDecoder;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** A split cuts the leader off while it orders the takeover of a paused owner's pair. That owner then continues. */
class DeposedLeaderTest {
    private final ScriptedRun run = new ScriptedRun(1);

    @Test
    void shouldIgnoreATakeoverOrderThatASplitHasDelayed() {
        assertThat(countFencesAfterSplit(List.of(run.cluster.findLeader()), 2 * SECOND))
                .isZero();
    }

    @Test
    void shouldAbandonATakeoverInTheMinorityOfASplit() {
        assertThat(countFencesAfterSplit(
                        List.of(run.cluster.findLeader(), run.target, run.cluster.getMember(Role.PARTITION, 2)),
                        10 * SECOND))
                .isZero();
    }

    /** The store's client reports the end of a session only once it reaches a server again. */
    @Test
    void shouldStopLeadingBeforeTheStoreConfirmsAResignation() {
        run.world.runFor(3 * SECOND);
        Member leader = run.cluster.findLeader();
        run.cluster.ensemble.setAvailable(false);
        run.injectFault(leader, NodeFault.CUT, 10 * SECOND, run.cluster.catalog.getMembers(Role.PARTITION));

        run.world.runFor(SECOND);
        assertThat(run.cluster.findLeader()).isNull();

        run.cluster.ensemble.setAvailable(true);
        run.world.runFor(3 * SECOND);
        assertThat(run.cluster.findLeader()).isNotNull().isNotEqualTo(leader);
    }

    private long countFencesAfterSplit(List<Member> minority, long durationNanos) {
        List<Member> majority = run.cluster.catalog.members().stream()
                .filter(member -> !minority.contains(member))
                .toList();
        run.world.runFor(3 * SECOND);
        AtomicInteger fenceCount = new AtomicInteger();
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) == JournalFenceDecoder.TEMPLATE_ID
                    && Messages.wrapMessage(new JournalFenceDecoder(), buffer, offset)
                                    .pairId()
                            == PAIR_ID) {
                fenceCount.incrementAndGet();
            }
        });
        BooleanSupplier ordered = run.runAtSend(
                run.cluster.findLeader(),
                TakeOverPairDecoder.TEMPLATE_ID,
                () -> minority.forEach(member -> run.injectFault(member, NodeFault.CUT, durationNanos, majority)));

        run.injectFault(run.source, NodeFault.PAUSE, 500 * MILLISECOND);
        run.world.runFor(durationNanos + 5 * SECOND);

        assertThat(ordered.getAsBoolean()).isTrue();
        return fenceCount.get();
    }
}
