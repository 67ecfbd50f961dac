package io.beacon.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.beacon.cluster.KeyState.SessionIdRange;
import io.beacon.runtime.security.ClusterSecrets;
import io.beacon.runtime.security.Hmac;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;

/**
 * Keeps API keys valid when the cluster secret changes. A registered key needs only its digest. An unregistered one needs
 * the secret that signed it, so the catalog holds that, encrypted under each accepted secret and indexed by fingerprint.
 */
public final class SecretRotation {
    private SecretRotation() {}

    /** Returns 16 hexadecimal digits that identify secret without revealing it. */
    public static String computeFingerprint(byte[] secret) {
        return HexFormat.of().formatHex(Hmac.deriveKey(secret, "cluster fingerprint"), 0, Long.BYTES);
    }

    /** Returns whether a cluster that has only secrets would revoke unregistered keys of state. */
    public static boolean isRangeSecretLost(KeyState state, ClusterSecrets secrets) {
        return !applySecrets(state, secrets.listAccepted(), Stream.empty())
                .unregisteredRanges()
                .equals(state.unregisteredRanges());
    }

    /** Returns the state for secrets, the newest of which is first. It revokes the ranges whose secret is lost. */
    static KeyState applySecrets(KeyState state, List<byte[]> secrets, Stream<byte[]> registeredDigests) {
        List<byte[]> rangeSecrets = new ArrayList<>(unwrapSecrets(state, secrets));
        Optional<byte[]> recordedSecret = state.secretFingerprint().isEmpty()
                ? Optional.of(secrets.get(secrets.size() - 1))
                : secrets.stream()
                        .filter(secret -> computeFingerprint(secret).equals(state.secretFingerprint()))
                        .findAny();
        while (recordedSecret.isPresent()
                && rangeSecrets.size() < state.unregisteredRanges().size()) {
            rangeSecrets.add(recordedSecret.get());
        }
        return state.withSecrets(computeFingerprint(secrets.get(0)), wrapSecrets(rangeSecrets, secrets))
                .addEarlierSecretDigests(registeredDigests)
                .revokeUnregisteredRanges(rangeSecrets.size());
    }

    /**
     * Adds the earlier secrets that copy holds for unregistered keys of state, each for only the sessions that it has signed. The result
     * equals state if no element of secrets decrypts them. state must be current for secrets.
     */
    static KeyState importRangeSecrets(KeyState state, KeyState copy, List<byte[]> secrets) {
        Map<SessionIdRange, byte[]> secretsByRange = mapSecretsByRange(state, secrets);
        int storedCount = secretsByRange.size();
        mapSecretsByRange(copy, secrets).forEach((copyRange, secret) -> state.unregisteredRanges().stream()
                .map(copyRange::computeIntersection)
                .filter(range -> !range.isEmpty())
                .forEach(range -> secretsByRange.putIfAbsent(range, secret)));
        return secretsByRange.size() == storedCount
                ? state
                : state.withFirstUnregisteredRanges(List.copyOf(secretsByRange.keySet()))
                        .withSecrets(
                                state.secretFingerprint(), wrapSecrets(List.copyOf(secretsByRange.values()), secrets));
    }

    /** The iteration order is that of the unregistered ranges. */
    private static Map<SessionIdRange, byte[]> mapSecretsByRange(KeyState state, List<byte[]> secrets) {
        Map<SessionIdRange, byte[]> secretsByRange = new LinkedHashMap<>();
        for (byte[] secret : unwrapSecrets(state, secrets)) {
            secretsByRange.put(state.unregisteredRanges().get(secretsByRange.size()), secret);
        }
        return secretsByRange;
    }

    private static Map<String, String> wrapSecrets(List<byte[]> rangeSecrets, List<byte[]> secrets) {
        Map<String, String> wrappedSecrets = new TreeMap<>();
        if (!rangeSecrets.isEmpty()) {
            byte[] plaintext = Json.formatJson(rangeSecrets).getBytes(UTF_8);
            secrets.forEach(secret -> wrappedSecrets.put(
                    computeFingerprint(secret),
                    Base64.getEncoder().encodeToString(runCipher(Cipher.ENCRYPT_MODE, secret, plaintext))));
        }
        return wrappedSecrets;
    }

    /** Returns the secrets of the first unregistered ranges, or none if no element of secrets decrypts them. */
    static List<byte[]> unwrapSecrets(KeyState state, List<byte[]> secrets) {
        for (byte[] secret : secrets) {
            String ciphertext = state.wrappedSecrets().get(computeFingerprint(secret));
            if (ciphertext != null) {
                byte[] plaintext = runCipher(
                        Cipher.DECRYPT_MODE, secret, Base64.getDecoder().decode(ciphertext));
                return List.of(Json.parseJson(new String(plaintext, UTF_8), byte[][].class));
            }
        }
        return List.of();
    }

    private static byte[] runCipher(int mode, byte[] secret, byte[] input) {
        try {
            Cipher cipher = Cipher.getInstance("AES/KWP/NoPadding");
            cipher.init(mode, new SecretKeySpec(Hmac.deriveKey(secret, "beacon-secret-wrap-1"), "AES"));
            return cipher.doFinal(input);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot wrap or unwrap the earlier secrets: cipherMode=" + mode, e);
        }
    }
}
