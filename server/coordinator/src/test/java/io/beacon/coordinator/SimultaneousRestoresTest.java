package io.beacon.coordinator;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Feature;
import io.beacon.cluster.KeyState;
import io.beacon.runtime.security.ClusterSecrets;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A cluster and its separate copy have one secret, and their leaders record a restore in the same second. */
class SimultaneousRestoresTest {
    @Test
    void shouldRefuseAKeyOfTheCopy() throws IOException {
        checkKeyOfCopy(Feature.NEWEST_LEVEL);
    }

    @Test
    void shouldRefuseAKeyOfTheCopyAfterARestoreOfFeatureLevel2() throws IOException {
        checkKeyOfCopy(2);
    }

    private static void checkKeyOfCopy(int featureLevel) throws IOException {
        KeyState originalKeys = getKeyState(restoreCluster(1, "00000000000000aa", featureLevel));
        ScriptedCluster copy = restoreCluster(2, "00000000000000bb", featureLevel);
        assertThat(getKeyState(copy).getKeyGeneration(Integer.MAX_VALUE))
                .isEqualTo(originalKeys.getKeyGeneration(Integer.MAX_VALUE));

        String key = copy.completeRequest(admin -> admin.createKey(7, false)).key();

        assertThat(isAccepted(key, getKeyState(copy))).isTrue();
        checkPromise(!isAccepted(key, originalKeys), "the original accepts the copy's key");
    }

    private static ScriptedCluster restoreCluster(long seed, String clusterId, int featureLevel) throws IOException {
        ScriptedCluster cluster = new ScriptedCluster(seed);
        cluster.fileCatalog = cluster.fileCatalog
                .withClusterId(clusterId)
                .withVersion(Catalog.LAYOUT_VERSION)
                .withMinFeatureLevel(featureLevel);
        ScriptedCluster.startCluster(cluster).markJournalRestored();
        cluster.confirmRestore();
        return cluster;
    }

    private static KeyState getKeyState(ScriptedCluster cluster) {
        return cluster.gatewayShards.get(0).getCatalog().keys();
    }

    private static boolean isAccepted(String key, KeyState keys) {
        return new ApiKeys(new ClusterSecrets(ScriptedCluster.SECRET), () -> keys).authenticateKey(key) != null;
    }
}
