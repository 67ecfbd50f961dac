package io.beacon.cluster;

import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.CoordinatorAddressDecoder;
import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Link;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;

/** One link to each known address of a coordinator. Earlier addresses keep their links, because any source may be outdated. */
final class CoordinatorLinks {
    private final Environment environment;
    private final Supplier<ConnectionHandler> handlerFactory;
    private final List<Link> links = new ArrayList<>();
    private final Set<Address> addresses = new HashSet<>();

    CoordinatorLinks(Environment environment, Supplier<ConnectionHandler> handlerFactory) {
        this.environment = environment;
        this.handlerFactory = handlerFactory;
    }

    void addCoordinators(Catalog catalog) {
        catalog.getMembers(Role.COORDINATOR).forEach(coordinator -> addAddress(coordinator.getInternalAddress()));
    }

    /** Adds the address in a CoordinatorAddress message. */
    void addAnnouncedAddress(DirectBuffer buffer, int offset) {
        CoordinatorAddressDecoder message = Messages.wrapMessage(new CoordinatorAddressDecoder(), buffer, offset);
        String address = message.address();
        int separatorIndex = address.lastIndexOf(':');
        String host = address.substring(0, separatorIndex);
        int port = Integer.parseInt(address.substring(separatorIndex + 1));
        addAddress(new Member(Role.COORDINATOR, message.memberIndex(), host, port, false).getInternalAddress());
    }

    void broadcastFrame(DirectBuffer frame, int length, long maxQueuedBytes) {
        forEachWritableConnection(maxQueuedBytes, connection -> connection.send(frame, length));
    }

    /** Passes each open connection that has fewer than maxQueuedBytes to write. */
    void forEachWritableConnection(long maxQueuedBytes, Consumer<Connection> action) {
        for (int index = 0; index < links.size(); index++) {
            Connection connection = links.get(index).getConnection();
            if (connection != null && connection.getQueuedBytes() < maxQueuedBytes) {
                action.accept(connection);
            }
        }
    }

    void removeAllLinks() {
        links.forEach(Link::close);
        links.clear();
        addresses.clear();
    }

    private void addAddress(Address address) {
        if (addresses.add(address)) {
            links.add(new Link(environment, address, handlerFactory.get()));
        }
    }
}
