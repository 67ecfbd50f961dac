package io.beacon.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.runtime.security.ClusterSecrets;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SecretRotationTest {
    private static final ApiKeys.Identity UNREGISTERED = new ApiKeys.Identity(10, 1, false);
    private static final ApiKeys.Identity REGISTERED = new ApiKeys.Identity(200, 1, false);

    private final ClusterSecrets secrets = new ClusterSecrets(createSecret(0));
    private KeyState state = KeyState.EMPTY.withSessionIdLimit(100).withUnregisteredRange(1);
    private final ApiKeys apiKeys = new ApiKeys(secrets, () -> state);
    private final String unregisteredKey = apiKeys.createKey(UNREGISTERED);
    private final String registeredKey = apiKeys.issueKey(REGISTERED, 0, 0, new Random(1));

    @Test
    void shouldKeepKeysAcrossRotationsAndRefuseNewKeysOfOldSecrets() {
        acceptSecrets(0);
        acceptSecrets(1, 0);
        acceptSecrets(0);
        acceptSecrets(2, 0);
        acceptSecrets(2);
        acceptSecrets(3, 2);
        acceptSecrets(3);

        assertThat(apiKeys.authenticateKey(unregisteredKey)).isEqualTo(UNREGISTERED);
        assertThat(apiKeys.authenticateKey(registeredKey)).isEqualTo(REGISTERED);
        assertThat(apiKeys.authenticateKey(new ApiKeys(createSecret(0)).createKey(REGISTERED)))
                .isNull();
        assertThat(apiKeys.authenticateKey(new ApiKeys(createSecret(2)).createKey(UNREGISTERED)))
                .isNull();
        assertThat(state.wrappedSecrets()).containsOnlyKeys(apiKeys.computeClusterFingerprint());
    }

    @Test
    void shouldRevokeUnregisteredKeysWhoseSecretIsLost() {
        acceptSecrets(0);
        acceptSecrets(1);

        assertThat(state.revokedRanges()).containsExactly(new KeyState.SessionIdRange(1, 100));
        assertThat(apiKeys.authenticateKey(unregisteredKey)).isNull();
        assertThat(apiKeys.authenticateKey(registeredKey)).isEqualTo(REGISTERED);
    }

    @Test
    void shouldRefuseARevokedRangeUnderTheCurrentSecret() {
        acceptSecrets(0);
        state = state.revokeUnregisteredRanges(0);

        assertThat(apiKeys.authenticateKey(unregisteredKey)).isNull();
    }

    @Test
    void shouldImportAnEarlierSecretOnlyForTheUnregisteredSessionsThatItHasSigned() {
        acceptSecrets(0);
        acceptSecrets(1, 0);
        acceptSecrets(1);
        KeyState copy = state;
        ApiKeys earlierKeys = new ApiKeys(createSecret(0));
        String laterKey = apiKeys.createKey(REGISTERED);
        state = apiKeys.applySecrets(KeyState.EMPTY, Stream.empty())
                .withSessionIdLimit(300)
                .withUnregisteredRange(UNREGISTERED.sessionId());

        state = apiKeys.importRangeSecrets(state, copy);

        assertThat(apiKeys.importRangeSecrets(state, copy)).isEqualTo(state);
        acceptSecrets(2, 1);
        acceptSecrets(2);
        assertThat(apiKeys.authenticateKey(unregisteredKey)).isEqualTo(UNREGISTERED);
        assertThat(apiKeys.authenticateKey(laterKey)).isEqualTo(REGISTERED);
        for (int sessionId : new int[] {UNREGISTERED.sessionId() - 1, copy.sessionIdLimit()}) {
            assertThat(apiKeys.authenticateKey(earlierKeys.createKey(new ApiKeys.Identity(sessionId, 1, false))))
                    .isNull();
        }
    }

    @Test
    void shouldNotImportAnEarlierSecretForRevokedRanges() {
        acceptSecrets(0);
        acceptSecrets(1, 0);
        KeyState revoked = state.revokeUnregisteredRanges(0);

        assertThat(apiKeys.importRangeSecrets(revoked, state)).isEqualTo(revoked);
    }

    private void acceptSecrets(int... numbers) {
        secrets.replaceSecrets(
                IntStream.of(numbers).mapToObj(SecretRotationTest::createSecret).toList());
        assertThat(apiKeys.isStateCurrent(state)).isFalse();
        KeyState changed = apiKeys.applySecrets(state, Stream.of(KeyDigests.computeDigest(registeredKey)));
        state = Json.parseJson(Json.formatJson(changed), KeyState.class);
        assertThat(apiKeys.isStateCurrent(state)).isTrue();
    }

    private static byte[] createSecret(int number) {
        return ("secret " + number).getBytes(UTF_8);
    }
}
