package io.beacon.coordinator.view;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.CoordinatorAddressEncoder;
import io.beacon.runtime.Connection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** Announces each connected coordinator's address on every connection, so that a node with an old cluster file finds a moved one. */
final class CoordinatorAddresses {
    private final Set<Connection> connections = new LinkedHashSet<>();
    private final Map<Connection, MessageBuffer> announcementsBySource = new LinkedHashMap<>();

    void addConnection(Connection connection) {
        connections.add(connection);
        announcementsBySource.values().forEach(message -> connection.send(message.getBuffer(), message.getLength()));
    }

    void removeConnection(Connection connection) {
        connections.remove(connection);
        announcementsBySource.remove(connection);
    }

    /** Call for each heartbeat of a coordinator. */
    void recordAddress(Connection source, int memberIndex, String address) {
        if (!announcementsBySource.containsKey(source)) {
            MessageBuffer message = new MessageBuffer();
            message.beginMessage(new CoordinatorAddressEncoder())
                    .memberIndex(memberIndex)
                    .address(address);
            announcementsBySource.put(source, message);
            connections.forEach(connection -> connection.send(message.getBuffer(), message.getLength()));
        }
    }
}
