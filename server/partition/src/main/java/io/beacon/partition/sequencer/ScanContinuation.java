package io.beacon.partition.sequencer;

import io.beacon.partition.matcher.PairReplica;

/**
 * Journals CONTINUE_SCANS while an owned pair has pending reports. Only one such entry is unapplied at a time, so a
 * command waits for at most one.
 */
public final class ScanContinuation {
    private final PairReplica replica;
    private final Sequencer sequencer;
    private long lastSequence;

    public ScanContinuation(PairReplica replica, Sequencer sequencer) {
        this.replica = replica;
        this.sequencer = sequencer;
    }

    public void enqueueIfDue() {
        if (replica.hasQueuedScans() && replica.getAppliedSequence() >= lastSequence) {
            lastSequence = replica.getEntries().getNextSequence();
            sequencer.enqueueEntries(sequencer.getControlEntries().encodeScanContinuation(), 0, 1);
        }
    }
}
