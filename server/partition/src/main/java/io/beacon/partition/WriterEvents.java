package io.beacon.partition;

import io.beacon.journal.LogWriter;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.Records;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Receives a log writer's events, first for the follower that opened the writer and then for the owner it becomes. */
final class WriterEvents implements LogWriter.Listener {
    interface Receiver {
        void onCommit(long committedSequence);

        void onFenced(long higherEpoch, int ownerPartitionId);
    }

    private static final Logger LOG = LoggerFactory.getLogger(WriterEvents.class);

    private final UnsafeBuffer epochStartEntry = new UnsafeBuffer(new byte[Records.ENTRY_LENGTH]);
    private final int pairId;
    private final long requiredSequence;
    private long lostEntryCount;
    private Receiver receiver;
    private long epoch = Epochs.NONE;
    private long epochStartSequence = Long.MAX_VALUE;

    /** requiredSequence is the last entry that is known to have committed. */
    WriterEvents(Receiver receiver, int pairId, long requiredSequence) {
        this.receiver = receiver;
        this.pairId = pairId;
        this.requiredSequence = requiredSequence;
    }

    long getLostEntryCount() {
        return lostEntryCount;
    }

    @Override
    public long getRequiredSequence() {
        return requiredSequence;
    }

    @Override
    public void onEntriesLost(long lastSequence) {
        lostEntryCount = requiredSequence - lastSequence;
        LOG.error(
                "the journal has lost committed entries, so the pair stays unavailable: pairId={}, lastSequence={},"
                        + " committedSequence={}",
                pairId,
                lastSequence,
                requiredSequence);
    }

    void setReceiver(Receiver receiver) {
        this.receiver = receiver;
    }

    long getEpoch() {
        return epoch;
    }

    /** Returns Long.MAX_VALUE until the writer has appended its EPOCH_START. */
    long getEpochStartSequence() {
        return epochStartSequence;
    }

    DirectBuffer getEpochStartEntry() {
        return epochStartEntry;
    }

    @Override
    public void onStart(long startedEpoch, long sequence, DirectBuffer entry, int offset) {
        lostEntryCount = 0;
        epoch = startedEpoch;
        epochStartSequence = sequence;
        epochStartEntry.putBytes(0, entry, offset, Records.ENTRY_LENGTH);
    }

    @Override
    public void onCommit(long committedSequence) {
        receiver.onCommit(committedSequence);
    }

    @Override
    public void onFenced(long higherEpoch, int ownerPartitionId) {
        receiver.onFenced(higherEpoch, ownerPartitionId);
    }
}
