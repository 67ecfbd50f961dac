package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.coordinator.admin.AdminMessages.ZoneRequest;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.coordinator.api.AdminService;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The disk of journal-2 never completes a sync, while the replica still answers reads. In the controls its process is stopped instead. */
class HungDiskStatusTest {
    private final ScriptedRun run = new ScriptedRun(
            1,
            TestPlans.createPlan(
                    ClusterPlan.spreadOverZones(ClusterPlan.createFixed().catalog(), 3, 0), "{}"));

    @Test
    void shouldRefuseAZoneDrainThatLeavesAReplicaWithAHungDisk() {
        failReplica(true);

        checkPromise(!tryDrainZone(), "zone 1 drains, although only one other replica can commit");
    }

    @Test
    void shouldRefuseAZoneDrainThatLeavesAStoppedReplica() {
        failReplica(false);

        assertThat(tryDrainZone()).isFalse();
    }

    @Test
    void shouldNotReportTradingWithOneHungAndOneStoppedReplica() {
        failReplica(true);

        checkPromise(!reportsTradingWithoutQuorum(), "the status has trading=true while orders are refused");
    }

    @Test
    void shouldNotReportTradingWithTwoStoppedReplicas() {
        failReplica(false);

        assertThat(reportsTradingWithoutQuorum()).isFalse();
    }

    @Test
    void shouldRefuseAZoneDrainThatLeavesAnIdleReplicaWithAHungDisk() {
        run.world.runFor(15 * SECOND);
        run.cluster.getDisk(run.journals.get(2)).setSyncLatencyNanos(1_000 * SECOND, 1_001 * SECOND);
        run.world.runFor(4 * SECOND);

        assertThat(tryDrainZone()).isFalse();
    }

    private void failReplica(boolean hangsDisk) {
        Member replica = run.journals.get(2);
        if (hangsDisk) {
            run.cluster.getDisk(replica).setSyncLatencyNanos(1_000 * SECOND, 1_001 * SECOND);
        } else {
            run.injectFault(replica, NodeFault.KILL, 1_000 * SECOND);
        }
        long ackCount = run.trader.getAckCount();
        run.sendOrders(1);
        run.waitUntilAckCount(ackCount + 1);
        run.world.runFor(15 * SECOND);
        assertThat(run.simulation.findClusterProblem()).contains(replica.getName());
    }

    private boolean tryDrainZone() {
        CompletableFuture<?> drain =
                run.cluster.callAdmin(admin -> admin.setZoneDraining(new ZoneRequest("1", false), true));
        run.world.runFor(SECOND);
        return drain != null && !drain.isCompletedExceptionally();
    }

    private boolean reportsTradingWithoutQuorum() {
        run.injectFault(run.journals.get(1), NodeFault.KILL, 1_000 * SECOND);
        run.world.runFor(15 * SECOND);
        long refusalCount = run.trader.getRefusalCount();
        run.sendOrders(1);
        run.world.runFor(SECOND);
        assertThat(run.trader.getRefusalCount()).isEqualTo(refusalCount + 1);

        ClusterStatus status = run.cluster.callAdmin(AdminService::getStatus);
        return status != null && status.trading();
    }
}
