package io.beacon.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.KeyState;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminMessages.CreatedKey;
import io.beacon.runtime.security.ClusterSecrets;
import io.beacon.simulatedruntime.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoreWithNewSecretTest {
    private static final byte[] OTHER_SECRET = "the replacement secret".getBytes(UTF_8);

    private final ScriptedCluster cluster = new ScriptedCluster(1);

    @Test
    void shouldRecoverItsOwnCopyAfterARestoreWithANewSecret() {
        startCluster();
        List<Runnable> restores = copyJournalDisks();
        cluster.completeRequest(admin -> admin.setAccountDisabled(7, true));

        cluster.secrets = new ClusterSecrets(OTHER_SECRET);
        restores.forEach(Runnable::run);
        restartAndConfirmRestore();

        assertThat(cluster.gatewayShards.get(0).getCatalog().keys().secretFingerprint())
                .isEqualTo(new ApiKeys(OTHER_SECRET).computeClusterFingerprint());
        assertThat(cluster.gatewayShards.get(0).getCatalog().disabledAccountIds())
                .containsExactly(7);
    }

    @Test
    void shouldKeepUnregisteredKeysAfterARotationAndASecondRestore() throws IOException {
        startCluster();
        List<Runnable> restores = copyJournalDisks();
        String unregisteredKey = createKey();
        restores.forEach(Runnable::run);
        restartAndConfirmRestore();
        String registeredKey = createKey();
        cluster.secrets.replaceSecrets(List.of(OTHER_SECRET, ScriptedCluster.SECRET));
        cluster.runMillis(1_000);
        cluster.secrets.replaceSecrets(List.of(OTHER_SECRET));
        cluster.runMillis(1_000);
        List<String> keys = List.of(unregisteredKey, registeredKey, createKey());
        assertThat(keys).allMatch(this::isAccepted);

        // Only the marker of `journal restore` reveals a second restore of the same disks.
        restores.forEach(Runnable::run);
        for (Member replica : cluster.fileCatalog.getMembers(Role.JOURNAL)) {
            cluster.world
                    .getHost(replica.host())
                    .getDisk()
                    .openDisk()
                    .openFile("journal/wal/restored")
                    .close();
        }
        restartAndConfirmRestore();

        assertThat(keys).allMatch(this::isAccepted);
    }

    private String createKey() {
        return cluster.<CreatedKey>completeRequest(admin -> admin.createKey(7, false))
                .key();
    }

    private boolean isAccepted(String key) {
        KeyState state = cluster.gatewayShards.get(0).getCatalog().keys();
        return new ApiKeys(cluster.secrets, () -> state).authenticateKey(key) != null;
    }

    private List<Runnable> copyJournalDisks() {
        return cluster.fileCatalog.getMembers(Role.JOURNAL).stream()
                .map(this::copyDisk)
                .toList();
    }

    private void restartAndConfirmRestore() {
        cluster.restartMembers(Role.JOURNAL);
        cluster.restartMembers(Role.COORDINATOR);
        cluster.confirmRestore();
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
