package io.beacon.bench.report;

import io.beacon.bench.report.SampleStatistics.Group;
import io.beacon.bench.scenario.LoadPlan;
import io.beacon.bench.scenario.PairPlan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The samples of a run by session group, gateway and generator process, and those that an overall p99 would hide. */
final class SampleSubsets {
    /** A generator whose machine had this much steal time delays its own sessions, whatever the cluster does. */
    private static final double STARVED_STEAL_CORES = 1;

    private final double durationSeconds;
    private final List<Double> stealCoresByProcess;
    private final Map<String, Group> sessionGroupsByName = new LinkedHashMap<>();
    private final List<Group> sessionGroups;
    private final List<Group> gateways = new ArrayList<>();
    private final List<Group> generators = new ArrayList<>();
    private final Group unstarvedGenerators;
    private final Group quietPairs;
    private final Group unaffectedPairs;
    private final Group restingFills;
    private final BitSet quietPairIndexes = new BitSet();

    /** Empty for a second without a fault. */
    private final List<BitSet> affectedPairIndexesBySecond;

    SampleSubsets(LoadPlan plan, RunRecord run) {
        durationSeconds = plan.getScenario().durationSeconds;
        stealCoresByProcess = run.generatorUsage().stealCores();
        sessionGroups = plan.getScenario().sessions.stream()
                .map(group -> sessionGroupsByName.computeIfAbsent(group.name, name -> new Group(durationSeconds)))
                .toList();
        unstarvedGenerators = new Group(durationSeconds);
        quietPairs = new Group(durationSeconds);
        unaffectedPairs = new Group(durationSeconds);
        restingFills = new Group(durationSeconds);
        List<PairPlan> pairs = plan.getPairs();
        for (int index = 0; index < pairs.size(); index++) {
            quietPairIndexes.set(index, pairs.get(index).isQuiet());
        }
        affectedPairIndexesBySecond = Stream.generate(BitSet::new)
                .limit((long) Math.ceil(durationSeconds))
                .toList();
        List<Integer> pairIds = pairs.stream().map(PairPlan::getPairId).toList();
        run.faults().forEach(fault -> markAffectedPairs(fault, pairIds));
    }

    boolean isGeneratorStarved(Sample sample) {
        return sample.processIndex < stealCoresByProcess.size()
                && stealCoresByProcess.get(sample.processIndex) >= STARVED_STEAL_CORES;
    }

    /** sample.intendedMicros is not negative. */
    void recordSample(Sample sample) {
        if (sample.restingFill) {
            restingFills.recordSample(sample);
            return;
        }
        sessionGroups.get(sample.groupIndex).recordSample(sample);
        getOrAddGroup(gateways, sample.gatewayIndex).recordSample(sample);
        getOrAddGroup(generators, sample.processIndex).recordSample(sample);
        if (!isGeneratorStarved(sample)) {
            unstarvedGenerators.recordSample(sample);
        }
        if (quietPairIndexes.get(sample.pairIndex)) {
            quietPairs.recordSample(sample);
        }
        BitSet affected = affectedPairIndexesBySecond.get(
                (int) Math.min(affectedPairIndexesBySecond.size() - 1L, sample.intendedMicros / 1_000_000));
        if (!affected.isEmpty() && !affected.get(sample.pairIndex)) {
            unaffectedPairs.recordSample(sample);
        }
    }

    List<Group> getGenerators() {
        return generators;
    }

    /** Returns the subsets that have samples, by their names in the report. */
    Map<String, Group> listSubsets() {
        Map<String, Group> subsets = new LinkedHashMap<>();
        sessionGroupsByName.forEach((name, group) -> subsets.put("group/" + name, group));
        for (int index = 0; index < gateways.size(); index++) {
            subsets.put("gateway/" + index, gateways.get(index));
        }
        for (int index = 0; index < generators.size(); index++) {
            subsets.put("generator/" + index, generators.get(index));
        }
        subsets.put("unstarved_generators", unstarvedGenerators);
        subsets.put("quiet_pairs", quietPairs);
        subsets.put("unaffected_pairs", unaffectedPairs);
        subsets.put("resting_fills", restingFills);
        subsets.values().removeIf(group -> group.sampleCount == 0);
        return subsets;
    }

    private void markAffectedPairs(RunRecord.InjectedFault fault, List<Integer> pairIds) {
        BitSet pairIndexes = new BitSet();
        fault.affectedPairIds().stream()
                .mapToInt(pairIds::indexOf)
                .filter(index -> index >= 0)
                .forEach(pairIndexes::set);
        double endSeconds = fault.atSeconds() + Objects.requireNonNullElse(fault.fault().durationSeconds, 1.0);
        for (int second = (int) fault.atSeconds(); second < Math.min(endSeconds, durationSeconds); second++) {
            affectedPairIndexesBySecond.get(second).or(pairIndexes);
        }
    }

    private Group getOrAddGroup(List<Group> groups, int index) {
        while (groups.size() <= index) {
            groups.add(new Group(durationSeconds));
        }
        return groups.get(index);
    }
}
