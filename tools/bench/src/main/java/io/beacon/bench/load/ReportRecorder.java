package io.beacon.bench.load;

import io.beacon.bench.load.RecordingState.Position;
import io.beacon.history.HistoryWriter;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.OutcomeDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/** Records the acks and order reports of one load thread. Used only on the environment's thread. */
final class ReportRecorder {
    private record HeldReport(
            int clientId, long epochNanos, int pairId, int partitionId, long epoch, OutcomeDecoder outcome) {}

    private static final class HighestPosition {
        private long sequence;
        private long epoch;
    }

    private final HistoryWriter history;
    private final LoadCounters counters;
    private final Int2ObjectHashMap<HighestPosition> positionsByPairId = new Int2ObjectHashMap<>();
    private List<HeldReport> heldReports = new ArrayList<>();
    private boolean ending;

    ReportRecorder(HistoryWriter history, LoadCounters counters) {
        this.history = history;
        this.counters = counters;
    }

    void recordReport(int clientId, long epochNanos, int pairId, int partitionId, long epoch, OutcomeDecoder outcome) {
        if (!ending) {
            writeReport(clientId, epochNanos, pairId, partitionId, epoch, outcome);
            return;
        }
        byte[] bytes = new byte[Records.OUTCOME_LENGTH];
        outcome.buffer().getBytes(outcome.offset(), bytes);
        OutcomeDecoder copy = new OutcomeDecoder().wrap(new UnsafeBuffer(bytes), 0);
        heldReports.add(new HeldReport(clientId, epochNanos, pairId, partitionId, epoch, copy));
    }

    boolean isEnding() {
        return ending;
    }

    /** From the first call on, a report is held until a call's streamEnds, by pairId, include its sequence. */
    void limitRecording(Map<Integer, Position> streamEnds) {
        ending = true;
        List<HeldReport> reports = heldReports;
        heldReports = new ArrayList<>();
        for (HeldReport report : reports) {
            long endSequence =
                    streamEnds.getOrDefault(report.pairId, Position.START).sequence();
            if (report.outcome.sequence() > endSequence) {
                heldReports.add(report);
            } else {
                writeReport(
                        report.clientId,
                        report.epochNanos,
                        report.pairId,
                        report.partitionId,
                        report.epoch,
                        report.outcome);
            }
        }
    }

    RecordingState getState() {
        Map<Integer, Position> required = new HashMap<>();
        positionsByPairId.forEachInt(
                (pairId, highest) -> required.put(pairId, new Position(highest.sequence, highest.epoch)));
        return new RecordingState(required, Map.of());
    }

    private void writeReport(
            int clientId, long epochNanos, int pairId, int partitionId, long epoch, OutcomeDecoder outcome) {
        counters.reportCount++;
        HighestPosition highest = positionsByPairId.computeIfAbsent(pairId, (int key) -> new HighestPosition());
        highest.sequence = Math.max(highest.sequence, outcome.sequence());
        highest.epoch = Math.max(highest.epoch, epoch);
        history.recordReport(clientId, epochNanos, pairId, partitionId, epoch, outcome.buffer(), outcome.offset());
    }
}
