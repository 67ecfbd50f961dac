package io.beacon.journal.recovery;

import io.beacon.cluster.Catalog;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.JournalStorage;
import io.beacon.journal.storage.ReplicaState;
import io.beacon.runtime.disk.BootRecord;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * A voter's record, outside its disk, of the state that it has acknowledged. If the next process loads exactly that state, it needs
 * only one peer to vote again. docs/formats/journal.md has the layout.
 *
 * <p>A restored memory image brings an old mark back together with its disk. So a mark exists only while one peer is silent, and names
 * the other as its sponsor. Every later incarnation has then registered with that sponsor, whose answer voids the mark.
 */
public final class RestartMark {
    /** The disk held everything that the replica had acknowledged up to writeNumber. sponsorIndex is a peerIndex. */
    record Proof(int sponsorIndex, long writeNumber) {}

    private static final int NO_SPONSOR = -1;
    private static final int FORMAT_VERSION = 1;
    private static final int CHECKSUM_OFFSET = 32;
    private static final int LENGTH = CHECKSUM_OFFSET + Integer.BYTES;
    private static final int BATCH_COUNT_BITS = 42;

    private final BootRecord bootRecord;
    private final ReplicaState state;
    private final @Nullable Proof proof;
    /** By replicaIndex, the highest writeNumber that this process has received. */
    private final long[] peerWriteNumbers = new long[Catalog.JOURNAL_GROUP_SIZE];

    private int sponsorIndex = NO_SPONSOR;
    private long durableFingerprint;
    /** The process may end after it has written a batch, and before it learns that the sync has completed. */
    private long writtenFingerprint;

    private long writeNumber;

    /** storage must be as it was loaded. */
    public RestartMark(BootRecord bootRecord, JournalStorage storage) {
        this.bootRecord = bootRecord;
        state = storage.getState();
        durableFingerprint = state.getFingerprint();
        writtenFingerprint = durableFingerprint;
        proof = storage.isIncomplete() || storage.isRestored()
                ? null
                : decodeProof(bootRecord.readContent(), durableFingerprint);
    }

    /** Call before a batch with all changes so far is written. */
    public void onBatchSealed() {
        writtenFingerprint = state.getFingerprint();
        writeMark();
    }

    /** Call before the batch's replies are sent. */
    public void onBatchDurable() {
        durableFingerprint = writtenFingerprint;
        writeNumber += isVoting() ? 1 : 0;
        writeMark();
    }

    /** Returns null unless the previous process left a mark that matches the loaded state. */
    @Nullable
    Proof getProof() {
        return proof;
    }

    long getWriteNumber() {
        return writeNumber;
    }

    void recordPeerWriteNumber(int memberIndex, long peerWriteNumber) {
        int replicaIndex = memberIndex % Catalog.JOURNAL_GROUP_SIZE;
        peerWriteNumbers[replicaIndex] = Math.max(peerWriteNumbers[replicaIndex], peerWriteNumber);
    }

    long getPeerWriteNumber(int replicaIndex) {
        return peerWriteNumbers[replicaIndex];
    }

    void onVotingStarted(long incarnation) {
        writeNumber = incarnation << BATCH_COUNT_BITS;
        deleteMark();
    }

    void onVotingStopped() {
        writeNumber = 0;
        deleteMark();
    }

    /** The sponsor stays while both peers are silent. */
    void selectSponsor(boolean firstPeerResponds, boolean secondPeerResponds) {
        int respondingIndex = firstPeerResponds ? 0 : 1;
        if (firstPeerResponds && secondPeerResponds && sponsorIndex != NO_SPONSOR) {
            writeNumber++;
            deleteMark();
        } else if (firstPeerResponds != secondPeerResponds && sponsorIndex != respondingIndex && isVoting()) {
            sponsorIndex = respondingIndex;
            writeMark();
        }
    }

    private boolean isVoting() {
        return writeNumber > 0;
    }

    private void deleteMark() {
        sponsorIndex = NO_SPONSOR;
        bootRecord.writeContent(new byte[0]);
    }

    private void writeMark() {
        if (sponsorIndex != NO_SPONSOR) {
            byte[] content = new byte[LENGTH];
            ByteBuffer mark = ByteBuffer.wrap(content)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .putInt(FORMAT_VERSION)
                    .putInt(sponsorIndex)
                    .putLong(writeNumber)
                    .putLong(durableFingerprint)
                    .putLong(writtenFingerprint);
            mark.putInt(JournalFiles.computeChecksum(mark, 0, CHECKSUM_OFFSET));
            bootRecord.writeContent(content);
        }
    }

    private static @Nullable Proof decodeProof(byte[] content, long loadedFingerprint) {
        ByteBuffer mark = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
        if (content.length != LENGTH
                || mark.getInt() != FORMAT_VERSION
                || mark.getInt(CHECKSUM_OFFSET) != JournalFiles.computeChecksum(mark, 0, CHECKSUM_OFFSET)) {
            return null;
        }
        Proof proof = new Proof(mark.getInt(), mark.getLong());
        long markedDurableFingerprint = mark.getLong();
        return markedDurableFingerprint == loadedFingerprint || mark.getLong() == loadedFingerprint ? proof : null;
    }
}
