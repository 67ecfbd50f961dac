package io.beacon.bench.distributed;

import io.beacon.bench.load.LoadCounters;
import io.beacon.bench.load.LoadSource;
import io.beacon.bench.load.RecordingState;
import io.beacon.bench.report.EpochChange;
import java.util.List;

/**
 * What a bench process and a generator process exchange. After Hello and Welcome, the generator answers each Barrier with
 * its Progress. Its behavior follows from its own scenario file; a Barrier only says how far it may advance.
 */
final class BarrierMessages {
    private BarrierMessages() {}

    /** The phases of a run, in order. */
    enum Phase {
        LOGIN,
        PRELOAD,
        PREPARATION,
        LOAD,
        LOAD_END,
        DRAIN,
        RECORDING_END,
        STREAMS_STOPPED,
        FINISHED
    }

    record Hello(int processIndex, long scenarioChecksum) {}

    /** error is empty unless the generator is rejected. */
    record Welcome(String error, RunParameters parameters) {}

    /** recordings is the merged state of all processes. */
    record Barrier(Phase phase, long originEpochNanos, RecordingState recordings) {}

    /** recordings is empty outside DRAIN and RECORDING_END, and epochChanges before STREAMS_STOPPED. */
    record Progress(
            LoadCounters counters,
            boolean loadFinished,
            long streamReportCount,
            LoadSource.Usage usage,
            RecordingState recordings,
            List<EpochChange> epochChanges) {}
}
