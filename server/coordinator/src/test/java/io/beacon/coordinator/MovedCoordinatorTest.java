package io.beacon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.LossReporter;
import io.beacon.cluster.Member;
import io.beacon.cluster.MemberNumbering;
import io.beacon.cluster.Role;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.LossEvidenceDecoder;
import io.beacon.protocol.codec.NodeHeartbeatDecoder;
import io.beacon.runtime.Environment;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A coordinator has a new address. A gateway still has the old cluster file, and so may the other coordinators. */
class MovedCoordinatorTest {
    private static final Member MOVED = new Member(Role.COORDINATOR, 1, "new-host", 9_100, false);

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(1);
    private final Catalog oldFile = cluster.fileCatalog;
    private final Member gateway = oldFile.getMembers(Role.GATEWAY).get(0);
    private final Set<Integer> deliveredTemplateIds = new HashSet<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldSendHeartbeatsToAMovedCoordinatorAfterARestartWithTheOldFile(boolean allCoordinatorsRestart) {
        moveCoordinator(allCoordinatorsRestart);
        Catalog stored = cluster.gatewayShards.get(0).getCatalog();

        CoordinatorClient client = new CoordinatorClient(
                restartGateway(),
                MemberNumbering.createNodeCatalog(oldFile, stored, gateway),
                gateway,
                2,
                new CoordinatorClient.Listener() {});
        cluster.runMillis(1_000);

        assertThat(client.getCatalog().version()).isEqualTo(stored.version());
        assertThat(deliveredTemplateIds).contains(NodeHeartbeatDecoder.TEMPLATE_ID);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldReportALossToAMovedCoordinator(boolean allCoordinatorsRestart) {
        moveCoordinator(allCoordinatorsRestart);

        new LossReporter(restartGateway(), oldFile, gateway)
                .reportLoss(1, new EntryMark(1, 1), "stored outcomes", () -> {});
        cluster.runMillis(1_000);

        assertThat(deliveredTemplateIds).contains(LossEvidenceDecoder.TEMPLATE_ID);
    }

    private void moveCoordinator(boolean allCoordinatorsRestart) {
        cluster.fileCatalog = oldFile.withMembers(oldFile.members().stream()
                .map(member -> member.getName().equals(MOVED.getName()) ? MOVED : member)
                .toList());
        if (allCoordinatorsRestart) {
            cluster.restartMembers(Role.COORDINATOR);
        } else {
            cluster.getProcess(MOVED.getName()).kill();
            cluster.startMember(MOVED);
        }
        cluster.runMillis(5_000);
    }

    /** Starts an empty process on the gateway's host, and records what the moved coordinator receives from it. */
    private Environment restartGateway() {
        cluster.getProcess(gateway.getName()).kill();
        var process = cluster.world.startProcess(gateway.host(), environment -> {});
        cluster.world.getNetwork().addDeliveryObserver((sender, receiver, buffer, offset, length) -> {
            if (sender == process && receiver.getHost().getName().equals(MOVED.host())) {
                deliveredTemplateIds.add(Messages.getTemplateId(buffer, offset));
            }
        });
        return process.getEnvironment();
    }
}
