package io.beacon.client;

import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.ReadinessCheckDecoder;
import io.beacon.protocol.codec.ReadinessCheckEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.PeerLiveness;
import io.beacon.runtime.RunClock;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** One ReadinessCheck on a new connection. The sessions of a context share it until it expires. */
final class GatewayProbe implements ConnectionHandler {
    private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** How long a response stays valid. */
    private static final long RESULT_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final ClientContext context;
    private final long startNanos;
    private final Set<Integer> requestedPairIds;
    private final Set<Integer> checkedPairIds = new TreeSet<>();
    private @Nullable Connection connection;
    private long readyNanos = RunClock.NEVER;
    private boolean expired;

    /** requestedPairIds is read when the connection opens. */
    GatewayProbe(ClientContext context, Set<Integer> requestedPairIds) {
        this.requestedPairIds = requestedPairIds;
        this.context = context;
        startNanos = context.clock.getNanos();
    }

    /** Returns whether the gateway has confirmed that it reaches every owner, and that the registry and pairIds can commit. */
    boolean isReadyFor(Set<Integer> pairIds) {
        return isReady() && checkedPairIds.containsAll(pairIds);
    }

    private boolean isReady() {
        return readyNanos != RunClock.NEVER;
    }

    /** Compares the response times, which include the connections' set-up. */
    boolean isSlowerThan(GatewayProbe other, long minResponseTimeNanos) {
        return getResponseTimeNanos()
                >= Math.max(minResponseTimeNanos, PeerLiveness.SLOW_FACTOR * other.getResponseTimeNanos());
    }

    /** Runs at each tick. Returns true once the probe has expired. */
    boolean checkExpiry(long nowNanos) {
        expired = nowNanos - startNanos >= LIFETIME_NANOS
                || (isReady() && nowNanos - readyNanos >= RESULT_LIFETIME_NANOS);
        if (expired && connection != null) {
            connection.close();
        }
        return expired;
    }

    @Override
    public void onOpen(Connection opened) {
        connection = opened;
        checkedPairIds.addAll(requestedPairIds);
        ReadinessCheckEncoder.PairsEncoder pairs =
                context.message.beginMessage(new ReadinessCheckEncoder()).pairsCount(checkedPairIds.size());
        checkedPairIds.forEach(pairId -> pairs.next().pairId(pairId));
        opened.send(context.message.getBuffer(), context.message.getLength());
        if (expired) {
            opened.close();
        }
    }

    @Override
    public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
        if (Messages.getTemplateId(buffer, offset) == ReadinessCheckDecoder.TEMPLATE_ID) {
            readyNanos = context.clock.getNanos();
        }
        source.close();
    }

    /** Returns the age of the probe while the gateway is not ready. */
    long getResponseTimeNanos() {
        return (isReady() ? readyNanos : context.clock.getNanos()) - startNanos;
    }
}
