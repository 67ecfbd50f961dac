package io.beacon.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.simulatedruntime.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoreWithNewSecretTest {
    private static final byte[] OTHER_SECRET = "the replacement secret".getBytes(UTF_8);

    private final ScriptedCluster cluster = new ScriptedCluster(1);

    @Test
    void shouldRecoverItsOwnCopyAfterARestoreWithANewSecret() {
        startCluster();
        List<Runnable> restores = cluster.fileCatalog.getMembers(Role.JOURNAL).stream()
                .map(this::copyDisk)
                .toList();
        cluster.completeRequest(admin -> admin.setAccountDisabled(7, true));

        cluster.secret = OTHER_SECRET;
        restores.forEach(Runnable::run);
        cluster.restartMembers(Role.JOURNAL);
        cluster.restartMembers(Role.COORDINATOR);
        cluster.confirmRestore();

        assertThat(cluster.gatewayShards.get(0).getCatalog().keys().secretFingerprint())
                .isEqualTo(new ApiKeys(OTHER_SECRET).computeClusterFingerprint());
        assertThat(cluster.gatewayShards.get(0).getCatalog().disabledAccountIds())
                .containsExactly(7);
    }

    private void startCluster() {
        cluster.fileCatalog.members().forEach(cluster::startMember);
        cluster.waitUntilReady();
    }

    /** Returns the action that stops replica and restores the copy. */
    private Runnable copyDisk(Member replica) {
        SimulatedDisk disk = cluster.world.getHost(replica.host()).getDisk();
        SimulatedDisk.Image image = disk.copyImage();
        return () -> {
            cluster.getProcess(replica.getName()).kill();
            disk.restoreImage(image);
        };
    }
}
