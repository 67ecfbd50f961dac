package io.beacon.fix;

import io.beacon.fixprotocol.InboundMessage;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import quickfix.MessageUtils;
import quickfix.field.MsgType;

/** Bounds the messages that QuickFIX/J queues after a sequence gap. Its queue has no bound, and no accessor. */
final class EarlyMessages {
    private static final int MAX_APPLICATION_BYTES = 1 << 20;
    private static final int MAX_BYTES = 2 * MAX_APPLICATION_BYTES;

    /** The queue is processed without flow control, and each of these has a response per pair or order. */
    private static final Set<String> MASS_REQUEST_TYPES =
            Set.of(MsgType.ORDER_MASS_CANCEL_REQUEST, MsgType.ORDER_MASS_STATUS_REQUEST, MsgType.SECURITY_LIST_REQUEST);

    private static final int MASS_REQUEST_BYTES = MAX_APPLICATION_BYTES / 4;

    private final TreeMap<Integer, Integer> bytesByNumber = new TreeMap<>();
    private long heapBytes;

    /**
     * Returns false for a message that must be dropped. The open-ended ResendRequest that the gap's first message caused
     * covers it.
     */
    boolean admitMessage(InboundMessage message, int expectedNumber, boolean memoryLimited) {
        if (message.getSequenceNumber() <= expectedNumber) {
            return true;
        }
        if (!bytesByNumber.isEmpty()
                && (memoryLimited || heapBytes >= MAX_APPLICATION_BYTES)
                && !MessageUtils.isAdminMessage(message.getType())) {
            return false;
        }
        int messageBytes =
                message.getHeapBytes() + (MASS_REQUEST_TYPES.contains(message.getType()) ? MASS_REQUEST_BYTES : 0);
        Integer replacedBytes = bytesByNumber.put(message.getSequenceNumber(), messageBytes);
        heapBytes += messageBytes - (replacedBytes == null ? 0 : replacedBytes);
        return true;
    }

    /** Releases the messages below expectedNumber, which QuickFIX/J has processed. */
    void releaseMessages(int expectedNumber) {
        while (!bytesByNumber.isEmpty() && bytesByNumber.firstKey() < expectedNumber) {
            Map.Entry<Integer, Integer> processed = bytesByNumber.pollFirstEntry();
            heapBytes -= processed.getValue();
        }
    }

    /** The messages that a SequenceReset skips stay in QuickFIX/J's queue, and charged, until the connection ends. */
    void skipMessages(int newNumber) {
        bytesByNumber.headMap(newNumber).clear();
    }

    boolean isOverflowing() {
        return heapBytes > MAX_BYTES;
    }

    long getHeapBytes() {
        return heapBytes;
    }
}
