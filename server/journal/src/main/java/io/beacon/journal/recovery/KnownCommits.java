package io.beacon.journal.recovery;

import io.beacon.journal.storage.ReplicaState;
import io.beacon.runtime.Environment;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The committed entries of a replica's group that are known outside its disk: from its witness, and from the coordinators. */
public final class KnownCommits {
    private record Report(long sequence, long receivedNanos) {}

    /** A coordinator repeats its report with each heartbeat, until an operator accepts the entry's loss. */
    private static final long REPORT_VALIDITY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Environment environment;
    private final @Nullable CommitWitness witness;
    private final Map<Integer, Report> reportsByPairId = new TreeMap<>();

    public KnownCommits(Environment environment, @Nullable CommitWitness witness) {
        this.environment = environment;
        this.witness = witness;
    }

    public void onCoordinatorReport(int pairId, long sequence) {
        removeExpiredReports();
        reportsByPairId.merge(
                pairId,
                new Report(sequence, environment.getMonotonicNanos()),
                (known, added) -> added.sequence() >= known.sequence() ? added : known);
    }

    /** Describes a known entry that state lacks, or returns null. */
    @Nullable
    String findMissingEntry(ReplicaState state) {
        CommitWitness.Entry witnessed = witness == null ? null : witness.findMissingEntry(state);
        if (witnessed != null) {
            return formatEntry(witnessed.pairId(), witnessed.sequence());
        }
        removeExpiredReports();
        for (Map.Entry<Integer, Report> report : reportsByPairId.entrySet()) {
            int pairId = report.getKey();
            long sequence = report.getValue().sequence();
            if (!state.hasLog(pairId) || state.getLog(pairId).getLastSequence() < sequence) {
                return formatEntry(pairId, sequence);
            }
        }
        return null;
    }

    void onLogsAdopted(ReplicaState state) {
        if (witness != null) {
            witness.verifyEntry(state);
        }
    }

    void recordNewestCommit(ReplicaState state) {
        if (witness != null) {
            witness.recordNewestCommit(state);
        }
    }

    private void removeExpiredReports() {
        long nowNanos = environment.getMonotonicNanos();
        reportsByPairId.values().removeIf(report -> nowNanos - report.receivedNanos() > REPORT_VALIDITY_NANOS);
    }

    private static String formatEntry(int pairId, long sequence) {
        return "pairId=" + pairId + ", sequence=" + sequence;
    }
}
