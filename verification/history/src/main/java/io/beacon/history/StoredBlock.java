package io.beacon.history;

/** A block that any thread can read. */
interface StoredBlock {
    int processIndex();

    BlockHeader header();

    /** Returns the records, which are valid until the next use of codec. */
    byte[] readRecords(BlockCodec codec) throws DamagedHistoryException;

    default boolean isFromJournal() {
        return processIndex() == FileFormat.JOURNAL_PROCESS_INDEX;
    }

    /** Returns "journal.writerIndex" or "processIndex.writerIndex", which is unique in a history. */
    default String getWriterName() {
        return (isFromJournal() ? "journal" : String.valueOf(processIndex())) + "." + header().writerIndex();
    }
}
