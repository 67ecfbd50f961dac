package io.beacon.journal.recovery;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.JournalStorage;
import io.beacon.journal.storage.ReplicaState;
import io.beacon.runtime.disk.BootRecord;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A voter's record, outside its disk, of the state that it has acknowledged. If the next process loads exactly that state, it needs
 * only one peer to vote again: by itself if the mark names a sponsor, and otherwise after `declare-lost`. docs/formats/journal.md has the layout.
 *
 * <p>A restored memory image brings an old mark back together with its disk. So a mark names one peer as its sponsor, and the voter
 * forms quorums only with the sponsor until that has learned that the mark is deleted. The sponsor therefore either holds everything
 * that an image lacks, or knows that its mark is void.
 */
public final class RestartMark {
    /** The disk held everything that the replica had acknowledged up to writeNumber. sponsorIndex is a peerIndex. */
    record Proof(int sponsorIndex, long writeNumber) {}

    private static final int NO_SPONSOR = -1;
    private static final int VERSION_WITH_SPONSOR = 1;
    /** Release 0.4.0 ignores it, which is right for a mark without a sponsor. */
    private static final int VERSION_WITHOUT_SPONSOR = 2;

    private static final int CHECKSUM_OFFSET = 32;
    private static final int LENGTH = CHECKSUM_OFFSET + Integer.BYTES;
    private static final int BATCH_COUNT_BITS = 42;

    private final BootRecord bootRecord;
    private final List<Member> peers;
    private final ReplicaState state;
    /** Its sponsorIndex can be NO_SPONSOR. */
    private final @Nullable Proof proof;
    /** By replicaIndex, the highest writeNumber that this process has received. */
    private final long[] peerWriteNumbers = new long[Catalog.JOURNAL_GROUP_SIZE];

    /** Stays set after the mark is deleted, until the sponsor has received a writeNumber above markedWriteNumber. */
    private int sponsorIndex = NO_SPONSOR;

    private boolean proofUsed;
    /** Whether the stored mark names a sponsor. */
    private boolean marked;

    private long markedWriteNumber;
    private long durableFingerprint;
    /** The process may end after it has written a batch, and before it learns that the sync has completed. */
    private long writtenFingerprint;

    private long writeNumber;

    /** storage must be as it was loaded. */
    public RestartMark(BootRecord bootRecord, JournalStorage storage, List<Member> peers) {
        this.peers = peers;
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

    /** Returns the vector for an acknowledgement or a grant that is sent now. */
    public long restrictVector(long incarnationVector) {
        return sponsorIndex == NO_SPONSOR
                ? incarnationVector
                : IncarnationVectors.excludeReplica(
                        incarnationVector, peers.get(1 - sponsorIndex).index() % Catalog.JOURNAL_GROUP_SIZE);
    }

    boolean isMarked() {
        return marked;
    }

    boolean excludesMember(int memberIndex) {
        return sponsorIndex != NO_SPONSOR && peers.get(1 - sponsorIndex).index() == memberIndex;
    }

    /** Returns null unless the previous process left a mark that matches the loaded state, and names a sponsor. */
    @Nullable
    Proof getProof() {
        return proof == null || proof.sponsorIndex() == NO_SPONSOR ? null : proof;
    }

    /** Returns that of the previous process's mark, with or without a sponsor, or 0 unless it matches the loaded state. */
    long getLoadedWriteNumber() {
        return proof == null ? 0 : proof.writeNumber();
    }

    static long getIncarnation(long writeNumber) {
        return writeNumber >>> BATCH_COUNT_BITS;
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

    /** Returns whether this process has recovered without the peer. */
    boolean wasOmitted(int peerIndex) {
        return proofUsed && proof != null && peerIndex != proof.sponsorIndex();
    }

    /** The omitted peer's outage continues, so the mark keeps its sponsor from the first reply on. */
    void onVotingStarted(long incarnation, boolean withProof) {
        proofUsed = withProof;
        writeNumber = incarnation << BATCH_COUNT_BITS;
        sponsorIndex = NO_SPONSOR;
        deleteMark();
        Proof sponsoredProof = getProof();
        if (withProof && sponsoredProof != null) {
            createMark(sponsoredProof.sponsorIndex());
        }
    }

    void onVotingStopped() {
        writeNumber = 0;
        deleteMark();
    }

    /** Has no effect while an earlier mark of the other sponsor may still be confirmed. */
    void createMark(int peerIndex) {
        if (!bootRecord.equals(BootRecord.NONE)
                && isVoting()
                && !marked
                && (sponsorIndex == NO_SPONSOR || sponsorIndex == peerIndex)) {
            sponsorIndex = peerIndex;
            marked = true;
            writeMark();
        }
    }

    /** Deletes the mark if it excludes the peer. */
    boolean tryWithdrawMark(int peerIndex) {
        if (!marked || peerIndex == sponsorIndex) {
            return false;
        }
        writeNumber++;
        deleteMark();
        return true;
    }

    void onPeerResponse(int peerIndex, long requestWriteNumber) {
        if (!marked && peerIndex == sponsorIndex && requestWriteNumber > markedWriteNumber) {
            sponsorIndex = NO_SPONSOR;
        }
    }

    /** Returns whether the peer, which an operator has declared lost, was the sponsor. */
    boolean releaseSponsor(int peerIndex) {
        if (peerIndex != sponsorIndex) {
            return false;
        }
        writeNumber++;
        deleteMark();
        sponsorIndex = NO_SPONSOR;
        return true;
    }

    private boolean isVoting() {
        return writeNumber > 0;
    }

    /** A voter keeps a mark without a sponsor. */
    private void deleteMark() {
        marked = false;
        if (isVoting()) {
            writeMark();
        } else {
            bootRecord.writeContent(new byte[0]);
        }
    }

    private void writeMark() {
        if (marked) {
            markedWriteNumber = writeNumber;
        }
        if (isVoting()) {
            byte[] content = new byte[LENGTH];
            ByteBuffer mark = ByteBuffer.wrap(content)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .putInt(marked ? VERSION_WITH_SPONSOR : VERSION_WITHOUT_SPONSOR)
                    .putInt(marked ? sponsorIndex : NO_SPONSOR)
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
                || !List.of(VERSION_WITH_SPONSOR, VERSION_WITHOUT_SPONSOR).contains(mark.getInt())
                || mark.getInt(CHECKSUM_OFFSET) != JournalFiles.computeChecksum(mark, 0, CHECKSUM_OFFSET)) {
            return null;
        }
        Proof proof = new Proof(mark.getInt(), mark.getLong());
        long markedDurableFingerprint = mark.getLong();
        return markedDurableFingerprint == loadedFingerprint || mark.getLong() == loadedFingerprint ? proof : null;
    }
}
