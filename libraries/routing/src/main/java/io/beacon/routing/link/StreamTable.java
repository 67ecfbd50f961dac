package io.beacon.routing.link;

import io.beacon.protocol.MessageBuffer;
import io.beacon.runtime.Address;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.Environment;
import io.beacon.runtime.FrameOutput;
import java.util.List;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The streams that end on this thread and arrive over one connection or pipe. */
final class StreamTable implements StreamFraming.Listener {
    private final Environment environment;
    private final StreamFraming framing;
    private final @Nullable Supplier<ConnectionHandler> handlerFactory;
    private final Long2ObjectHashMap<LinkStream> streamsById = new Long2ObjectHashMap<>();
    private final MessageBuffer message = new MessageBuffer();

    /** handlerFactory serves the streams that the peer opens. It is null at the end that opens them. */
    StreamTable(Environment environment, FrameOutput output, @Nullable Supplier<ConnectionHandler> handlerFactory) {
        this.environment = environment;
        this.handlerFactory = handlerFactory;
        framing = new StreamFraming(output, this);
    }

    void readFrame(DirectBuffer buffer, int offset, int length) {
        framing.readFrame(buffer, offset, length);
    }

    void requestStream(long streamId, Address address, ConnectionHandler handler) {
        addStream(streamId, handler);
        framing.sendOpen(streamId, address);
    }

    void closeStream(long streamId, Runnable onClosed) {
        streamsById.remove(streamId);
        framing.sendClose(streamId);
        environment.schedule(0, onClosed);
    }

    void onConnectionClose() {
        List.copyOf(streamsById.keySet()).forEach(this::onStreamClose);
    }

    MessageBuffer getMessageBuffer() {
        return message;
    }

    @Override
    public void onStreamOpen(long streamId, Address address) {
        (handlerFactory == null ? streamsById.get(streamId) : addStream(streamId, handlerFactory.get())).onOpen();
    }

    @Override
    public void onStreamFrame(long streamId, DirectBuffer buffer, int offset, int length) {
        LinkStream stream = streamsById.get(streamId);
        if (stream != null) {
            stream.onFrame(buffer, offset, length);
        }
    }

    @Override
    public void onStreamClose(long streamId) {
        LinkStream stream = streamsById.remove(streamId);
        if (stream != null) {
            stream.onPeerClose();
        }
    }

    private LinkStream addStream(long streamId, ConnectionHandler handler) {
        LinkStream stream = new LinkStream(this, framing, streamId, handler);
        streamsById.put(streamId, stream);
        return stream;
    }
}
