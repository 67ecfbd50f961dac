package io.beacon.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.KeyState.LostRange;
import io.beacon.cluster.KeyState.SessionIdRange;
import io.beacon.runtime.security.ClusterSecrets;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored copy has the original's secret, and has recorded its own restore. */
class CopiedClusterKeysTest {
    private static final long COPY_GENERATION = 5_000;
    private static final long COPY_RESTORE_ID = 11;
    private static final long ORIGINAL_RESTORE_ID = 12;
    private static final ApiKeys.Identity COPY_IDENTITY = new ApiKeys.Identity(2_000, 1, false);

    private final ClusterSecrets secrets = new ClusterSecrets("the secret of both clusters".getBytes(UTF_8));
    private final KeyState backupState = KeyState.EMPTY.withSessionIdLimit(100);
    private KeyState originalState = backupState;
    private final ApiKeys original = new ApiKeys(secrets, () -> originalState);
    private final ApiKeys copy = new ApiKeys(secrets, () -> addRestore(COPY_GENERATION, COPY_RESTORE_ID));
    private final String copyKey = copy.issueKey(COPY_IDENTITY, COPY_GENERATION, COPY_RESTORE_ID, new Random(1));

    /** The original was never restored, or before the copy, or after it. */
    @ParameterizedTest
    @ValueSource(longs = {0, COPY_GENERATION - 1, COPY_GENERATION + 1})
    void shouldAcceptAKeyOfTheCopyOnlyInTheCopy(long originalGeneration) {
        originalState = originalGeneration == 0 ? backupState : addRestore(originalGeneration, ORIGINAL_RESTORE_ID);

        assertThat(copy.authenticateKey(copyKey)).isEqualTo(COPY_IDENTITY);
        assertThat(original.authenticateKey(copyKey)).isNull();
    }

    @Test
    void shouldRefuseAKeyOfACopyThatWasRestoredInTheSameSecond() {
        originalState = addRestore(COPY_GENERATION, ORIGINAL_RESTORE_ID);

        assertThat(original.authenticateKey(copyKey)).isNull();
        assertThat(original.findRetryReason(copyKey)).isNull();
    }

    @Test
    void shouldAcceptAKeyWithoutARestoreIdOnlyAfterARestoreWithoutOne() {
        originalState = addRestore(COPY_GENERATION, LostRange.NO_RESTORE_ID);
        String key = original.issueKey(COPY_IDENTITY, COPY_GENERATION, LostRange.NO_RESTORE_ID, new Random(2));

        assertThat(original.authenticateKey(key)).isEqualTo(COPY_IDENTITY);
        assertThat(copy.authenticateKey(key)).isNull();
        assertThat(original.authenticateKey(copyKey)).isNull();
    }

    @Test
    void shouldAcceptAKeyOfTheBackupInBothClusters() {
        ApiKeys.Identity identity = new ApiKeys.Identity(50, 1, false);
        String key = original.issueKey(identity, 0, 0, new Random(2));

        assertThat(original.authenticateKey(key)).isEqualTo(identity);
        assertThat(copy.authenticateKey(key)).isEqualTo(identity);
    }

    @Test
    void shouldGiveNoFinalAnswerWhileTheCatalogMayLackTheRestore() {
        assertThat(original.findRetryReason(copyKey)).contains("separate copy");
        assertThat(original.findRetryReason(copyKey.replace(".1.t.", ".2.t."))).isNull();

        originalState = addRestore(COPY_GENERATION + 1, ORIGINAL_RESTORE_ID);

        assertThat(original.findRetryReason(copyKey)).isNull();
    }

    @Test
    void shouldAcceptTheKeyOfACommandOnlyInItsOwnCluster() {
        Catalog catalog = Catalog.EMPTY.withClusterId("c0c0c0c0c0c0c0c0").withMinFeatureLevel(Feature.NEWEST_LEVEL);
        String key = ApiKeys.createForTool(secrets.getNewest(), catalog).createKey(COPY_IDENTITY);

        assertThat(new ApiKeys(secrets, () -> addRestore(COPY_GENERATION, COPY_RESTORE_ID), catalog.clusterId())
                        .authenticateKey(key))
                .isEqualTo(COPY_IDENTITY);
        assertThat(new ApiKeys(secrets, () -> backupState, "0123456789abcdef").authenticateKey(key))
                .isNull();
    }

    private KeyState addRestore(long keyGeneration, long restoreId) {
        return backupState.withLostRange(new LostRange(new SessionIdRange(100, 1_000), keyGeneration, restoreId));
    }
}
