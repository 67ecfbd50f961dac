package io.beacon.fixprotocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into FIX messages by their BodyLength. It skips garbled input up to the next BeginString, as the
 * session protocol requires; the checksum and the fields are left to the parser.
 */
public final class FixFramer {
    /** The stream cannot be continued. */
    public static final class FramingException extends Exception {
        private static final long serialVersionUID = 1;

        FramingException(String message) {
            super(message);
        }
    }

    private static final byte SOH = 1;
    private static final String MESSAGE_START = "8=FIX";

    /** BeginString and BodyLength, which may have leading zeros. */
    private static final int MAX_PREFIX_LENGTH = 32;

    private static final int TRAILER_LENGTH = "10=000|".length();

    private static final int INITIAL_CAPACITY = 512;
    private static final int MAX_IDLE_CAPACITY = 8 << 10;

    private final int maxBodyLength;
    private byte[] bytes = new byte[INITIAL_CAPACITY];
    private int start;
    private int end;

    /** Bytes skipped since the last message. */
    private int skippedLength;

    public FixFramer(int maxBodyLength) {
        this.maxBodyLength = maxBodyLength;
    }

    public void appendBytes(DirectBuffer source, int offset, int length) {
        if (bytes.length - end < length) {
            int unreadLength = end - start;
            byte[] target = unreadLength + length <= bytes.length ? bytes : new byte[2 * (unreadLength + length)];
            System.arraycopy(bytes, start, target, 0, unreadLength);
            bytes = target;
            start = 0;
            end = unreadLength;
        }
        source.getBytes(offset, bytes, end, length);
        end += length;
    }

    /** Shrinks a large buffer that is mostly empty, and returns the size of the remaining one. */
    public int trimBuffer() {
        if (bytes.length > Math.max(MAX_IDLE_CAPACITY, 4 * (end - start))) {
            releaseUnusedCapacity();
        }
        return bytes.length;
    }

    public void releaseUnusedCapacity() {
        bytes = Arrays.copyOfRange(bytes, start, end + INITIAL_CAPACITY);
        end -= start;
        start = 0;
    }

    public int getUnreadBytes() {
        return end - start;
    }

    /** Returns whether garbled input follows the last message that was returned. */
    public boolean hasSkippedInput() {
        return skippedLength > 0;
    }

    /** Returns the next message, or null until it is complete. */
    public @Nullable String readMessage() throws FramingException {
        while (end - start >= MESSAGE_START.length()) {
            if (!hasTextAt(start, MESSAGE_START)) {
                skipBytes(1);
                continue;
            }
            int versionEnd = findPrefixDelimiter(start);
            int lengthEnd = versionEnd < 0 ? -1 : findPrefixDelimiter(versionEnd + 1);
            if (lengthEnd < 0 && end - start < MAX_PREFIX_LENGTH) {
                return null;
            }
            int bodyLength = lengthEnd < 0 ? -1 : parseBodyLength(versionEnd + 1, lengthEnd);
            if (bodyLength < 0) {
                skipBytes(1);
                continue;
            }
            int trailer = lengthEnd + 1 + bodyLength;
            if (end < trailer + TRAILER_LENGTH) {
                return null;
            }
            if (hasTextAt(trailer - 1, "\00110=") && bytes[trailer + TRAILER_LENGTH - 1] == SOH) {
                String message = new String(bytes, start, trailer + TRAILER_LENGTH - start, ISO_8859_1);
                start = trailer + TRAILER_LENGTH;
                skippedLength = 0;
                return message;
            }
            skipBytes(trailer + 1 - start);
        }
        return null;
    }

    /** Returns whether the unread input has a field with this text, such as "35=5". */
    public boolean hasUnreadField(String field) {
        return new String(bytes, start, end - start, ISO_8859_1).contains("\001" + field + "\001");
    }

    private void skipBytes(int length) throws FramingException {
        start += length;
        skippedLength += length;
        if (skippedLength > 2L * maxBodyLength) {
            throw new FramingException("no message in skippedBytes=" + skippedLength);
        }
    }

    private int findPrefixDelimiter(int fromIndex) {
        for (int index = fromIndex; index < Math.min(end, start + MAX_PREFIX_LENGTH); index++) {
            if (bytes[index] == SOH) {
                return index;
            }
        }
        return -1;
    }

    /** Returns -1 if the field is not a BodyLength. */
    private int parseBodyLength(int fieldStart, int fieldEnd) throws FramingException {
        if (fieldEnd - fieldStart < 3 || !hasTextAt(fieldStart, "9=")) {
            return -1;
        }
        int bodyLength = 0;
        for (int index = fieldStart + 2; index < fieldEnd; index++) {
            if (bytes[index] < '0' || bytes[index] > '9') {
                return -1;
            }
            bodyLength = bodyLength * 10 + bytes[index] - '0';
            if (bodyLength > maxBodyLength) {
                throw new FramingException("BodyLength is above maxMessageBytes=" + maxBodyLength);
            }
        }
        return bodyLength;
    }

    private boolean hasTextAt(int index, String text) {
        for (int textIndex = 0; textIndex < text.length(); textIndex++) {
            if (bytes[index + textIndex] != text.charAt(textIndex)) {
                return false;
            }
        }
        return true;
    }
}
