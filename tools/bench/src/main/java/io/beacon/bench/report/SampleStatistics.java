package io.beacon.bench.report;

import io.beacon.bench.scenario.Population;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;

/** Accumulates a run's samples in one pass. Samples from before the end of the warm-up are ignored. */
final class SampleStatistics {
    /** One population or subset, or all commands. */
    static final class Group {
        final LatencySeries latencies;
        long sampleCount;
        long refusedCount;

        Group(double durationSeconds) {
            latencies = new LatencySeries(durationSeconds);
        }

        void recordSample(Sample sample) {
            latencies.recordMicros(sample.intendedMicros, sample.latencyMicros);
            sampleCount++;
            refusedCount += sample.refused ? 1 : 0;
        }
    }

    /** answerDelays end at a command's first ack or refusal; latencies include its retries. */
    record PairWindow(
            long startMicros,
            long endMicros,
            LatencyDistribution latencies,
            LatencyDistribution answerDelays,
            LatencyDistribution unstarvedAnswerDelays) {
        PairWindow(long startMicros, long endMicros) {
            this(
                    startMicros,
                    endMicros,
                    new LatencyDistribution(),
                    new LatencyDistribution(),
                    new LatencyDistribution());
        }
    }

    final Group all;
    final Map<Population, Group> groups = new EnumMap<>(Population.class);
    final SampleSubsets subsets;
    final LatencySeries sendLags;
    final LatencySeries cancelLatencies;

    /** The time to the first refusal of each refused command. */
    final LatencySeries refusalDelays;

    /** The latency of each command, or the time to its first refusal if every attempt was refused. */
    final LatencySeries resultDelays;

    /** By the time of the result, unlike the latencies. */
    final long[] resultCountBySecond;

    long resultCountInRun;
    long rejectedCount;

    /** The milliseconds with the first refusal of a command that was never accepted. */
    private final BitSet neverAcceptedRefusalMillis = new BitSet();

    private final long durationMicros;
    private final List<List<PairWindow>> windowsByPair;
    private final Int2ObjectHashMap<ResultGaps> gapsByPair = new Int2ObjectHashMap<>();

    SampleStatistics(double durationSeconds, int pairCount, SampleSubsets subsets) {
        this.subsets = subsets;
        durationMicros = (long) (durationSeconds * 1e6);
        all = new Group(durationSeconds);
        for (Population population : Population.values()) {
            groups.put(population, new Group(durationSeconds));
        }
        cancelLatencies = new LatencySeries(durationSeconds);
        refusalDelays = new LatencySeries(durationSeconds);
        resultDelays = new LatencySeries(durationSeconds);
        sendLags = new LatencySeries(durationSeconds);
        resultCountBySecond = new long[(int) Math.ceil(durationSeconds)];
        windowsByPair = IntStream.range(0, pairCount)
                .<List<PairWindow>>mapToObj(index -> new ArrayList<>())
                .toList();
    }

    /** Returns a window that will collect the pair's commands intended from startMicros to endMicros. */
    PairWindow addPairWindow(int pairIndex, long startMicros, long endMicros) {
        PairWindow window = new PairWindow(startMicros, endMicros);
        windowsByPair.get(pairIndex).add(window);
        return window;
    }

    /** Returns the object that will collect the pair's result times. */
    ResultGaps trackGaps(int pairIndex) {
        return gapsByPair.computeIfAbsent(pairIndex, ignored -> new ResultGaps());
    }

    /** Returns the last time up to endMillis at which a command that was never accepted had its first refusal, or -1. */
    int findLastNeverAcceptedMillis(int endMillis) {
        return neverAcceptedRefusalMillis.previousSetBit(endMillis);
    }

    Group getGroup(Population population) {
        return Objects.requireNonNull(groups.get(population));
    }

    void recordSample(Sample sample) {
        if (sample.intendedMicros < 0) {
            return;
        }
        // A fill can be caused after the load has ended.
        if (!sample.restingFill || sample.intendedMicros < durationMicros) {
            subsets.recordSample(sample);
        }
        if (sample.restingFill) {
            return;
        }
        all.recordSample(sample);
        getGroup(sample.population).recordSample(sample);
        sendLags.recordMicros(sample.intendedMicros, sample.sendLagMicros);
        if (sample.refused && !sample.isAccepted()) {
            resultDelays.recordMicros(sample.intendedMicros, sample.refusalMicros);
            neverAcceptedRefusalMillis.set((int) ((sample.intendedMicros + sample.refusalMicros) / 1000));
        } else {
            resultDelays.recordMicros(sample.intendedMicros, sample.latencyMicros);
        }
        if (sample.cancel) {
            cancelLatencies.recordMicros(sample.intendedMicros, sample.latencyMicros);
        }
        if (sample.refused) {
            refusalDelays.recordMicros(sample.intendedMicros, sample.refusalMicros);
        }
        rejectedCount += sample.rejected ? 1 : 0;
        if (sample.isAccepted() && sample.getResultMicros() < durationMicros) {
            resultCountBySecond[(int) (sample.getResultMicros() / 1_000_000)]++;
            resultCountInRun++;
        }
        for (PairWindow window : windowsByPair.get(sample.pairIndex)) {
            if (sample.intendedMicros >= window.startMicros() && sample.intendedMicros <= window.endMicros()) {
                window.latencies().recordMicros(sample.latencyMicros);
                int answerMicros = sample.refused ? sample.refusalMicros : sample.latencyMicros;
                window.answerDelays().recordMicros(answerMicros);
                if (!subsets.isGeneratorStarved(sample)) {
                    window.unstarvedAnswerDelays().recordMicros(answerMicros);
                }
            }
        }
        ResultGaps gaps = gapsByPair.get(sample.pairIndex);
        if (gaps != null) {
            gaps.recordSample(sample);
        }
    }
}
