package io.beacon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.cluster.Role;
import io.beacon.runtime.Address;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The old process of a replica that keeps running after `member replace`. */
class ReplacedProcessTest {
    private final ScriptedCluster cluster = ScriptedCluster.startCluster(1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldNeverCountAsItsSuccessor(boolean reconnected) {
        cluster.completeRequest(admin -> admin.replaceMember("journal-2", new Address("new-journal-2", 9_000), null));
        cluster.runMillis(1_000);
        if (reconnected) {
            cluster.restartMembers(Role.COORDINATOR);
        }
        cluster.runMillis(30_000);

        assertThat(cluster.getStatus().problems()).contains("journal-2: has not connected");
        assertThatThrownBy(() -> cluster.completeRequest(
                        admin -> admin.replaceMember("journal-1", new Address("new-journal-1", 9_000), null)))
                .hasMessageContaining("journal-2 is not running");
    }

    @Test
    void shouldNotCountWhileItsReplacementIsBeingCommitted() {
        CompletableFuture<?> first =
                cluster.callAdmin(admin -> admin.replaceMember("journal-2", new Address("new-journal-2", 9_000), null));

        assertThat(first).isNotDone();
        assertThatThrownBy(() -> cluster.completeRequest(
                        admin -> admin.replaceMember("journal-1", new Address("new-journal-1", 9_000), null)))
                .hasMessageContaining("journal-2 is not running");
    }
}
