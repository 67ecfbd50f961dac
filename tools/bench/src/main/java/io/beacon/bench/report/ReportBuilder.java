package io.beacon.bench.report;

import io.beacon.bench.load.Allowances;
import io.beacon.bench.report.RunRecord.InjectedFault;
import io.beacon.bench.scenario.Fault;
import io.beacon.bench.scenario.LoadPlan;
import io.beacon.bench.scenario.PairPlan;
import io.beacon.bench.scenario.Population;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.history.VerificationResult;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoublePredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Computes a run's report. Pass it every sample, then call {@link #buildReport}. */
public final class ReportBuilder {
    private final LoadPlan plan;
    private final RunRecord run;
    private final double durationSeconds;
    private final List<Integer> pairIds;
    private final SampleStatistics statistics;
    private final List<MigrationMeasurement> migrations = new ArrayList<>();
    private final List<TakeoverMeasurement> takeovers;
    private final RunPeriods periods;

    public ReportBuilder(LoadPlan plan, RunRecord run) {
        this.plan = plan;
        this.run = run;
        durationSeconds = plan.getScenario().durationSeconds;
        pairIds = plan.getPairs().stream().map(PairPlan::getPairId).toList();
        statistics = new SampleStatistics(durationSeconds, pairIds.size(), new SampleSubsets(plan, run));
        for (RunRecord.ObservedMigration migration : run.migrations()) {
            migrations.add(new MigrationMeasurement(
                    migration, run, pairIds.indexOf(migration.record().pairId()), statistics));
        }
        takeovers = TakeoverMeasurement.createMeasurements(run, pairIds, statistics);
        run.faults().forEach(this::trackAffectedPairs);
        periods = new RunPeriods(
                plan.getScenario(),
                migrations.stream().map(MigrationMeasurement::getSpan).toList());
    }

    public void recordSample(Sample sample) {
        statistics.recordSample(sample);
    }

    /** On a cluster that is not attached, a command in the stream that no session of the run sent is a violation. */
    public Report buildReport(
            String scenarioName,
            boolean migrationEnabled,
            boolean attached,
            Catalog catalog,
            VerificationResult verification) {
        LatencyDistribution total = statistics.all.latencies.mergeBuckets(seconds -> true);
        List<Report.Migration> migrationResults = migrations.stream()
                .map(migration -> migration.createResult(measureSurgeToMigrationMillis(migration)))
                .toList();
        List<Report.Takeover> takeoverResults =
                takeovers.stream().map(TakeoverMeasurement::createResult).toList();
        boolean outagePossible = attached
                || run.faults().stream().anyMatch(fault -> !fault.fault().action.isSlowdown());
        CutoverBound cutoverBound =
                CutoverBound.evaluateCutovers(migrationResults, outagePossible ? List.of() : takeoverResults);
        return new Report(
                scenarioName,
                plan.getSeed(),
                migrationEnabled,
                plan.getScenario().getLoadScale(),
                plan.getScenario().getLoadScale() < 1,
                durationSeconds,
                periods.getSurgeStartSeconds(),
                run.originEpochNanos() / 1_000_000,
                verification.violationCount()
                        + (attached
                                ? 0
                                : Math.abs(verification.counts().foreignCommandCount()
                                        - new Allowances(plan).getGrantCount())),
                verification.counts().unresolvedCommandCount(),
                run.skippedFaultCount(),
                plan.getScenario().requireCutover && cutoverBound.measuredCount() == 0,
                total.getCount() - total.getInfiniteCount(),
                statistics.rejectedCount,
                total.getInfiniteCount(),
                statistics.resultCountInRun / durationSeconds,
                run.connectionCount(),
                run.connectionLossCount(),
                run.disconnectCancelCount(),
                migrationResults.stream().filter(Report.Migration::completed).count() + takeoverResults.size(),
                run.sessionMoveCount(),
                describeTopology(catalog),
                mapPopulations(this::summarizeGroup),
                summarizeGroup(statistics.all),
                mapSubsets(this::summarizeGroup),
                cutoverBound,
                migrationResults,
                takeoverResults,
                run.longestUncross(),
                run.faults().stream().map(this::measureFault).toList(),
                run.events(),
                describeGenerator(),
                new Report.Machine(
                        Runtime.getRuntime().availableProcessors(),
                        System.getProperty("os.name") + " " + System.getProperty("os.arch"),
                        Runtime.version().toString(),
                        run.stealFraction()),
                verification,
                run.resources(),
                CpuUsage.summarizeIntervals(run.threadIntervals(), statistics.resultCountBySecond, periods),
                run.stageLatencies(),
                createTimeSeries());
    }

    private static Report.Topology describeTopology(Catalog catalog) {
        List<Member> partitions = catalog.getMembers(Role.PARTITION);
        int spareCount = (int) partitions.stream().filter(Member::spare).count();
        return new Report.Topology(
                catalog.getTradingPairs().size(),
                partitions.size() - spareCount,
                spareCount,
                catalog.getMembers(Role.GATEWAY).size(),
                catalog.getMembers(Role.JOURNAL).size(),
                catalog.getMembers(Role.FEED).size());
    }

    private <T> Map<String, T> mapPopulations(Function<SampleStatistics.Group, T> mapper) {
        Map<String, T> values = new LinkedHashMap<>();
        for (Population population : Population.values()) {
            values.put(population.getLabel(), mapper.apply(statistics.getGroup(population)));
        }
        return values;
    }

    private <T> Map<String, T> mapSubsets(Function<SampleStatistics.Group, T> mapper) {
        Map<String, T> values = new LinkedHashMap<>();
        statistics.subsets.listSubsets().forEach((name, group) -> values.put(name, mapper.apply(group)));
        return values;
    }

    private Report.Latencies summarizeGroup(SampleStatistics.Group group) {
        LatencyDistribution total = group.latencies.mergeBuckets(seconds -> true);
        LatencyDistribution baseline = group.latencies.mergeBuckets(periods::isBaseline);
        LatencyDistribution settled = group.latencies.mergeBuckets(periods::isSettled);
        LatencySeries.Window worst = group.latencies.findWorstWindow(periods.getSurgeStartSeconds());
        return new Report.Latencies(
                total.getCount(),
                baseline.getPercentileMillis(50),
                baseline.getPercentileMillis(99),
                worst == null ? null : worst.p99Millis(),
                worst == null ? null : worst.startSeconds(),
                settled.getPercentileMillis(50),
                settled.getPercentileMillis(99),
                total.getPercentileMillis(100),
                (double) group.refusedCount / Math.max(1, total.getCount()));
    }

    /** Returns null unless a surge of the pair is in progress and no migration has moved the pair since it began. */
    private @Nullable Double measureSurgeToMigrationMillis(MigrationMeasurement migration) {
        double startSeconds = migration.getSpan().startSeconds();
        double previousMoveSeconds = migrations.stream()
                .filter(other -> other.getPairId() == migration.getPairId())
                .map(MigrationMeasurement::getSpan)
                .filter(span -> span.completed() && span.startSeconds() < startSeconds)
                .mapToDouble(RunPeriods.MigrationSpan::startSeconds)
                .max()
                .orElse(Double.NEGATIVE_INFINITY);
        return plan.getPairs().stream()
                .filter(pair -> pair.getPairId() == migration.getPairId())
                .flatMap(pair -> pair.surges().stream())
                .filter(surge -> surge.atSeconds > previousMoveSeconds && surge.getStrengthAt(startSeconds) > 0)
                .map(surge -> (startSeconds - surge.atSeconds) * 1000)
                .max(Double::compare)
                .orElse(null);
    }

    private List<ResultGaps> trackAffectedPairs(InjectedFault fault) {
        return fault.affectedPairIds().stream()
                .map(pairIds::indexOf)
                .filter(index -> index >= 0)
                .map(statistics::trackGaps)
                .toList();
    }

    /** A fault answers for the gaps that begin before the next one. Faults within a second of it count as simultaneous. */
    private Report.FaultResult measureFault(InjectedFault fault) {
        double endSeconds = run.faults().stream()
                .mapToDouble(InjectedFault::atSeconds)
                .filter(seconds -> seconds > fault.atSeconds() + 1)
                .min()
                .orElse(durationSeconds);
        // The last result before the next fault begins that fault's gap, so the search ends shortly before it.
        int startMillis = (int) (fault.atSeconds() * 1000);
        int endMillis = Math.max(startMillis + 1, (int) (endSeconds * 1000) - 100);
        double recoveryMillis = trackAffectedPairs(fault).stream()
                .mapToDouble(gaps -> gaps.findLongestGapMillis(startMillis, endMillis))
                .max()
                .orElse(0);
        DoublePredicate isInInterval = seconds -> seconds > fault.atSeconds() - 0.1 && seconds < endMillis / 1000.0;
        Double maxLatencyMillis =
                statistics.all.latencies.mergeBuckets(isInInterval).getPercentileMillis(100);
        Double maxDelayMillis =
                statistics.resultDelays.mergeBuckets(isInInterval).getPercentileMillis(100);
        Fault.Victim role = fault.fault().role;
        if ((role == Fault.Victim.GATEWAY || role == Fault.Victim.ZONE) && maxDelayMillis != null) {
            // The other gateways keep delivering each pair's results, so only the commands' delays show the outage.
            // A refusal is not a result: the outage lasts while commands are refused in every attempt.
            int refusingMillis = statistics.findLastNeverAcceptedMillis(endMillis) - startMillis;
            recoveryMillis = Math.max(recoveryMillis, Math.max(maxDelayMillis, refusingMillis));
        }
        return new Report.FaultResult(
                fault.fault().role.getLabel(),
                fault.fault().action.getLabel(),
                fault.phase(),
                fault.afterSeal(),
                fault.node(),
                fault.atSeconds(),
                recoveryMillis,
                maxLatencyMillis);
    }

    private Report.Generator describeGenerator() {
        RunRecord.GeneratorUsage usage = run.generatorUsage();
        LatencyDistribution lags = statistics.sendLags.mergeBuckets(seconds -> true);
        LatencySeries.Window worst = statistics.sendLags.findWorstWindow(0);
        return new Report.Generator(
                usage.threadCount(),
                usage.utilization(),
                isGeneratorBottleneck(),
                lags.getPercentileMillis(50),
                lags.getPercentileMillis(99),
                worst == null ? null : worst.p99Millis(),
                lags.getPercentileMillis(100),
                usage.collectionCount(),
                usage.collectionMillis(),
                usage.stealCores());
    }

    /** Uses the result delays, because no lag is half of the infinite latency of commands that were never accepted. */
    private boolean isGeneratorBottleneck() {
        LatencySeries.Window worst = statistics.resultDelays.findWorstWindow(periods.getSurgeStartSeconds());
        if (worst == null) {
            return false;
        }
        Double lagMillis = statistics
                .sendLags
                .mergeBuckets(seconds -> seconds >= worst.startSeconds() && seconds < worst.startSeconds() + 1)
                .getPercentileMillis(99);
        return lagMillis != null && lagMillis >= worst.p99Millis() / 2;
    }

    private List<Report.Second> createTimeSeries() {
        List<Report.Second> series = new ArrayList<>();
        for (int index = 0; index < statistics.resultCountBySecond.length; index++) {
            int second = index;
            LatencyDistribution lags = statistics.sendLags.mergeSecond(second);
            series.add(new Report.Second(
                    second,
                    lags.getCount(),
                    statistics.resultCountBySecond[second],
                    lags.getPercentileMillis(99),
                    listPercentiles(statistics.cancelLatencies.mergeSecond(second)),
                    listPercentiles(statistics.refusalDelays.mergeSecond(second)),
                    mapPopulations(group -> listPercentiles(group.latencies.mergeSecond(second))),
                    statistics.subsets.getGenerators().stream()
                            .map(group -> listPercentiles(group.latencies.mergeSecond(second)))
                            .toList(),
                    mapSubsets(group -> listPercentiles(group.latencies.mergeSecond(second)))));
        }
        return series;
    }

    private static Report.Percentiles listPercentiles(LatencyDistribution latencies) {
        return new Report.Percentiles(
                latencies.getCount(),
                latencies.getPercentileMillis(50),
                latencies.getPercentileMillis(99),
                latencies.getPercentileMillis(100));
    }
}
