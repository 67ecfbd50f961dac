package io.beacon.coordinator.status;

import io.beacon.coordinator.admin.Overview.Outage;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The newest periods in which pairs could not trade. The pairs of one record have the same start, end and reasons. */
final class OutageLog {
    static final int MAX_OUTAGE_COUNT = 50;
    static final int MAX_SYMBOL_COUNT = 3;
    private static final int MAX_REASON_COUNT = 5;

    /** reasons is empty until the pair is in a second sample. */
    private record Period(long startEpochMillis, boolean startObserved, List<String> reasons) {
        Period withReason(String reason) {
            return reasons.contains(reason) || reasons.size() == MAX_REASON_COUNT
                    ? this
                    : new Period(
                            startEpochMillis,
                            startObserved,
                            Stream.concat(reasons.stream(), Stream.of(reason)).toList());
        }
    }

    private record Group(Period period, long endEpochMillis, Set<String> symbols) {
        Outage createRecord() {
            return new Outage(
                    period.startEpochMillis(),
                    period.startObserved(),
                    endEpochMillis,
                    symbols.size(),
                    symbols.stream().limit(MAX_SYMBOL_COUNT).toList(),
                    String.join("; ", period.reasons()));
        }
    }

    private final boolean splitsByReason;
    private final Deque<Group> endedGroups = new ArrayDeque<>();
    private final Map<String, Period> openPeriodsBySymbol = new LinkedHashMap<>();
    private Set<String> previousObservedSymbols = Set.of();

    /** splitsByReason selects whether a pair's new reason starts a new record, or is appended to its open one. */
    OutageLog(boolean splitsByReason) {
        this.splitsByReason = splitsByReason;
    }

    /**
     * Adds the pairs that cannot trade at this instant. A pair counts once it is in two consecutive samples, so a sample
     * that falls into a cutover starts no outage.
     *
     * @param observedSymbols the pairs whose owner is reporting; any other pair may have stopped before this sample
     */
    void addSample(long epochMillis, Map<String, String> reasonsBySymbol, Set<String> observedSymbols) {
        Map<String, Period> endedPeriodsBySymbol = new LinkedHashMap<>(openPeriodsBySymbol);
        endedPeriodsBySymbol.entrySet().removeIf(open -> {
            String reason = reasonsBySymbol.get(open.getKey());
            List<String> reasons = open.getValue().reasons();
            return reason != null && (!splitsByReason || reasons.isEmpty() || reasons.contains(reason));
        });
        endedPeriodsBySymbol.keySet().forEach(openPeriodsBySymbol::remove);
        endedGroups.addAll(groupPeriods(endedPeriodsBySymbol, epochMillis));
        while (endedGroups.size() > MAX_OUTAGE_COUNT) {
            endedGroups.removeFirst();
        }
        reasonsBySymbol.forEach((symbol, reason) -> {
            Period open = openPeriodsBySymbol.get(symbol);
            openPeriodsBySymbol.put(
                    symbol,
                    open == null
                            ? new Period(epochMillis, previousObservedSymbols.contains(symbol), List.of())
                            : open.withReason(reason));
        });
        previousObservedSymbols = observedSymbols;
    }

    /** Returns the newest ended outages and the newest open ones, oldest first. */
    List<Outage> listOutages() {
        return listRecords(group -> true);
    }

    List<Outage> listPairOutages(String symbol) {
        return listRecords(group -> group.symbols().contains(symbol));
    }

    private List<Outage> listRecords(Predicate<Group> filter) {
        List<Group> openGroups =
                groupPeriods(openPeriodsBySymbol, 0).stream().filter(filter).toList();
        return Stream.concat(
                        endedGroups.stream().filter(filter),
                        openGroups.stream().skip(Math.max(0, openGroups.size() - MAX_OUTAGE_COUNT)))
                .map(Group::createRecord)
                .sorted(Comparator.comparingLong(Outage::startEpochMillis))
                .toList();
    }

    private static List<Group> groupPeriods(Map<String, Period> periodsBySymbol, long endEpochMillis) {
        Map<Period, Group> groupsByPeriod = new LinkedHashMap<>();
        periodsBySymbol.forEach((symbol, period) -> {
            if (!period.reasons().isEmpty()) {
                groupsByPeriod
                        .computeIfAbsent(period, key -> new Group(key, endEpochMillis, new LinkedHashSet<>()))
                        .symbols()
                        .add(symbol);
            }
        });
        return List.copyOf(groupsByPeriod.values());
    }
}
