package io.beacon.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AddedPairGateTest {
    private static final int IMPORTED_PAIR_ID = 3;

    private final ScriptedCluster cluster = new ScriptedCluster();

    /** After a restore, new pairs start at 10,001, and an import can then add a lower pairId. */
    @Test
    void shouldKeepASupersededLoginFromAnImportedPairWithALowerId() {
        cluster.addPair(10_001, 1);
        cluster.publishCatalog();
        TestClient earlier = TestClient.createLoggedIn(cluster, 1, 0);
        cluster.addPair(IMPORTED_PAIR_ID, 1);
        ScriptedPair imported = cluster.getPair(IMPORTED_PAIR_ID);
        imported.active = false;
        imported.knownToRegistry = false;
        cluster.publishCatalog();
        cluster.runForMillis(100);

        cluster.world.getNetwork().cut("partition-0", "gateway-0");
        TestClient later = new TestClient(cluster, 1);
        later.generation = earlier.generation;
        later.logIn(1);
        assertThat(later.takeEvents()).containsExactly("LOGIN 2");
        imported.knownToRegistry = true;
        cluster.activatePair(IMPORTED_PAIR_ID);
        cluster.runForMillis(100);
        earlier.sendOrders(IMPORTED_PAIR_ID, 1);
        cluster.runForMillis(500);

        assertThat(imported.getChain(1)).isEmpty();
    }
}
