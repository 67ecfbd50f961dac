package io.beacon.feed;

import org.jspecify.annotations.Nullable;

/**
 * What a {@link ReplayCheck} found.
 *
 * @param outcomeCount outcomes that were compared and equal
 * @param failure the first difference, or why the check could not finish; null if it passed
 */
public record ReplayResult(
        long entryCount,
        long outcomeCount,
        long tradeCount,
        long epochCount,
        long restingOrderCount,
        long stateHash,
        long elapsedNanos,
        @Nullable String failure) {}
