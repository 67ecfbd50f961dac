package io.beacon.gateway;

import static io.beacon.gateway.SessionTransport.MAX_DELAY_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.routing.OwnerConfirmations;
import io.beacon.runtime.Environment;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the session registry's position at the time at which each connection was established. The registry refuses a login
 * whose session has logged in since then, so a delayed login cannot end its client's next one. A position that is too low
 * costs a retry, and one that is too high loses that protection.
 */
final class RegistryPositions {
    /** A tick that is later than this shows a pause. */
    private static final long MAX_TICK_DELAY_NANOS = MILLISECONDS.toNanos(150);

    /** The ticks of two minutes, which is the highest age of a valid FIX Logon. */
    private static final int MAX_SAMPLE_COUNT = 120_000 / SessionManager.TICK_MILLIS + 1;

    private static final long TICK_NANOS = MILLISECONDS.toNanos(SessionManager.TICK_MILLIS);

    /** How long another thread may need to read its backlog after a pause. A first FIX Logon loads many classes. */
    private static final long OTHER_THREAD_BACKLOG_NANOS = MILLISECONDS.toNanos(1000);

    private record Pause(long previousCursor, long endNanos) {}

    private record CursorSample(long cursor, long timeNanos) {}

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

    /** The cursor at each tick that changed it, the newest first. It is its own lock. */
    private final ArrayDeque<CursorSample> samples = new ArrayDeque<>();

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
        recordSample(router.getRegistryChannel().getCursor(), nowNanos);
    }

    /** Returns a cursor that this shard had ageNanos ago or earlier, or 0. Any thread may call it. */
    long findCursor(long ageNanos) {
        long timeNanos = environment.getMonotonicNanos() - ageNanos;
        synchronized (samples) {
            for (CursorSample sample : samples) {
                if (sample.timeNanos() <= timeNanos) {
                    return Math.max(0, sample.cursor());
                }
            }
            return 0;
        }
    }

    /** Call when a connection is accepted. The shard's cursor may lack the newest logins, so the registry's owner is asked. */
    Position requestPosition(long acceptDelayNanos) {
        Position position = new Position();
        long startNanos = environment.getMonotonicNanos();
        if (acceptDelayNanos > MAX_DELAY_NANOS) {
            position.setSequence(findCursor(acceptDelayNanos));
            return position;
        }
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
                    response != null && response.arrivalNanos() - startNanos + acceptDelayNanos <= MAX_DELAY_NANOS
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

    private void recordSample(long cursor, long nowNanos) {
        synchronized (samples) {
            if (!samples.isEmpty() && cursor < samples.getFirst().cursor()) {
                samples.clear(); // The registry has lost entries, and reuses their sequences.
            }
            if (samples.isEmpty() || cursor > samples.getFirst().cursor()) {
                samples.addFirst(new CursorSample(cursor, nowNanos));
            }
            if (samples.size() > MAX_SAMPLE_COUNT) {
                samples.removeLast();
            }
        }
    }

    private boolean isTickOverdue(long nowNanos) {
        return nowNanos - lastTickNanos > TICK_NANOS + MAX_TICK_DELAY_NANOS;
    }

    private boolean checkRecentPause(long nowNanos) {
        if (isTickOverdue(nowNanos)) {
            backlogEndNanos = nowNanos + MAX_TICK_DELAY_NANOS;
        }
        return nowNanos < backlogEndNanos;
    }
}
