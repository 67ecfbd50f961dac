package io.beacon.websocketprotocol;

import static java.nio.ByteOrder.BIG_ENDIAN;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** The frame layout of RFC 6455, for all output and for the usual input. See journal/selloff-gateways.md. */
final class Frames {
    static final int TEXT_OPCODE = 1;
    static final int CLOSE_OPCODE = 8;
    static final int PING_OPCODE = 9;
    static final int PONG_OPCODE = 10;
    static final int MAX_HEADER_LENGTH = 14;

    private static final int FINAL_FLAG = 0x80;
    private static final int MASK_FLAG = 0x80;
    private static final int LENGTH_16_MARKER = 126;
    private static final int LENGTH_64_MARKER = 127;
    private static final long NON_ASCII_BITS = 0x8080_8080_8080_8080L;
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);

    private Frames() {}

    /** Returns the length of the shortest header, which is the only valid one. */
    static int getHeaderLength(int payloadLength, boolean masked) {
        int extensionLength =
                payloadLength < LENGTH_16_MARKER ? 0 : payloadLength <= Character.MAX_VALUE ? Short.BYTES : Long.BYTES;
        return Short.BYTES + extensionLength + (masked ? Integer.BYTES : 0);
    }

    /** Writes the header of an unfragmented message, and returns its length. mask is ignored unless masked. */
    static int writeHeader(MutableDirectBuffer header, int opcode, int payloadLength, boolean masked, int mask) {
        int maskFlag = masked ? MASK_FLAG : 0;
        header.putByte(0, (byte) (FINAL_FLAG | opcode));
        if (payloadLength < LENGTH_16_MARKER) {
            header.putByte(1, (byte) (maskFlag | payloadLength));
        } else if (payloadLength <= Character.MAX_VALUE) {
            header.putByte(1, (byte) (maskFlag | LENGTH_16_MARKER));
            header.putShort(Short.BYTES, (short) payloadLength, BIG_ENDIAN);
        } else {
            header.putByte(1, (byte) (maskFlag | LENGTH_64_MARKER));
            header.putLong(Short.BYTES, payloadLength, BIG_ENDIAN);
        }
        int headerLength = getHeaderLength(payloadLength, masked);
        if (masked) {
            header.putInt(headerLength - Integer.BYTES, mask, LITTLE_ENDIAN);
        }
        return headerLength;
    }

    /**
     * Returns the payload if the length bytes at offset start with a whole, valid, unfragmented text message in ASCII,
     * of at most maxPayloadLength and below 64 KiB. Returns null for any other input, which Netty then judges.
     */
    static byte @Nullable [] tryReadAsciiMessage(
            DirectBuffer input, int offset, int length, boolean masked, int maxPayloadLength) {
        if (length < 2 * Short.BYTES || input.getByte(offset) != (byte) (FINAL_FLAG | TEXT_OPCODE)) {
            return null;
        }
        int marker = Byte.toUnsignedInt(input.getByte(offset + 1)) ^ (masked ? MASK_FLAG : 0);
        boolean extended = marker == LENGTH_16_MARKER;
        int payloadLength = extended ? Short.toUnsignedInt(input.getShort(offset + Short.BYTES, BIG_ENDIAN)) : marker;
        int headerLength = getHeaderLength(payloadLength, masked);
        if (extended != (payloadLength >= LENGTH_16_MARKER)
                || payloadLength > maxPayloadLength
                || headerLength + payloadLength > length) {
            return null;
        }
        byte[] payload = new byte[payloadLength];
        input.getBytes(offset + headerLength, payload);
        int mask = masked ? input.getInt(offset + headerLength - Integer.BYTES, LITTLE_ENDIAN) : 0;
        return (applyMask(payload, payloadLength, mask) & NON_ASCII_BITS) == 0 ? payload : null;
    }

    /** Masks or unmasks in place. Each byte of the result is the bitwise or of some of the new bytes, and all are included. */
    static long applyMask(byte[] bytes, int length, int mask) {
        long wordMask = Integer.toUnsignedLong(mask) | (long) mask << Integer.SIZE;
        long bits = 0;
        int index = 0;
        for (; index <= length - Long.BYTES; index += Long.BYTES) {
            long word = (long) WORD.get(bytes, index) ^ wordMask;
            WORD.set(bytes, index, word);
            bits |= word;
        }
        for (; index < length; index++, wordMask >>>= Byte.SIZE) {
            bytes[index] = (byte) (bytes[index] ^ wordMask);
            bits |= Byte.toUnsignedLong(bytes[index]);
        }
        return bits;
    }
}
