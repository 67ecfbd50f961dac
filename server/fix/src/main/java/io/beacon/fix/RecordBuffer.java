package io.beacon.fix;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** The little-endian fields of session log records, written or read at one advancing position. */
final class RecordBuffer {
    /** Set in the ASCII byte of an order or a request that has the fields of format version 3, and in the side of an order that has those of version 6. */
    static final int EXTENSION_FLAG = 0x80;

    final ExpandableArrayBuffer bytes;
    int position;

    /** The end of the record that is being read. A later release may have appended fields to it. */
    int recordEnd;

    private int recordFieldsStart;

    RecordBuffer() {
        this(1024);
    }

    private RecordBuffer(int capacity) {
        bytes = new ExpandableArrayBuffer(capacity);
    }

    /** Starts a record of a transaction, and finishes the previous one. */
    RecordBuffer beginRecord(RecordType type) {
        finishRecord();
        recordFieldsStart = writeByte(type.code).writeInt(0).position;
        return this;
    }

    /** Sets the length of the last record. */
    void finishRecord() {
        if (position > 0) {
            bytes.putInt(recordFieldsStart - Integer.BYTES, position - recordFieldsStart, LITTLE_ENDIAN);
        }
    }

    RecordBuffer writeByte(int value) {
        bytes.putByte(position++, (byte) value);
        return this;
    }

    RecordBuffer writeInt(int value) {
        bytes.putInt(position, value, LITTLE_ENDIAN);
        position += Integer.BYTES;
        return this;
    }

    RecordBuffer writeLong(long value) {
        bytes.putLong(position, value, LITTLE_ENDIAN);
        position += Long.BYTES;
        return this;
    }

    RecordBuffer writeBytes(DirectBuffer source, int offset, int length) {
        bytes.putBytes(position, source, offset, length);
        position += length;
        return this;
    }

    RecordBuffer writeArray(byte[] value) {
        writeInt(value.length);
        bytes.putBytes(position, value);
        position += value.length;
        return this;
    }

    RecordBuffer writeString(String value) {
        return writeArray(value.getBytes(ISO_8859_1));
    }

    boolean hasUnreadFields() {
        return position < recordEnd;
    }

    /** Returns an unsigned byte. */
    int readByte() {
        return Byte.toUnsignedInt(bytes.getByte(position++));
    }

    int readInt() {
        position += Integer.BYTES;
        return bytes.getInt(position - Integer.BYTES, LITTLE_ENDIAN);
    }

    long readLong() {
        position += Long.BYTES;
        return bytes.getLong(position - Long.BYTES, LITTLE_ENDIAN);
    }

    byte[] readArray() {
        byte[] value = new byte[readInt()];
        bytes.getBytes(position, value);
        position += value.length;
        return value;
    }

    /** Returns the next length bytes in a buffer of exactly that capacity. */
    RecordBuffer readCopy(int length) {
        position += length;
        return new RecordBuffer(length).writeBytes(bytes, position - length, length);
    }

    String readString() {
        return new String(readArray(), ISO_8859_1);
    }
}
