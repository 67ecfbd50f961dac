package io.beacon.journal.client;

/**
 * Limits of a {@link JournalClient}.
 *
 * @param retainedEntryCount committed entries that a writer keeps for a lagging replica, which copies older ones from
 *     its peers
 * @param maxQueuedBytes a writer stops sending to a replica while its connection has more unsent bytes
 * @param readEntryCount the most entries that a reader requests at once
 * @param memoryChunkShift a writer holds and sends entries in chunks of 2^memoryChunkShift
 */
public record JournalClientSettings(
        int retainedEntryCount, int maxQueuedBytes, int readEntryCount, int memoryChunkShift) {
    public static JournalClientSettings createDefault() {
        return new JournalClientSettings(1 << 16, 4 << 20, 4096, 9);
    }

    /** Returns limits that a few dozen entries reach, for simulations. */
    public static JournalClientSettings createSmall() {
        return new JournalClientSettings(32, 8 << 10, 48, 4);
    }
}
