package io.beacon.coordinator.admin;

import io.beacon.runtime.security.Hmac;
import java.util.HexFormat;

/** Derives the admin API's bearer token. The token does not reveal the cluster secret. */
public final class AdminTokens {
    private AdminTokens() {}

    public static String createToken(byte[] clusterSecret) {
        return HexFormat.of().formatHex(Hmac.deriveKey(clusterSecret, "beacon-admin-1"));
    }
}
