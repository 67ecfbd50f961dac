package io.beacon.history;

/** Stores the blocks of one writer, in order. */
@FunctionalInterface
interface BlockSink {
    /** Copies the first header.length() bytes of records. */
    void appendBlock(BlockHeader header, byte[] records);
}
