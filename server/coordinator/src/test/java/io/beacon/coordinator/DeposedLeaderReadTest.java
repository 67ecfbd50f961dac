package io.beacon.coordinator;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.api.AdminService;
import io.beacon.simulatedruntime.SimulatedProcess;
import org.junit.jupiter.api.Test;

/** A leader continues after a pause beyond its ZooKeeper session, during which its successor has created a key. */
class DeposedLeaderReadTest {
    private final ScriptedCluster cluster = ScriptedCluster.startCluster(1);

    @Test
    void shouldNotListOldKeysRightAfterThePause() {
        checkPromise(listsNewKeyOrRefuses(0), "the deposed leader's list lacks a confirmed key");
    }

    @Test
    void shouldNotListOldKeysOneSecondAfterThePause() {
        assertThat(listsNewKeyOrRefuses(1_000)).isTrue();
    }

    @Test
    void shouldListKeysAgainAfterAPauseWithinTheSession() {
        String leaderName = cluster.findLeaderName();
        AdminService leader = cluster.callAdmin(admin -> admin);
        cluster.getProcess(leaderName).pause();
        cluster.runMillis(600);
        cluster.getProcess(leaderName).resume();
        cluster.runMillis(200);

        assertThat(leader.listKeysAfter(0).keys()).isEmpty();
    }

    private boolean listsNewKeyOrRefuses(long delayMillis) {
        String deposedName = cluster.findLeaderName();
        AdminService deposed = cluster.callAdmin(admin -> admin);
        SimulatedProcess process = cluster.getProcess(deposedName);
        process.pause();
        cluster.runMillis(10_000);
        int sessionId =
                cluster.completeRequest(admin -> admin.createKey(1, false)).sessionId();

        // A real store reports the expiry only after it has reconnected, and the simulated one at once. Without a
        // delay, the
        // request therefore runs as the first event after the pause.
        if (delayMillis > 0) {
            process.resume();
            cluster.runMillis(delayMillis);
        }

        try {
            return deposed.listKeysAfter(0).keys().stream().anyMatch(key -> key.sessionId() == sessionId);
        } catch (AdminException e) {
            assertThat(e.getKind()).isEqualTo(AdminException.Kind.UNAVAILABLE);
            return true;
        }
    }
}
