package io.beacon.runtime.security;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinkKeyTest {
    private static final byte[] TRANSCRIPT = {1, 2, 3};

    /** Each letter is a secret, the newest first. */
    @ParameterizedTest
    @CsvSource({"a, a, true", "ba, a, true", "a, ba, true", "ba, b, true", "b, ba, true", "a, b, false", "ba, dc, false"
    })
    void shouldAuthenticateOnlyWithACommonSecret(String senderSecrets, String receiverSecrets, boolean expected) {
        byte[] proof = createKey(senderSecrets).createProof(TRANSCRIPT);

        assertThat(createKey(receiverSecrets).verifyProof(TRANSCRIPT, proof)).isEqualTo(expected);
    }

    private static LinkKey createKey(String secrets) {
        return new LinkKey(
                new ClusterSecrets(secrets.chars()
                        .mapToObj(letter -> new byte[] {(byte) letter})
                        .toList()),
                new ClusterIdentity("journal-0", "00000000000000aa"));
    }
}
