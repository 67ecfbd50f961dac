package io.beacon.partition.context;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Link;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One idle, authenticated connection to each spare, for the next migration. Opening a connection takes three rounds of the
 * event loop, and a saturated source's rounds are long.
 */
public final class SpareConnections {
    /** Passes one connection's events to the migration that uses it. The link then opens the next. */
    private final class SpareLink implements ConnectionHandler {
        private final Address address;
        private final Link link;
        private @Nullable ConnectionHandler user;
        private boolean responded;

        SpareLink(Address address) {
            this.address = address;
            link = new Link(environment, address, this);
        }

        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
            if (user != null) {
                responded = true;
                user.onFrame(connection, buffer, offset, length);
            }
        }

        @Override
        public void onClose(Connection connection) {
            ConnectionHandler previousUser = user;
            user = null;
            if (previousUser != null && responded) {
                previousUser.onClose(connection);
            } else if (previousUser != null) {
                // The connection may have been half-open, which says nothing about the spare.
                environment.connect(address, ConnectionKind.INTERNAL, previousUser);
            }
        }
    }

    private final Environment environment;
    private final int partitionId;
    private final Map<Address, SpareLink> linksByAddress = new LinkedHashMap<>();

    SpareConnections(Environment environment, int partitionId) {
        this.environment = environment;
        this.partitionId = partitionId;
    }

    void applyCatalog(Catalog catalog) {
        List<Address> addresses = catalog.getMembers(Role.PARTITION).stream()
                .filter(member -> member.spare() && member.index() != partitionId)
                .map(Member::getInternalAddress)
                .toList();
        linksByAddress.entrySet().removeIf(entry -> {
            boolean removed = !addresses.contains(entry.getKey());
            if (removed) {
                entry.getValue().link.close();
            }
            return removed;
        });
        addresses.forEach(address -> linksByAddress.computeIfAbsent(address, SpareLink::new));
    }

    /** Gives handler a connection of its own to a partition. With an idle one, onOpen runs before this method returns,
     * and runs again for a new connection if that one closes without a response. */
    public void connect(Address address, ConnectionHandler handler) {
        SpareLink spare = linksByAddress.get(address);
        Connection connection = spare == null || spare.user != null ? null : spare.link.getConnection();
        if (spare == null || connection == null || !connection.isOpen()) {
            environment.connect(address, ConnectionKind.INTERNAL, handler);
        } else {
            spare.user = handler;
            spare.responded = false;
            handler.onOpen(connection);
        }
    }
}
