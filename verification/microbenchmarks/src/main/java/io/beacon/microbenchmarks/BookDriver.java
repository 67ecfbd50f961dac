package io.beacon.microbenchmarks;

/** Applies a command stream to one engine's book, and reads every trade that the engine reports. */
interface BookDriver {
    /** Applies the next entryCount entries. */
    void applyEntries(int entryCount);

    /** Throws unless the trades so far equal those of the stream's generation. */
    void verifyTrades();
}
