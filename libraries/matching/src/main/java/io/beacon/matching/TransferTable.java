package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getLong;
import static io.beacon.matching.NativeMemory.putInt;
import static io.beacon.matching.NativeMemory.putLong;

import io.beacon.protocol.Records;
import java.nio.ByteBuffer;

/** Each issuer's last transfers and their results, with one 64-byte record for each. A parameter named transfer is an address. */
final class TransferTable extends RecordPool {
    private static final int ISSUER_ID = 0;
    private static final int ENTRY_TYPE = 4;
    private static final int PADDING = 5;
    private static final int NUMBER = 8;
    private static final int ACCOUNT_ID = 16;
    private static final int REQUESTED_BASE = 24;
    private static final int REQUESTED_QUOTE = 32;
    private static final int MOVED_BASE = 40;
    private static final int MOVED_QUOTE = 48;
    private static final int ENTRY_SEQUENCE = 56;

    private final HashIndex transfersByNumber;
    private long stateHash;

    TransferTable(PageStore store, long hashSeed) {
        super(store, PageAllocator.LINE_LENGTH, PADDING);
        transfersByNumber = new HashIndex(store, this, ISSUER_ID, NUMBER, hashSeed);
    }

    @Override
    int getMaxRecordsPerEntry() {
        return 1;
    }

    long getStateHash() {
        return stateHash;
    }

    /** Includes the index. */
    long getSizeBytes() {
        return getPageBytes() + transfersByNumber.getPageBytes();
    }

    /** The transfer must be stored. */
    long getTransfer(int issuerId, long number) {
        return getAddress(findIndex(issuerId, number));
    }

    /** Stores the transfer of entry, and returns it. It replaces the issuer's transfer that expires with it. */
    long addTransfer(int issuerId, long entry, long entrySequence, long movedBase, long movedQuote) {
        long number = EntryRecord.getClientOrderId(entry);
        long expiredNumber = number - Records.RETAINED_TRANSFER_COUNT;
        int index = expiredNumber > 0 ? findIndex(issuerId, expiredNumber) : allocateRecord();
        if (expiredNumber > 0) {
            transfersByNumber.removeRecord(transfersByNumber.locateKey(issuerId, expiredNumber), index);
        }

        long transfer = getWritableAddress(index);
        putInt(transfer + ISSUER_ID, issuerId);
        NativeMemory.putByte(transfer + ENTRY_TYPE, EntryRecord.getRawEntryType(entry));
        putLong(transfer + NUMBER, number);
        putLong(transfer + ACCOUNT_ID, EntryRecord.getRelatedId(entry));
        putLong(transfer + REQUESTED_BASE, EntryRecord.getQuantity(entry));
        putLong(transfer + REQUESTED_QUOTE, EntryRecord.getPrice(entry));
        putLong(transfer + MOVED_BASE, movedBase);
        putLong(transfer + MOVED_QUOTE, movedQuote);
        putLong(transfer + ENTRY_SEQUENCE, entrySequence);
        transfersByNumber.addRecord(transfersByNumber.locateKey(issuerId, number), index);
        for (int offset = 0; offset < PageAllocator.LINE_LENGTH; offset += Long.BYTES) {
            stateHash = Hashes.appendValue(stateHash, getLong(transfer + offset));
        }
        return transfer;
    }

    static boolean matchesEntry(long transfer, long entry) {
        return NativeMemory.getUnsignedByte(transfer + ENTRY_TYPE) == EntryRecord.getRawEntryType(entry)
                && getLong(transfer + ACCOUNT_ID) == EntryRecord.getRelatedId(entry)
                && getLong(transfer + REQUESTED_BASE) == EntryRecord.getQuantity(entry)
                && getLong(transfer + REQUESTED_QUOTE) == EntryRecord.getPrice(entry);
    }

    static long getMovedBase(long transfer) {
        return getLong(transfer + MOVED_BASE);
    }

    static long getMovedQuote(long transfer) {
        return getLong(transfer + MOVED_QUOTE);
    }

    static long getEntrySequence(long transfer) {
        return getLong(transfer + ENTRY_SEQUENCE);
    }

    @Override
    void writeFields(ByteBuffer fields) {
        fields.putLong(stateHash);
        super.writeFields(fields);
        transfersByNumber.writeFields(fields);
    }

    @Override
    void readFields(ByteBuffer fields) {
        stateHash = fields.getLong();
        super.readFields(fields);
        transfersByNumber.readFields(fields);
    }

    private int findIndex(int issuerId, long number) {
        int index = transfersByNumber.findRecord(transfersByNumber.locateKey(issuerId, number), issuerId, number);
        if (index == NO_RECORD) {
            throw new IllegalStateException("transfer is not stored: issuerId=" + issuerId + ", number=" + number);
        }
        return index;
    }
}
