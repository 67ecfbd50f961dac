package io.beacon.partition.lifecycle;

import io.beacon.journal.ClockOffset;
import io.beacon.partition.sequencer.EntryClock;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.EpochEntryDecoder;
import io.beacon.runtime.Environment;
import org.agrona.DirectBuffer;

/** The last timestamp that a {@link FollowedPair} has received and its arrival time, from which the next epoch's clock starts. */
final class PredecessorClock {
    private final Environment environment;
    private final EpochEntryDecoder receivedEntry = new EpochEntryDecoder();
    private long lastTimestampNanos;
    private long lastReceiptNanos;

    PredecessorClock(Environment environment) {
        this.environment = environment;
    }

    /** Records the timestamp of the last entry other than EPOCH_START, whose writer has no EntryClock. */
    void recordEntries(DirectBuffer buffer, int offset, int entryCount) {
        for (int index = entryCount - 1; index >= 0; index--) {
            receivedEntry.wrap(buffer, offset + index * Records.ENTRY_LENGTH);
            if (receivedEntry.entryType() != EntryType.EPOCH_START) {
                recordTimestamp(receivedEntry.timestampNanos());
                return;
            }
        }
    }

    void recordTimestamp(long timestampNanos) {
        lastTimestampNanos = timestampNanos;
        lastReceiptNanos = environment.getMonotonicNanos();
    }

    long getNanosSinceReceipt() {
        return environment.getMonotonicNanos() - lastReceiptNanos;
    }

    EntryClock createHandoffClock(long earliestSealNanos) {
        return EntryClock.createAfterHandoff(
                environment, new EntryClock.LastEntry(lastTimestampNanos, earliestSealNanos, lastReceiptNanos));
    }

    EntryClock createTakeoverClock(ClockOffset adoptedClockOffset) {
        return EntryClock.createAfterTakeover(environment, lastTimestampNanos, lastReceiptNanos, adoptedClockOffset);
    }
}
