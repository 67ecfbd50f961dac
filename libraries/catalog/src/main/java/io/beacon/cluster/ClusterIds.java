package io.beacon.cluster;

import io.beacon.runtime.security.ClusterIdentity;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** Creates and validates cluster identifiers. See docs/cluster-identity.md. */
public final class ClusterIds {
    public static final String CONFIGURATION_HINT =
            "give every machine's cluster file the same cluster_id: for an existing cluster the content of cluster-id in a"
                    + " data directory, and for a new one the output of 'openssl rand -hex 8'";

    private static final Pattern ID = Pattern.compile("[0-9a-f]{" + ClusterIdentity.ID_LENGTH + "}");

    private ClusterIds() {}

    public static boolean isValid(String clusterId) {
        return ID.matcher(clusterId).matches();
    }

    public static String createRandomId() {
        return HexFormat.of().toHexDigits(new SecureRandom().nextLong());
    }
}
