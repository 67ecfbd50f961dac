package io.beacon.coordinator.admin;

import io.beacon.runtime.security.ClusterIdentity;
import io.beacon.runtime.security.ClusterSecrets;

/** Derives the admin API's bearer token; see {@link ClusterSecrets#createBearerToken}. */
public final class AdminTokens {
    public static final String LABEL = "beacon-admin-1";

    private AdminTokens() {}

    /** Returns the token of a tool that holds clusterSecret. */
    public static String createToken(byte[] clusterSecret) {
        return ClusterSecrets.createBearerToken(clusterSecret, LABEL, ClusterIdentity.NONE);
    }
}
