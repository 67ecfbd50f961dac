package io.beacon.runtime.network;

import io.beacon.runtime.ConnectionKind;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Splits a byte stream into frames. It copies only a frame that spans two reads. */
final class FrameReader {
    static final int PREFIX_LENGTH = Integer.BYTES;
    /** The length prefix of a keepalive, which has no body. Only internal connections may send it. */
    static final int KEEPALIVE_PREFIX = -1;

    /** Marks the length prefix of a block of a {@link BlockStream}. Only internal connections may send it. */
    static final int BLOCK_FLAG = 1 << 30;

    private static final int MAX_RETAINED_CLIENT_BYTES = 128 << 10;
    private static final int MAX_IDLE_BYTES = 256;
    private static final byte[] EMPTY = new byte[0];

    interface Listener {
        /** The buffer ends where the frame does. Returns false to discard the remaining input. */
        boolean onFrame(DirectBuffer buffer, int offset, int length);

        /** Like onFrame, for a block. */
        default boolean onBlock(DirectBuffer buffer, int offset, int length) {
            onInvalidLength(BLOCK_FLAG | length);
            return false;
        }

        void onInvalidLength(int length);
    }

    private final ConnectionKind kind;
    private final Listener listener;
    private final UnsafeBuffer frameView = new UnsafeBuffer();
    private final UnsafeBuffer partialView = new UnsafeBuffer(EMPTY);
    private byte[] partialBytes = EMPTY;
    private int partialLength;

    FrameReader(ConnectionKind kind, Listener listener) {
        this.kind = kind;
        this.listener = listener;
    }

    void readBytes(UnsafeBuffer input, int length) {
        readBytes(input, 0, length);
    }

    /** Frees a large buffer that holds no input, and returns the size of the remaining one. */
    int trimBuffer() {
        if (partialLength == 0 && partialBytes.length > MAX_IDLE_BYTES) {
            releaseBuffer();
        }
        return partialBytes.length;
    }

    int getPartialLength() {
        return partialLength;
    }

    /** Returns whether the input after the last complete frame equals expected. */
    boolean endsWithPartial(byte[] expected) {
        return Arrays.equals(partialBytes, 0, partialLength, expected, 0, expected.length);
    }

    /** Reads the first length bytes of input, except those before start. */
    void readBytes(UnsafeBuffer input, int start, int length) {
        int offset = start;
        while (partialLength > 0 && offset < length) {
            int missingLength = partialLength < PREFIX_LENGTH
                    ? PREFIX_LENGTH - partialLength
                    : PREFIX_LENGTH + (partialView.getInt(0, ByteOrder.LITTLE_ENDIAN) & ~BLOCK_FLAG) - partialLength;
            int copiedLength = Math.min(missingLength, length - offset);
            appendPartial(input, offset, copiedLength);
            offset += copiedLength;
            int end = deliverFrames(partialView, 0, partialLength);
            if (end < 0) {
                return;
            }
            if (end > 0) {
                clearPartial();
            }
        }
        offset = deliverFrames(input, offset, length);
        if (offset >= 0 && offset < length) {
            appendPartial(input, offset, length - offset);
        }
    }

    /** Returns the offset after the last complete frame, or -1 if reading must stop. */
    private int deliverFrames(UnsafeBuffer input, int start, int end) {
        int offset = start;
        while (end - offset >= PREFIX_LENGTH) {
            int prefix = input.getInt(offset, ByteOrder.LITTLE_ENDIAN);
            int length = kind == ConnectionKind.INTERNAL ? prefix & ~BLOCK_FLAG : prefix;
            int bodyOffset = offset + PREFIX_LENGTH;
            if (prefix == KEEPALIVE_PREFIX && kind == ConnectionKind.INTERNAL) {
                offset = bodyOffset;
            } else if (length < 0 || length > kind.getMaxFrameLength()) {
                listener.onInvalidLength(prefix);
                return -1;
            } else if (length > end - bodyOffset) {
                break;
            } else {
                offset = bodyOffset + length;
                // The limit keeps a malformed frame from exposing other connections' bytes in the shared buffer.
                frameView.wrap(input, 0, offset);
                boolean continues = length == prefix
                        ? listener.onFrame(frameView, bodyOffset, length)
                        : listener.onBlock(frameView, bodyOffset, length);
                if (!continues) {
                    return -1;
                }
            }
        }
        return offset;
    }

    /** Memory grows with the bytes received, not with the length that the peer announces. */
    private void appendPartial(DirectBuffer input, int offset, int length) {
        if (partialLength + length > partialBytes.length) {
            partialBytes = Arrays.copyOf(partialBytes, Math.max(partialLength + length, 2 * partialBytes.length));
            partialView.wrap(partialBytes);
        }
        input.getBytes(offset, partialBytes, partialLength, length);
        partialLength += length;
    }

    private void clearPartial() {
        partialLength = 0;
        if (kind != ConnectionKind.INTERNAL && partialBytes.length > MAX_RETAINED_CLIENT_BYTES) {
            releaseBuffer();
        }
    }

    /** Also discards incomplete input. */
    void releaseBuffer() {
        partialLength = 0;
        partialBytes = EMPTY;
        partialView.wrap(EMPTY);
    }
}
