package io.beacon.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.beacon.runtime.Hmac;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import org.jspecify.annotations.Nullable;

/**
 * Creates and checks API keys. A key is its claims and their HMAC under the cluster secret, so a gateway checks it
 * without the coordinator. Thread safe.
 */
public final class ApiKeys {
    /** What a key proves. One key is one session; a privileged key may read the complete outcome stream. */
    public record Identity(int sessionId, int accountId, boolean privileged) {}

    private static final Pattern KEY = Pattern.compile("bk1\\.([1-9]\\d{0,8})\\.([1-9]\\d{0,8})\\.([tp])\\.[\\w-]{43}");

    private final Mac mac;

    public ApiKeys(byte[] clusterSecret) {
        mac = Hmac.createMac(clusterSecret);
    }

    /** sessionId and accountId range from 1 to 999,999,999. */
    public synchronized String createKey(Identity identity) {
        String claims =
                "bk1." + identity.sessionId() + "." + identity.accountId() + (identity.privileged() ? ".p." : ".t.");
        return claims + Base64.getUrlEncoder().withoutPadding().encodeToString(mac.doFinal(claims.getBytes(UTF_8)));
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
        return MessageDigest.isEqual(createKey(identity).getBytes(UTF_8), key.getBytes(UTF_8)) ? identity : null;
    }

    /** Returns 16 hexadecimal digits that identify the cluster secret without revealing it. */
    public synchronized String computeClusterFingerprint() {
        return HexFormat.of().formatHex(mac.doFinal("cluster fingerprint".getBytes(UTF_8)), 0, Long.BYTES);
    }
}
