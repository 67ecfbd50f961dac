package io.beacon.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.beacon.monitoring.MonitoringServer;
import io.beacon.monitoring.NodeMonitor;
import io.beacon.monitoring.ReadAccess;
import io.beacon.runtime.Address;
import io.beacon.runtime.network.FreePorts;
import io.beacon.runtime.security.ServerTls;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The monitoring port of the sink or the API. It has no default, because one machine can run several of them. */
final class MonitoringOption {
    private static final String TOKEN_VARIABLE = "BEACON_MONITORING_TOKEN";

    @Option(
            names = "--monitoring-listen",
            paramLabel = "HOST:PORT",
            converter = AddressConverter.class,
            description =
                    "Serve /health, /ready and /metrics. Beyond the loopback interface, /metrics needs the bearer token in "
                            + TOKEN_VARIABLE + ".")
    @Nullable
    Address address;

    /** Returns null without the option. */
    @Nullable
    MonitoringServer startServer(NodeMonitor monitor, @Nullable ServerTls tls) throws IOException {
        if (address == null) {
            return null;
        }
        String token =
                Objects.requireNonNullElse(System.getenv(TOKEN_VARIABLE), "").strip();
        if (token.isEmpty() && !FreePorts.isLoopback(address)) {
            throw new IllegalArgumentException(
                    "--monitoring-listen " + address + " needs a token in " + TOKEN_VARIABLE);
        }
        byte[] expected = ("Bearer " + token).getBytes(UTF_8);
        var access = new ReadAccess(
                address,
                authorization -> !token.isEmpty() && MessageDigest.isEqual(authorization.getBytes(UTF_8), expected));
        return new MonitoringServer(address, tls, monitor, access);
    }
}
