package io.beacon.journal;

import static io.beacon.protocol.Records.ENTRY_LENGTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.journal.client.JournalClient;
import io.beacon.journal.client.JournalClientSettings;
import io.beacon.journal.client.LogWriter;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.EpochEntryEncoder;
import io.beacon.replay.LogReader;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A process with a JournalClient, whose writers and readers report to the group's oracle. */
final class SimulatedClient {
    /** What a source gives its target. */
    record Handoff(int pairId, long epoch, long previousSequence, long previousEpoch, RecordQueue tail) {}

    final String hostName;
    final SimulatedProcess process;
    private final SimulatedGroup group;
    private final int partitionId;
    private final long incarnation;
    private final JournalClient client;
    private int pauseCount;

    SimulatedClient(SimulatedGroup group, int partitionId) {
        this(group, partitionId, group.catalog);
    }

    SimulatedClient(SimulatedGroup group, int partitionId, Catalog catalog) {
        this(group, partitionId, catalog, JournalClientSettings.createSmall());
    }

    SimulatedClient(SimulatedGroup group, int partitionId, Catalog catalog, JournalClientSettings settings) {
        this.group = group;
        this.partitionId = partitionId;
        hostName = "partition-" + partitionId;
        incarnation = group.createEntryId();
        process = group.world.startProcess(hostName, environment -> {});
        client = new JournalClient(process.getEnvironment(), catalog, group.groupIndex, settings);
    }

    boolean isRunning() {
        return process.isAlive() && pauseCount == 0;
    }

    /** The pause ends when the process has run its deferred callbacks, because execute defers until then. */
    void pauseFor(long nanos) {
        pauseCount++;
        process.pause();
        group.world.schedule(nanos, () -> {
            process.resume();
            process.execute(() -> pauseCount--);
        });
    }

    Writer startTakeover(int pairId) {
        return startTakeover(pairId, 0);
    }

    Writer startTakeover(int pairId, int priority) {
        Writer writer = new Writer(pairId, group.oracle.getLastSequence(pairId));
        process.execute(() -> writer.log =
                client.takeOverWithPriority(pairId, Epochs.NONE, priority, partitionId, incarnation, writer));
        return writer;
    }

    Writer takeOver(int pairId) {
        Writer writer = startTakeover(pairId);
        group.waitUntil("the takeover starts", () -> writer.started);
        return writer;
    }

    Writer continueAfterSeal(Handoff handoff) {
        Writer writer = new Writer(handoff.pairId(), 0);
        RecordQueue tail = handoff.tail();
        writer.committedSequence = handoff.previousSequence();
        writer.committedEpoch = handoff.previousEpoch();
        for (long sequence = handoff.previousSequence() + 1; sequence < tail.getNextSequence(); sequence++) {
            writer.uncommittedEntries.put(sequence, copyEntry(tail.getBuffer(sequence), tail.getOffset(sequence)));
        }
        process.execute(() -> writer.log = client.continueAfterSeal(
                handoff.pairId(),
                handoff.epoch(),
                partitionId,
                incarnation,
                handoff.previousSequence(),
                handoff.previousEpoch(),
                tail,
                writer));
        return writer;
    }

    Reader startReader(int pairId, long firstSequence) {
        Reader reader = new Reader(pairId, firstSequence);
        process.execute(() -> reader.log = client.read(pairId, firstSequence, reader));
        return reader;
    }

    private static byte[] copyEntry(DirectBuffer buffer, int offset) {
        byte[] entry = new byte[ENTRY_LENGTH];
        buffer.getBytes(offset, entry);
        return entry;
    }

    final class Writer implements LogWriter.Listener {
        final int pairId;
        LogWriter log;
        boolean started;
        boolean sealed;
        boolean fenced;
        boolean closed;
        long committedSequence;
        int fencingPartitionId;
        /** That of the next orders. */
        long timestampNanos;

        private final long committedBeforeTakeover;
        private final TreeMap<Long, byte[]> uncommittedEntries = new TreeMap<>();
        private long committedEpoch;
        private long epochStartSequence;

        Writer(int pairId, long committedBeforeTakeover) {
            this.pairId = pairId;
            this.committedBeforeTakeover = committedBeforeTakeover;
        }

        SimulatedClient getClient() {
            return SimulatedClient.this;
        }

        boolean canAppend() {
            return started && !sealed && !fenced && !closed && isRunning();
        }

        int getUncommittedCount() {
            return uncommittedEntries.size();
        }

        void appendEntries(int entryCount) {
            UnsafeBuffer entries = new UnsafeBuffer(new byte[entryCount * ENTRY_LENGTH]);
            for (int index = 0; index < entryCount; index++) {
                new EntryEncoder()
                        .wrap(entries, index * ENTRY_LENGTH)
                        .entryType(EntryType.NEW_ORDER)
                        .timestampNanos(timestampNanos)
                        .clientOrderId(group.createEntryId());
            }
            appendBuffer(entries);
        }

        /** Commits entries in batches of ten. */
        void commitEntries(int entryCount) {
            for (int remaining = entryCount; remaining > 0; remaining -= 10) {
                appendEntries(Math.min(remaining, 10));
                waitUntilCommitted();
            }
        }

        void waitUntilCommitted() {
            group.waitUntil("all entries commit", uncommittedEntries::isEmpty);
        }

        Handoff sealFor(SimulatedClient target) {
            long nextEpoch = Epochs.getNextHandoffEpoch(log.getEpoch());
            UnsafeBuffer seal = new UnsafeBuffer(new byte[ENTRY_LENGTH]);
            new EpochEntryEncoder()
                    .wrap(seal, 0)
                    .entryType(EntryType.SEAL)
                    .epoch(nextEpoch)
                    .incarnation(target.incarnation)
                    .partitionId(target.partitionId);
            appendBuffer(seal);
            sealed = true;
            RecordQueue tail = new RecordQueue(new RecordQueue.ChunkPool(ENTRY_LENGTH, 4), committedSequence + 1);
            uncommittedEntries.values().forEach(entry -> tail.appendRecords(new UnsafeBuffer(entry), 0, 1));
            return new Handoff(pairId, nextEpoch, committedSequence, committedEpoch, tail);
        }

        void close() {
            closed = true;
            process.execute(log::close);
        }

        @Override
        public void onStart(long epoch, long sequence, DirectBuffer entry, int offset) {
            assertThat(started || fenced || closed).isFalse();
            group.oracle.recordEpochStart(pairId, epoch, this);
            group.oracle.checkTakeover(pairId, committedBeforeTakeover, sequence);
            started = true;
            epochStartSequence = sequence;
            uncommittedEntries.put(sequence, copyEntry(entry, offset));
        }

        @Override
        public void onCommit(long sequence) {
            if (!started || fenced || closed || sequence < epochStartSequence || sequence <= committedSequence) {
                throw new AssertionError("unexpected onCommit: pairId=" + pairId + ", sequence=" + sequence);
            }
            committedSequence = sequence;
            committedEpoch = log.getEpoch();
            Map<Long, byte[]> committed = uncommittedEntries.headMap(sequence, true);
            committed.forEach((entrySequence, entry) -> group.oracle.recordEntry(pairId, entrySequence, entry));
            committed.clear();
        }

        @Override
        public void onFenced(long higherEpoch, int ownerPartitionId) {
            assertThat(started && !fenced && !closed).isTrue();
            assertThat(higherEpoch).isGreaterThanOrEqualTo(log.getEpoch());
            fenced = true;
            fencingPartitionId = ownerPartitionId;
        }

        private void appendBuffer(UnsafeBuffer entries) {
            int entryCount = entries.capacity() / ENTRY_LENGTH;
            for (int index = 0; index < entryCount; index++) {
                uncommittedEntries.put(log.getNextSequence() + index, copyEntry(entries, index * ENTRY_LENGTH));
            }
            process.execute(() -> log.appendEntries(entries, 0, entryCount));
        }
    }

    final class Reader implements LogReader.Listener {
        final int pairId;
        LogReader log;
        long nextSequence;

        Reader(int pairId, long firstSequence) {
            this.pairId = pairId;
            nextSequence = firstSequence;
        }

        void setPaused(boolean paused) {
            process.execute(() -> log.setPaused(paused));
        }

        @Override
        public void onEntries(long firstSequence, DirectBuffer entries, int offset, int entryCount) {
            if (firstSequence != nextSequence || entryCount < 1) {
                throw new AssertionError("firstSequence=" + firstSequence + ", expectedSequence=" + nextSequence);
            }
            for (int index = 0; index < entryCount; index++) {
                group.oracle.recordEntry(pairId, nextSequence++, copyEntry(entries, offset + index * ENTRY_LENGTH));
            }
        }
    }
}
