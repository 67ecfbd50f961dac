package io.beacon.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.GatewayInfoDecoder;
import io.beacon.protocol.codec.StandbyEncoder;
import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.PeerLiveness;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A connection without a login to the first ready gateway of a list. */
final class StandbyConnection {
    /** Keeps the handshakes of standby connections out of a burst of logins. */
    private static final long MIN_CONNECT_DELAY_NANOS = MILLISECONDS.toNanos(200);

    private static final long MAX_CONNECT_DELAY_NANOS = SECONDS.toNanos(10);

    /** A departure's first attempts have no backoff, because a load balancer may select the draining gateway repeatedly. */
    private static final int DEPARTURE_ATTEMPT_COUNT = 8;

    private final ClientContext context;
    private final Address currentAddress;
    private final List<Address> candidates;
    private final String apiKey;
    private final boolean prefersOtherZone;
    /** The pairs that must be able to commit, or null for a failover. */
    private final @Nullable Supplier<Set<Integer>> usedPairIds;

    private int attemptCountBeforeBackoff;
    private @Nullable Attempt attempt;
    private int nextCandidateIndex;
    private long connectDelayNanos = MIN_CONNECT_DELAY_NANOS;
    private long nextConnectNanos;

    private StandbyConnection(
            ClientContext context, FailoverLink link, String apiKey, @Nullable Supplier<Set<Integer>> usedPairIds) {
        boolean departs = usedPairIds != null;
        this.usedPairIds = usedPairIds;
        this.context = context;
        this.apiKey = apiKey;
        currentAddress = link.getAddress();
        int addressCount = link.getAddressCount();
        candidates = IntStream.rangeClosed(1, departs ? addressCount : addressCount - 1)
                .mapToObj(offset -> link.getAddress((link.getAddressIndex() + offset) % addressCount))
                .toList();
        prefersOtherZone = !departs;
        attemptCountBeforeBackoff = departs ? DEPARTURE_ATTEMPT_COUNT : 0;
        scheduleConnect();
    }

    /** Uses link's other addresses, and among them those of another zone if there are any. */
    static StandbyConnection createForFailover(ClientContext context, FailoverLink link, String apiKey) {
        return new StandbyConnection(context, link, apiKey, null);
    }

    /** Uses all of link's addresses, the current one last. The gateway must confirm that usedPairIds can commit. */
    static StandbyConnection createForDeparture(
            ClientContext context, FailoverLink link, String apiKey, Supplier<Set<Integer>> usedPairIds) {
        return new StandbyConnection(context, link, apiKey, usedPairIds);
    }

    /** Returns null until a gateway has accepted the connection as a standby. */
    @Nullable
    Address getAddress() {
        return attempt != null && attempt.liveness.hasResponded() ? attempt.address : null;
    }

    /** Returns whether the gateway has responded to every request. */
    boolean isResponding() {
        return attempt != null && !attempt.liveness.isWaiting();
    }

    /** Sends a request unless one has no response yet. */
    void probeGateway() {
        if (attempt != null && isResponding()) {
            attempt.sendRequest();
        }
    }

    void onTick() {
        if (attempt == null) {
            if (context.clock.getNanos() >= nextConnectNanos) {
                connect();
            }
        } else if (attempt.liveness.getWaitNanos() > MILLISECONDS.toNanos(context.settings.idleHeartbeatMillis())) {
            close();
        } else if (attempt.liveness.getSilenceNanos() > MILLISECONDS.toNanos(context.settings.idleHeartbeatMillis())) {
            probeGateway();
        }
    }

    /** Passes the open connection and its further events to handler. Requires {@link #getAddress}. */
    void transferTo(ConnectionHandler handler) {
        Attempt transferred = Objects.requireNonNull(attempt);
        attempt = null;
        transferred.delegate = handler;
        handler.onOpen(Objects.requireNonNull(transferred.connection));
    }

    /** A later tick connects to the next candidate. */
    void close() {
        Attempt closed = attempt;
        attempt = null;
        scheduleConnect();
        if (closed != null && closed.connection != null) {
            closed.connection.close();
        }
    }

    private void scheduleConnect() {
        nextConnectNanos = context.clock.getNanos() + connectDelayNanos;
        if (attemptCountBeforeBackoff > 0) {
            attemptCountBeforeBackoff--;
        } else {
            connectDelayNanos = Math.min(2 * connectDelayNanos, MAX_CONNECT_DELAY_NANOS);
        }
    }

    private void connect() {
        boolean hasOtherZone = candidates.stream().anyMatch(this::mayBeInOtherZone);
        Address address;
        do {
            address = candidates.get(nextCandidateIndex);
            nextCandidateIndex = (nextCandidateIndex + 1) % candidates.size();
        } while (hasOtherZone && !mayBeInOtherZone(address));
        attempt = new Attempt(address);
        context.connector.connect(address, attempt);
    }

    private boolean mayBeInOtherZone(Address address) {
        return !prefersOtherZone || !context.isSameZone(address, currentAddress);
    }

    private final class Attempt implements ConnectionHandler {
        final Address address;
        final PeerLiveness liveness = new PeerLiveness(context.clock);

        @Nullable
        Connection connection;

        @Nullable
        ConnectionHandler delegate;

        Set<Integer> checkedPairIds = Set.of();

        Attempt(Address address) {
            this.address = address;
            liveness.recordRequest();
        }

        void sendRequest() {
            liveness.recordRequest();
            StandbyEncoder request =
                    context.message.beginMessage(new StandbyEncoder()).apiKey(apiKey);
            if (usedPairIds != null) {
                checkedPairIds = usedPairIds.get();
                ByteBuffer pairIds = ByteBuffer.allocate(Integer.BYTES * checkedPairIds.size())
                        .order(ByteOrder.LITTLE_ENDIAN);
                checkedPairIds.forEach(pairIds::putInt);
                request.putPairIds(pairIds.array(), 0, pairIds.capacity());
            }
            Objects.requireNonNull(connection).send(context.message.getBuffer(), context.message.getLength());
        }

        @Override
        public void onOpen(Connection opened) {
            connection = opened;
            if (attempt == this) {
                sendRequest();
            } else {
                opened.close();
            }
        }

        @Override
        public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
            if (delegate != null) {
                delegate.onFrame(source, buffer, offset, length);
            } else if (attempt == this && Messages.getTemplateId(buffer, offset) == GatewayInfoDecoder.TEMPLATE_ID) {
                liveness.recordResponse();
                context.recordZone(
                        address,
                        Messages.wrapMessage(new GatewayInfoDecoder(), buffer, offset)
                                .zone());
                if (!mayBeInOtherZone(address)
                        && candidates.stream().anyMatch(StandbyConnection.this::mayBeInOtherZone)) {
                    connectDelayNanos = MIN_CONNECT_DELAY_NANOS;
                    close();
                } else if (usedPairIds != null && !checkedPairIds.containsAll(usedPairIds.get())) {
                    close();
                }
            }
        }

        @Override
        public void onClose(Connection source) {
            if (delegate != null) {
                delegate.onClose(source);
            } else {
                onConnectFailed();
            }
        }

        @Override
        public void onConnectFailed() {
            if (attempt == this) {
                close();
            }
        }
    }
}
