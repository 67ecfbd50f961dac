package io.beacon.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.beacon.runtime.Hmac;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import org.jspecify.annotations.Nullable;

/**
 * Creates and checks API keys. A key is its claims and a signature under the cluster secret, so a gateway checks it
 * without the coordinator. An issued key also has a random nonce, so no secret suffices to reproduce it, and the
 * catalog's digest keeps it valid after the secret has changed. Thread safe.
 */
public final class ApiKeys {
    /** What a key proves. One key is one session; a privileged key may read the complete outcome stream. */
    public record Identity(int sessionId, int accountId, boolean privileged) {}

    private static final Pattern KEY =
            Pattern.compile("bk1\\.([1-9]\\d{0,8})\\.([1-9]\\d{0,8})\\.([tp])\\.([\\w-]{43})");
    private static final int NONCE_LENGTH = 16;

    private final Mac mac;

    private final Supplier<KeyState> stateSource;

    /** Creates an instance that accepts only the keys of clusterSecret. */
    public ApiKeys(byte[] clusterSecret) {
        this(clusterSecret, () -> KeyState.EMPTY);
    }

    /** stateSource returns the state in the live catalog, on any thread. */
    public ApiKeys(byte[] clusterSecret, Supplier<KeyState> stateSource) {
        this.stateSource = stateSource;

        mac = Hmac.createMac(clusterSecret);
    }

    /** Returns 16 hexadecimal digits that identify the cluster secret without revealing it. */
    public synchronized String computeClusterFingerprint() {
        return HexFormat.of().formatHex(mac.doFinal("cluster fingerprint".getBytes(UTF_8)), 0, Long.BYTES);
    }

    /** Derives a key from the secret alone, for a tool that holds it. Both identifiers range from 1 to 999,999,999. */
    public synchronized String createKey(Identity identity) {
        String claims = formatClaims(identity);
        return formatKey(claims, mac.doFinal(claims.getBytes(UTF_8)));
    }

    /** Creates a key with a nonce, for the registry. */
    public synchronized String issueKey(Identity identity, RandomGenerator nonceSource) {
        byte[] nonce = new byte[NONCE_LENGTH];
        nonceSource.nextBytes(nonce);
        return signKey(identity, nonce);
    }

    /** Returns the key's identity, or null if this cluster did not create it. The caller checks revocation. */
    public @Nullable Identity authenticateKey(String key) {
        Matcher matcher = KEY.matcher(key);
        if (!matcher.matches()) {
            return null;
        }
        Identity identity = new Identity(
                Integer.parseInt(matcher.group(1)),
                Integer.parseInt(matcher.group(2)),
                matcher.group(3).equals("p"));
        byte[] keyBytes = key.getBytes(UTF_8);
        byte[] nonce = Arrays.copyOf(Base64.getUrlDecoder().decode(matcher.group(4)), NONCE_LENGTH);
        boolean valid = MessageDigest.isEqual(signKey(identity, nonce).getBytes(UTF_8), keyBytes)
                || MessageDigest.isEqual(createKey(identity).getBytes(UTF_8), keyBytes)
                || stateSource.get().earlierSecretDigests().containsDigest(KeyDigests.computeDigest(key));
        return valid ? identity : null;
    }

    private synchronized String signKey(Identity identity, byte[] nonce) {
        String claims = formatClaims(identity);
        mac.update(claims.getBytes(UTF_8));
        byte[] signature = mac.doFinal(nonce);
        System.arraycopy(nonce, 0, signature, 0, NONCE_LENGTH);
        return formatKey(claims, signature);
    }

    private static String formatClaims(Identity identity) {
        return "bk1." + identity.sessionId() + "." + identity.accountId() + (identity.privileged() ? ".p." : ".t.");
    }

    private static String formatKey(String claims, byte[] signature) {
        return claims + Base64.getUrlEncoder().withoutPadding().encodeToString(signature);
    }
}
