package io.beacon.partition.lifecycle;

import io.beacon.journal.client.LogWriter;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.partition.sequencer.EntryClock;
import io.beacon.partition.sequencer.WriterEvents;
import org.agrona.collections.Int2IntHashMap;

/**
 * What a follower passes to the owner that it becomes.
 *
 * @param replica its entries end with the writer's EPOCH_START
 * @param disconnectedMillis for how long each gateway was absent in the previous epoch
 * @param onActive runs when EPOCH_START has committed
 */
record EpochStart(
        PairReplica replica,
        LogWriter writer,
        WriterEvents events,
        EntryClock clock,
        Int2IntHashMap disconnectedMillis,
        Runnable onActive) {}
