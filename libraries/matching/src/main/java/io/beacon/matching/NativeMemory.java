package io.beacon.matching;

import static org.agrona.UnsafeAccess.UNSAFE;

/** Unchecked access to off-heap memory by address, in the byte order of the processor. */
@SuppressWarnings({"deprecation", "removal"}) // Java 17 has no other access by 64-bit address.
final class NativeMemory {
    private NativeMemory() {}

    static int getUnsignedByte(long address) {
        return UNSAFE.getByte(address) & 0xFF;
    }

    static void putByte(long address, int value) {
        UNSAFE.putByte(address, (byte) value);
    }

    static int getInt(long address) {
        return UNSAFE.getInt(address);
    }

    static void putInt(long address, int value) {
        UNSAFE.putInt(address, value);
    }

    static long getLong(long address) {
        return UNSAFE.getLong(address);
    }

    static void putLong(long address, long value) {
        UNSAFE.putLong(address, value);
    }

    static long getLongAcquire(long address) {
        return UNSAFE.getLongVolatile(null, address);
    }

    static void putLongRelease(long address, long value) {
        UNSAFE.putOrderedLong(null, address, value);
    }

    /** The source and destination ranges may overlap. */
    static void copyBytes(long source, long destination, int length) {
        UNSAFE.copyMemory(source, destination, length);
    }

    /** The length must be a multiple of 8. */
    static void clearBytes(long address, int length) {
        for (int offset = 0; offset < length; offset += Long.BYTES) {
            UNSAFE.putLong(address + offset, 0);
        }
    }
}
