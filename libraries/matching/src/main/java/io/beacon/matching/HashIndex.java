package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.getLong;
import static io.beacon.matching.NativeMemory.putByte;
import static io.beacon.matching.NativeMemory.putInt;
import static io.beacon.matching.PageAllocator.LINES_PER_PAGE;
import static io.beacon.matching.PageAllocator.LINE_LENGTH;
import static io.beacon.matching.PageAllocator.LINE_SHIFT;
import static io.beacon.matching.PageAllocator.PAGE_LENGTH;
import static io.beacon.matching.PageAllocator.PAGE_NUMBER_SHIFT;
import static io.beacon.matching.RecordPool.NO_RECORD;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds a record of a pool by a key that the record contains: an int, and optionally a long. It is an extendible hash
 * table, which grows by splitting one page at a time.
 *
 * <p>After its header, a page has one line with its depth and prefix, and 254 buckets. A bucket is one line: 12 one-byte
 * tags (0 is a free slot), two one-byte counts of the keys that overflowed past it, for even and odd tags,
 * and 12 record indexes. The directory and the key
 * counts are derived from the pages. A short page has fewer buckets, so a change of its length rehashes its keys.
 */
final class HashIndex extends PageTable {
    /** The longKeyOffset of records whose key is only an int; their longKey argument is 0. */
    static final int NO_LONG_KEY = -1;

    private static final int PAGE_DEPTH = PAGE_HEADER_LENGTH;
    private static final int PAGE_PREFIX = PAGE_DEPTH + Integer.BYTES;
    private static final int PAGE_BUCKETS = PAGE_DEPTH + LINE_LENGTH;
    private static final int BUCKET_COUNT = (PAGE_LENGTH - PAGE_BUCKETS) / LINE_LENGTH;
    private static final int SLOT_COUNT = 12;
    private static final int BUCKET_OVERFLOW_COUNTS = 12;
    private static final int BUCKET_PADDING = 15;
    private static final int BUCKET_RECORDS = 16;
    private static final int MAX_PAGE_KEY_COUNT = BUCKET_COUNT * SLOT_COUNT * 3 / 4;

    private static final int POSITION_BITS = 31;
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;
    private static final int MIN_TAG = 2;
    /** The bits that findSlots can return. */
    private static final long ALL_SLOTS = 0x8080808088888888L;

    // Scratch space for the split of one page. Arrays of its own would cost each index 36 KiB of heap.
    private static final ThreadLocal<int[]> SPLIT_RECORDS =
            ThreadLocal.withInitial(() -> new int[BUCKET_COUNT * SLOT_COUNT]);
    private static final ThreadLocal<long[]> SPLIT_HASHES =
            ThreadLocal.withInitial(() -> new long[BUCKET_COUNT * SLOT_COUNT]);

    private final RecordPool records;
    private final int intKeyOffset;
    private final int longKeyOffset;
    /** If present, the field at intKeyOffset is the index of a session, and the int key is its accountId. */
    private final @Nullable SessionTable keySessions;

    private long intKeySeed;
    private long longKeySeed;
    /** A record that findRecord found in its home bucket, or NO_RECORD, and the address of its tag. */
    private int foundIndex;

    private long foundTag;

    /** The locator of the last findOrder or insertion, and the address of its home bucket. */
    private long searchedLocator;

    private long searchedBucket;
    /** Below BUCKET_COUNT in a short page. */
    private int bucketCount = BUCKET_COUNT;

    private int directoryDepth;
    private int[] directory = new int[1];
    private int[] keyCounts = new int[1];

    HashIndex(PageStore store, RecordPool records, int intKeyOffset, int longKeyOffset, long seed) {
        this(store, records, intKeyOffset, longKeyOffset, seed, null);
    }

    HashIndex(
            PageStore store,
            RecordPool records,
            int intKeyOffset,
            int longKeyOffset,
            long seed,
            @Nullable SessionTable keySessions) {
        super(store, BUCKET_PADDING);
        this.keySessions = keySessions;
        this.records = records;
        this.intKeyOffset = intKeyOffset;
        this.longKeyOffset = longKeyOffset;
        intKeySeed = Hashes.appendValue(seed, 1);
        longKeySeed = Hashes.appendValue(intKeySeed, seed);
    }

    /** Returns the line index of the key's home bucket, and its tag. A locator is valid until the next addRecord or growth. */
    long locateKey(int intKey, long longKey) {
        return locateHash(hashKey(intKey, longKey));
    }

    /** Returns the index of the record with the key, or NO_RECORD. */
    int findRecord(long locator, int intKey, long longKey) {
        return getPageCount() == 0 ? NO_RECORD : probeBucketsOutOfLine(locator, intKey, longKey);
    }

    /** A faster findRecord for the index of orders. sessionIndex is a session of the account intKey, or NO_RECORD. */
    int findOrder(long locator, int intKey, long longKey, int sessionIndex) {
        if (getPageCount() == 0) {
            return NO_RECORD;
        }
        long bucket = getHomeBucket(locator);
        searchedLocator = locator;
        searchedBucket = bucket;
        long slots = findSlots(bucket, getTag(locator));
        if (slots != 0) {
            int index = getRecordIndex(bucket, getFirstSlot(slots));
            long record = records.getAddress(index);
            if (OrderRecord.getClientOrderId(record) == longKey
                    && OrderRecord.getSessionIndex(record) == sessionIndex) {
                foundIndex = index;
                foundTag = bucket + getFirstSlot(slots);
                return index;
            }
        } else if (getOverflowCount(bucket, locator) == 0) {
            return NO_RECORD;
        }
        return probeBucketsOutOfLine(locator, intKey, longKey);
    }

    private int probeBucketsOutOfLine(long locator, int intKey, long longKey) {
        long bucket = getHomeBucket(locator);
        for (int probeCount = 0; probeCount < BUCKET_COUNT; probeCount++) {
            for (long slots = findSlots(bucket, getTag(locator)); slots != 0; slots &= slots - 1) {
                int index = getRecordIndex(bucket, getFirstSlot(slots));
                if (hasKey(index, intKey, longKey)) {
                    return index;
                }
            }
            if (getOverflowCount(bucket, locator) == 0) {
                break;
            }
            bucket = getNextBucket(bucket);
        }
        return NO_RECORD;
    }

    /** Adds a record whose key is absent. This can invalidate all locators. */
    void addRecord(long locator, int index) {
        if (getPageCount() == 0) {
            addPageOutOfLine();
        }
        insertIntoPage(locator, index);
        if (keyCounts[getPageNumber(locator)] >= MAX_PAGE_KEY_COUNT) {
            splitPageOutOfLine(getPageNumber(locator));
        }
    }

    void removeRecord(long locator, int index) {
        keyCounts[getPageNumber(locator)]--;
        if (index == foundIndex) {
            foundIndex = NO_RECORD;
            prepareLineWrite(getHomeIndex(locator));
            putByte(foundTag, 0);
        } else {
            probeAndRemoveOutOfLine(locator, index);
        }
    }

    private void probeAndRemoveOutOfLine(long locator, int index) {
        long bucket = getHomeBucket(locator);
        for (int probeCount = 0; probeCount < BUCKET_COUNT; probeCount++) {
            prepareLineWrite(getBucketIndex(locator, bucket));
            for (long slots = findSlots(bucket, getTag(locator)); slots != 0; slots &= slots - 1) {
                int slot = getFirstSlot(slots);
                if (getRecordIndex(bucket, slot) == index) {
                    putByte(bucket + slot, 0);
                    return;
                }
            }
            addToOverflowCount(bucket, locator, -1);
            bucket = getNextBucket(bucket);
        }
        throw new IllegalStateException("record is not in the index: locator=" + locator + ", index=" + index);
    }

    /** Returns the address of the first bucket that a search reads. The index must have a page. */
    private long getHomeBucket(long locator) {
        return getAddress(getHomeIndex(locator));
    }

    /** Returns the first record in the home bucket with the tag, or NO_RECORD. It compares no key, so it can be wrong. */
    int findCandidate(long locator) {
        long bucket = getHomeBucket(locator);
        long slots = findSlots(bucket, getTag(locator));
        // Without a match this reads slot 7 and masks the result, which avoids an unpredictable branch.
        return getRecordIndex(bucket, getFirstSlot(slots | Long.MIN_VALUE)) & (int) ((slots | -slots) >> 63);
    }

    /** Returns the number of keys with a similar tag that passed the home bucket because it was full. */
    int getOverflowCount(long locator) {
        return getOverflowCount(getHomeBucket(locator), locator);
    }

    private static int getOverflowCount(long bucket, long locator) {
        return NativeMemory.getUnsignedByte(bucket + BUCKET_OVERFLOW_COUNTS + (locator & 1));
    }

    /** A count that has reached its maximum stays there until the page splits. */
    private static void addToOverflowCount(long bucket, long locator, int increment) {
        int count = getOverflowCount(bucket, locator);
        putByte(bucket + BUCKET_OVERFLOW_COUNTS + (locator & 1), count == 0xFF ? count : count + increment);
    }

    /** Returns the locator with the same tag whose home bucket is the next one in the order of probing. */
    long getNextLocator(long locator) {
        long next = locator + (1 << Byte.SIZE);
        boolean isInPage = (getHomeIndex(next) & (getPageLength() / LINE_LENGTH - 1)) != 0;
        return isInPage ? next : next - ((long) bucketCount << Byte.SIZE);
    }

    /** The page is half as long as a short page of the records, so a bucket has under four keys on average. */
    @Override
    int getRequiredLineCount() {
        int recordLineCount = records.getRequiredLineCount();
        return recordLineCount > LINES_PER_PAGE / 2 ? LINES_PER_PAGE : (recordLineCount + 1) / 2;
    }

    @Override
    void onFirstPageMoved() {
        foundIndex = NO_RECORD;
        searchedLocator = 0;
        bucketCount = (getPageLength() - PAGE_BUCKETS) / LINE_LENGTH;
    }

    @Override
    void copyFirstPage(long block, int length) {
        long page = getPageAddress(0);
        int pageLength = getPageLength();
        int keyCount = collectRecords(page, SPLIT_RECORDS.get());
        // The bytes of the copy then depend only on the keys, and not on when the state was last loaded.
        Arrays.sort(SPLIT_RECORDS.get(), 0, keyCount);
        hashRecords(keyCount, SPLIT_RECORDS.get(), SPLIT_HASHES.get());
        setFirstPage(block, length);
        keyCounts[0] = 0;
        insertKeys(keyCount, SPLIT_RECORDS.get(), SPLIT_HASHES.get());
        setFirstPage(page, pageLength);
    }

    void writeFields(ByteBuffer fields) {
        fields.putLong(intKeySeed).putLong(longKeySeed);
    }

    void readFields(ByteBuffer fields) {
        intKeySeed = fields.getLong();
        longKeySeed = fields.getLong();
    }

    private boolean hasKey(int index, int intKey, long longKey) {
        long record = records.getAddress(index);
        return getLongKey(record) == longKey && getIntKey(record) == intKey;
    }

    private int getIntKey(long record) {
        int value = getInt(record + intKeyOffset);
        return keySessions == null ? value : SessionTable.getAccountId(keySessions.getAddress(value));
    }

    private long getLongKey(long record) {
        return longKeyOffset == NO_LONG_KEY ? 0 : getLong(record + longKeyOffset);
    }

    private long hashKey(int intKey, long longKey) {
        return Hashes.mixBits(Hashes.multiplyAndFold(intKey ^ intKeySeed, longKey ^ longKeySeed));
    }

    /**
     * The directory position is skewed so that its density falls by half over its range. With a uniform position all
     * pages would split at the same time, and the load factor would alternate between its maximum and half of it.
     */
    private int findPageNumber(long hash) {
        long uniform = hash >>> (Long.SIZE - POSITION_BITS);
        long position = uniform - ((((uniform * ((1L << POSITION_BITS) - uniform)) >>> POSITION_BITS) * 11) >>> 5);
        return directory[(int) (position >>> (POSITION_BITS - directoryDepth))];
    }

    private long locateHash(long hash) {
        long pageNumber = directoryDepth == 0 ? 0 : findPageNumber(hash);
        long bucketNumber = PAGE_BUCKETS / LINE_LENGTH + (((hash & 0xFFFF00) * bucketCount) >>> 24);
        return (pageNumber << PAGE_NUMBER_SHIFT | bucketNumber) << Byte.SIZE | Math.max(MIN_TAG, (int) hash & 0xFF);
    }

    static int getHomeIndex(long locator) {
        return (int) (locator >>> Byte.SIZE);
    }

    private static int getPageNumber(long locator) {
        return (int) (locator >>> (Byte.SIZE + PAGE_NUMBER_SHIFT));
    }

    /** Returns the line index of a bucket in the locator's page. */
    private int getBucketIndex(long locator, long bucket) {
        return getPageNumber(locator) << PAGE_NUMBER_SHIFT | (int) (bucket & (getPageLength() - 1)) >>> LINE_SHIFT;
    }

    private long getNextBucket(long bucket) {
        long next = bucket + LINE_LENGTH;
        return (next & (getPageLength() - 1)) == 0 ? next - getPageLength() + PAGE_BUCKETS : next;
    }

    private static int getTag(long locator) {
        return (int) locator & 0xFF;
    }

    /**
     * Returns one bit for each slot with the tag: bit 7 of byte n for slot n, and bit 3 of byte n for slot 8 + n. After
     * the first, it can also report a slot whose tag differs in the lowest bit. No tag is 1, so free and used slots are
     * never confused.
     */
    private static long findSlots(long bucket, int tag) {
        long pattern = tag * LOW_BITS;
        long low = getLong(bucket) ^ pattern;
        long high = getLong(bucket + Long.BYTES) ^ pattern;
        return ((low - LOW_BITS) & ~low & HIGH_BITS) | ((((high - LOW_BITS) & ~high) >>> 4) & ALL_SLOTS & ~HIGH_BITS);
    }

    private static int getFirstSlot(long slots) {
        int bitIndex = Long.numberOfTrailingZeros(slots);
        return (bitIndex >>> 3) | (~bitIndex & 4) << 1;
    }

    private static int getRecordIndex(long bucket, int slot) {
        return getInt(bucket + BUCKET_RECORDS + (long) slot * Integer.BYTES);
    }

    private void insertIntoPage(long locator, int index) {
        keyCounts[getPageNumber(locator)]++;
        if (locator != searchedLocator) {
            setSearchedBucketOutOfLine(locator);
        }
        long bucket = searchedBucket;
        long freeSlots = findSlots(bucket, 0);
        prepareLineWrite(getHomeIndex(locator));
        if (freeSlots == 0) {
            bucket = findOverflowBucketOutOfLine(locator);
            freeSlots = findSlots(bucket, 0);
        }
        int slot = getFirstSlot(freeSlots);
        putByte(bucket + slot, getTag(locator));
        putInt(bucket + BUCKET_RECORDS + (long) slot * Integer.BYTES, index);
    }

    private void setSearchedBucketOutOfLine(long locator) {
        searchedLocator = locator;
        searchedBucket = getHomeBucket(locator);
    }

    /** Returns the first bucket with a free slot after the full home bucket, and makes it writable. */
    private long findOverflowBucketOutOfLine(long locator) {
        long bucket = getHomeBucket(locator);
        do {
            addToOverflowCount(bucket, locator, 1);
            bucket = getNextBucket(bucket);
            prepareLineWrite(getBucketIndex(locator, bucket));
        } while (findSlots(bucket, 0) == 0);
        return bucket;
    }

    private void splitPageOutOfLine(int pageNumber) {
        long page = getPageAddress(pageNumber);
        foundIndex = NO_RECORD;
        int[] splitRecords = SPLIT_RECORDS.get();
        long[] splitHashes = SPLIT_HASHES.get();
        int keyCount = collectRecords(page, splitRecords);
        hashRecords(keyCount, splitRecords, splitHashes);
        int depth = getInt(page + PAGE_DEPTH) + 1;
        int prefix = getInt(page + PAGE_PREFIX) << 1;
        prepareRangeWrite(page + PAGE_DEPTH, PAGE_LENGTH - PAGE_DEPTH);
        NativeMemory.clearBytes(page + PAGE_DEPTH, PAGE_LENGTH - PAGE_DEPTH);
        initializePage(pageNumber, depth, prefix);
        initializePage(addPageOutOfLine(), depth, prefix | 1);
        insertKeys(keyCount, splitRecords, splitHashes);
    }

    private void insertKeys(int keyCount, int[] splitRecords, long[] splitHashes) {
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            insertIntoPage(locateHash(splitHashes[keyIndex]), splitRecords[keyIndex]);
        }
    }

    /** Fills splitRecords from page, and returns its length. */
    private int collectRecords(long page, int[] splitRecords) {
        int keyCount = 0;
        for (long bucket = page + PAGE_BUCKETS; bucket < page + getPageLength(); bucket += LINE_LENGTH) {
            for (long slots = findSlots(bucket, 0) ^ ALL_SLOTS; slots != 0; slots &= slots - 1) {
                splitRecords[keyCount++] = getRecordIndex(bucket, getFirstSlot(slots));
                records.prefetchLine(splitRecords[keyCount - 1]);
            }
        }

        return keyCount;
    }

    private void hashRecords(int keyCount, int[] splitRecords, long[] splitHashes) {
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            long record = records.getAddress(splitRecords[keyIndex]);
            splitHashes[keyIndex] = hashKey(getIntKey(record), getLongKey(record));
        }
    }

    private void initializePage(int pageNumber, int depth, int prefix) {
        long page = getPageAddress(pageNumber);
        putInt(page + PAGE_DEPTH, depth);
        putInt(page + PAGE_PREFIX, prefix);
        registerPage(pageNumber, depth, prefix, 0);
    }

    @Override
    void onPageLoaded(int pageNumber) {
        long page = getPageAddress(pageNumber);
        int keyCount = 0;
        for (long bucket = page + PAGE_BUCKETS; bucket < page + PAGE_LENGTH; bucket += LINE_LENGTH) {
            keyCount += SLOT_COUNT - Long.bitCount(findSlots(bucket, 0));
        }
        registerPage(pageNumber, getInt(page + PAGE_DEPTH), getInt(page + PAGE_PREFIX), keyCount);
    }

    private void registerPage(int pageNumber, int depth, int prefix, int keyCount) {
        while (directoryDepth < depth) {
            int[] doubled = new int[directory.length * 2];
            for (int index = 0; index < doubled.length; index++) {
                doubled[index] = directory[index / 2];
            }
            directory = doubled;
            directoryDepth++;
        }
        int shift = directoryDepth - depth;
        Arrays.fill(directory, prefix << shift, (prefix + 1) << shift, pageNumber);
        if (pageNumber == keyCounts.length) {
            keyCounts = Arrays.copyOf(keyCounts, pageNumber * 2);
        }
        keyCounts[pageNumber] = keyCount;
    }
}
