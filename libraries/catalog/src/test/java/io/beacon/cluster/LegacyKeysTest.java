package io.beacon.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.runtime.security.ClusterSecrets;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The keys have the signature format of release 0.2.0. */
class LegacyKeysTest {
    private static final String UNREGISTERED_KEY = "bk1.10.1.t.yMnKy8zNzs_Q0dLT1NXW15m82q_s-k2_LHXe-KReyrQ";
    private static final String REGISTERED_KEY = "bk1.200.1.t.yMnKy8zNzs_Q0dLT1NXW18Q7NbKPlUzGVAmc2CFGhiw";
    private static final String LOST_KEY = "bk1.150.1.t.yMnKy8zNzs_Q0dLT1NXW1ybtKJfsqiPfk0bgFsaLhPc";
    private static final List<String> KEYS = List.of(UNREGISTERED_KEY, REGISTERED_KEY, LOST_KEY);

    private KeyState state = KeyState.EMPTY.withSessionIdLimit(100).withUnregisteredRange(1);
    private final ApiKeys apiKeys = new ApiKeys(new ClusterSecrets("secret 0".getBytes(UTF_8)), () -> state);

    @Test
    void shouldRefuseOnlyALostKeyAfterTheUpgrade() {
        assertThat(KEYS).allMatch(this::isKeyValid);

        KeyState upgraded = state.withLegacyKeys(Stream.of(KeyDigests.computeDigest(REGISTERED_KEY)));
        state = Json.parseJson(Json.formatJson(upgraded), KeyState.class);

        assertThat(KEYS).filteredOn(this::isKeyValid).containsExactly(UNREGISTERED_KEY, REGISTERED_KEY);
        assertThat(isKeyValid(apiKeys.issueKey(new ApiKeys.Identity(300, 1, false), 0, 0, new Random(1))))
                .isTrue();
    }

    @Test
    void shouldInvalidateLoginsOnlyAtTheUpgrade() {
        Catalog released = Catalog.EMPTY.withVersion(10).withKeys(state);
        Catalog upgraded = released.withVersion(11).withKeys(state.withLegacyKeys(Stream.empty()));

        assertThat(List.of(Catalog.EMPTY, released, upgraded))
                .filteredOn(upgraded::invalidatesLogins)
                .containsExactly(released);
    }

    private boolean isKeyValid(String key) {
        return apiKeys.authenticateKey(key) != null;
    }
}
