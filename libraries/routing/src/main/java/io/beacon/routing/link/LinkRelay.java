package io.beacon.routing.link;

import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Connector;
import io.beacon.runtime.Environment;
import io.beacon.runtime.FrameOutput;
import io.beacon.runtime.PipeHandler;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Lets the threads of a process share one connection to each address, so that their frames share packets. Each thread has
 * a pipe to the relay's environment, which forwards frames without decoding them. A connection exists while it has a
 * stream, and its peer must be a {@link StreamAcceptor}. See journal/shared-links.md.
 */
public final class LinkRelay {
    private final Environment environment;
    private final AtomicLong lastStreamId = new AtomicLong();
    private final Map<Address, SharedLink> linksByAddress = new HashMap<>();

    public LinkRelay(Environment environment) {
        this.environment = environment;
    }

    /** Returns a connector whose connections are streams. Call this method and use the result on client's thread. */
    public Connector createConnector(Environment client) {
        return new StreamConnector(client);
    }

    /** The only part that runs on a client's thread. */
    private final class StreamConnector implements Connector, PipeHandler {
        private final StreamTable streams;

        StreamConnector(Environment client) {
            streams = new StreamTable(client, client.openPipe(environment, this, ClientPipe::new), null);
        }

        @Override
        public void connect(Address address, ConnectionHandler handler) {
            streams.requestStream(lastStreamId.incrementAndGet(), address, handler);
        }

        @Override
        public void onFrame(DirectBuffer buffer, int offset, int length) {
            streams.readFrame(buffer, offset, length);
        }
    }

    private final class ClientPipe implements PipeHandler, StreamFraming.Listener {
        private final StreamFraming framing;
        private final Long2ObjectHashMap<SharedLink> linksByStreamId = new Long2ObjectHashMap<>();

        ClientPipe(FrameOutput output) {
            framing = new StreamFraming(output, this);
        }

        @Override
        public void onFrame(DirectBuffer buffer, int offset, int length) {
            framing.readFrame(buffer, offset, length);
        }

        @Override
        public void onStreamOpen(long streamId, Address address) {
            SharedLink link = linksByAddress.computeIfAbsent(address, SharedLink::new);
            linksByStreamId.put(streamId, link);
            link.pipesByStreamId.put(streamId, this);
            link.announceStream(streamId, this);
        }

        @Override
        public void onStreamFrame(long streamId, DirectBuffer buffer, int offset, int length) {
            SharedLink link = linksByStreamId.get(streamId);
            if (link != null && link.framing != null) {
                link.framing.forwardFrame(streamId, buffer, offset, length);
            }
        }

        @Override
        public void onStreamClose(long streamId) {
            SharedLink link = linksByStreamId.remove(streamId);
            if (link != null) {
                link.closeStream(streamId);
            }
        }

        void closeStream(long streamId) {
            linksByStreamId.remove(streamId);
            framing.sendClose(streamId);
        }
    }

    /** One connection attempt, and the resulting connection. The clients decide when to try again. */
    private final class SharedLink implements ConnectionHandler, StreamFraming.Listener {
        private final Address address;
        private final Long2ObjectHashMap<ClientPipe> pipesByStreamId = new Long2ObjectHashMap<>();
        private @Nullable Connection connection;
        private @Nullable StreamFraming framing;

        SharedLink(Address address) {
            this.address = address;
            environment.connect(address, ConnectionKind.INTERNAL, this);
        }

        @Override
        public void onOpen(Connection opened) {
            connection = opened;
            framing = new StreamFraming(opened, this);
            pipesByStreamId.forEachLong(this::announceStream);
        }

        @Override
        public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
            if (framing != null) {
                framing.readFrame(buffer, offset, length);
            }
        }

        @Override
        public void onClose(Connection source) {
            closeAllStreams();
        }

        @Override
        public void onConnectFailed() {
            closeAllStreams();
        }

        @Override
        public void onStreamOpen(long streamId, Address destination) {
            throw new IllegalStateException(
                    "the accepting end opened a stream: address=" + address + ", streamId=" + streamId);
        }

        @Override
        public void onStreamFrame(long streamId, DirectBuffer buffer, int offset, int length) {
            ClientPipe pipe = pipesByStreamId.get(streamId);
            if (pipe != null) {
                pipe.framing.forwardFrame(streamId, buffer, offset, length);
            }
        }

        @Override
        public void onStreamClose(long streamId) {
            ClientPipe pipe = pipesByStreamId.get(streamId);
            if (pipe != null) {
                pipe.closeStream(streamId);
                closeStream(streamId);
            }
        }

        /** Opens the stream at both ends, if the connection is open. */
        void announceStream(long streamId, ClientPipe pipe) {
            if (framing != null) {
                framing.sendOpen(streamId, address);
                pipe.framing.sendOpen(streamId, address);
            }
        }

        void closeStream(long streamId) {
            pipesByStreamId.remove(streamId);
            if (framing != null) {
                framing.sendClose(streamId);
            }
            if (pipesByStreamId.isEmpty() && connection != null) {
                linksByAddress.remove(address, this);
                connection.close();
            }
        }

        private void closeAllStreams() {
            linksByAddress.remove(address, this);
            pipesByStreamId.forEachLong((streamId, pipe) -> pipe.closeStream(streamId));
        }
    }
}
