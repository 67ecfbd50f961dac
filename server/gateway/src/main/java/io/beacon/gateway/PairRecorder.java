package io.beacon.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;

/**
 * The {@link UsedPairs} of a shard that wait for the registry. Their orders wait as long as the registry commits, because that delay
 * says nothing about their own pairs. Their cancels also wait for the first CANCEL_TIMEOUT_NANOS of an outage.
 */
final class PairRecorder {
    private static final long EXPIRY_INTERVAL_NANOS = MILLISECONDS.toNanos(5);

    /** Exceeds a takeover of the registry. The session's results on all pairs wait behind such a cancel. */
    private static final long CANCEL_TIMEOUT_NANOS = MILLISECONDS.toNanos(3_000);

    private final ShardResources resources;
    private final PairChannel registryChannel;
    private final ArrayDeque<UsedPairs> sessionsToSubmit = new ArrayDeque<>();
    private final ArrayDeque<UsedPairs> sessionsToExpire = new ArrayDeque<>();

    /** The consecutive timer runs that found the registry unavailable. Unlike a duration, it excludes a pause of this process. */
    private long unavailableRunCount;

    PairRecorder(ShardResources resources, PairChannel registryChannel) {
        this.resources = resources;
        this.registryChannel = registryChannel;
    }

    void scheduleSubmission(UsedPairs usedPairs) {
        sessionsToSubmit.addLast(usedPairs);
    }

    /** Runs at the end of each round. Returns whether the registry's channel may have new entries. */
    boolean submitRequests() {
        boolean submitted = !sessionsToSubmit.isEmpty();
        while (!sessionsToSubmit.isEmpty()) {
            UsedPairs usedPairs = sessionsToSubmit.removeFirst();
            usedPairs.submitRequests();
            if (sessionsToExpire.isEmpty()) {
                unavailableRunCount = 0;
                scheduleExpiry();
            }
            if (!usedPairs.expiryScheduled) {
                usedPairs.expiryScheduled = true;
                sessionsToExpire.addLast(usedPairs);
            }
        }
        return submitted;
    }

    private void scheduleExpiry() {
        resources.environment().schedule(EXPIRY_INTERVAL_NANOS, this::expireCommands);
    }

    private void expireCommands() {
        boolean registryAvailable = registryChannel.hasOwner() && registryChannel.canCommit();
        unavailableRunCount = registryAvailable ? 0 : unavailableRunCount + 1;
        boolean includesCancels = unavailableRunCount * EXPIRY_INTERVAL_NANOS >= CANCEL_TIMEOUT_NANOS;
        long latestArrivalNanos = resources.clock().getNanos()
                - MILLISECONDS.toNanos(resources.settings().maxQueueDelayMillis());
        for (int remainingCount = sessionsToExpire.size(); remainingCount > 0; remainingCount--) {
            UsedPairs usedPairs = sessionsToExpire.removeFirst();
            usedPairs.expiryScheduled = usedPairs.isWaitingForRegistry();
            if (usedPairs.expiryScheduled) {
                sessionsToExpire.addLast(usedPairs);
                if (!registryAvailable) {
                    usedPairs.expireCommands(latestArrivalNanos, includesCancels);
                }
            }
        }
        if (!sessionsToExpire.isEmpty()) {
            scheduleExpiry();
        }
    }
}
