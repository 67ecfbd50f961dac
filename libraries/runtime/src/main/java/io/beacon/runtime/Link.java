package io.beacon.runtime;

import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** An outgoing connection to another node that reconnects until it is closed. */
public final class Link {
    private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MAX_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final Environment environment;
    private final Connector connector;
    private final Address address;
    private final ConnectionHandler handler;
    private final ConnectionHandler events = new Events();
    private @Nullable Connection connection;
    private long retryNanos = MIN_RETRY_NANOS;
    private boolean closed;

    /** The handler receives the events of each successive connection, and none after {@link #close}. */
    public Link(Environment environment, Address address, ConnectionHandler handler) {
        this(environment, Connector.createDirect(environment), address, handler);
    }

    public Link(Environment environment, Connector connector, Address address, ConnectionHandler handler) {
        this.environment = environment;
        this.connector = connector;
        this.address = address;
        this.handler = handler;
        connect();
    }

    /** Returns the open connection, or null between connections. */
    public @Nullable Connection getConnection() {
        return connection;
    }

    /** Sends a frame, or discards it between connections. */
    public void send(DirectBuffer message, int length) {
        if (connection != null) {
            connection.send(message, length);
        }
    }

    public void close() {
        closed = true;
        if (connection != null) {
            connection.close();
        }
    }

    private void connect() {
        if (!closed) {
            connector.connect(address, events);
        }
    }

    private void scheduleRetry() {
        environment.schedule(retryNanos, this::connect);
        retryNanos = Math.min(retryNanos * 2, MAX_RETRY_NANOS);
    }

    private final class Events implements ConnectionHandler {
        @Override
        public void onOpen(Connection opened) {
            if (closed) {
                opened.close();
                return;
            }
            connection = opened;
            handler.onOpen(opened);
        }

        @Override
        public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
            retryNanos = MIN_RETRY_NANOS;
            handler.onFrame(source, buffer, offset, length);
        }

        @Override
        public void onClose(Connection source) {
            connection = null;
            if (!closed) {
                scheduleRetry();
                handler.onClose(source);
            }
        }

        @Override
        public void onConnectFailed() {
            if (!closed) {
                scheduleRetry();
                handler.onConnectFailed();
            }
        }
    }
}
