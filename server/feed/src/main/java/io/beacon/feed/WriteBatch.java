package io.beacon.feed;

import java.util.ArrayList;
import java.util.List;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.IntArrayList;

/** Blocks on their way to the disk. It passes from the environment's thread to the encoder, the writer, and back. */
final class WriteBatch {
    final List<Block> blocks = new ArrayList<>();
    final ExpandableArrayBuffer encoded = new ExpandableArrayBuffer();
    final IntArrayList lengths = new IntArrayList();
    final List<BlockLocation> locations = new ArrayList<>();
    int encodedLength;
    /** The segment file that the writer used, even if the write failed, or -1. */
    long segmentNumber;

    void encodeBlocks(BlockCodec codec) {
        lengths.clear();
        encodedLength = 0;
        for (Block block : blocks) {
            int length = codec.encodeBlock(block, encoded, encodedLength);
            lengths.addInt(length);
            encodedLength += length;
        }
    }
}
