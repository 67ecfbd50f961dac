package io.beacon.coordinator.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Derives the admin API's bearer token. The token does not reveal the cluster secret. */
public final class AdminTokens {
    private static final String ALGORITHM = "HmacSHA256";

    private AdminTokens() {}

    public static String createToken(byte[] clusterSecret) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(clusterSecret, ALGORITHM));
            return HexFormat.of().formatHex(mac.doFinal("beacon-admin-1".getBytes(UTF_8)));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot initialize " + ALGORITHM, e);
        }
    }
}
