package io.beacon.bench.load;

import io.beacon.bench.report.EpochChange;
import java.io.IOException;
import java.util.List;

/** The clients of a run, in this process or in several others. One thread calls the methods. */
public interface LoadSource extends AutoCloseable {
    /** Totals since the start: the working time of each load thread, the garbage collections of all processes, and
     * the steal time of each process's machine. */
    record Usage(List<Long> busyNanos, long collectionCount, long collectionMillis, List<Double> stealSeconds) {}

    void startPreload();

    /** Empties the young generation, so that the load rarely needs a collection. */
    void prepareLoad();

    /** Starts the schedule. originEpochNanos is the end of the warm-up, which must not have begun yet. */
    void startLoad(long originEpochNanos);

    /** Ends the schedule at the current time, unless it has ended earlier. */
    void endLoad();

    boolean isLoadFinished();

    LoadCounters sumCounters();

    Usage getUsage();

    /** Returns how many reports for the run's sessions the streams hold. At rest, the sessions have received as many. */
    long countStreamReports();

    /**
     * Tells the subscribers how far their streams must reach, so that they leave a feed that is stalled.
     *
     * @param state the result of the previous call
     * @param endRecording whether each stream stops once it reaches that far, and the sessions record no report beyond
     *     it. It requires that every command has its result, and must be true in all later calls.
     */
    RecordingState alignRecordings(RecordingState state, boolean endRecording);

    /** Ends the recording. The streams end first, so they lack the cancellations that closing the sessions causes. */
    void stopClients();

    /** Returns the changes that the streams have shown; those of one pair are in stream order. Call it after the stop. */
    List<EpochChange> listEpochChanges();

    @Override
    void close() throws IOException;
}
