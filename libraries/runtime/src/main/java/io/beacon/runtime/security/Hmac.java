package io.beacon.runtime.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** HMAC-SHA256, with which every credential of a cluster derives from its secret. */
public final class Hmac {
    public static final int LENGTH = 32;

    private static final String ALGORITHM = "HmacSHA256";

    private Hmac() {}

    public static Mac createMac(byte[] key) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(key, ALGORITHM));
            return mac;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot initialize " + ALGORITHM, e);
        }
    }

    /** Returns a key that reveals neither secret nor the key of any other label. */
    public static byte[] deriveKey(byte[] secret, String label) {
        return createMac(secret).doFinal(label.getBytes(UTF_8));
    }
}
