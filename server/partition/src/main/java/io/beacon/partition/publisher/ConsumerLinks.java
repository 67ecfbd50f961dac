package io.beacon.partition.publisher;

import io.beacon.partition.PartitionSettings;
import io.beacon.routing.rows.OpenFrames;
import io.beacon.runtime.Connection;
import java.util.BitSet;

/** The open {@link ConsumerLink}s of a partition. */
public final class ConsumerLinks {
    private final OpenFrames openFrames = new OpenFrames();
    private final BitSet usedIndexes = new BitSet();
    private final int maxFrameOutcomeCount;

    public ConsumerLinks(PartitionSettings settings) {
        maxFrameOutcomeCount = 1 << settings.queueChunkShift();
    }

    public ConsumerLink addLink(Connection connection) {
        int index = usedIndexes.nextClearBit(0);
        usedIndexes.set(index);
        return new ConsumerLink(connection, openFrames, maxFrameOutcomeCount, index);
    }

    /** The link must have no subscription. */
    public void removeLink(ConsumerLink link) {
        usedIndexes.clear(link.index);
    }

    /** Sends the outcomes that the round has published. */
    public void finishRound() {
        openFrames.sendFrames();
    }
}
