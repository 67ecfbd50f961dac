package io.beacon.partition.publisher;

import io.beacon.routing.rows.OpenFrames;
import io.beacon.routing.rows.OutcomeRowWriter;
import io.beacon.runtime.Connection;

/** The connection of one gateway shard or feed, which all pairs of the partition share. */
public final class ConsumerLink extends OutcomeRowWriter {
    /** Small, and unique among the partition's open links, so that a pair finds the link's subscription in an array. */
    final int index;

    ConsumerLink(Connection connection, OpenFrames openFrames, int maxFrameOutcomeCount, int index) {
        super(connection, openFrames, maxFrameOutcomeCount);
        this.index = index;
    }
}
