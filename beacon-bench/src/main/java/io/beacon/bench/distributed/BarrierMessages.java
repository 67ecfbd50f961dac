package io.beacon.bench.distributed;

import io.beacon.bench.load.LoadCounters;
import io.beacon.bench.load.LoadSource;
import io.beacon.bench.report.EpochChange;
import java.util.List;
import java.util.Map;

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
        DRAIN,
        STREAMS_STOPPED,
        FINISHED
    }

    record Hello(int processIndex, long scenarioChecksum) {}

    /** error is empty unless the generator is rejected. */
    record Welcome(String error, RunParameters parameters) {}

    /** requiredSequences has the highest outcome sequence that any session has received, by pairId. */
    record Barrier(Phase phase, long originEpochNanos, Map<Integer, Long> requiredSequences) {}

    /** highestSequences is empty before DRAIN, and epochChanges before STREAMS_STOPPED. */
    record Progress(
            LoadCounters counters,
            boolean loadFinished,
            long streamReportCount,
            LoadSource.Usage usage,
            Map<Integer, Long> highestSequences,
            List<EpochChange> epochChanges) {}
}
