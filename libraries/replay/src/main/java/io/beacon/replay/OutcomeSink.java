package io.beacon.replay;

import org.agrona.DirectBuffer;

public interface OutcomeSink {
    /** Receives consecutive outcomes of one epoch. The buffer is valid only during the call. */
    void onOutcomes(int partitionId, long epoch, long firstSequence, DirectBuffer buffer, int offset, int outcomeCount);
}
