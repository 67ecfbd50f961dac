package io.beacon.cli.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.beacon.runtime.Address;
import io.beacon.runtime.MetricSource;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.jspecify.annotations.Nullable;

/** Asks this process's ZooKeeper member, with the srvr command, whether it serves requests. */
record ZooKeeperProbe(Address clientAddress) implements MetricSource {
    private static final int TIMEOUT_MILLIS = 1000;
    private static final int MAX_RESPONSE_BYTES = 4096;

    @Override
    public @Nullable String getNotReadyReason() {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(clientAddress.host(), clientAddress.port()), TIMEOUT_MILLIS);
            socket.setSoTimeout(TIMEOUT_MILLIS);
            socket.getOutputStream().write("srvr".getBytes(US_ASCII));
            String response = new String(socket.getInputStream().readNBytes(MAX_RESPONSE_BYTES), US_ASCII);
            return response.contains("Mode: ") ? null : "ZooKeeper is starting or has no quorum";
        } catch (IOException e) {
            return "ZooKeeper does not answer: address=" + clientAddress + ", cause=" + e;
        }
    }
}
