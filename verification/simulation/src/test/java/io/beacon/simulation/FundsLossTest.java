package io.beacon.simulation;

import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairSettings;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.coordinator.api.AdminService;
import io.beacon.journal.recovery.LostReplicaDeclaration;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.simulatedruntime.SimulatedDisk;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The journal's disks are lost or replaced by older copies, and the operator accepts the loss. */
class FundsLossTest {
    private final ScriptedRun run = new ScriptedRun(1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldRejectTheLostRecall(boolean losesTheSetting) {
        List<SimulatedDisk.Image> imagesWithoutCheck = copyJournals();
        PairSettings settings = PairSettings.createFromMap(Map.of(PairSettings.FUNDS_CHECK_KEY, 1L));
        run.cluster.callAdmin(admin -> admin.changePairSettings(PAIR_ID, settings));
        run.world.runFor(SECOND);
        assertThat(sendTransfer(EntryType.GRANT_FUNDS, 1).getAcceptedCount()).isOne();
        List<SimulatedDisk.Image> images = losesTheSetting ? imagesWithoutCheck : copyJournals();
        assertThat(sendTransfer(EntryType.RECALL_FUNDS, 2).getAcceptedCount()).isOne();

        run.simulation.monitor.recordEntryLoss();
        // The feed keeps its copy of the catalog.
        run.cluster.catalog.members().stream()
                .filter(member -> member.role() != Role.FEED)
                .forEach(member -> run.injectFault(member, NodeFault.KILL, SECOND));
        for (int index = 0; index < images.size(); index++) {
            run.cluster.getDisk(run.journals.get(index)).restoreImage(images.get(index));
        }
        run.world.runFor(10 * SECOND);
        run.cluster.callAdmin(AdminService::acceptJournalLoss);
        run.confirmRestore();
        waitUntilReportedAsUnreconciled();

        assertThat(sendTransfer(EntryType.RECALL_FUNDS, 2).getRejectionCounts())
                .containsOnlyKeys(OutcomeReason.FUNDS_NOT_RECONCILED);
    }

    @Test
    void shouldStopAPairWhoseOwnerKeepsRunningThroughADeclaredLoss() {
        PairSettings settings = PairSettings.createFromMap(Map.of(PairSettings.FUNDS_CHECK_KEY, 1L));
        run.cluster.callAdmin(admin -> admin.changePairSettings(PAIR_ID, settings));
        run.world.runFor(SECOND);
        assertThat(sendTransfer(EntryType.GRANT_FUNDS, 1).getAcceptedCount()).isOne();

        run.simulation.monitor.recordEntryLoss();
        for (Member replica : run.journals.subList(0, 2)) {
            run.injectFault(replica, NodeFault.KILL, SECOND / 10);
            run.cluster.getDisk(replica).wipe();
        }
        run.world.runFor(SECOND);
        LostReplicaDeclaration declaration = new LostReplicaDeclaration(run.journals.get(1), true);
        run.world.startProcess(
                "operator", environment -> declaration.sendTo(environment, run.journals.get(0), result -> {}));
        run.world.runFor(3 * SECOND);
        run.cluster.callAdmin(AdminService::confirmAccess);
        waitUntilReportedAsUnreconciled();

        assertThat(sendTransfer(EntryType.RECALL_FUNDS, 2).getRejectionCounts())
                .containsOnlyKeys(OutcomeReason.FUNDS_NOT_RECONCILED);
    }

    @Test
    void shouldOnlyWarnOfADelistedPair() {
        shouldRejectTheLostRecall(false);

        run.cluster.callAdmin(admin -> admin.setTradingStatus(PAIR_ID, TradingStatus.DELISTED));
        run.simulation.waitUntilReady();

        assertThat(run.cluster.callAdmin(AdminService::getStatus).warnings())
                .contains("PAIR-1" + ClusterStatus.UNRECONCILED_SUFFIX);
    }

    private void waitUntilReportedAsUnreconciled() {
        String expected = List.of("PAIR-1" + ClusterStatus.UNRECONCILED_SUFFIX).toString();
        run.simulation.waitUntil("only the unreconciled pair as a problem", () -> {
            String problems = run.simulation.findClusterProblem();
            return expected.equals(problems) ? null : "problems=" + problems;
        });
        ClusterStatus status = run.cluster.callAdmin(AdminService::getStatus);
        assertThat(status.trading()).isFalse();
        assertThat(status.listStartProblems()).isEmpty();
    }

    /** Returns the client that has received the ack. All clients are stopped then. */
    private Trader sendTransfer(EntryType type, long number) {
        Trader issuer = run.simulation.workload.startReservedTrader(ApiKeys.Identity.createIssuer(998, 998));
        run.simulation.waitUntil("a login", () -> issuer.canSend() ? null : "it is pending");
        issuer.sendCommand(FundsWorkload.createCommand(PAIR_ID, type, number, 1, 1_000, 0));
        run.world.runFor(3 * SECOND);
        run.simulation.workload.getLiveTraders().forEach(trader -> trader.stopProcess(false));
        return issuer;
    }

    private List<SimulatedDisk.Image> copyJournals() {
        return run.journals.stream()
                .map(member -> run.cluster.getDisk(member).copyImage())
                .toList();
    }
}
