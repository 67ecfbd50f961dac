package io.beacon.bench.report;

import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Formats a report for a terminal. */
public final class ReportText {
    private static final double MIN_LISTED_CORES = 0.05;

    private final StringBuilder text = new StringBuilder();

    private ReportText() {}

    public static String formatReport(Report report) {
        ReportText formatter = new ReportText();
        report.migrations().forEach(formatter::appendMigration);
        Report.Uncross uncross = report.longestUncross();
        if (uncross != null) {
            formatter.appendLine(
                    "Longest uncross: %,d fills on pair %d in %.0f ms; the subscriber had them after %.0f ms",
                    uncross.fillCount(), uncross.pairId(), uncross.durationMs(), uncross.streamMs());
        }
        formatter.appendFaults(report);
        formatter.appendCpuUsage(report.cpu().settled());
        formatter.appendLatencies(report);
        if (report.reduced()) {
            formatter.appendLine("REDUCED RUN: rates and preloads are %s times the scenario's%n", report.scale());
        }
        formatter.appendVerification(report);
        if (report.violationCount() > report.verification().violationCount()) {
            formatter.appendLine("FAILED: the streams of a new cluster hold commands that no session of the run sent");
        }
        formatter.appendCutoverBound(report.cutoverBound());
        return formatter.text.toString();
    }

    private void appendVerification(Report report) {
        int skippedCount = report.skippedFaultCount();
        if ((skippedCount == 0 && !report.requiredCutoverMissing())
                || !report.verification().isPassed()) {
            text.append(report.verification().formatText());
        } else {
            appendLine("The recorded history has no violation and no unresolved command.");
        }
        if (report.requiredCutoverMissing()) {
            appendLine(
                    "FAILED: no cutover was measured. The machine may be overloaded; the nodes' logs say why no pair moved.");
        }
        if (skippedCount > 0) {
            appendLine(
                    "FAILED: %d of %d faults were not injected, so the promises are not verified for them."
                            + " If the load ended first, raise max_extension_seconds.",
                    skippedCount, skippedCount + report.faults().size());
        }
    }

    private void appendCutoverBound(CutoverBound bound) {
        Boolean met = bound.getMet();
        if (met == null) {
            appendLine("Cutover bound not measured: no command was sent during a cutover");
            return;
        }
        appendLine(
                "Cutover bound %s: %d of %d cutovers had a first response p99 under %.0f ms; worst %s ms, %s ms with retries",
                met ? "MET" : "MISSED",
                bound.measuredCount() - bound.missedCount(),
                bound.measuredCount(),
                bound.boundMs(),
                formatMillis(bound.worstCutoverAnswerP99Ms()),
                formatMillis(bound.worstCutoverP99Ms()));
        if (!met) {
            appendLine(
                    "NOT ALL PROMISES HELD: promise 4 includes this bound. The verification and the exit code omit latency.");
        }
    }

    private void appendMigration(Report.Migration migration) {
        appendLine(
                "%s migration of %s from partition %d to %d at %.2f s: %s",
                migration.automatic() ? "Automatic" : "Requested",
                migration.pair(),
                migration.sourcePartition(),
                migration.targetPartition(),
                migration.startSeconds(),
                migration.completed() ? "completed" : "NOT COMPLETED (" + migration.abortReason() + ")");
        appendLine(
                "  %,d resting orders at %,d commands/s%s%s",
                migration.restingOrderCount(),
                migration.intakePerSecond(),
                migration.throttled() ? ", throttled" : "",
                migration.targetWasStandby() ? ", to a standby" : "");
        Double surgeMillis = migration.surgeToMigrationMs();
        if (surgeMillis != null) {
            appendLine("  %+9.1f ms  the offered surge begins", -surgeMillis);
        }
        Double detectionMillis = migration.detectionMs();
        if (detectionMillis != null) {
            appendLine("  %+9.1f ms  load passes the policy's threshold", -detectionMillis);
        }
        for (Map.Entry<String, Double> phase : migration.phaseStartMs().entrySet()) {
            appendLine("  %+9.1f ms  %s", phase.getValue(), phase.getKey());
        }
        appendLine(
                "  longest matcher pause for the snapshot %s ms; cutover p99 %s ms, max %s ms%n",
                formatMillis(migration.snapshotMaxPauseMs()),
                formatMillis(migration.cutoverP99Ms()),
                formatMillis(migration.cutoverMaxMs()));
    }

    private void appendFaults(Report report) {
        if (!report.takeovers().isEmpty()) {
            appendLine(
                    "Takeovers: %d, the first at %.2f s",
                    report.takeovers().size(), report.takeovers().get(0).atSeconds());
        }
        for (Report.FaultResult fault : report.faults()) {
            appendLine(
                    "Fault at %.2f s: %s %s (%s), phase %s%s; recovery %s ms, max latency %s ms",
                    fault.atSeconds(),
                    fault.action(),
                    fault.node(),
                    fault.role(),
                    fault.phase(),
                    fault.afterSeal() ? " after the seal" : "",
                    formatMillis(fault.recoveryMs()),
                    formatMillis(fault.maxLatencyMs()));
        }
        for (Report.EventResult event : report.events()) {
            if (event.error() != null) {
                appendLine(
                        "WARNING: %s %s at %.2f s failed: %s",
                        event.action(), event.subject(), event.atSeconds(), event.error());
            }
        }
    }

    private void appendCpuUsage(CpuUsage.@Nullable Period settled) {
        if (settled == null || settled.rows().isEmpty()) {
            return;
        }
        appendLine(
                "%-28s %8s %15s %10s %15s",
                "Settled CPU time", "cores", "us per command", "run queue", "busiest thread");
        for (CpuUsage.Row row : settled.rows()) {
            if (row.cores() >= MIN_LISTED_CORES) {
                appendLine(
                        "%-28s %8.2f %15.2f %10.2f %14.0f%%",
                        row.thread().equals(CpuUsage.ALL_THREADS)
                                ? row.role()
                                : "  " + row.threadCount() + " x " + row.thread(),
                        row.cores(),
                        Objects.requireNonNullElse(row.microsPerCommand(), Double.NaN),
                        row.runQueueCores(),
                        100 * row.maxUtilization());
            }
        }
        appendLine("");
    }

    private void appendLatencies(Report report) {
        appendLine(
                "%-20s %12s %13s %17s %12s %9s",
                "Latency in ms", "commands", "baseline p99", "worst second p99", "settled p99", "refused");
        report.populations().forEach(this::appendLatencyRow);
        report.subsets().forEach((name, latencies) -> {
            // A subset with every command repeats the overall figures.
            if (latencies.commandCount() != report.overall().commandCount()) {
                appendLatencyRow(name, latencies);
            }
        });
        appendLine(
                "%,.0f commands/s accepted on average over %,d connections; %,d never accepted; %,d connection losses",
                report.acceptedPerSecond(),
                report.connectionCount(),
                report.neverAcceptedCommandCount(),
                report.connectionLossCount());
        appendLine(
                "Moves: %,d of pairs, %,d of sessions; %,d orders cancelled by a disconnect",
                report.pairMoveCount(), report.sessionMoveCount(), report.disconnectCancelCount());
        Report.Generator generator = report.generator();
        appendLine(
                "Load generator: %d threads, the busiest at %.0f%%; send lag p99 %s ms, %s ms in the worst second; %d garbage collections",
                generator.threadCount(),
                100 * generator.utilization(),
                formatMillis(generator.sendLagP99Ms()),
                formatMillis(generator.sendLagWorstWindowP99Ms()),
                generator.garbageCollectionCount());
        if (generator.bottleneck()) {
            appendLine(
                    "WARNING: the load generator was the limit: its send lag is at least half of the worst second's p99");
        }
        Double stealFraction = report.machine().stealFraction();
        if (stealFraction != null) {
            appendLine("Steal time: the host withheld %.1f%% of this machine's CPU time", 100 * stealFraction);
        }
        appendLine("");
    }

    private void appendLatencyRow(String name, Report.Latencies latencies) {
        appendLine(
                "%-20s %,12d %13s %17s %12s %8.3f%%",
                name,
                latencies.commandCount(),
                formatMillis(latencies.baselineP99Ms()),
                formatMillis(latencies.worstWindowP99Ms()),
                formatMillis(latencies.settledP99Ms()),
                100 * latencies.refusedFraction());
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not a dependency.
    private void appendLine(String format, Object... arguments) {
        text.append(String.format(Locale.ROOT, format, arguments)).append(System.lineSeparator());
    }

    private static String formatMillis(@Nullable Double millis) {
        if (millis == null) {
            return "-";
        }
        return millis.isInfinite() ? "infinite" : String.format(Locale.ROOT, "%.2f", millis);
    }
}
