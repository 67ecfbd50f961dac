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
import io.beacon.simulatedruntime.BrokenPromiseException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The leader replaces an owner that reports its journal group as UNREACHABLE while another partition does not. A partition of release
 * 0.4.0 reports RESPONSIVE during a stall of the disks, so every partition must do so below feature level 3.
 */
class JournalStallReportTest {
    @ParameterizedTest
    @CsvSource({"2, RESPONSIVE", "3, UNREACHABLE"})
    void shouldReportAStallOfTwoDisksByFeatureLevel(int featureLevel, PeerStatus expectedStatus) {
        ScriptedRun run = new ScriptedRun(1, MixedReleases.startAtLevel(ClusterPlan.createFixed(), featureLevel));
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

        assertThat(statuses.getStatus(Role.JOURNAL, 0)).isEqualTo(expectedStatus);
    }

    @Test
    @ExpectedToFail(
            value = "below feature level 3, a partition counts a replica that answers reads",
            withExceptions = BrokenPromiseException.class)
    void shouldReplaceAnIdleOwnerWithoutADurableQuorumBeforeTheFinalization() {
        ScriptedRun run = new ScriptedRun(1, MixedReleases.startAtLevel(ClusterPlan.createFixed(), 2));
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
