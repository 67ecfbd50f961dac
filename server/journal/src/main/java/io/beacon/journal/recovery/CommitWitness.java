package io.beacon.journal.recovery;

import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.PairLog;
import io.beacon.journal.storage.ReplicaState;
import io.beacon.journal.storage.StorageLoader;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.RecordQueue;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import io.beacon.runtime.disk.BootRecord;
import io.beacon.runtime.disk.Disk;
import io.beacon.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's record of a recently committed entry, on a disk other than its own and in its machine's memory. An old copy of the
 * replica's directory replaces neither, so they show a loss even if no other node has seen the entry. docs/formats/journal.md has the layout.
 */
public final class CommitWitness {
    private static final Logger LOG = LoggerFactory.getLogger(CommitWitness.class);
    private static final String FILE_NAME = "last-commit";

    /** Release 0.5.0 wrote it beside a file in version 1. It has an entry of the lowest generation to which that file's entry can belong. */
    private static final String GENERATION_FILE_NAME = "generation";

    private static final int VERSION_WITHOUT_GENERATION = 1;
    private static final int NEWEST_VERSION = 2;
    private static final int MAX_LENGTH = 44;

    private final Disk disk;
    private final BootRecord bootRecord;
    private final Worker worker;

    /** The end at startup of each log whose last entry was not known to be committed. */
    private final Map<Integer, Long> loadedSequencesByPairId = new HashMap<>();

    /** The entry of an earlier process, until the group has shown it or its loss is accepted. The file stays unchanged meanwhile. */
    private volatile @Nullable WitnessedEntry unverifiedEntry;

    private boolean writing;
    private boolean failureLogged;

    public CommitWitness(Environment environment, Disk disk, BootRecord bootRecord) {
        this.disk = disk;
        this.bootRecord = bootRecord;
        worker = environment.createWorker("journal-witness");
    }

    /** Blocking. A restored disk begins another history, so it needs no witness. */
    public void loadEntry(StorageLoader.Result loaded) {
        for (PairLog log : loaded.state().listLogs(Integer.MIN_VALUE, Integer.MAX_VALUE)) {
            if (log.getCommittedSequence() < log.getLastSequence()) {
                loadedSequencesByPairId.put(log.getPairId(), log.getLastSequence());
            }
        }
        try {
            if (loaded.restored()) {
                clearRecords();
            } else {
                unverifiedEntry = decodeEntry(bootRecord.readContent());
                // Release 0.4.0 wrote only the file. Either entry is committed, so a wrong clock only weakens the
                // evidence.
                WitnessedEntry stored = decodeEntry(readFile(FILE_NAME));
                if (stored != null && loaded.incomplete()) {
                    stored = addMinGeneration(stored);
                }
                WitnessedEntry remembered = unverifiedEntry;
                if (stored != null && (remembered == null || stored.timestampNanos() > remembered.timestampNanos())) {
                    unverifiedEntry = stored;
                }
            }
        } catch (IOException e) {
            LOG.warn("cannot read the record of the last commit: cause={}", e.toString());
        }
    }

    @Nullable
    WitnessedEntry getUnverifiedEntry() {
        return unverifiedEntry;
    }

    /** Lets the next commit replace the entry of the earlier process. */
    void releaseEntry() {
        unverifiedEntry = null;
    }

    /** Removes an entry of an earlier history, so that the next start does not report it. */
    void discardEntry(Runnable onComplete) {
        releaseEntry();
        worker.submit(this::clearRecords, failure -> {
            logFailure(failure);
            onComplete.run();
        });
    }

    /**
     * Does not sync: a record that a power loss discards only weakens the evidence. It skips an entry that the disk had at
     * startup, which can be older than the recorded one.
     */
    void recordNewestCommit(ReplicaState state) {
        PairLog log = writing || unverifiedEntry != null ? null : state.pollLastCommittedPair();
        if (log == null
                || log.getCommittedSequence() <= log.getArchivedSequence()
                || log.getCommittedSequence() <= loadedSequencesByPairId.getOrDefault(log.getPairId(), 0L)) {
            return;
        }
        long sequence = log.getCommittedSequence();
        RecordQueue entries = log.getMemoryEntries();
        WitnessedEntry entry = new WitnessedEntry(
                log.getPairId(),
                sequence,
                log.getEpochHistory().getEpoch(sequence),
                EntryMark.readTimestampNanos(entries.getBuffer(sequence), entries.getOffset(sequence)),
                state.getDiskGenerations().getMaxGeneration());
        writing = true;
        worker.submit(() -> writeRecords(entry), failure -> {
            writing = false;
            logFailure(failure);
        });
    }

    /** The entry of an incomplete disk counts only if it is of the newest generation, which a lower bound can prove. */
    private WitnessedEntry addMinGeneration(WitnessedEntry entry) throws IOException {
        WitnessedEntry earlier = entry.diskGeneration() == WitnessedEntry.UNKNOWN_GENERATION
                ? decodeEntry(readFile(GENERATION_FILE_NAME))
                : null;
        return earlier == null
                ? entry
                : new WitnessedEntry(
                        entry.pairId(),
                        entry.sequence(),
                        entry.epoch(),
                        entry.timestampNanos(),
                        earlier.diskGeneration());
    }

    private byte[] readFile(String fileName) throws IOException {
        try (DiskFile file = disk.openFile(fileName)) {
            ByteBuffer content = ByteBuffer.allocate((int) Math.min(MAX_LENGTH, file.getSize()));
            file.read(content, 0);
            return content.array();
        }
    }

    private void writeRecords(WitnessedEntry entry) throws IOException {
        bootRecord.writeContent(encodeEntry(entry).array());
        try (DiskFile file = disk.openFile(FILE_NAME)) {
            file.write(encodeEntry(entry), 0);
        }
    }

    private void clearRecords() throws IOException {
        bootRecord.writeContent(new byte[0]);
        try (DiskFile file = disk.openFile(FILE_NAME)) {
            file.truncate(0);
            file.sync();
        }
    }

    private static ByteBuffer encodeEntry(WitnessedEntry entry) {
        ByteBuffer content = ByteBuffer.allocate(MAX_LENGTH)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(NEWEST_VERSION)
                .putInt(entry.pairId())
                .putLong(entry.sequence())
                .putLong(entry.epoch())
                .putLong(entry.timestampNanos())
                .putLong(entry.diskGeneration());
        return content.putInt(JournalFiles.computeChecksum(content, 0, content.position()))
                .flip();
    }

    private static @Nullable WitnessedEntry decodeEntry(byte[] bytes) {
        ByteBuffer content = ByteBuffer.wrap(Arrays.copyOf(bytes, MAX_LENGTH)).order(ByteOrder.LITTLE_ENDIAN);
        int version = content.getInt();
        WitnessedEntry entry = new WitnessedEntry(
                content.getInt(),
                content.getLong(),
                content.getLong(),
                content.getLong(),
                version == NEWEST_VERSION ? content.getLong() : WitnessedEntry.UNKNOWN_GENERATION);
        int checksum = JournalFiles.computeChecksum(content, 0, content.position());
        return (version == VERSION_WITHOUT_GENERATION || version == NEWEST_VERSION) && content.getInt() == checksum
                ? entry
                : null;
    }

    private void logFailure(@Nullable IOException failure) {
        if (failure != null && !failureLogged) {
            LOG.warn("cannot record the last commit: cause={}", failure.toString());
        }
        failureLogged = failure != null;
    }
}
