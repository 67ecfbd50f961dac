package io.beacon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.AccessLists;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.UnlistedRevocationsEncoder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition repeats UnlistedRevocations while it applies, so a later leader must not act on a message that has ceased. */
class UnlistedRevocationsTest {
    private final ScriptedCluster cluster = ScriptedCluster.startCluster(1);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldRevokeAKeyOnlyIfALeaderReceivesTheReport(boolean hasLeader) {
        int sessionId =
                cluster.completeRequest(admin -> admin.createKey(7, false)).sessionId();
        cluster.ensemble.setAvailable(hasLeader);
        cluster.runMillis(10_000);

        MessageBuffer message = new MessageBuffer();
        message.beginMessage(new UnlistedRevocationsEncoder())
                .sessionsCount(1)
                .next()
                .sessionId(sessionId);
        cluster.getPartition(0).client.broadcast(message.getBuffer(), message.getLength());
        cluster.runMillis(5_000);
        cluster.ensemble.setAvailable(true);
        cluster.runMillis(10_000);

        AccessLists lists =
                AccessLists.copyFromCatalog(cluster.gatewayShards.get(0).getCatalog());
        assertThat(lists.isRevoked(sessionId)).isEqualTo(hasLeader);
    }
}
