package io.beacon.client;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.CancelOrderEncoder;
import io.beacon.protocol.codec.ExecutionReportDecoder;
import io.beacon.protocol.codec.HeartbeatEncoder;
import io.beacon.protocol.codec.ListOrdersEncoder;
import io.beacon.protocol.codec.MassCancelEncoder;
import io.beacon.protocol.codec.NewOrderEncoder;
import io.beacon.protocol.codec.RefusalDecoder;
import io.beacon.protocol.codec.ReplaceOrderEncoder;
import io.beacon.runtime.Address;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The codecs and the timer that all sessions and subscribers of one environment share, so that one thread can run
 * thousands of them. Used only on the environment's thread.
 */
public final class ClientContext {
    /** Opens a connection whose frames are those of the binary protocol, as Environment.connect does. */
    public interface Connector {
        void connect(Address address, ConnectionHandler handler);
    }

    static final int TICK_MILLIS = 100;

    /** A tick is spread over several timer events, so that heartbeats do not leave in one burst. */
    private static final int MAX_SLICE_COUNT = 20;

    private static final int MIN_LINKS_PER_SLICE = 16;

    final Environment environment;
    final ClientSettings settings;
    final Connector connector;
    final MessageBuffer message = new MessageBuffer();
    final NewOrderEncoder newOrder = new NewOrderEncoder();
    final CancelOrderEncoder cancelOrder = new CancelOrderEncoder();
    final ReplaceOrderEncoder replaceOrder = new ReplaceOrderEncoder();
    final MassCancelEncoder massCancel = new MassCancelEncoder();
    final ListOrdersEncoder listOrders = new ListOrdersEncoder();
    final HeartbeatEncoder heartbeat = new HeartbeatEncoder();
    final ExecutionReportDecoder executionReport = new ExecutionReportDecoder();
    final RefusalDecoder refusal = new RefusalDecoder();

    /** The latest failure of a TLS handshake. Any thread may read it. */
    volatile @Nullable String lastHandshakeFailure;

    private final List<FailoverLink> links = new ArrayList<>();
    private final Runnable sliceTask = this::runSlice;
    private int nextLinkIndex;
    private boolean hasClosedLink;
    private boolean timerScheduled;
    private long sliceScheduledNanos;

    public ClientContext(Environment environment, ClientSettings settings) {
        this(environment, settings, (address, handler) -> environment.connect(address, ConnectionKind.CLIENT, handler));
    }

    public ClientContext(Environment environment, ClientSettings settings, Connector connector) {
        this.connector = connector;
        this.environment = environment;
        this.settings = settings;
    }

    void addLink(FailoverLink link) {
        links.add(link);
        if (!timerScheduled) {
            scheduleSlice();
        }
    }

    private int getSliceCount() {
        return Math.max(1, Math.min(MAX_SLICE_COUNT, links.size() / MIN_LINKS_PER_SLICE));
    }

    private void scheduleSlice() {
        timerScheduled = true;
        sliceScheduledNanos = environment.getMonotonicNanos();
        environment.schedule(TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS) / getSliceCount(), sliceTask);
    }

    /**
     * A late timer runs the missed slices too, but at most one tick. Otherwise long rounds, as during thousands of TLS
     * handshakes, would delay heartbeats until the server closes the sessions.
     */
    private void runSlice() {
        int sliceCount = getSliceCount();
        long elapsedNanos = environment.getMonotonicNanos() - sliceScheduledNanos;
        long elapsedSliceCount = Math.max(1, elapsedNanos * sliceCount / TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS));
        int sliceLength = (links.size() + sliceCount - 1) / sliceCount;
        int endIndex = (int) Math.min(links.size(), nextLinkIndex + elapsedSliceCount * sliceLength);
        while (nextLinkIndex < endIndex) {
            FailoverLink link = links.get(nextLinkIndex++);
            link.onTick();
            hasClosedLink |= link.isClosed();
        }
        if (nextLinkIndex == links.size()) {
            if (hasClosedLink) {
                hasClosedLink = false;
                links.removeIf(FailoverLink::isClosed);
            }
            nextLinkIndex = 0;
        }
        timerScheduled = false;
        if (!links.isEmpty()) {
            scheduleSlice();
        }
    }
}
