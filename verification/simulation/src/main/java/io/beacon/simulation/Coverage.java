package io.beacon.simulation;

import io.beacon.protocol.codec.MigrationPhase;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Counts the faults and situations that simulations reached. Not thread safe. */
public final class Coverage {
    private static final int PHASE_COUNT = PhaseFaults.PHASES.size();
    private static final int PARTICIPANT_COUNT = PhaseFaults.Participant.values().length;

    private record PhaseFault(MigrationPhase phase, PhaseFaults.Participant participant, NodeFault fault) {}

    private final Map<String, Long> eventCounts = new TreeMap<>();
    private final Map<PhaseFault, Long> phaseFaultCounts = new HashMap<>();
    private final Set<Set<PhaseFault>> phaseFaultPairs = new HashSet<>();

    void countEvent(String name) {
        countEvents(name, 1);
    }

    void countEvents(String name, long count) {
        eventCounts.merge(name, count, Long::sum);
    }

    void countPhaseFault(MigrationPhase phase, PhaseFaults.Participant participant, NodeFault fault) {
        if (PhaseFaults.PHASES.contains(phase)) {
            phaseFaultCounts.merge(new PhaseFault(phase, participant, fault), 1L, Long::sum);
        }
    }

    void countPhaseFaultPair(
            MigrationPhase phase,
            PhaseFaults.Participant firstParticipant,
            NodeFault firstFault,
            PhaseFaults.Participant secondParticipant,
            NodeFault secondFault) {
        if (PhaseFaults.PHASES.contains(phase)) {
            phaseFaultPairs.add(Set.of(
                    new PhaseFault(phase, firstParticipant, firstFault),
                    new PhaseFault(phase, secondParticipant, secondFault)));
        }
    }

    void addCoverage(Coverage other) {
        other.eventCounts.forEach(this::countEvents);
        other.phaseFaultCounts.forEach((key, count) -> phaseFaultCounts.merge(key, count, Long::sum));
        phaseFaultPairs.addAll(other.phaseFaultPairs);
    }

    long getEventCount(String name) {
        return eventCounts.getOrDefault(name, 0L);
    }

    /** Returns how many combinations of phase, participant and fault were never reached. */
    int countMissingPhaseFaults() {
        return PHASE_COUNT * PARTICIPANT_COUNT * NodeFault.ALL.size() - phaseFaultCounts.size();
    }

    /** Returns a table of faults by migration phase, and the count of every other event. */
    public String formatText() {
        StringBuilder text = new StringBuilder(String.format(Locale.ROOT, "%-28s", "Faults by migration phase"));
        PhaseFaults.PHASES.forEach(phase ->
                text.append(String.format(Locale.ROOT, "%11s", phase.name().toLowerCase(Locale.ROOT))));
        for (PhaseFaults.Participant participant : PhaseFaults.Participant.values()) {
            for (NodeFault fault : NodeFault.ALL) {
                text.append(String.format(Locale.ROOT, "%n  %-26s", participant.getLabel() + " " + fault.getLabel()));
                for (MigrationPhase phase : PhaseFaults.PHASES) {
                    long count = phaseFaultCounts.getOrDefault(new PhaseFault(phase, participant, fault), 0L);
                    text.append(String.format(Locale.ROOT, "%,11d", count));
                }
            }
        }
        int singleCount = phaseFaultCounts.size() + countMissingPhaseFaults();
        int pairCount = singleCount * (PARTICIPANT_COUNT - 1) * NodeFault.ALL.size() / 2;
        text.append(String.format(
                Locale.ROOT,
                "%nReached %d of %d single faults, and %d of %d pairs of faults in one phase%n%nEvents%n",
                phaseFaultCounts.size(),
                singleCount,
                phaseFaultPairs.size(),
                pairCount));
        eventCounts.forEach((name, count) -> text.append(String.format(Locale.ROOT, "  %-58s%,14d%n", name, count)));
        return text.toString();
    }
}
