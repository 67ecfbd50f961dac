package io.beacon.monitoring;

import io.beacon.runtime.Address;
import io.beacon.runtime.network.FreePorts;
import io.beacon.runtime.security.ClusterSecrets;
import io.beacon.runtime.security.Hmac;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Decides who may read metrics and the console's data: anyone on a loopback port, else the monitoring token's holder. */
public final class ReadAccess {
    private final Address serverAddress;
    private final ClusterSecrets secrets;

    public ReadAccess(Address serverAddress, ClusterSecrets secrets) {
        this.serverAddress = serverAddress;
        this.secrets = secrets;
    }

    /** Returns the monitoring token, which reveals neither the secret nor the admin token. */
    public static String createToken(byte[] clusterSecret) {
        return HexFormat.of().formatHex(Hmac.deriveKey(clusterSecret, "beacon-monitoring-1"));
    }

    /** The parameters are the request's Host and Authorization headers. */
    public boolean isAllowed(@Nullable String host, @Nullable String authorization) {
        if (authorization != null) {
            return secrets.acceptsBearerToken(authorization, ReadAccess::createToken);
        }
        // Another name in the Host header means a proxy, or a web page whose name resolves to loopback.
        String hostName = host == null ? "" : host.replaceFirst(":\\d+$", "");
        return FreePorts.isLoopback(serverAddress)
                && !hostName.isBlank()
                && FreePorts.isLoopback(new Address(hostName, serverAddress.port()));
    }
}
