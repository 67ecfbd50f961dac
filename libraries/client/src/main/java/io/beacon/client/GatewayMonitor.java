package io.beacon.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.runtime.Address;
import io.beacon.runtime.PeerLiveness;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Detects the failure of one gateway for all sessions of a context that are logged in there. The gateway has failed if it sends
 * nothing on any connection after a heartbeat, while the gateway of the {@link StandbyConnection} responds. That comparison excludes
 * the client's own process and network as the cause, so the timeout can be a tenth of the link's. See journal/gateway-failover.md.
 */
final class GatewayMonitor {
    private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

    /** A constant, so that no failover waits while the JVM links its lambdas. */
    private static final Comparator<FailoverLink> MOVE_ORDER = Comparator.comparingLong(FailoverLink::getWaitNumber);

    private final ClientContext context;
    private final Address address;
    private final StandbyConnection standby;
    private final Map<FailoverLink, Boolean> movesEnabledByLink = new LinkedHashMap<>();
    private final Runnable checkTask = this::checkSilence;
    /** The registry refuses a login on a connection that is older than the session's previous login. */
    private @Nullable FailoverLink linkOlderThanStandby;

    private @Nullable FailoverLink lastSender;
    private boolean timerScheduled;
    private boolean frameReceived;
    private int standbyProbeCount;
    /** Counts timer events, so that a pause of the client adds at most one. */
    private int silentCheckCount;

    GatewayMonitor(ClientContext context, FailoverLink firstLink, String apiKey) {
        this.context = context;
        address = firstLink.getAddress();
        linkOlderThanStandby = firstLink;
        standby = StandbyConnection.createForFailover(context, firstLink, apiKey);
    }

    /** Without movesEnabled, only the link's own timeouts end its connection. */
    void addLink(FailoverLink link, boolean movesEnabled) {
        movesEnabledByLink.put(link, movesEnabled);
    }

    /** Call {@link #closeIfUnused} afterwards. */
    void removeLink(FailoverLink link) {
        movesEnabledByLink.remove(link);
        if (link == lastSender) {
            lastSender = null;
            frameReceived = true; // Its heartbeat gets no response.
        }
        if (link == linkOlderThanStandby) {
            linkOlderThanStandby = null;
        }
    }

    void closeIfUnused() {
        if (movesEnabledByLink.isEmpty()) {
            standby.close();
            context.removeMonitor(address);
        }
    }

    StandbyConnection getStandby() {
        return standby;
    }

    /** Returns whether link can log in on the standby connection, which no other link then needs. */
    boolean canTransferStandby(FailoverLink link) {
        return link == linkOlderThanStandby && movesEnabledByLink.size() == 1;
    }

    void recordSend(FailoverLink link) {
        if (link.isWaitingForFrame()) {
            lastSender = link;
            scheduleCheck();
        }
    }

    void recordFrame() {
        frameReceived = true;
    }

    /**
     * Call it when the gateway has closed a connection without Disconnect. If it was silent already, its process has probably ended.
     * The kernel then closes the other connections one by one, which takes 100 ms for thousands, so no link waits for that.
     */
    void onUnannouncedClose() {
        if (silentCheckCount > 0 && !frameReceived) {
            endSilence(0);
            moveLinks(address + " has closed a connection, and sends nothing on the others");
        }
    }

    private void scheduleCheck() {
        if (!timerScheduled) {
            timerScheduled = true;
            context.environment.schedule(CHECK_INTERVAL_NANOS, checkTask);
        }
    }

    private void checkSilence() {
        timerScheduled = false;
        FailoverLink link = lastSender;
        long heartbeatAgeNanos = silentCheckCount * CHECK_INTERVAL_NANOS;
        boolean waiting = link != null && link.isWaitingForFrame();
        if (link != null && waiting) {
            link.pollPartialFrame();
            scheduleCheck();
        }
        if (link == null || !waiting || frameReceived) {
            endSilence(heartbeatAgeNanos);
            return;
        }
        silentCheckCount++;
        link.measureRoundTrip();
        long timeoutNanos = Math.max(
                context.silenceTimeout.getNanos(), PeerLiveness.SLOW_FACTOR * context.getMinRoundTripNanos(address));
        if (2 * heartbeatAgeNanos < timeoutNanos || !standby.isResponding()) {
            return;
        }
        // After an outage of the client's network, the first probe's late response may precede the heartbeat's.
        if (standbyProbeCount < 2 || heartbeatAgeNanos < timeoutNanos) {
            standbyProbeCount++;
            standby.probeGateway();
            return;
        }
        endSilence(timeoutNanos / 2);
        moveLinks("no frame from " + address + ", while another gateway responds");
    }

    /** Thousands of connects take 100 ms, so the links that have waited longest for a result start first. */
    private void moveLinks(String cause) {
        List<FailoverLink> links = new ArrayList<>(movesEnabledByLink.keySet());
        links.sort(MOVE_ORDER);
        for (FailoverLink link : links) {
            if (movesEnabledByLink.getOrDefault(link, false)) {
                link.failOverToStandby(cause);
            }
        }
    }

    /** A delay raises the timeout, as does a failover, so that sessions do not alternate between saturated gateways. */
    private void endSilence(long delayNanos) {
        context.silenceTimeout.recordDelay(delayNanos);
        frameReceived = false;
        standbyProbeCount = 0;
        silentCheckCount = 0;
    }
}
