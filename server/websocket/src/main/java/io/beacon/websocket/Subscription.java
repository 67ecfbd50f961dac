package io.beacon.websocket;

import io.beacon.websocketprotocol.ErrorCode;
import io.beacon.websocketprotocol.Field;
import io.beacon.websocketprotocol.JsonOutput;
import io.beacon.websocketprotocol.MessageException;
import io.beacon.websocketprotocol.WebSocketStream;

/**
 * One connection's position in one channel of a pair. A snapshot is read from the live book, one message at a time and
 * only when the subscriber has all updates so far. It is therefore never copied, and exact once its last message is sent.
 */
final class Subscription {
    static final long NO_SEQUENCE = -1;

    final PublishedBook book;
    /** True for the channel "book", and false for "trades". */
    final boolean levels;

    private final MessageLog log;
    private final JsonOutput output;
    private final WebSocketStream stream;
    private final long startNanos;
    private final long historyId;
    /** The subscriber has everything up to here, possibly from a feed that is ahead of this one. */
    private long afterSequence;
    /** -1 until the subscription has been confirmed. */
    private long nextIndex = -1;
    // The prices of the next snapshot message; 0 before the first, and -1 when the side is complete.
    private long nextBidPrice = -1;
    private long nextAskPrice = -1;

    Subscription(
            PublishedBook book,
            boolean levels,
            long afterSequence,
            long historyId,
            JsonOutput output,
            WebSocketStream stream) {
        this.book = book;
        this.levels = levels;
        this.afterSequence = afterSequence;
        this.historyId = historyId;
        this.output = output;
        this.stream = stream;
        startNanos = book.getNanos();
        log = levels ? book.updateLog : book.tradeLog;
    }

    String getChannel() {
        return levels ? "book" : "trades";
    }

    boolean hasMessage() {
        if (nextIndex >= 0 && nextIndex < log.getNextIndex()) {
            return true;
        }
        if (nextIndex < 0 && afterSequence > book.getSequence() && !book.hasEntriesBefore(startNanos)) {
            return false; // This feed may trail the one that the subscriber left.
        }
        return (nextIndex < 0 || nextBidPrice >= 0 || nextAskPrice >= 0) && book.isReady() && book.isFullyPublished();
    }

    /** Requires hasMessage(). Returns the number of bytes that it sent. */
    int sendMessage() throws MessageException {
        if (nextIndex < 0) {
            return sendBytes(confirmSubscription());
        }
        if (nextIndex == log.getNextIndex()) {
            return sendBytes(createSnapshotMessage());
        }
        MessageLog.Message message = log.findMessage(nextIndex++);
        if (message == null) {
            throw new MessageException(
                    ErrorCode.SLOW_CONSUMER,
                    null,
                    "unread messages are no longer retained: symbol=" + book.pair.getSymbol());
        }
        if (message.isRestart() && message.sequence() > afterSequence) {
            nextIndex = -1;
            afterSequence = NO_SEQUENCE;
            return 0;
        }
        return message.sequence() > afterSequence ? sendBytes(message.bytes()) : 0;
    }

    private byte[] confirmSubscription() {
        nextIndex = afterSequence == NO_SEQUENCE || !book.isCursorCurrent(afterSequence, historyId)
                ? -1
                : log.findIndexAfter(afterSequence);
        boolean resumed = nextIndex >= 0;
        if (!resumed) {
            nextIndex = log.getNextIndex();
            afterSequence = book.getSequence();
            nextBidPrice = levels ? 0 : -1;
            nextAskPrice = nextBidPrice;
        }
        output.beginMessage("subscribed")
                .writeString(Field.SYMBOL, book.pair.getSymbol())
                .writeString(Field.CHANNEL, getChannel())
                .writeBoolean(Field.RESUMED, resumed);
        return book.writeCursor(afterSequence).copyMessage();
    }

    private byte[] createSnapshotMessage() {
        output.beginMessage("snapshot").writeString(Field.SYMBOL, book.pair.getSymbol());
        book.writeCursor(book.getSequence());
        nextBidPrice = book.writeLevels(true, nextBidPrice);
        nextAskPrice = book.writeLevels(false, nextAskPrice);
        return output.writeBoolean(Field.LAST, nextBidPrice < 0 && nextAskPrice < 0)
                .copyMessage();
    }

    private int sendBytes(byte[] bytes) {
        stream.sendText(bytes, bytes.length);
        return bytes.length;
    }
}
