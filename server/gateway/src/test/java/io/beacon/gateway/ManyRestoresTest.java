package io.beacon.gateway;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.KeyState;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.Side;
import io.beacon.simulatedruntime.BrokenPromiseException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A key has outlived many restores. The next one loses the registry, while the key's pair keeps its entries. */
class ManyRestoresTest {
    private final ScriptedCluster cluster = new ScriptedCluster();

    @Test
    @ExpectedToFail(
            value = "the registry skips generations for at most MAX_RESTORE_COUNT restores",
            withExceptions = BrokenPromiseException.class)
    void shouldNotRepeatAGenerationAfterMoreThan127Restores() {
        checkPromise(executesCancelAfterRestore(127), "the pair has not executed the cancel of the next login");
    }

    @Test
    void shouldNotRepeatAGenerationAfter127Restores() {
        assertThat(executesCancelAfterRestore(126)).isTrue();
    }

    /** The client holds the generation before a lost login's, so it names none of that login's pairs. */
    @Test
    void shouldAcceptNoLoginWithTheGenerationOfALostOne() {
        recordRestores(127);
        TestClient lost = TestClient.createLoggedIn(cluster, 1, 0);
        lost.sendOrder(1, Side.BUY, 100, 1);
        assertThat(lost.waitForResults()).startsWith("ACCEPTED 1");
        lost.close();
        cluster.loseRegistry();
        recordRestores(128);

        TestClient resumed = new TestClient(cluster, 1);
        resumed.generation = lost.generation - 1;
        resumed.logIn(1);

        assertThat(resumed.generation).isNotEqualTo(lost.generation);
    }

    private boolean executesCancelAfterRestore(int earlierRestoreCount) {
        recordRestores(earlierRestoreCount);
        TestClient earlier = TestClient.createLoggedIn(cluster, 1, 0);
        earlier.sendOrder(1, Side.BUY, 100, 1);
        assertThat(earlier.waitForResults()).startsWith("ACCEPTED 1");
        earlier.close();
        cluster.loseRegistry();
        recordRestores(earlierRestoreCount + 1);

        TestClient later = new TestClient(cluster, 1);
        later.logIn(1);
        if (later.takeEvents().stream().anyMatch(event -> event.startsWith("LOGIN"))) {
            later.sendCancel(1, 1);
        }
        cluster.runForMillis(2_000);

        return cluster.getPair(1).countEntries(EntryType.CANCEL) == 1;
    }

    private void recordRestores(int restoreCount) {
        KeyState keys = KeyState.EMPTY;
        for (int index = 1; index <= restoreCount; index++) {
            keys = keys.withLostRange(
                    new KeyState.LostRange(new KeyState.SessionIdRange(10 * index, 10 * index + 10), index));
        }
        cluster.catalogKeys = keys;
        cluster.publishCatalog();
        for (int gatewayIndex = 0; gatewayIndex < 2; gatewayIndex++) {
            cluster.gatewayProcesses[gatewayIndex].kill();
            cluster.startGateway(gatewayIndex);
        }
        cluster.runForMillis(100);
    }
}
