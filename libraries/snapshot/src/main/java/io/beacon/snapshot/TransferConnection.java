package io.beacon.snapshot;

import io.beacon.cluster.Member;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A connection to a checkpoint server for one transfer, which fails if no frame arrives within a timeout. */
final class TransferConnection {
    /** Receives no event after onFailure or {@link #close}. */
    interface Listener {
        void onOpen(Connection connection);

        void onFrame(Connection connection, DirectBuffer buffer, int offset, int length);

        void onFailure(String cause);
    }

    /** The timeout is counted in timer runs, so that a pause of this process does not count against the server. */
    private static final int CHECKS_PER_TIMEOUT = 4;

    private final Listener listener;
    private final long timeoutNanos;
    private final Environment.Cancellable timer;
    private @Nullable Connection connection;
    private int silentCheckCount;
    private boolean closed;

    TransferConnection(Environment environment, Member server, long timeoutNanos, Listener listener) {
        this.listener = listener;
        this.timeoutNanos = timeoutNanos;
        timer = environment.scheduleRepeating(timeoutNanos / CHECKS_PER_TIMEOUT, this::checkProgress);
        environment.connect(server.getCheckpointAddress(), ConnectionKind.INTERNAL, new Events());
    }

    void close() {
        closed = true;
        timer.cancel();
        if (connection != null) {
            connection.close();
        }
    }

    private void checkProgress() {
        if (++silentCheckCount > CHECKS_PER_TIMEOUT) {
            reportFailure("no progress within timeoutNanos=" + timeoutNanos);
        }
    }

    private void reportFailure(String cause) {
        if (!closed) {
            close();
            listener.onFailure(cause);
        }
    }

    private final class Events implements ConnectionHandler {
        @Override
        public void onOpen(Connection opened) {
            if (closed) {
                opened.close();
            } else {
                connection = opened;
                listener.onOpen(opened);
            }
        }

        @Override
        public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
            silentCheckCount = 0;
            listener.onFrame(source, buffer, offset, length);
        }

        @Override
        public void onClose(Connection source) {
            reportFailure("connection closed");
        }

        @Override
        public void onConnectFailed() {
            reportFailure("connection failed");
        }
    }
}
