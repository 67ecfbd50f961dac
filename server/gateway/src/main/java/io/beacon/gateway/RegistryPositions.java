package io.beacon.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.cluster.OwnerConfirmations;
import io.beacon.runtime.Environment;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the session registry's position at the time at which each connection was established. The registry refuses a login
 * whose session has logged in since then, so a delayed login cannot end its client's next one. A position that is too low
 * costs a retry, and one that is too high loses that protection.
 */
final class RegistryPositions {
    /** A client may have abandoned its connection after this delay, in the accept queue or on the link to the registry. */
    private static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(150);

    private static final long TICK_NANOS = MILLISECONDS.toNanos(SessionManager.TICK_MILLIS);

    /** How long another thread may need to read its backlog after a pause. A first FIX Logon loads many classes. */
    private static final long OTHER_THREAD_BACKLOG_NANOS = MILLISECONDS.toNanos(1000);

    private record Pause(long previousCursor, long endNanos) {}

    /** The last outcome of the registry that is taken to precede one connection. */
    static final class Position {
        private long sequence;
        private boolean known;
        private @Nullable LongConsumer listener;

        /** May call newListener at once. */
        void awaitSequence(LongConsumer newListener) {
            if (known) {
                newListener.accept(sequence);
            } else {
                listener = newListener;
            }
        }

        private void setSequence(long newSequence) {
            sequence = Math.max(0, newSequence);
            known = true;
            if (listener != null) {
                listener.accept(sequence);
                listener = null;
            }
        }
    }

    private final Environment environment;
    private final Router router;
    private volatile long lastTickNanos;
    private volatile @Nullable Pause lastPause;

    /** Until this time, an accepted connection may have been established during a pause of this thread. */
    private long backlogEndNanos;

    private volatile long cursorBeforePause;

    RegistryPositions(Environment environment, Router router) {
        this.environment = environment;
        this.router = router;
        lastTickNanos = environment.getMonotonicNanos();
        backlogEndNanos = lastTickNanos;
    }

    /** Runs every {@link SessionManager#TICK_MILLIS}. */
    void onTick() {
        long nowNanos = environment.getMonotonicNanos();
        if (isTickOverdue(nowNanos)) {
            lastPause = new Pause(cursorBeforePause, nowNanos);
        }
        if (!checkRecentPause(nowNanos)) {
            cursorBeforePause = router.getRegistryChannel().getCursor();
        }
        lastTickNanos = nowNanos;
    }

    /** Call when a connection is accepted. The shard's cursor may lack the newest logins, so the registry's owner is asked. */
    Position requestPosition() {
        Position position = new Position();
        long startNanos = environment.getMonotonicNanos();
        if (checkRecentPause(startNanos)) {
            position.setSequence(cursorBeforePause);
            return position;
        }
        long cursor = router.getRegistryChannel().getCursor();
        OwnerConfirmations registry = router.getRegistryConfirmations();
        long requestId = registry.requestConfirmation();
        registry.awaitResponse(() -> {
            OwnerConfirmations.Response response = registry.findResponse(requestId);
            position.setSequence(
                    response != null && response.arrivalNanos() - startNanos <= MAX_DELAY_NANOS
                            ? response.lastSequence()
                            : cursor);
        });
        return position;
    }

    /** Returns the registry's cursor before a current or recent pause of this thread, or 0. Any thread may call it. */
    long findCursorBeforePause() {
        long nowNanos = environment.getMonotonicNanos();
        if (isTickOverdue(nowNanos)) {
            return Math.max(0, cursorBeforePause);
        }
        Pause pause = lastPause;
        return pause != null && nowNanos - pause.endNanos() < OTHER_THREAD_BACKLOG_NANOS
                ? Math.max(0, pause.previousCursor())
                : 0;
    }

    private boolean isTickOverdue(long nowNanos) {
        return nowNanos - lastTickNanos > TICK_NANOS + MAX_DELAY_NANOS;
    }

    private boolean checkRecentPause(long nowNanos) {
        if (isTickOverdue(nowNanos)) {
            backlogEndNanos = nowNanos + MAX_DELAY_NANOS;
        }
        return nowNanos < backlogEndNanos;
    }
}
