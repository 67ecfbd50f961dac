package io.beacon.coordinator.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.beacon.coordinator.health.HealthMatrix.Finding;
import java.util.function.BooleanSupplier;

/** Turns the findings about one member into a state that lasts. It has no clock. */
public final class MemberHealth {
    /** A slow machine is usually slow again soon. The time doubles if this one is. */
    private static final long RECOVERY_NANOS = SECONDS.toNanos(2);

    public enum State {
        HEALTHY,
        /** It receives no work. Its present work stays, because no majority has observed a delay. */
        SLOW,
        /** It is slow, and a majority has observed the delay, so it loses its work. */
        DELAYING,
        /** It was slow a short time ago, and receives no work yet. */
        RECOVERING
    }

    private final Backoff recoveries = new Backoff(RECOVERY_NANOS);
    private State state = State.HEALTHY;
    private Finding finding = Finding.NONE;
    private long startNanos;
    private long lastSlowNanos;

    /** delayObserved is called only while the result can change the state. */
    public void applyFinding(Finding newFinding, BooleanSupplier delayObserved, long nowNanos) {
        // One coordinator measures a link, and the delay may be on its own side.
        boolean slow = newFinding != Finding.NONE
                && (newFinding != Finding.SLOW_LINK || isSlow() || delayObserved.getAsBoolean());
        finding = slow ? newFinding : Finding.NONE;
        if (slow) {
            if (state == State.HEALTHY) {
                startNanos = nowNanos;
                recoveries.recordEvent(nowNanos);
            }
            state = state == State.DELAYING || delayObserved.getAsBoolean() ? State.DELAYING : State.SLOW;
            lastSlowNanos = nowNanos;
        } else if (state != State.HEALTHY) {
            boolean recovered = nowNanos - lastSlowNanos >= RECOVERY_NANOS * recoveries.getFactor();
            state = recovered ? State.HEALTHY : State.RECOVERING;
            recoveries.restartPeriod(nowNanos);
        }
    }

    public State getState() {
        return state;
    }

    public Finding getFinding() {
        return finding;
    }

    public boolean isSlow() {
        return state == State.SLOW || state == State.DELAYING;
    }

    /** Returns whether a handoff from the member would take long, so that only a takeover relieves its sessions in time. */
    public boolean isStarved() {
        return finding == Finding.STARVED || finding == Finding.SLOW_LINK;
    }

    /** Returns when it last ceased to be HEALTHY. */
    public long getStartNanos() {
        return startNanos;
    }
}
