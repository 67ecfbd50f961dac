package io.beacon.matching;

import java.nio.ByteBuffer;

/** Bounds the disorder of the timestamps of a pair's outcomes so far, so that a search by time knows where it may stop. */
public final class TimestampBounds {
    private long highestNanos;
    private long maxDecreaseNanos;
    private long highestBeforeDecreaseNanos;

    TimestampBounds() {}

    public long getHighestNanos() {
        return highestNanos;
    }

    /** Returns the most by which a timestamp was below that of any earlier outcome. */
    public long getMaxDecreaseNanos() {
        return maxDecreaseNanos;
    }

    /** Returns the highest timestamp that a lower one has followed, or 0. */
    long getHighestBeforeDecreaseNanos() {
        return highestBeforeDecreaseNanos;
    }

    void recordTimestamp(long timestampNanos) {
        if (timestampNanos >= highestNanos) {
            highestNanos = timestampNanos;
        } else {
            maxDecreaseNanos = Math.max(maxDecreaseNanos, highestNanos - timestampNanos);
            highestBeforeDecreaseNanos = highestNanos;
        }
    }

    void writeFields(ByteBuffer fields) {
        fields.putLong(highestNanos).putLong(maxDecreaseNanos).putLong(highestBeforeDecreaseNanos);
    }

    void readFields(ByteBuffer fields) {
        highestNanos = fields.getLong();
        maxDecreaseNanos = fields.getLong();
        highestBeforeDecreaseNanos = fields.getLong();
    }
}
