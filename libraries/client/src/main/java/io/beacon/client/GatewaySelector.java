package io.beacon.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.beacon.runtime.PeerLiveness;
import io.beacon.runtime.RunClock;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves a logged-in session whose connection still works: away from a slow gateway, and back to its preferred gateway after
 * a failover, which balances the gateways again. It moves only to a gateway that a {@link GatewayProbe} has found ready.
 * See journal/gateway-failover.md.
 */
final class GatewaySelector {
    private static final long MIN_SLOW_RESPONSE_NANOS = MILLISECONDS.toNanos(20);

    /** The mean round trip needs a few heartbeats. */
    private static final int MIN_MEASUREMENT_MILLIS = 300;

    /** How long heartbeats must stay slow before the session compares gateways. */
    private static final int SLOW_CONFIRMATION_MILLIS = 500;

    /** Saturated gateways differ by less, and moving sessions among them only adds load. */
    private static final int MIN_SPEED_RATIO = 10;

    /** The successive probes of one candidate that must show that ratio. */
    private static final int REQUIRED_PROBE_COUNT = 3;

    private static final int MAX_CANDIDATE_COUNT = 2;
    private static final int SUSPICION_TIMEOUT_MILLIS = 6000;
    private static final int RETURN_TIMEOUT_MILLIS = 800;
    private static final long HEARTBEAT_INTERVAL_NANOS = MILLISECONDS.toNanos(500);
    private static final long COMPARISON_INTERVAL_NANOS = SECONDS.toNanos(2);
    private static final long MIN_RETURN_DELAY_NANOS = SECONDS.toNanos(10);
    private static final long MAX_RETURN_DELAY_NANOS = MINUTES.toNanos(5);

    private final ClientContext context;
    private final RunClock clock;
    private final FailoverLink link;
    private final UnresolvedCommands unresolved;
    private final boolean movesEnabled;
    private final Supplier<Set<Integer>> usedPairIds;
    private int preferredIndex;

    /** The distance in the address list from the current gateway to the next one to compare it with. */
    private int candidateOffset = 1;

    /** The request sequence after the last command that was sent before the previous tick. */
    private long previousEndSequence;

    private @Nullable GatewayProbe lastConfirmingProbe;
    private int confirmingProbeCount;
    private int rejectedCandidateCount;
    private long nextHeartbeatNanos;
    private long slowStartNanos = RunClock.NEVER;
    private long returnNanos;
    private long lastReturnNanos = RunClock.NEVER;
    private long returnDelayNanos = MIN_RETURN_DELAY_NANOS;
    private long lastReturnDelayNanos;

    /** movesEnabled is false with cancel-on-disconnect, because a new login then cancels the session's orders. */
    GatewaySelector(
            ClientContext context,
            FailoverLink link,
            UnresolvedCommands unresolved,
            boolean movesEnabled,
            Supplier<Set<Integer>> usedPairIds) {
        this.context = context;
        this.link = link;
        this.unresolved = unresolved;
        this.movesEnabled = movesEnabled;
        this.usedPairIds = usedPairIds;
        clock = context.clock;
    }

    void preferCurrentGateway() {
        preferredIndex = link.getAddressIndex();
    }

    void onLogin() {
        slowStartNanos = RunClock.NEVER;
        candidateOffset = 1;
        if (link.getAddressIndex() == preferredIndex) {
            returnDelayNanos = MIN_RETURN_DELAY_NANOS;
        }
        scheduleReturn();
    }

    /** Runs at each tick while the session is logged in. */
    void onTick() {
        if (!movesEnabled || !context.supportsProbes || link.getAddressCount() == 1) {
            return;
        }
        boolean resultsDelayed = unresolved.getFirstRequestSequence() < previousEndSequence;
        previousEndSequence = unresolved.getFirstRequestSequence() + unresolved.getCount();
        if (slowStartNanos != RunClock.NEVER) {
            checkSlowGateway();
        } else if (resultsDelayed && clock.getNanos() >= nextHeartbeatNanos) {
            // A gateway responds to a heartbeat itself, so a slow partition does not delay the response.
            slowStartNanos = clock.getNanos();
            confirmingProbeCount = 0;
            rejectedCandidateCount = 0;
            link.measureRoundTrip();
        } else if (link.getAddressIndex() != preferredIndex && clock.getNanos() >= returnNanos) {
            checkPreferredGateway();
        }
    }

    private void checkSlowGateway() {
        long slowNanos = Math.max(
                MIN_SLOW_RESPONSE_NANOS, PeerLiveness.SLOW_FACTOR * context.getMinRoundTripNanos(link.getAddress()));
        PeerLiveness roundTrips = link.getRoundTrips();
        long requiredNanos = clock.hasElapsed(slowStartNanos, MIN_MEASUREMENT_MILLIS) ? slowNanos : slowNanos / 4;
        if (roundTrips.getResponseTimeNanos() < requiredNanos) {
            endSuspicion(HEARTBEAT_INTERVAL_NANOS);
            return;
        }
        link.measureRoundTrip();
        // The link's heartbeat timeout applies to a silent gateway.
        boolean responding = roundTrips.getSilenceNanos() < clock.getNanos() - slowStartNanos;
        if (responding && clock.hasElapsed(slowStartNanos, SLOW_CONFIRMATION_MILLIS)) {
            compareWithCandidate();
        }
    }

    /** The session's own backlog also delays its heartbeats, so both gateways are measured on new connections. */
    private void compareWithCandidate() {
        int candidateIndex = (link.getAddressIndex() + candidateOffset) % link.getAddressCount();
        Set<Integer> pairIds = usedPairIds.get();
        GatewayProbe current = context.getProbe(link.getAddress(), pairIds);
        GatewayProbe candidate = context.getProbe(link.getAddress(candidateIndex), pairIds);
        if (link.getRoundTrips().getResponseTimeNanos() < MIN_SPEED_RATIO * candidate.getResponseTimeNanos()) {
            candidateOffset = candidateOffset % (link.getAddressCount() - 1) + 1;
            confirmingProbeCount = 0;
            rejectedCandidateCount++;
        } else if (candidate.isReadyFor(pairIds)
                && candidate != lastConfirmingProbe
                && current.isSlowerThan(candidate, 0)) {
            lastConfirmingProbe = candidate;
            confirmingProbeCount++;
        }
        if (confirmingProbeCount == REQUIRED_PROBE_COUNT) {
            if (link.getAddressIndex() == preferredIndex
                    && clock.getNanos() - lastReturnNanos <= 2 * MAX_RETURN_DELAY_NANOS) {
                // A gateway that its returning sessions overload gets them back ever more rarely.
                returnDelayNanos = Math.min(2 * lastReturnDelayNanos, MAX_RETURN_DELAY_NANOS);
            }
            link.moveTo(candidateIndex, link.getAddress() + " is slower than " + link.getAddress(candidateIndex));
        } else if (rejectedCandidateCount == MAX_CANDIDATE_COUNT
                || clock.hasElapsed(slowStartNanos, SUSPICION_TIMEOUT_MILLIS)) {
            endSuspicion(COMPARISON_INTERVAL_NANOS);
        }
    }

    /** Moves only between commands, so that none is refused as NOT_SEQUENCED. */
    private void checkPreferredGateway() {
        Set<Integer> pairIds = usedPairIds.get();
        GatewayProbe current = context.getProbe(link.getAddress(), pairIds);
        GatewayProbe preferred = context.getProbe(link.getAddress(preferredIndex), pairIds);
        if (preferred.isReadyFor(pairIds)
                && !preferred.isSlowerThan(current, MIN_SLOW_RESPONSE_NANOS)
                && unresolved.getCount() == 0) {
            lastReturnNanos = clock.getNanos();
            lastReturnDelayNanos = returnDelayNanos;
            link.moveTo(preferredIndex, "returning to " + link.getAddress(preferredIndex));
        } else if (clock.hasElapsed(returnNanos, RETURN_TIMEOUT_MILLIS)) {
            scheduleReturn();
        }
    }

    private void endSuspicion(long pauseNanos) {
        slowStartNanos = RunClock.NEVER;
        nextHeartbeatNanos = clock.getNanos() + pauseNanos;
    }

    private void scheduleReturn() {
        if (link.getAddressIndex() != preferredIndex) {
            returnNanos =
                    clock.getNanos() + context.environment.getRandom().nextLong(returnDelayNanos, 2 * returnDelayNanos);
        }
    }
}
