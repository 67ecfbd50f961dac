package io.beacon.routing.link;

import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.LinkStreamOpenDecoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.Environment;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * An accepted connection. If its first frame shows that it comes from a {@link LinkRelay}, each of its streams gets a
 * handler. Otherwise the connection itself gets one, at that frame.
 */
public final class StreamAcceptor implements ConnectionHandler {
    private final Environment environment;
    private final Supplier<ConnectionHandler> handlerFactory;
    private @Nullable ConnectionHandler directHandler;
    private @Nullable StreamTable streams;

    public StreamAcceptor(Environment environment, Supplier<ConnectionHandler> handlerFactory) {
        this.environment = environment;
        this.handlerFactory = handlerFactory;
    }

    @Override
    public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
        if (streams != null) {
            streams.readFrame(buffer, offset, length);
        } else if (directHandler != null) {
            directHandler.onFrame(connection, buffer, offset, length);
        } else {
            if (Messages.getTemplateId(buffer, offset) == LinkStreamOpenDecoder.TEMPLATE_ID) {
                streams = new StreamTable(environment, connection, handlerFactory);
            } else {
                directHandler = handlerFactory.get();
                directHandler.onOpen(connection);
            }
            onFrame(connection, buffer, offset, length);
        }
    }

    @Override
    public void onClose(Connection connection) {
        if (streams != null) {
            streams.onConnectionClose();
        } else if (directHandler != null) {
            directHandler.onClose(connection);
        }
    }
}
