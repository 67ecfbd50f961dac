package io.beacon.simulation;

import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.StateAfterRestoreTest.completeRequest;
import static io.beacon.simulation.StateAfterRestoreTest.copyDisks;
import static io.beacon.simulation.StateAfterRestoreTest.replaceDisks;
import static io.beacon.simulation.StateAfterRestoreTest.restoreBackup;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.AccessLists;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.Side;
import io.beacon.protocol.codec.TakeOverPairDecoder;
import io.beacon.simulatedruntime.SimulatedDisk;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A partition is paused while newer disks replace a confirmed restore, and continues with that restore's catalog while no leader is elected. */
class DiscardedCatalogTakeoverTest {
    private static final int ACCOUNT_ID = 77;

    private static final int PAIR_ID = 2;

    private final ScriptedRun run = new ScriptedRun(1, createPlan());
    private final Member stalePartition = run.target;
    private final Member otherPartition = run.cluster.getMember(Role.PARTITION, 2);

    @Test
    void shouldTakeOverOnlyAfterTheImportOfTheDiscardedCatalog() throws IOException {
        int sessionId = discardRestoreAndStopZooKeeper();
        run.injectFault(run.source, NodeFault.KILL, 60 * SECOND);
        run.injectFault(otherPartition, NodeFault.KILL, 60 * SECOND);
        run.world.runFor(5 * SECOND);

        run.cluster.ensemble.setAvailable(true);
        run.world.runFor(15 * SECOND);

        assertThat(run.cluster.findOwner(PAIR_ID)).isEqualTo(stalePartition);
        assertKeyIsValid(sessionId);
    }

    @Test
    void shouldChooseAnotherSuccessorWithoutALeader() throws IOException {
        int sessionId = discardRestoreAndStopZooKeeper();
        Set<String> takeoverTargetHosts = new HashSet<>();
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) == TakeOverPairDecoder.TEMPLATE_ID) {
                takeoverTargetHosts.add(receiver.getHost().getName());
            }
        });
        run.injectFault(run.source, NodeFault.KILL, 60 * SECOND);
        run.world.runFor(SECOND);

        assertThat(takeoverTargetHosts).containsOnly(otherPartition.host());
        run.cluster.ensemble.setAvailable(true);
        run.world.runFor(15 * SECOND);
        assertKeyIsValid(sessionId);
    }

    /** Partition 0 owns both trading pairs, and partition 1 has no copy, which would reveal the lost entries. */
    private static ClusterPlan createPlan() {
        Catalog catalog = TestPlans.createPlanWithTwoGroups().catalog();
        List<PairDefinition> pairs = catalog.pairs().stream()
                .map(pair ->
                        pair.pairId() == PAIR_ID ? PairDefinition.createDefault(PAIR_ID, pair.symbol(), 1, 0) : pair)
                .toList();
        return TestPlans.createPlan(catalog.withPairs(pairs), "coordinator: {max_standby_count_per_partition: 0}");
    }

    /** Returns the sessionId of a key that has an order on the newer disks, and that the discarded restore has lost. */
    private int discardRestoreAndStopZooKeeper() throws IOException {
        List<SimulatedDisk.Image> backup = copyDisks(run);
        int sessionId = completeRequest(run, admin -> admin.createKey(ACCOUNT_ID, false))
                .sessionId();
        placeOrder(sessionId);
        List<SimulatedDisk.Image> newerDisks = copyDisks(run);
        // Group 1 returns only after the restore is discarded, so its pair has no entry of that history.
        List<Member> otherGroup = run.cluster.catalog.getJournalGroup(1);
        otherGroup.forEach(replica -> run.injectFault(replica, NodeFault.KILL, 32 * SECOND));
        restoreBackup(run, backup, otherGroup::contains);
        run.confirmRestore();
        run.world.runFor(3 * SECOND);

        run.injectFault(stalePartition, NodeFault.PAUSE, 40 * SECOND);
        replaceDisks(run, newerDisks, member -> member.equals(stalePartition) || otherGroup.contains(member));
        run.world.runFor(35 * SECOND);
        assertKeyIsValid(sessionId);
        assertThat(run.cluster.findOwner(PAIR_ID)).isEqualTo(run.source);
        run.cluster.ensemble.setAvailable(false);
        run.world.runFor(10 * SECOND);
        return sessionId;
    }

    private void assertKeyIsValid(int sessionId) {
        AccessLists lists =
                AccessLists.copyFromCatalog(run.cluster.listGatewayCatalogs().get(0));
        assertThat(lists.isRevoked(sessionId))
                .as("the key is revoked: sessionId=%d", sessionId)
                .isFalse();
        assertThat(StateAfterRestoreTest.countOrdersInGroup1(run)).isOne();
    }

    private void placeOrder(int sessionId) {
        Trader trader = run.simulation.workload.startReservedTrader(new ApiKeys.Identity(sessionId, ACCOUNT_ID, false));
        run.simulation.waitUntil("a login", () -> trader.canSend() ? null : "it is pending");
        trader.sendCommand(StateAfterRestoreTest.createOrderInGroup1(Side.BUY));
        run.world.runFor(SECOND);
        assertThat(trader.getAcceptedCount()).isOne();
    }
}
