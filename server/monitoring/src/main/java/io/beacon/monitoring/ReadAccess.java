package io.beacon.monitoring;

import io.beacon.runtime.Address;
import io.beacon.runtime.network.FreePorts;
import io.beacon.runtime.security.ClusterIdentity;
import io.beacon.runtime.security.ClusterSecrets;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides who may read metrics and the console's data: anyone on a loopback port, else the monitoring token's holder. */
public final class ReadAccess {
    public static final String TOKEN_LABEL = "beacon-monitoring-1";

    private final Address serverAddress;
    private final Predicate<String> authorizationCheck;

    public ReadAccess(Address serverAddress, ClusterSecrets secrets, String clusterId) {
        this(serverAddress, authorization -> secrets.acceptsBearerToken(authorization, TOKEN_LABEL, clusterId));
    }

    /** authorizationCheck decides about the value of an Authorization header. */
    public ReadAccess(Address serverAddress, Predicate<String> authorizationCheck) {
        this.serverAddress = serverAddress;
        this.authorizationCheck = authorizationCheck;
    }

    /** Returns the monitoring token of a tool that holds clusterSecret. It reveals neither the secret nor the admin token. */
    public static String createToken(byte[] clusterSecret) {
        return ClusterSecrets.createBearerToken(clusterSecret, TOKEN_LABEL, ClusterIdentity.NONE);
    }

    /** The parameters are the request's Host and Authorization headers. */
    public boolean isAllowed(@Nullable String host, @Nullable String authorization) {
        if (authorization != null) {
            return authorizationCheck.test(authorization);
        }
        // Another name in the Host header means a proxy, or a web page whose name resolves to loopback.
        String hostName = host == null ? "" : host.replaceFirst(":\\d+$", "");
        return FreePorts.isLoopback(serverAddress)
                && !hostName.isBlank()
                && FreePorts.isLoopback(new Address(hostName, serverAddress.port()));
    }
}
