package io.beacon.runtime.network;

import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import org.agrona.DirectBuffer;

/** The handler of {@link Environment#probePort}. Its connection never uses TLS. */
public record PortProbe(Runnable onAccepted) implements ConnectionHandler {
    @Override
    public void onOpen(Connection connection) {
        connection.close();
        onAccepted.run();
    }

    @Override
    public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {}
}
