package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.PeerStatuses;
import io.beacon.cluster.Role;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.MessageHeaderDecoder;
import io.beacon.protocol.codec.PeerReportDecoder;
import io.beacon.protocol.codec.PeerStatus;
import org.junit.jupiter.api.Test;

/** The leader replaces an owner that reports its journal group as UNREACHABLE while another partition does not. */
class JournalStallReportTest {
    @Test
    void shouldReportAStallOfTwoDisks() {
        ScriptedRun run = new ScriptedRun(1, ClusterPlan.createFixed());
        PeerStatuses statuses = new PeerStatuses();
        statuses.setStatus(Role.JOURNAL, 0, PeerStatus.UNRESPONSIVE); // Each report replaces it.
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (sender.getHost().getName().equals(run.source.host())
                    && Messages.getTemplateId(buffer, offset) == PeerReportDecoder.TEMPLATE_ID) {
                statuses.applyReport(
                        new PeerReportDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder()));
            }
        });

        for (Member replica : run.journals.subList(0, 2)) {
            run.cluster.getDisk(replica).setSyncLatencyNanos(1_000 * SECOND, 1_001 * SECOND);
        }
        run.sendOrders(1);
        run.world.runFor(3 * SECOND);

        assertThat(statuses.getStatus(Role.JOURNAL, 0)).isEqualTo(PeerStatus.UNREACHABLE);
    }

    @Test
    void shouldReplaceAnIdleOwnerWithoutADurableQuorum() {
        ScriptedRun run = new ScriptedRun(1, ClusterPlan.createFixed());
        run.cluster.getDisk(run.journals.get(2)).setSyncLatencyNanos(1_000 * SECOND, 1_001 * SECOND);
        run.world.runFor(5 * SECOND);
        assertThat(run.cluster.findOwner(ScriptedRun.PAIR_ID)).isEqualTo(run.source);
        run.injectFault(run.source, NodeFault.CUT, 1_000 * SECOND, run.journals.subList(0, 1));
        run.world.runFor(15 * SECOND);

        long ackCount = run.trader.getAckCount();
        run.sendOrders(1);

        checkPromise(
                run.world.runUntil(() -> run.trader.getAckCount() > ackCount, 5 * SECOND),
                "orders are refused although another partition can commit");
    }
}
