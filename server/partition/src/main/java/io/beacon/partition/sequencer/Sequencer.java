package io.beacon.partition.sequencer;

import io.beacon.journal.client.LogWriter;
import io.beacon.matching.SessionDeadline;
import io.beacon.partition.admission.CommitLatencyMeter;
import io.beacon.partition.admission.PairAdmission;
import io.beacon.partition.context.PartitionContext;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.EntryType;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;

/**
 * Moves an owner's entries to the journal. Arriving entries wait at the end of the replica's entry queue, and are
 * sequenced when they are handed to the log writer: one append per round.
 */
public final class Sequencer {
    private final CommitLatencyMeter commitLatency = new CommitLatencyMeter();
    private final PartitionContext context;
    private final PairReplica replica;
    private final RecordQueue entries;
    private final LogWriter writer;
    private final PairAdmission admission;
    private final ControlEntries controlEntries = new ControlEntries();
    /** The entry of a caller may be in controlEntries when a timeout must precede it. */
    private final ControlEntries timeoutEntries = new ControlEntries();

    private final EntryClock clock;

    /** The last SESSION_TIMEOUT that was queued. */
    private long lastTimeoutSequence;

    /** The sum of the clock's forward steps since the last moment at which all of them were applied, and the entry of the last one. */
    private long forwardStepNanos;

    private long forwardStepSequence;

    /** The commands at the end of the queue that have no timestamp yet. */
    private int unstampedCount;

    private long commandCount;
    private long commitWaitStartNanos;
    /** The last entry of the one append whose commit is being timed, or 0. */
    private long timedSequence;

    private long timedAppendNanos;

    public Sequencer(
            PartitionContext context,
            PairReplica replica,
            LogWriter writer,
            PairAdmission admission,
            EntryClock clock) {
        this.clock = clock;
        this.admission = admission;
        this.context = context;
        this.replica = replica;
        this.writer = writer;
        entries = replica.getEntries();
        if (entries.getNextSequence() != writer.getNextSequence()) {
            throw new IllegalStateException("entry queue and log disagree: pairId="
                    + replica.getDefinition().pairId()
                    + ", queueNextSequence=" + entries.getNextSequence() + ", logNextSequence="
                    + writer.getNextSequence());
        }
        commitWaitStartNanos = context.getNanos();
        writer.setEntryClock(getLastSequence(), clock.getOffsetNanos());
    }

    public CommitLatencyMeter getCommitLatency() {
        return commitLatency;
    }

    public ControlEntries getControlEntries() {
        return controlEntries;
    }

    public boolean hasCapacity() {
        return replica.canQueueEntries(context.getSettings().maxQueuedEntryCount() - 1);
    }

    /** Returns the current time without the forward steps of the wall clock that the pair's outcomes do not show yet. */
    public long getOutcomeClockNanos() {
        return Math.min(context.getEnvironment().getEpochNanos(), clock.getTimestampNanos() - getUnappliedStepNanos());
    }

    private long getUnappliedStepNanos() {
        return replica.getAppliedSequence() < forwardStepSequence ? forwardStepNanos : 0;
    }

    /** Copies entries to the queue and gives them their timestamp. A SESSION_TIMEOUT may precede them. */
    public void enqueueEntries(DirectBuffer buffer, int offset, int entryCount) {
        if (entryCount > 0) {
            long timestampNanos = synchronizeClock();
            copyEntries(buffer, offset, entryCount, timestampNanos);
        }
    }

    /**
     * Copies a gateway's commands to the queue. Those of one round share a timestamp, which is taken after the last one has arrived,
     * so no deadline starts early.
     */
    public void enqueueCommands(DirectBuffer buffer, int offset, int recordCount) {
        if (unstampedCount == 0) {
            synchronizeClock();
        }
        entries.appendRecords(buffer, offset, recordCount);
        unstampedCount += recordCount;
    }

    /** Must precede every other change of the queue or the clock. */
    private void stampCommands() {
        if (unstampedCount > 0) {
            stampLastEntries(unstampedCount, clock.getTimestampNanos());
            unstampedCount = 0;
        }
    }

    /** Journals a step of the clock, and the expiry of a deadline that has passed unless a timeout is on its way. */
    public void checkDeadlines() {
        long timestampNanos = synchronizeClock();
        SessionDeadline deadline = replica.findNextSessionDeadline();
        if (deadline != null
                && deadline.deadlineNanos() <= timestampNanos
                && replica.getAppliedSequence() >= lastTimeoutSequence) {
            enqueueTimeout(timestampNanos, 0);
        }
    }

    /** Queues a SESSION_TIMEOUT, which changes nothing unless a deadline has passed, and returns its sequence. */
    public long enqueueProbe() {
        enqueueTimeout(synchronizeClock(), 0);
        return entries.getNextSequence() - 1;
    }

    /** Returns the current timestamp. */
    private long synchronizeClock() {
        stampCommands();
        long stepNanos = clock.measureStepNanos();
        clock.applyStep(stepNanos);
        long timestampNanos = clock.getTimestampNanos();
        if (stepNanos != 0) {
            writer.setEntryClock(entries.getNextSequence(), clock.getOffsetNanos());
            forwardStepNanos = getUnappliedStepNanos() + Math.max(0, stepNanos);
            forwardStepSequence = entries.getNextSequence();
            enqueueTimeout(timestampNanos, stepNanos);
        }
        return timestampNanos;
    }

    private void enqueueTimeout(long timestampNanos, long stepNanos) {
        lastTimeoutSequence = entries.getNextSequence();
        copyEntries(timeoutEntries.encodeSessionTimeout(timestampNanos, stepNanos), 0, 1, timestampNanos);
    }

    private void copyEntries(DirectBuffer buffer, int offset, int entryCount, long timestampNanos) {
        entries.appendRecords(buffer, offset, entryCount);
        stampLastEntries(entryCount, timestampNanos);
    }

    private void stampLastEntries(int entryCount, long timestampNanos) {
        for (long sequence = entries.getNextSequence() - entryCount; sequence < entries.getNextSequence(); sequence++) {
            entries.getBuffer(sequence)
                    .putLong(
                            entries.getOffset(sequence) + PairReplica.TIMESTAMP_OFFSET,
                            timestampNanos,
                            ByteOrder.LITTLE_ENDIAN);
        }
        commandCount += entryCount;
    }

    public void sequenceEntries() {
        stampCommands();
        long count = getSequenceableCount();
        if (count > 0) {
            appendThrough(getLastSequence() + count);
        }
    }

    /** Returns how many waiting entries the matcher's backlog and the rate limit admit now. */
    public long getSequenceableCount() {
        long lastAllowedSequence =
                replica.getAppliedSequence() + context.getSettings().maxUnappliedEntryCount();
        return Math.min(
                        admission.paceSequence(context.getNanos(), getLastSequence(), entries.getNextSequence() - 1),
                        lastAllowedSequence)
                - getLastSequence();
    }

    /** Drops the waiting entries, which their gateways resend to the next owner, and appends seal. Its timestamp omits the steps that the log lacks. */
    public void appendSeal(DirectBuffer seal) {
        stampCommands();
        EntryDecoder dropped = new EntryDecoder();
        for (long sequence = writer.getNextSequence(); sequence < entries.getNextSequence(); sequence++) {
            dropped.wrap(entries.getBuffer(sequence), entries.getOffset(sequence));
            if (dropped.entryType() == EntryType.SESSION_TIMEOUT) {
                clock.applyStep(-dropped.quantity());
            }
        }
        entries.removeFrom(writer.getNextSequence());
        writer.setEntryClock(writer.getNextSequence(), clock.getOffsetNanos());
        copyEntries(seal, 0, 1, clock.getTimestampNanos());
        appendThrough(entries.getNextSequence() - 1);
    }

    public void onCommit() {
        commitWaitStartNanos = context.getNanos();
        if (timedSequence != 0 && replica.getCommittedSequence() >= timedSequence) {
            timedSequence = 0;
            commitLatency.addSample(commitWaitStartNanos - timedAppendNanos);
        }
    }

    public long getLastSequence() {
        return writer.getNextSequence() - 1;
    }

    public boolean hasUnsequencedEntries() {
        return entries.getNextSequence() > writer.getNextSequence();
    }

    public boolean hasUncommittedEntries() {
        return replica.getCommittedSequence() < getLastSequence();
    }

    public long getCommandCount() {
        return commandCount;
    }

    public long getCommitStallNanos() {
        return hasUncommittedEntries() ? context.getNanos() - commitWaitStartNanos : 0;
    }

    private void appendThrough(long lastSequence) {
        if (timedSequence == 0) {
            timedSequence = lastSequence;
            timedAppendNanos = context.getNanos();
        }
        if (replica.getCommittedSequence() >= getLastSequence()) {
            commitWaitStartNanos = context.getNanos();
        }
        for (long sequence = writer.getNextSequence(); sequence <= lastSequence; ) {
            int count = entries.getContiguousCount(sequence, lastSequence);
            writer.appendEntries(entries.getBuffer(sequence), entries.getOffset(sequence), count);
            sequence += count;
        }
    }

    public static int getEntryCount(int payloadLength) {
        return payloadLength / Records.ENTRY_LENGTH;
    }
}
