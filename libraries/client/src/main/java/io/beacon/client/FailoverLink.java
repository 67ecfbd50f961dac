package io.beacon.client;

import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.DisconnectDecoder;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.HeartbeatDecoder;
import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.PeerLiveness;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A connection to one of several equivalent servers. It moves to the next server when the connection closes, a heartbeat
 * is not answered or its owner makes no progress. Timeouts are counted in ticks and not read from the clock, so a pause
 * of the client's own process does not make a healthy server look silent.
 */
final class FailoverLink {
    interface Owner {
        void onConnected();

        /** Receives every frame except Heartbeat and Disconnect. */
        void onFrame(int templateId, DirectBuffer buffer, int offset, int length);

        /** The server has responded to a heartbeat. */
        default void onHeartbeat() {}

        /** The link has sent a heartbeat, or discarded it between connections. */
        default void onHeartbeatSent() {}

        /** While this is false, the link only times the heartbeat that it has already sent. */
        default boolean allowsHeartbeat() {
            return true;
        }

        /** The server sent Disconnect. Unless the owner closes the link, it then fails over. */
        void onDisconnectMessage(DisconnectReason reason, boolean retryable, String text);

        /** An open connection has ended and the link is reconnecting. */
        void onConnectionLost(String cause);

        /** Returns whether the server owes the owner a message. */
        boolean isWaiting();

        /** Returns whether the progress timeout ends the open connection. */
        default boolean hasProgressTimeout() {
            return true;
        }

        /** Runs every {@link ClientContext#TICK_MILLIS} unless reading is paused. */
        default void onTick() {}
    }

    private static final long MIN_RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final int MAX_TIMEOUT_DOUBLING_COUNT = 4;

    private final ClientContext context;
    private final List<Address> addresses;
    private final int idleHeartbeatMillis;
    private final Owner owner;
    private final List<Address> rejectingAddresses = new ArrayList<>();
    private @Nullable Attempt attempt;
    private @Nullable Connection connection;
    private @Nullable GatewayMonitor monitor;
    private int addressIndex;

    private long reconnectDelayNanos = MIN_RECONNECT_DELAY_NANOS;

    /** Times the attempt, and then its heartbeats. */
    private PeerLiveness roundTrips;

    private long waitNumber;
    private int partialFrameBytes;
    private int silentMillis;
    private int millisSinceSend;
    private long stalledMillis;
    private int unansweredMillis;
    /** Consecutive attempts that timed out. Each doubles the timeout, because a busy server is slow to complete TLS. */
    private int attemptTimeoutCount;

    private boolean awaitingAnswer;
    private boolean readPaused;
    private boolean started;
    private boolean closed;

    FailoverLink(ClientContext context, List<Address> addresses, int idleHeartbeatMillis, Owner owner) {
        if (addresses.isEmpty()) {
            throw new IllegalArgumentException("addresses is empty");
        }
        this.context = context;
        this.addresses = List.copyOf(addresses);
        this.idleHeartbeatMillis = idleHeartbeatMillis;
        this.owner = owner;
        roundTrips = new PeerLiveness(context.clock);
    }

    void start() {
        if (started) {
            throw new IllegalStateException("already started: address=" + getAddress());
        }
        started = true;
        context.addLink(this);
        connect();
    }

    Address getAddress() {
        return addresses.get(addressIndex);
    }

    Address getAddress(int index) {
        return addresses.get(index);
    }

    int getAddressIndex() {
        return addressIndex;
    }

    int getAddressCount() {
        return addresses.size();
    }

    /** Sends a heartbeat unless one has no response yet. */
    void measureRoundTrip() {
        if (!roundTrips.isWaiting()) {
            sendHeartbeat();
        }
    }

    PeerLiveness getRoundTrips() {
        return roundTrips;
    }

    /** Ends the open connection, and connects to the server with that index at once. */
    void moveTo(int index, String cause) {
        abandonAttempt();
        addressIndex = index;
        connect();
        owner.onConnectionLost(cause);
    }

    /** Ends the open connection, and continues on that of standby, whose gateway must have accepted it. */
    void moveTo(StandbyConnection standby, String cause) {
        abandonAttempt();
        addressIndex = addresses.indexOf(Objects.requireNonNull(standby.getAddress()));
        standby.transferTo(startAttempt());
        owner.onConnectionLost(cause);
    }

    /** Adds the open connection to its gateway's {@link GatewayMonitor}, until it ends. */
    void startMonitoring(String apiKey, boolean movesEnabled) {
        if (addresses.size() > 1) {
            monitor = context.getMonitor(this, apiKey);
            monitor.addLink(this, movesEnabled);
        }
    }

    /** Call it when the owner starts to wait for a result. */
    void recordWaitStart() {
        waitNumber = ++context.lastWaitNumber;
    }

    /** Returns a number that orders the links of a context by the start of their wait, or Long.MAX_VALUE without a wait. */
    long getWaitNumber() {
        return owner.isWaiting() ? waitNumber : Long.MAX_VALUE;
    }

    boolean isWaitingForFrame() {
        return !readPaused && owner.isWaiting();
    }

    /** Moves a monitored connection to the standby's gateway at once. Returns false, with no effect, if there is no standby. */
    boolean failOverToStandby(String cause) {
        GatewayMonitor previousMonitor = monitor;
        Address address =
                previousMonitor == null ? null : previousMonitor.getStandby().getAddress();
        int standbyIndex = address == null ? -1 : addresses.indexOf(address);
        if (previousMonitor == null || standbyIndex < 0) {
            return false;
        }
        if (!previousMonitor.canTransferStandby(this)) {
            moveTo(standbyIndex, cause);
            return true;
        }
        monitor = null;
        previousMonitor.removeLink(this);
        abandonAttempt();
        addressIndex = standbyIndex;
        previousMonitor.getStandby().transferTo(startAttempt());
        previousMonitor.closeIfUnused();
        owner.onConnectionLost(cause);
        return true;
    }

    /** Returns whether the owner has waited without progress for longer than the progress timeout. */
    boolean isStalled() {
        return stalledMillis > context.settings.progressTimeoutMillis();
    }

    private void leaveServer(String cause) {
        if (!failOverToStandby(cause)) {
            failOver(cause);
        }
    }

    boolean isClosed() {
        return closed;
    }

    /** Sends the context's current message, or discards it between connections. */
    void sendMessage() {
        if (connection != null) {
            millisSinceSend = 0;
            if (monitor != null) {
                monitor.recordSend(this);
            }
            connection.send(context.message.getBuffer(), context.message.getLength());
        }
    }

    /** Records that the server did useful work, which resets the progress timeout and the backoff. */
    void recordProgress() {
        stalledMillis = 0;
        reconnectDelayNanos = MIN_RECONNECT_DELAY_NANOS;
    }

    /** Ends the current connection or attempt, and connects to the next server after a randomized delay. */
    void failOver(String cause) {
        if (attempt == null) {
            return;
        }
        boolean wasConnected = connection != null;
        abandonAttempt();
        addressIndex = (addressIndex + 1) % addresses.size();
        long delayNanos = context.environment.getRandom().nextLong(reconnectDelayNanos / 2, reconnectDelayNanos + 1);
        long maxDelayNanos = TimeUnit.MILLISECONDS.toNanos(context.settings.maxReconnectDelayMillis());
        reconnectDelayNanos = Math.min(reconnectDelayNanos * 2, maxDelayNanos);
        context.environment.schedule(delayNanos, this::connect);
        if (wasConnected) {
            owner.onConnectionLost(cause);
        }
    }

    void close() {
        closed = true;
        abandonAttempt();
    }

    /** Applies to the current connection only. Timeouts do not run while reading is paused. */
    void setReadPaused(boolean paused) {
        if (connection != null) {
            readPaused = paused;
            connection.setReadPaused(paused);
        }
    }

    void onTick() {
        if (attempt == null) {
            return;
        }
        if (!readPaused) {
            checkServer();
            owner.onTick();
        }
        // The server disconnects a client that only receives.
        millisSinceSend += ClientContext.TICK_MILLIS;
        if (millisSinceSend > idleHeartbeatMillis) {
            sendHeartbeat();
        }
    }

    /** Counts the growth of an incomplete frame as an answer, because a heartbeat's response waits behind that frame. */
    void pollPartialFrame() {
        int previousBytes = partialFrameBytes;
        partialFrameBytes = connection == null ? 0 : connection.getPartialFrameBytes();
        if (partialFrameBytes > 0 && partialFrameBytes != previousBytes) {
            recordAnswer();
            if (monitor != null) {
                monitor.recordFrame();
            }
        }
    }

    private void checkServer() {
        pollPartialFrame();
        ClientSettings settings = context.settings;
        boolean waiting = owner.isWaiting();
        silentMillis += ClientContext.TICK_MILLIS;
        stalledMillis = waiting ? stalledMillis + ClientContext.TICK_MILLIS : 0;
        if (isStalled() && (connection == null || owner.hasProgressTimeout())) {
            failOver("no result from " + getAddress() + " for " + stalledMillis + " ms");
        } else if (awaitingAnswer) {
            unansweredMillis += ClientContext.TICK_MILLIS;
            if (unansweredMillis >= settings.heartbeatTimeoutMillis() << attemptTimeoutCount) {
                if (connection == null) {
                    attemptTimeoutCount = Math.min(attemptTimeoutCount + 1, MAX_TIMEOUT_DOUBLING_COUNT);
                }
                leaveServer("no frame from " + getAddress() + " for " + silentMillis + " ms");
            }
        } else if (silentMillis >= (waiting ? settings.waitingHeartbeatMillis() : idleHeartbeatMillis)) {
            sendHeartbeat();
            awaitAnswer();
        }
    }

    private void recordRoundTrip() {
        if (roundTrips.isWaiting()) {
            context.recordRoundTrip(getAddress(), roundTrips.recordResponse());
        }
    }

    private void sendHeartbeat() {
        if (!owner.allowsHeartbeat()) {
            return;
        }
        roundTrips.recordRequest();
        context.message.beginMessage(context.heartbeat);
        sendMessage();
        owner.onHeartbeatSent();
    }

    private void awaitAnswer() {
        awaitingAnswer = true;
        unansweredMillis = 0;
    }

    private void recordAnswer() {
        awaitingAnswer = false;
        silentMillis = 0;
    }

    private void connect() {
        if (!closed) {
            context.connector.connect(getAddress(), startAttempt());
        }
    }

    private Attempt startAttempt() {
        attempt = new Attempt();
        roundTrips = new PeerLiveness(context.clock);
        roundTrips.recordRequest();
        silentMillis = 0;
        stalledMillis = 0;
        awaitAnswer();
        return attempt;
    }

    private void abandonAttempt() {
        attempt = null;
        readPaused = false;
        if (monitor != null) {
            monitor.removeLink(this);
            monitor.closeIfUnused();
            monitor = null;
        }
        if (connection != null) {
            connection.close();
            connection = null;
        }
    }

    /** The events of one connection. Those of an abandoned attempt are ignored. */
    private final class Attempt implements ConnectionHandler {
        private final Address address = getAddress();
        private boolean answered;

        @Override
        public void onOpen(Connection opened) {
            if (attempt != this) {
                opened.close();
                return;
            }
            connection = opened;
            attemptTimeoutCount = 0;
            recordRoundTrip();
            recordAnswer();
            owner.onConnected();
        }

        @Override
        public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
            if (attempt != this) {
                return;
            }
            recordAnswer();
            if (!answered) {
                answered = true;
                context.answeredAddresses.add(address);
            }
            if (monitor != null) {
                monitor.recordFrame();
            }
            int templateId = Messages.getTemplateId(buffer, offset);
            if (templateId == DisconnectDecoder.TEMPLATE_ID) {
                DisconnectDecoder disconnect = Messages.wrapMessage(new DisconnectDecoder(), buffer, offset);
                DisconnectReason reason = disconnect.reason();
                String text = disconnect.text();
                owner.onDisconnectMessage(reason, disconnect.retryableRaw() != 0, text);
                failOver(getAddress() + " sent Disconnect: reason=" + reason + ", text=" + text);
            } else if (templateId == HeartbeatDecoder.TEMPLATE_ID) {
                recordRoundTrip();
                owner.onHeartbeat();
            } else {
                owner.onFrame(templateId, buffer, offset, length);
            }
        }

        @Override
        public void onClose(Connection source) {
            if (attempt == this && monitor != null) {
                monitor.onUnannouncedClose();
            }
            if (attempt == this) {
                leaveServer("the connection to " + getAddress() + " closed");
            }
        }

        /** A client that has been connected keeps trying, because an operator can replace the servers' certificate. */
        @Override
        public void onHandshakeFailed(String cause, boolean permanent) {
            String description = address + ": " + cause;
            context.lastHandshakeFailure = description;
            boolean everAnswered = addresses.stream().anyMatch(context.answeredAddresses::contains);
            if (permanent && !closed && !everAnswered && !rejectingAddresses.contains(address)) {
                rejectingAddresses.add(address);
                if (rejectingAddresses.containsAll(addresses)) {
                    owner.onDisconnectMessage(DisconnectReason.AUTHENTICATION_FAILED, false, description);
                }
            }
        }

        @Override
        public boolean isConnectAbandoned() {
            return attempt != this;
        }

        @Override
        public void onConnectFailed() {
            if (attempt == this) {
                failOver("cannot connect to " + getAddress());
            }
        }
    }
}
