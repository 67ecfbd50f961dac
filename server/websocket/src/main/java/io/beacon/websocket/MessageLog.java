package io.beacon.websocket;

import java.util.ArrayDeque;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The recent messages of one channel of one pair, each encoded once. A subscriber holds only an index into it, so a slow
 * one costs no memory. A message covers the outcomes after the previous message's sequence, up to its own.
 */
final class MessageLog {
    @SuppressWarnings("ArrayRecordComponent") // Messages are never compared or changed.
    record Message(long sequence, byte[] bytes) {
        boolean isRestart() {
            return bytes.length == 0;
        }
    }

    /** Bounds the memory of all logs of a server, by removing the oldest message of any of them. */
    static final class Retention {
        private static final int MESSAGE_OVERHEAD_BYTES = 96;

        private final long maxBytes;
        /** The log of each retained message, oldest first. */
        private final ArrayDeque<MessageLog> logs = new ArrayDeque<>();

        private long retainedBytes;

        Retention(long maxBytes) {
            this.maxBytes = maxBytes;
        }

        private void addMessage(MessageLog log, Message message) {
            logs.addLast(log);
            retainedBytes += message.bytes.length + MESSAGE_OVERHEAD_BYTES;
            while (retainedBytes > maxBytes && logs.size() > 1) {
                retainedBytes -= logs.removeFirst().removeOldestMessage().bytes.length + MESSAGE_OVERHEAD_BYTES;
            }
        }
    }

    private static final int MAX_SLOTS_PER_MESSAGE = 8;

    private final Retention retention;
    private final Long2ObjectHashMap<Message> messagesByIndex = new Long2ObjectHashMap<>();
    private long firstIndex;
    private long nextIndex;
    private long startSequence;
    private long lastSequence;

    MessageLog(Retention retention) {
        this.retention = retention;
    }

    /** Sets the sequence that precedes the first message. */
    void startAfter(long sequence) {
        startSequence = sequence;
        lastSequence = sequence;
    }

    long getLastSequence() {
        return lastSequence;
    }

    int getSlotCount() {
        return messagesByIndex.capacity();
    }

    long getNextIndex() {
        return nextIndex;
    }

    /** Returns null if the message is no longer retained. index must be below getNextIndex(). */
    @Nullable
    Message findMessage(long index) {
        return messagesByIndex.get(index);
    }

    /** Returns the index of the first message after sequence, or -1 if the log lacks some that follow sequence. */
    long findIndexAfter(long sequence) {
        if (sequence < startSequence) {
            return -1;
        }
        long low = firstIndex;
        long high = nextIndex;
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (messagesByIndex.get(middle).sequence <= sequence) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    void appendMessage(long sequence, byte[] bytes) {
        Message message = new Message(sequence, bytes);
        messagesByIndex.put(nextIndex++, message);
        lastSequence = sequence;
        retention.addMessage(this, message);
    }

    /** Appends a marker at which a subscriber that does not have sequence yet starts again with a snapshot. */
    void appendRestart(long sequence) {
        appendMessage(sequence, new byte[0]);
    }

    private Message removeOldestMessage() {
        Message message = messagesByIndex.remove(firstIndex++);
        startSequence = message.sequence;
        // Otherwise each log would keep a table for the whole retention once it has been the busiest.
        if (messagesByIndex.capacity() > MAX_SLOTS_PER_MESSAGE * (messagesByIndex.size() + 1)) {
            messagesByIndex.compact();
        }
        return message;
    }
}
