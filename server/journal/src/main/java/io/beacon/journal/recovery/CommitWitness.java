package io.beacon.journal.recovery;

import io.beacon.cluster.LossReporter;
import io.beacon.journal.storage.PairLog;
import io.beacon.journal.storage.ReplicaState;
import io.beacon.journal.storage.StorageLoader;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.RecordQueue;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import io.beacon.runtime.disk.Disk;
import io.beacon.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's record of a recently committed entry, on a disk other than its own. An old copy of the replica's directory does not
 * replace it, so it shows a loss even if no other node has seen the entry. docs/formats/journal.md has the layout.
 */
public final class CommitWitness {
    record Entry(int pairId, long sequence, long epoch, long timestampNanos) {}

    private static final Logger LOG = LoggerFactory.getLogger(CommitWitness.class);
    private static final String FILE_NAME = "last-commit";
    private static final int FORMAT_VERSION = 1;
    private static final int CHECKSUM_OFFSET = 32;
    private static final int LENGTH = CHECKSUM_OFFSET + Integer.BYTES;

    private final Disk disk;
    private final Worker worker;
    private final LossReporter reporter;

    /** The entry of an earlier process, until the group has shown it or its loss is accepted. The file stays unchanged meanwhile. */
    private volatile @Nullable Entry unverifiedEntry;

    private boolean lossReported;
    private boolean writing;
    private boolean failureLogged;

    public CommitWitness(Environment environment, Disk disk, LossReporter reporter) {
        this.disk = disk;
        this.reporter = reporter;
        worker = environment.createWorker("journal-witness");
    }

    /** Blocking. A replica that knows that its disk is empty, damaged or restored needs no witness, and may begin another history. */
    public void loadEntry(StorageLoader.Result loaded) {
        ByteBuffer content = ByteBuffer.allocate(LENGTH).order(ByteOrder.LITTLE_ENDIAN);
        try (DiskFile file = disk.openFile(FILE_NAME)) {
            if (loaded.incomplete() || loaded.restored()) {
                file.truncate(0);
                file.sync();
            } else if (file.getSize() == LENGTH) {
                file.read(content, 0);
            }
        } catch (IOException e) {
            LOG.warn("cannot read the record of the last commit: cause={}", e.toString());
        }
        if (content.rewind().getInt() == FORMAT_VERSION
                && content.getInt(CHECKSUM_OFFSET) == computeChecksum(content)) {
            unverifiedEntry = new Entry(content.getInt(), content.getLong(), content.getLong(), content.getLong());
        }
    }

    /** Returns the entry of an earlier process if state lacks it, or null. */
    @Nullable
    Entry findMissingEntry(ReplicaState state) {
        Entry entry = unverifiedEntry;
        return entry == null
                        || (state.hasLog(entry.pairId())
                                && state.getLog(entry.pairId()).getLastSequence() >= entry.sequence()
                                && state.getLog(entry.pairId()).holdsEntry(entry.sequence(), entry.epoch()))
                ? null
                : entry;
    }

    /** Reports a loss unless state, which has adopted the peers' logs, holds the entry of the earlier process. */
    void verifyEntry(ReplicaState state) {
        if (lossReported) {
            return;
        }
        Entry missing = findMissingEntry(state);
        unverifiedEntry = missing;
        if (missing != null) {
            lossReported = true;
            reporter.reportLoss(
                    missing.pairId(),
                    new EntryMark(missing.sequence(), missing.timestampNanos()),
                    "the record of the last commit",
                    () -> unverifiedEntry = null);
        }
    }

    /** Does not sync: a record that a power loss discards only weakens the evidence. */
    void recordNewestCommit(ReplicaState state) {
        PairLog log = writing || unverifiedEntry != null ? null : state.pollLastCommittedPair();
        if (log == null || log.getCommittedSequence() <= log.getArchivedSequence()) {
            return;
        }
        long sequence = log.getCommittedSequence();
        RecordQueue entries = log.getMemoryEntries();
        ByteBuffer content = ByteBuffer.allocate(LENGTH)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(FORMAT_VERSION)
                .putInt(log.getPairId())
                .putLong(sequence)
                .putLong(log.getEpochHistory().getEpoch(sequence))
                .putLong(EntryMark.readTimestampNanos(entries.getBuffer(sequence), entries.getOffset(sequence)));
        content.putInt(computeChecksum(content)).flip();
        writing = true;
        worker.submit(() -> writeFile(content), this::onFileWritten);
    }

    private void writeFile(ByteBuffer content) throws IOException {
        try (DiskFile file = disk.openFile(FILE_NAME)) {
            file.write(content, 0);
        }
    }

    private void onFileWritten(@Nullable IOException failure) {
        writing = false;
        if (failure != null && !failureLogged) {
            LOG.warn("cannot record the last commit: cause={}", failure.toString());
        }
        failureLogged = failure != null;
    }

    private static int computeChecksum(ByteBuffer content) {
        CRC32C checksum = new CRC32C();
        checksum.update(content.slice(0, CHECKSUM_OFFSET));
        return (int) checksum.getValue();
    }
}
