package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Role;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.GatewayTrafficDecoder;
import io.beacon.protocol.codec.NodeHeartbeatDecoder;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the coordinators receive from two gateways with three shards each. */
class ShardedGatewayTest {
    private static final int SHARD_COUNT = 3;

    private final ScriptedRun run =
            new ScriptedRun(1, TestPlans.createPlan("gateway: {shard_count: " + SHARD_COUNT + "}"));

    @Test
    void shouldReportTheAcksOfAllShardsInOneRow() {
        run.simulation.workload.startTraders(12, 0);
        run.world.runFor(1000 * MILLISECOND);
        List<Integer> rowAckCounts = new ArrayList<>();
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) == GatewayTrafficDecoder.TEMPLATE_ID
                    && receiver == run.cluster.getProcess(run.cluster.getMember(Role.COORDINATOR, 0))) {
                for (var row : Messages.wrapMessage(new GatewayTrafficDecoder(), buffer, offset)
                        .pairs()) {
                    int ackCount = 0;
                    for (var bucket : row.buckets()) {
                        ackCount += bucket.ackCount();
                    }
                    rowAckCounts.add(ackCount);
                }
            }
        });
        List<Trader> traders = run.simulation.workload.getLiveTraders();
        traders.forEach(trader -> trader.sendCommand(ScriptedRun.createRestingOrder(2_000_000)));
        run.world.runFor(1000 * MILLISECOND);
        assertThat(rowAckCounts).hasSize(2);
        assertThat(rowAckCounts.get(0) + rowAckCounts.get(1)).isEqualTo(traders.size());
    }

    @Test
    void shouldReportNoCatalogVersionBeforeEveryShardHasAppliedIt() {
        List<Long> reportedVersions = new ArrayList<>();
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) != NodeHeartbeatDecoder.TEMPLATE_ID) {
                return;
            }
            NodeHeartbeatDecoder heartbeat = Messages.wrapMessage(new NodeHeartbeatDecoder(), buffer, offset);
            if (heartbeat.role() == Role.GATEWAY.getCode()) {
                int firstIndex = heartbeat.memberIndex() * SHARD_COUNT;
                assertThat(run.cluster.listGatewayCatalogs().subList(firstIndex, firstIndex + SHARD_COUNT))
                        .extracting(Catalog::version)
                        .allMatch(version -> version >= heartbeat.catalogVersion());
                reportedVersions.add(heartbeat.catalogVersion());
            }
        });
        long previousVersion = run.cluster.listGatewayCatalogs().get(0).version();
        int sessionId = run.simulation.revokedKeys.startTrader().identity.sessionId();
        var response = run.cluster.callAdmin(admin -> admin.revokeKey(sessionId));
        run.world.runFor(1000 * MILLISECOND);
        assertThat(response).isCompleted();
        assertThat(reportedVersions).last().matches(version -> version > previousVersion);
    }
}
