package io.beacon.bench.report;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingDouble;
import static java.util.stream.Collectors.toList;

import io.beacon.bench.report.ThreadInterval.ThreadTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** The CPU time of the nodes and the load generators on this machine, in the settled period and in each second. */
public record CpuUsage(@Nullable Period settled, List<Period> seconds) {
    /** The name of the row that sums all threads of a role. */
    public static final String ALL_THREADS = "all";

    /** Threads of one name that use less have no row of their own. */
    private static final double MIN_LISTED_CORES = 0.01;

    /** A role's first row has the thread name {@link #ALL_THREADS}, and the others follow by descending cores. */
    public record Period(double startSeconds, double durationSeconds, double resultsPerSecond, List<Row> rows) {}

    /**
     * The threads of one role that have one name.
     *
     * @param runQueueCores the time for which they were runnable but had no core
     * @param microsPerCommand cores divided by the results per second, or null without results
     * @param maxUtilization the highest share of the time in which one of them ran or waited for a core
     */
    public record Row(
            String role,
            String thread,
            int threadCount,
            double cores,
            double kernelCores,
            double runQueueCores,
            @Nullable Double microsPerCommand,
            double maxUtilization) {}

    static CpuUsage summarizeIntervals(List<ThreadInterval> intervals, long[] resultCountBySecond, RunPeriods periods) {
        List<ThreadInterval> measured = intervals.stream()
                .filter(interval -> Math.round(interval.endSeconds()) <= resultCountBySecond.length
                        && Math.round(interval.endSeconds()) > Math.round(interval.startSeconds()))
                .toList();
        List<ThreadInterval> settled = measured.stream()
                .filter(interval -> periods.isSettled(interval.startSeconds())
                        && periods.isSettled((interval.startSeconds() + interval.endSeconds()) / 2))
                .toList();
        return new CpuUsage(
                settled.isEmpty() ? null : createPeriod(settled, resultCountBySecond),
                measured.stream()
                        .map(interval -> createPeriod(List.of(interval), resultCountBySecond))
                        .toList());
    }

    private static Period createPeriod(List<ThreadInterval> intervals, long[] resultCountBySecond) {
        double durationSeconds = 0;
        long resultCount = 0;
        int secondCount = 0;
        for (ThreadInterval interval : intervals) {
            durationSeconds += interval.endSeconds() - interval.startSeconds();
            for (long second = Math.round(interval.startSeconds());
                    second < Math.round(interval.endSeconds());
                    second++, secondCount++) {
                resultCount += resultCountBySecond[(int) second];
            }
        }
        Period period = new Period(
                Math.round(intervals.get(0).startSeconds()),
                durationSeconds,
                (double) resultCount / secondCount,
                new ArrayList<>());
        intervals.stream()
                .flatMap(interval -> interval.threads().stream())
                .collect(groupingBy(ThreadTime::role, TreeMap::new, toList()))
                .values()
                .forEach(times -> addRoleRows(period, times));
        return period;
    }

    private static void addRoleRows(Period period, List<ThreadTime> times) {
        period.rows().add(createRow(period, ALL_THREADS, times));
        times.stream().collect(groupingBy(ThreadTime::name)).entrySet().stream()
                .map(entry -> createRow(period, entry.getKey(), entry.getValue()))
                .filter(row -> row.cores() >= MIN_LISTED_CORES)
                .sorted(Comparator.comparingDouble(Row::cores).reversed())
                .forEachOrdered(period.rows()::add);
    }

    private static Row createRow(Period period, String threadName, List<ThreadTime> times) {
        var runnableSeconds = times.stream()
                .collect(groupingBy(
                        ThreadTime::threadId, summingDouble(time -> time.runSeconds() + time.runQueueSeconds())))
                .values();
        double cores = computeCores(period, times, ThreadTime::runSeconds);
        return new Row(
                times.get(0).role(),
                threadName,
                runnableSeconds.size(),
                cores,
                computeCores(period, times, ThreadTime::kernelSeconds),
                computeCores(period, times, ThreadTime::runQueueSeconds),
                period.resultsPerSecond() == 0 ? null : 1e6 * cores / period.resultsPerSecond(),
                runnableSeconds.stream().max(Double::compare).orElseThrow() / period.durationSeconds());
    }

    private static double computeCores(Period period, List<ThreadTime> times, ToDoubleFunction<ThreadTime> getSeconds) {
        return times.stream().mapToDouble(getSeconds).sum() / period.durationSeconds();
    }
}
