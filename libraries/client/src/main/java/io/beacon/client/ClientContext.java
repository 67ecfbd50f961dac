package io.beacon.client;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.CancelAllAfterEncoder;
import io.beacon.protocol.codec.CancelOrderEncoder;
import io.beacon.protocol.codec.ExecutionReportDecoder;
import io.beacon.protocol.codec.FundsCommandEncoder;
import io.beacon.protocol.codec.HeartbeatEncoder;
import io.beacon.protocol.codec.ListOrdersEncoder;
import io.beacon.protocol.codec.MassCancelEncoder;
import io.beacon.protocol.codec.NewOrderEncoder;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.QuoteMarketOrderEncoder;
import io.beacon.protocol.codec.RefusalDecoder;
import io.beacon.protocol.codec.ReplaceOrderEncoder;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import io.beacon.runtime.AdaptiveTimeout;
import io.beacon.runtime.Address;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import io.beacon.runtime.RunClock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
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
    final RunClock clock;
    /** The timeout of every {@link GatewayMonitor}. */
    final AdaptiveTimeout silenceTimeout;

    /** False with a connector to another protocol, which has no ReadinessCheck. */
    final boolean supportsProbes;

    final MessageBuffer message = new MessageBuffer();
    private final NewOrderEncoder newOrder = new NewOrderEncoder();
    private final CancelOrderEncoder cancelOrder = new CancelOrderEncoder();
    private final ReplaceOrderEncoder replaceOrder = new ReplaceOrderEncoder();
    final MassCancelEncoder massCancel = new MassCancelEncoder();
    final CancelAllAfterEncoder cancelAllAfter = new CancelAllAfterEncoder();
    private final ListOrdersEncoder listOrders = new ListOrdersEncoder();
    private final QuoteMarketOrderEncoder quoteMarketOrder = new QuoteMarketOrderEncoder();
    final FundsCommandEncoder fundsCommand = new FundsCommandEncoder();
    final HeartbeatEncoder heartbeat = new HeartbeatEncoder();
    final ExecutionReportDecoder executionReport = new ExecutionReportDecoder();
    final RefusalDecoder refusal = new RefusalDecoder();

    /** The latest failure of a TLS handshake. Any thread may read it. */
    volatile @Nullable String lastHandshakeFailure;

    /** The servers that have sent a frame on any link. */
    final Set<Address> answeredAddresses = new HashSet<>();

    long lastWaitNumber;

    private final List<FailoverLink> links = new ArrayList<>();
    private final Map<Address, GatewayProbe> probesByAddress = new LinkedHashMap<>();
    /** The pairs of the sessions that have recently asked for a probe. The next probe names them. */
    private final Set<Integer> probedPairIds = new TreeSet<>();

    private final Map<Address, Long> minRoundTripNanosByAddress = new HashMap<>();
    private final Map<Address, GatewayMonitor> monitorsByAddress = new LinkedHashMap<>();
    private final Map<Address, String> zonesByAddress = new HashMap<>();
    private final Runnable sliceTask = this::runSlice;
    private int nextLinkIndex;
    private boolean hasClosedLink;
    private boolean timerScheduled;
    private long sliceScheduledNanos;

    public ClientContext(Environment environment, ClientSettings settings) {
        this(
                environment,
                settings,
                (address, handler) -> environment.connect(address, ConnectionKind.SERVER, handler),
                true);
    }

    public ClientContext(Environment environment, ClientSettings settings, Connector connector) {
        this(environment, settings, connector, false);
    }

    NewOrderEncoder encodeNewOrder(
            long requestSequence,
            int pairId,
            Side side,
            OrderType orderType,
            SelfTradePrevention selfTradePrevention,
            long clientOrderId,
            long price,
            long quantity) {
        return message.beginMessage(newOrder)
                .requestSequence(requestSequence)
                .pairId(pairId)
                .side(side)
                .orderType(orderType)
                .selfTradePrevention(selfTradePrevention)
                .clientOrderId(clientOrderId)
                .price(price)
                .quantity(quantity);
    }

    CancelOrderEncoder encodeCancel(long requestSequence, int pairId, long clientOrderId) {
        return message.beginMessage(cancelOrder)
                .requestSequence(requestSequence)
                .pairId(pairId)
                .clientOrderId(clientOrderId);
    }

    ReplaceOrderEncoder encodeReplace(
            long requestSequence, int pairId, long clientOrderId, long newClientOrderId, long price, long quantity) {
        return message.beginMessage(replaceOrder)
                .requestSequence(requestSequence)
                .pairId(pairId)
                .clientOrderId(clientOrderId)
                .newClientOrderId(newClientOrderId)
                .price(price)
                .quantity(quantity);
    }

    ListOrdersEncoder encodeListOrders(long requestSequence, int pairId, long clientOrderId) {
        return message.beginMessage(listOrders)
                .requestSequence(requestSequence)
                .pairId(pairId)
                .clientOrderId(clientOrderId);
    }

    QuoteMarketOrderEncoder encodeQuoteMarketOrder(
            long requestSequence,
            int pairId,
            SelfTradePrevention selfTradePrevention,
            long clientOrderId,
            long quantity,
            long quoteAmount) {
        return message.beginMessage(quoteMarketOrder)
                .requestSequence(requestSequence)
                .pairId(pairId)
                .selfTradePrevention(selfTradePrevention)
                .clientOrderId(clientOrderId)
                .quantity(quantity)
                .quoteAmount(quoteAmount);
    }

    private ClientContext(
            Environment environment, ClientSettings settings, Connector connector, boolean supportsProbes) {
        this.supportsProbes = supportsProbes;
        this.connector = connector;
        this.environment = environment;
        this.settings = settings;
        clock = new RunClock(environment, 2 * TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS));
        long heartbeatTimeoutNanos = TimeUnit.MILLISECONDS.toNanos(settings.heartbeatTimeoutMillis());
        silenceTimeout = new AdaptiveTimeout(clock, 3, heartbeatTimeoutNanos / 10, heartbeatTimeoutNanos);
        // The gateways' usual delays are not known yet.
        silenceTimeout.recordDelay(heartbeatTimeoutNanos / 8);
    }

    /** Returns the monitor of link's gateway, or starts one. */
    GatewayMonitor getMonitor(FailoverLink link, String apiKey) {
        return monitorsByAddress.computeIfAbsent(link.getAddress(), key -> new GatewayMonitor(this, link, apiKey));
    }

    void removeMonitor(Address address) {
        monitorsByAddress.remove(address);
    }

    void recordZone(Address address, String zone) {
        zonesByAddress.put(address, zone);
    }

    /** Returns false if either gateway has no zone, or has not reported it. */
    boolean isSameZone(Address first, Address second) {
        String zone = zonesByAddress.getOrDefault(first, "");
        return !zone.isEmpty() && zone.equals(zonesByAddress.get(second));
    }

    /** Returns the recent probe of a gateway, or starts one. */
    GatewayProbe getProbe(Address address, Set<Integer> pairIds) {
        probedPairIds.addAll(pairIds);
        return probesByAddress.computeIfAbsent(address, key -> {
            GatewayProbe probe = new GatewayProbe(this, probedPairIds);
            connector.connect(key, probe);
            return probe;
        });
    }

    void recordRoundTrip(Address address, long roundTripNanos) {
        minRoundTripNanosByAddress.merge(address, roundTripNanos, Math::min);
    }

    /** Returns an estimate of the network's part of a server's response time. */
    long getMinRoundTripNanos(Address address) {
        return minRoundTripNanosByAddress.getOrDefault(address, 0L);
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
        long nowNanos = clock.getNanos();
        if (!probesByAddress.isEmpty()) {
            probesByAddress.values().removeIf(probe -> probe.checkExpiry(nowNanos));
        } else {
            probedPairIds.clear();
        }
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
            monitorsByAddress.values().forEach(monitor -> monitor.getStandby().onTick());
        }
        timerScheduled = false;
        if (!links.isEmpty() || !probesByAddress.isEmpty()) {
            scheduleSlice();
        }
    }
}
