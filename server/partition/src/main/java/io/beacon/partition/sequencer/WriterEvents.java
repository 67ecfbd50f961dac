package io.beacon.partition.sequencer;

import io.beacon.journal.ClockOffset;
import io.beacon.journal.client.LogWriter;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.Records;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Receives a log writer's events, first for the follower that opened the writer and then for the owner it becomes. */
public final class WriterEvents implements LogWriter.Listener {
    public interface Receiver {
        /** A quorum has granted a takeover's fence. Runs once for each of its terms. */
        default void onLogAdopted() {}

        void onCommit(long committedSequence);

        void onFenced(long higherEpoch, int ownerPartitionId);
    }

    private final UnsafeBuffer epochStartEntry = new UnsafeBuffer(new byte[Records.ENTRY_LENGTH]);
    private final Runnable onLost;
    private final long requiredSequence;

    private Receiver receiver;
    private ClockOffset adoptedClockOffset = ClockOffset.UNKNOWN;
    private long epoch = Epochs.NONE;
    private long epochStartSequence = Long.MAX_VALUE;

    /** requiredSequence is the last entry that is known to have committed. onLost runs if the log is shorter. */
    public WriterEvents(Receiver receiver, long requiredSequence, Runnable onLost) {
        this.receiver = receiver;
        this.onLost = onLost;
        this.requiredSequence = requiredSequence;
    }

    @Override
    public long getRequiredSequence() {
        return requiredSequence;
    }

    @Override
    public void onEntriesLost(long lastSequence) {
        onLost.run();
    }

    @Override
    public void onLogAdopted(ClockOffset clockOffset) {
        adoptedClockOffset = clockOffset;
        receiver.onLogAdopted();
    }

    /** Returns the clock of the predecessor's timestamps less the local monotonic clock. */
    public ClockOffset getAdoptedClockOffset() {
        return adoptedClockOffset;
    }

    public void setReceiver(Receiver receiver) {
        this.receiver = receiver;
    }

    public long getEpoch() {
        return epoch;
    }

    /** Returns Long.MAX_VALUE until the writer has appended its EPOCH_START. */
    public long getEpochStartSequence() {
        return epochStartSequence;
    }

    public DirectBuffer getEpochStartEntry() {
        return epochStartEntry;
    }

    @Override
    public void onStart(long startedEpoch, long sequence, DirectBuffer entry, int offset) {
        epoch = startedEpoch;
        epochStartSequence = sequence;
        epochStartEntry.putBytes(0, entry, offset, Records.ENTRY_LENGTH);
    }

    @Override
    public void onCommit(long committedSequence) {
        receiver.onCommit(committedSequence);
    }

    /** An owner that continued would confirm access lists that may lack a lost revocation. */
    @Override
    public boolean endsOnNewerDisks() {
        return true;
    }

    @Override
    public void onFenced(long higherEpoch, int ownerPartitionId) {
        receiver.onFenced(higherEpoch, ownerPartitionId);
    }
}
