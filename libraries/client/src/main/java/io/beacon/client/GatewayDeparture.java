package io.beacon.client;

import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves a session off a gateway that is draining, or that has delivered no result for the progress timeout. The session keeps its
 * working login until a gateway has confirmed that a resume would not wait, and then logs in on that same connection, because one
 * address may stand for several gateways. It first stops sending and receives its outstanding results, so that no command is refused as
 * NOT_SEQUENCED.
 */
final class GatewayDeparture {
    /** Spreads the logins of a draining gateway's sessions. */
    private static final long MAX_START_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** After this time the session moves although results are outstanding. The resume resolves them. */
    private static final long RESULT_TIMEOUT_MILLIS = 200;

    private static final long NOT_REQUESTED = Long.MAX_VALUE;

    private final ClientContext context;
    private final FailoverLink link;
    private final UnresolvedCommands unresolved;
    private final String apiKey;
    private final Supplier<Set<Integer>> usedPairIds;
    private @Nullable StandbyConnection destination;
    private long drainStartNanos = NOT_REQUESTED;
    private boolean sendingStopped;
    private long sendingStopNanos;

    GatewayDeparture(
            ClientContext context,
            FailoverLink link,
            UnresolvedCommands unresolved,
            String apiKey,
            Supplier<Set<Integer>> usedPairIds) {
        this.context = context;
        this.link = link;
        this.unresolved = unresolved;
        this.apiKey = apiKey;
        this.usedPairIds = usedPairIds;
    }

    void scheduleMove() {
        if (drainStartNanos == NOT_REQUESTED) {
            drainStartNanos =
                    context.clock.getNanos() + context.environment.getRandom().nextLong(MAX_START_DELAY_NANOS);
        }
    }

    /** Call it when the session's connection ends. */
    void cancelMove() {
        drainStartNanos = NOT_REQUESTED;
        closeDestination();
    }

    boolean isSendingStopped() {
        return sendingStopped;
    }

    /** Runs at each tick while the session is logged in, unless a move would cancel its orders. */
    void onTick() {
        if (!isDraining() && !(link.isStalled() && context.supportsProbes)) {
            closeDestination();
            return;
        }
        if (destination == null) {
            destination = StandbyConnection.createForDeparture(context, link, apiKey, usedPairIds);
        }
        destination.onTick();
        if (!sendingStopped) {
            sendingStopNanos = context.clock.getNanos();
        }
        sendingStopped = destination.getAddress() != null;
        moveIfResolved();
    }

    /** Call it after each result. */
    void moveIfResolved() {
        StandbyConnection standby = destination;
        if (sendingStopped
                && standby != null
                && standby.getAddress() != null
                && (isDraining() || link.isStalled())
                && (unresolved.getCount() == 0 || context.clock.hasElapsed(sendingStopNanos, RESULT_TIMEOUT_MILLIS))) {
            String cause = link.getAddress()
                    + (isDraining() ? " is draining" : " delivers no result, while a gateway is ready");
            destination = null;
            cancelMove();
            link.moveTo(standby, cause);
        }
    }

    private boolean isDraining() {
        return drainStartNanos != NOT_REQUESTED && context.clock.getNanos() >= drainStartNanos;
    }

    private void closeDestination() {
        sendingStopped = false;
        if (destination != null) {
            destination.close();
            destination = null;
        }
    }
}
