package io.beacon.client;

import java.util.concurrent.TimeUnit;

/**
 * Moves a session off a draining gateway to that of its standby connection. The session first stops sending and receives its
 * outstanding results, so that no command is refused as NOT_SEQUENCED.
 */
final class GatewayDeparture {
    /** Spreads the logins of a gateway's sessions. */
    private static final long MAX_START_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** After this time the session moves although results are outstanding. The resume resolves them. */
    private static final long RESULT_TIMEOUT_MILLIS = 200;

    private static final long NOT_REQUESTED = Long.MAX_VALUE;

    private final ClientContext context;
    private final FailoverLink link;
    private final UnresolvedCommands unresolved;
    private long startNanos = NOT_REQUESTED;
    private boolean sendingStopped;

    GatewayDeparture(ClientContext context, FailoverLink link, UnresolvedCommands unresolved) {
        this.context = context;
        this.link = link;
        this.unresolved = unresolved;
    }

    void scheduleMove() {
        if (startNanos == NOT_REQUESTED) {
            startNanos =
                    context.clock.getNanos() + context.environment.getRandom().nextLong(MAX_START_DELAY_NANOS);
        }
    }

    void cancelMove() {
        startNanos = NOT_REQUESTED;
        sendingStopped = false;
    }

    boolean isSendingStopped() {
        return sendingStopped;
    }

    /** Runs at each tick while the session is logged in. */
    void onTick() {
        if (!sendingStopped
                && startNanos != NOT_REQUESTED
                && context.clock.getNanos() >= startNanos
                && link.hasStandby()) {
            sendingStopped = true;
            startNanos = context.clock.getNanos();
        }
        moveIfResolved();
    }

    /** Call it after each result. */
    void moveIfResolved() {
        if (sendingStopped
                && !link.isClosed()
                && (unresolved.getCount() == 0 || context.clock.hasElapsed(startNanos, RESULT_TIMEOUT_MILLIS))) {
            cancelMove();
            link.leaveServer(link.getAddress() + " is draining");
        }
    }
}
