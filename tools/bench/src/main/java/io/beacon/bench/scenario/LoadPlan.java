package io.beacon.bench.scenario;

import io.beacon.cluster.PairDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A scenario resolved against a cluster's pairs: the rate of each pair, and the pairs and weight of each session. It is
 * a pure function of its arguments, so separate generator processes derive the same plan. Immutable.
 */
public final class LoadPlan {
    // A load thread's costs, from journal/load-generator.md. A write's includes the read of its response.
    private static final double ROUND_SECONDS = 200e-6;
    private static final double CPU_SECONDS_PER_WRITE = 18e-6;
    private static final double CPU_SECONDS_PER_COMMAND = 2e-6;

    /** Of max_account_order_count. The flow may add a tenth to a session's preload. */
    private static final double MAX_ACCOUNT_PRELOAD_FRACTION = 0.9;

    private final Scenario scenario;
    private final long seed;
    private final List<PairDefinition> definitions;
    private final List<PairPlan> pairs = new ArrayList<>();
    private final List<SessionPlan> sessions = new ArrayList<>();
    private final Set<Integer> hotPartitionIds = new HashSet<>();
    private final double[] totalWeightByPair;
    private final List<Map<Integer, Double>> preloadFactorsByPair;

    public LoadPlan(Scenario scenario, List<PairDefinition> tradingPairs, long seed) {
        this.scenario = scenario;
        this.seed = seed;
        this.definitions = List.copyOf(tradingPairs);
        this.totalWeightByPair = new double[tradingPairs.size()];
        SplittableRandom random = new SplittableRandom(seed);
        scenario.sessions.forEach(group -> planSessions(group, random));
        planPairs(random);
        preloadFactorsByPair = IntStream.range(0, pairs.size())
                .mapToObj(this::computePreloadFactors)
                .toList();
        scenario.events.forEach(event -> selectPairs(event.pairs));
        scenario.faults.forEach(fault -> selectPairs(fault.pairs));
    }

    public Scenario getScenario() {
        return scenario;
    }

    public long getSeed() {
        return seed;
    }

    public List<PairPlan> getPairs() {
        return pairs;
    }

    public List<SessionPlan> getSessions() {
        return sessions;
    }

    public List<PairPlan> selectPairs(PairSelector selector) {
        return selector.selectIndexes(definitions).stream().map(pairs::get).toList();
    }

    /** Returns the fraction of a pair's commands that one of its sessions sends. */
    public double getShare(SessionPlan session, int pairIndex) {
        return session.weight() / totalWeightByPair[pairIndex];
    }

    public Population getPopulation(SessionPlan session, int pairIndex) {
        PairPlan pair = pairs.get(pairIndex);
        if (pair.isHot()) {
            return Population.HOT;
        }
        if (hotPartitionIds.contains(pair.definition().homePartitionId())) {
            return Population.COLOCATED;
        }
        boolean tradesHotPair = session.pairIndexes().stream()
                .anyMatch(index -> pairs.get(index).isHot());
        return tradesHotPair ? Population.SHARED_SESSION : Population.OTHER;
    }

    /** Returns the highest total rate, without microbursts. */
    public double getPeakPerSecond() {
        return findPeak(seconds -> pairs.stream()
                .mapToDouble(pair -> pair.getMeanPerSecondAt(seconds))
                .sum());
    }

    /** Returns the sum of the sessions' peak rates. */
    public double getPeakPerSecond(List<SessionPlan> selectedSessions) {
        double[] sessionPeaks = computeSessionPeaks();
        return selectedSessions.stream()
                .mapToDouble(session -> sessionPeaks[session.index()])
                .sum();
    }

    /**
     * Divides the sessions into shards of about equal peak rate: the busiest remaining session goes to the least loaded
     * shard. Round robin would overload the thread that gets the head of a skewed group.
     */
    public List<List<SessionPlan>> divideSessions(List<SessionPlan> selectedSessions, int shardCount) {
        double[] sessionPeaks = computeSessionPeaks();
        List<SessionPlan> busiestFirst = new ArrayList<>(selectedSessions);
        busiestFirst.sort(Comparator.comparingDouble(session -> -sessionPeaks[session.index()]));
        List<List<SessionPlan>> shards = Stream.<List<SessionPlan>>generate(ArrayList::new)
                .limit(shardCount)
                .toList();
        double[] shardCpuShares = new double[shardCount];
        for (SessionPlan session : busiestFirst) {
            int leastLoaded = 0;
            for (int index = 1; index < shardCount; index++) {
                leastLoaded = shardCpuShares[index] < shardCpuShares[leastLoaded] ? index : leastLoaded;
            }
            shards.get(leastLoaded).add(session);
            shardCpuShares[leastLoaded] += estimateCpuShare(sessionPeaks[session.index()]);
        }
        return shards;
    }

    public long getPreloadOrderCount() {
        return pairs.stream().mapToLong(PairPlan::preloadOrderCount).sum();
    }

    /** Returns the session's part of a pair's preload, rounded up. */
    public int getPreloadOrderCount(SessionPlan session, int pairIndex) {
        double orderCount = getShare(session, pairIndex) * pairs.get(pairIndex).preloadOrderCount();
        return (int)
                Math.ceil(orderCount * preloadFactorsByPair.get(pairIndex).getOrDefault(session.accountIndex(), 1.0));
    }

    /**
     * Returns a factor for each account index that moves orders above MAX_ACCOUNT_PRELOAD_FRACTION to the pair's other
     * accounts. If they cannot take them, all get equal parts. The factor of an absent account is 1.
     */
    private Map<Integer, Double> computePreloadFactors(int pairIndex) {
        PairPlan pair = pairs.get(pairIndex);
        double maxOrderCount = MAX_ACCOUNT_PRELOAD_FRACTION * pair.definition().maxAccountOrderCount();
        if (pair.preloadOrderCount() <= maxOrderCount) {
            return Map.of();
        }
        Map<Integer, Double> orderCountsByAccount = new TreeMap<>();
        for (SessionPlan session : sessions) {
            if (session.pairIndexes().contains(pairIndex)) {
                orderCountsByAccount.merge(
                        session.accountIndex(), getShare(session, pairIndex) * pair.preloadOrderCount(), Double::sum);
            }
        }
        List<Map.Entry<Integer, Double>> largestFirst = new ArrayList<>(orderCountsByAccount.entrySet());
        largestFirst.sort(Map.Entry.comparingByValue(Comparator.reverseOrder()));
        maxOrderCount = Math.max(maxOrderCount, (double) pair.preloadOrderCount() / largestFirst.size());

        Map<Integer, Double> factors = new TreeMap<>();
        double unassignedCount = pair.preloadOrderCount();
        double remainingUnscaledCount = pair.preloadOrderCount();
        for (Map.Entry<Integer, Double> account : largestFirst) {
            double factor = Math.min(unassignedCount / remainingUnscaledCount, maxOrderCount / account.getValue());
            factors.put(account.getKey(), factor);
            unassignedCount -= factor * account.getValue();
            remainingUnscaledCount -= account.getValue();
        }
        return factors;
    }

    /** The commands that a session sends in one round share their system calls, which are most of the cost. */
    private static double estimateCpuShare(double commandsPerSecond) {
        double writesPerSecond = -Math.expm1(-commandsPerSecond * ROUND_SECONDS) / ROUND_SECONDS;
        return writesPerSecond * CPU_SECONDS_PER_WRITE + commandsPerSecond * CPU_SECONDS_PER_COMMAND;
    }

    private double[] computeSessionPeaks() {
        double[] pairPeaks = pairs.stream()
                .mapToDouble(pair -> findPeak(pair::getMeanPerSecondAt))
                .toArray();
        // The 1 stands for an idle session's heartbeats.
        return sessions.stream()
                .mapToDouble(session -> 1
                        + session.pairIndexes().stream()
                                .mapToDouble(index -> getShare(session, index) * pairPeaks[index])
                                .sum())
                .toArray();
    }

    private double findPeak(DoubleUnaryOperator rateAtSeconds) {
        int stepCount = 1000;
        return IntStream.rangeClosed(0, stepCount)
                .mapToDouble(step -> scenario.durationSeconds * step / stepCount)
                .map(rateAtSeconds)
                .max()
                .orElseThrow();
    }

    /** Returns count Zipf weights whose mean is 1. */
    private static double[] createZipfWeights(int count, double exponent) {
        double[] weights = new double[count];
        Arrays.setAll(weights, rank -> Math.pow(rank + 1, -exponent));
        double mean = Arrays.stream(weights).sum() / count;
        Arrays.setAll(weights, rank -> weights[rank] / mean);
        return weights;
    }

    private void planSessions(SessionGroup group, SplittableRandom random) {
        List<Integer> candidates = group.pairs.selectIndexes(definitions);
        int pairCount = Math.min(group.pairsPerSession, candidates.size());
        double[] weights = createZipfWeights(group.count, group.skew);
        int firstIndex = sessions.size();
        for (int rank = 0; rank < group.count; rank++) {
            // The round-robin part gives every pair a session; the random part makes the sessions' sets overlap.
            Set<Integer> chosen = new LinkedHashSet<>();
            chosen.add(candidates.get(rank % candidates.size()));
            for (int next = rank + group.count;
                    next < candidates.size() && chosen.size() < pairCount;
                    next += group.count) {
                chosen.add(candidates.get(next));
            }
            while (chosen.size() < pairCount) {
                chosen.add(candidates.get(random.nextInt(candidates.size())));
            }
            double weight = group.weight * weights[rank];
            chosen.forEach(pairIndex -> totalWeightByPair[pairIndex] += weight);
            int accountIndex = firstIndex + rank - rank % group.sessionsPerAccount;
            sessions.add(new SessionPlan(firstIndex + rank, group, rank, accountIndex, weight, List.copyOf(chosen)));
        }
    }

    private void planPairs(SplittableRandom random) {
        int pairCount = definitions.size();
        Flow[] flows = new Flow[pairCount];
        Arrays.fill(flows, new Flow());
        double[] rateFactors = new double[pairCount];
        for (Flow flow : scenario.flows) {
            List<Integer> indexes = flow.pairs.selectIndexes(definitions);
            double[] weights = createZipfWeights(indexes.size(), flow.pairSkew);
            for (int rank = 0; rank < indexes.size(); rank++) {
                flows[indexes.get(rank)] = flow;
                rateFactors[indexes.get(rank)] = weights[rank];
            }
        }
        Preload[] preloads = new Preload[pairCount];
        Arrays.fill(preloads, new Preload());
        for (Preload preload : scenario.preloads) {
            preload.pairs.selectIndexes(definitions).forEach(index -> preloads[index] = preload);
        }
        List<List<Surge>> surges = new ArrayList<>();
        definitions.forEach(definition -> surges.add(new ArrayList<>()));
        for (Surge surge : scenario.surges) {
            surge.pairs.selectIndexes(definitions).forEach(index -> surges.get(index)
                    .add(surge));
        }
        long correlatedBurstSeed = random.nextLong();
        for (int index = 0; index < pairCount; index++) {
            Flow flow = flows[index];
            Distribution offset = preloads[index].offset;
            PairPlan pair = new PairPlan(
                    definitions.get(index),
                    flow,
                    rateFactors[index],
                    surges.get(index),
                    preloads[index].orderCount,
                    offset == null ? flow.prices.passiveOffset : offset,
                    preloads[index].crossed,
                    flow.microbursts.correlated ? correlatedBurstSeed : random.nextLong());
            boolean loaded = pair.rateFactor() > 0 || pair.isHot() || pair.preloadOrderCount() > 0;
            Checks.requireCondition(
                    !loaded || totalWeightByPair[index] > 0,
                    "no session trades the pair " + pair.definition().symbol()
                            + ": raise count or pairs_per_session, or add the pair to a session group");
            if (pair.isHot()) {
                hotPartitionIds.add(pair.definition().homePartitionId());
            }
            pairs.add(pair);
        }
    }
}
