package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.getLong;
import static io.beacon.matching.NativeMemory.putInt;
import static io.beacon.matching.NativeMemory.putLong;
import static io.beacon.matching.PageAllocator.LINES_PER_PAGE;

import io.beacon.protocol.Fees;
import java.nio.ByteBuffer;

/**
 * The list of accounts of docs/funds.md, with one 64-byte record for each. No record is removed. An asset is named by the side
 * that spends it: BUY for quote, and SELL for base. A getter returns 0 for the index NO_RECORD.
 */
final class AllowanceTable extends RecordPool {
    static final int QUOTE = EntryRecord.BUY;
    static final int BASE = EntryRecord.SELL;

    private static final int ACCOUNT_ID = 0;
    private static final int PADDING = 4;
    private static final int LAST_TRANSFER_NUMBER = 8;

    /** An asset's total is at asset * ASSET_LENGTH, and its reserved part follows. */
    private static final long ASSET_LENGTH = 16;

    private static final int RESERVED = 8;

    /** An asset's fee remainder is at FEE_REMAINDERS + (asset - QUOTE) * Long.BYTES. It is 0 before rules version 5. */
    private static final long FEE_REMAINDERS = 48;

    private static final int MAX_CACHE_LENGTH = 1 << 16;

    private final HashIndex accountsById;

    /** Reservations follow from the orders, so it omits them. */
    private long stateHash;

    /** A direct-mapped cache of accountsById. The record tells whether an index is that of the requested account. */
    private int[] cache = new int[2];

    AllowanceTable(PageStore store, long hashSeed) {
        super(store, PageAllocator.LINE_LENGTH, PADDING);
        accountsById = new HashIndex(store, this, ACCOUNT_ID, HashIndex.NO_LONG_KEY, hashSeed);
    }

    /** A grant can add its issuer and its account. */
    @Override
    int getMaxRecordsPerEntry() {
        return 2;
    }

    long getStateHash() {
        return stateHash;
    }

    /** Includes the index. */
    long getSizeBytes() {
        return getPageBytes() + accountsById.getPageBytes();
    }

    /** Returns the index of the account, or NO_RECORD. */
    int findAccount(int accountId) {
        int index = cache[accountId & (cache.length - 1)];
        return index != NO_RECORD && getAccountId(index) == accountId ? index : searchIndexOutOfLine(accountId);
    }

    int findOrAddAccount(int accountId) {
        int index = findAccount(accountId);
        return index != NO_RECORD ? index : addAccountOutOfLine(accountId);
    }

    /** Returns the index of the account at position, which counts from 1, or NO_RECORD. */
    int findPosition(long position) {
        if (position < 1 || position >= getEndIndex()) {
            return NO_RECORD;
        }
        long index = position + (position - 1) / (LINES_PER_PAGE - 1);
        return index < getEndIndex() ? (int) index : NO_RECORD;
    }

    /** The table must have a page. */
    void prefetchAccount(int accountId) {
        prefetchLine(cache[accountId & (cache.length - 1)]);
    }

    int getAccountId(int index) {
        return getInt(getAddress(index) + ACCOUNT_ID);
    }

    long getFreeAmount(int index, int asset) {
        long total = getAddress(index) + asset * ASSET_LENGTH;
        return getLong(total) - getLong(total + RESERVED);
    }

    long getReservedAmount(int index, int asset) {
        return getLong(getAddress(index) + asset * ASSET_LENGTH + RESERVED);
    }

    long getLastTransferNumber(int index) {
        return getLong(getAddress(index) + LAST_TRANSFER_NUMBER);
    }

    void addToReserved(int index, int asset, long amount) {
        long reserved = getWritableAddress(index) + asset * ASSET_LENGTH + RESERVED;
        putLong(reserved, getLong(reserved) + amount);
    }

    /** Throws IllegalStateException if amount is negative and exceeds the free funds, which the caller must have checked. */
    void addToTotal(int index, int asset, long amount) {
        if (getFreeAmount(index, asset) + amount < 0) {
            throw new IllegalStateException("free funds are out of range: accountId=" + getAccountId(index) + ", asset="
                    + asset + ", freeAmount=" + getFreeAmount(index, asset) + ", amount=" + amount);
        }
        addToHashedField(index, asset * ASSET_LENGTH, amount);
    }

    /** Adds fraction, in millionths of a unit, to the fee remainder. Removes and returns the remainder's whole units. */
    long carryFeeFraction(int index, int asset, long fraction) {
        long offset = FEE_REMAINDERS + (long) (asset - QUOTE) * Long.BYTES;
        long unitCount = (getLong(getAddress(index) + offset) + fraction) / Fees.MAX_FEE_PPM;
        addToHashedField(index, offset, fraction - unitCount * Fees.MAX_FEE_PPM);
        return unitCount;
    }

    void incrementTransferNumber(int index) {
        addToHashedField(index, LAST_TRANSFER_NUMBER, 1);
    }

    @Override
    void writeFields(ByteBuffer fields) {
        fields.putLong(stateHash);
        super.writeFields(fields);
        accountsById.writeFields(fields);
    }

    @Override
    void readFields(ByteBuffer fields) {
        stateHash = fields.getLong();
        super.readFields(fields);
        accountsById.readFields(fields);
    }

    private void addToHashedField(int index, long offset, long amount) {
        long field = getWritableAddress(index) + offset;
        putLong(field, getLong(field) + amount);
        stateHash += (Hashes.appendValue(index, offset) | 1) * amount;
    }

    private int searchIndexOutOfLine(int accountId) {
        if (cache.length < Math.min(2L * getEndIndex(), MAX_CACHE_LENGTH)) {
            cache = store.growCache(cache);
        }
        int index = accountsById.findRecord(accountsById.locateKey(accountId, 0), accountId, 0);
        cache[accountId & (cache.length - 1)] = index;
        return index;
    }

    private int addAccountOutOfLine(int accountId) {
        int index = allocateRecord();
        putInt(getWritableAddress(index) + ACCOUNT_ID, accountId);
        accountsById.addRecord(accountsById.locateKey(accountId, 0), index);
        stateHash += Hashes.appendValue(-index, accountId);
        return index;
    }
}
