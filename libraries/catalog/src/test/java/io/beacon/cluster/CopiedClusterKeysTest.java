package io.beacon.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.KeyState.LostRange;
import io.beacon.cluster.KeyState.SessionIdRange;
import io.beacon.runtime.security.ClusterSecrets;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restored copy has the original's secret, and has recorded its own restore. */
class CopiedClusterKeysTest {
    private static final long COPY_GENERATION = 5_000;
    private static final ApiKeys.Identity COPY_IDENTITY = new ApiKeys.Identity(2_000, 1, false);

    private final ClusterSecrets secrets = new ClusterSecrets("the secret of both clusters".getBytes(UTF_8));
    private final KeyState backupState = KeyState.EMPTY.withSessionIdLimit(100);
    private KeyState originalState = backupState;
    private final ApiKeys original = new ApiKeys(secrets, () -> originalState);
    private final ApiKeys copy = new ApiKeys(secrets, () -> addRestore(COPY_GENERATION));
    private final String copyKey = copy.issueKey(COPY_IDENTITY, COPY_GENERATION, new Random(1));

    /** The original was never restored, or before the copy, or after it. */
    @ParameterizedTest
    @ValueSource(longs = {0, COPY_GENERATION - 1, COPY_GENERATION + 1})
    void shouldAcceptAKeyOfTheCopyOnlyInTheCopy(long originalGeneration) {
        originalState = originalGeneration == 0 ? backupState : addRestore(originalGeneration);

        assertThat(copy.authenticateKey(copyKey)).isEqualTo(COPY_IDENTITY);
        assertThat(original.authenticateKey(copyKey)).isNull();
    }

    @Test
    @ExpectedToFail(value = "a key names its restore only by the second", withExceptions = BrokenPromiseException.class)
    void shouldRefuseAKeyOfACopyThatWasRestoredInTheSameSecond() {
        originalState = addRestore(COPY_GENERATION);

        BrokenPromiseException.checkPromise(
                original.authenticateKey(copyKey) == null, "the original accepts the copy's key");
    }

    @Test
    void shouldAcceptAKeyOfTheBackupInBothClusters() {
        ApiKeys.Identity identity = new ApiKeys.Identity(50, 1, false);
        String key = original.issueKey(identity, 0, new Random(2));

        assertThat(original.authenticateKey(key)).isEqualTo(identity);
        assertThat(copy.authenticateKey(key)).isEqualTo(identity);
    }

    @Test
    void shouldGiveNoFinalAnswerWhileTheCatalogMayLackTheRestore() {
        assertThat(original.findRetryReason(copyKey)).contains("separate copy");
        assertThat(original.findRetryReason(copyKey.replace(".1.t.", ".2.t."))).isNull();

        originalState = addRestore(COPY_GENERATION + 1);

        assertThat(original.findRetryReason(copyKey)).isNull();
    }

    @Test
    void shouldAcceptTheKeyOfACommandOnlyInItsOwnCluster() {
        Catalog catalog = Catalog.EMPTY.withClusterId("c0c0c0c0c0c0c0c0").withMinFeatureLevel(Feature.NEWEST_LEVEL);
        String key = ApiKeys.createForTool(secrets.getNewest(), catalog).createKey(COPY_IDENTITY);

        assertThat(new ApiKeys(secrets, () -> addRestore(COPY_GENERATION), catalog.clusterId()).authenticateKey(key))
                .isEqualTo(COPY_IDENTITY);
        assertThat(new ApiKeys(secrets, () -> backupState, "0123456789abcdef").authenticateKey(key))
                .isNull();
    }

    private KeyState addRestore(long keyGeneration) {
        return backupState.withLostRange(new LostRange(new SessionIdRange(100, 1_000), keyGeneration));
    }
}
