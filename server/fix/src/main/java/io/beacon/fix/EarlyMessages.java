package io.beacon.fix;

import io.beacon.fixprotocol.InboundMessage;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quickfix.MessageUtils;

/**
 * The messages that follow a sequence gap, and the state of the gap's ResendRequest. QuickFIX/J never sees a gap: its own
 * queue has no bound and no flow control, and survives a reset.
 */
final class EarlyMessages {
    /** message is null if it was answered on arrival, and only its number remains to be counted. */
    record Entry(@Nullable InboundMessage message, int heapBytes) {}

    private static final int MAX_APPLICATION_BYTES = 1 << 20;
    private static final int MAX_BYTES = 2 * MAX_APPLICATION_BYTES;

    private final TreeMap<Integer, Entry> entriesByNumber = new TreeMap<>();
    private long heapBytes;

    /** Includes dropped messages. */
    private int highestNumber;

    /** The last number of the gap that caused the last ResendRequest. */
    private int lastRequestedNumber;

    private int stalledNumber;
    private long stalledMillis;

    /** Drops an application message that does not fit. The gap then lasts until it has been resent. */
    void addMessage(InboundMessage message, boolean answered, boolean memoryLimited) {
        highestNumber = Math.max(highestNumber, message.getSequenceNumber());
        if (entriesByNumber.isEmpty()
                || (!memoryLimited && heapBytes < MAX_APPLICATION_BYTES)
                || MessageUtils.isAdminMessage(message.getType())) {
            Entry replaced = entriesByNumber.put(
                    message.getSequenceNumber(), new Entry(answered ? null : message, message.getHeapBytes()));
            heapBytes += message.getHeapBytes() - (replaced == null ? 0 : replaced.heapBytes());
        }
    }

    /** Discards the entries below expectedNumber, which were resent or skipped, and removes the one with that number. */
    @Nullable
    Entry pollEntry(int expectedNumber) {
        while (!entriesByNumber.isEmpty() && entriesByNumber.firstKey() <= expectedNumber) {
            var first = entriesByNumber.pollFirstEntry();
            heapBytes -= first.getValue().heapBytes();
            if (first.getKey() == expectedNumber) {
                return first.getValue();
            }
        }
        return null;
    }

    boolean hasGap(int expectedNumber) {
        return expectedNumber <= highestNumber;
    }

    boolean isResendRequested(int expectedNumber) {
        return expectedNumber <= lastRequestedNumber;
    }

    void recordResendRequest() {
        lastRequestedNumber = highestNumber - 1;
        stalledMillis = 0;
    }

    /** Returns for how long a gap has started at expectedNumber since the last ResendRequest. */
    long advanceStalledTime(int expectedNumber, int elapsedMillis) {
        stalledMillis = hasGap(expectedNumber) && expectedNumber == stalledNumber ? stalledMillis + elapsedMillis : 0;
        stalledNumber = expectedNumber;
        return stalledMillis;
    }

    boolean isOverflowing() {
        return heapBytes > MAX_BYTES;
    }

    long getHeapBytes() {
        return heapBytes;
    }
}
