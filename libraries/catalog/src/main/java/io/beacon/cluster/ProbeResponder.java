package io.beacon.cluster;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.CoordinatorAddressDecoder;
import io.beacon.protocol.codec.PingEncoder;
import io.beacon.protocol.codec.ProbeResponseEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.Environment;
import org.agrona.DirectBuffer;

/**
 * Answers the coordinators' probes of a partition's process. It needs an environment that does nothing else, so that a
 * response shows that the process runs however long a round of the partition's event loop takes.
 */
public final class ProbeResponder implements ConnectionHandler {
    private final MessageBuffer response = new MessageBuffer();
    private final CoordinatorLinks links;

    public ProbeResponder(Environment environment, int partitionId, long incarnation) {
        response.beginMessage(new ProbeResponseEncoder())
                .partitionId(partitionId)
                .incarnation(incarnation);
        links = new CoordinatorLinks(environment, () -> this);
    }

    public void start(Catalog catalog) {
        links.addCoordinators(catalog);
    }

    @Override
    public void onOpen(Connection connection) {
        connection.send(response.getBuffer(), response.getLength());
    }

    @Override
    public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case PingEncoder.TEMPLATE_ID -> connection.send(response.getBuffer(), response.getLength());
            case CoordinatorAddressDecoder.TEMPLATE_ID -> links.addAnnouncedAddress(buffer, offset);
            default -> {} // From a newer version.
        }
    }
}
