package io.beacon.coordinator.status;

import io.beacon.coordinator.admin.Overview.Outage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The newest periods in which pairs could not trade. The pairs of one record stopped and continued in the same samples. */
final class OutageLog {
    static final int MAX_OUTAGE_COUNT = 50;
    static final int MAX_SYMBOL_COUNT = 3;
    private static final int MAX_REASON_COUNT = 5;

    private record OpenOutage(long startEpochMillis, Set<String> symbols, Set<String> reasons) {
        Outage createRecord(Collection<String> recordSymbols, long endEpochMillis) {
            return new Outage(
                    startEpochMillis,
                    endEpochMillis,
                    recordSymbols.size(),
                    recordSymbols.stream().limit(MAX_SYMBOL_COUNT).toList(),
                    String.join("; ", reasons));
        }
    }

    private final Deque<Outage> endedOutages = new ArrayDeque<>();
    private final List<OpenOutage> openOutages = new ArrayList<>();
    private Set<String> previousSymbols = Set.of();
    private long previousSampleEpochMillis;

    /**
     * Adds the pairs that cannot trade at this instant. A pair counts once it is in two consecutive samples, so a sample
     * that falls into a cutover starts no outage.
     */
    void addSample(long epochMillis, Map<String, String> reasonsBySymbol) {
        Set<String> newSymbols = new LinkedHashSet<>(reasonsBySymbol.keySet());
        newSymbols.retainAll(previousSymbols);
        openOutages.forEach(open -> newSymbols.removeAll(open.symbols()));
        openOutages.add(new OpenOutage(previousSampleEpochMillis, newSymbols, new LinkedHashSet<>()));
        openOutages.forEach(open -> updateOutage(open, epochMillis, reasonsBySymbol));
        openOutages.removeIf(open -> open.symbols().isEmpty());
        previousSymbols = reasonsBySymbol.keySet();
        previousSampleEpochMillis = epochMillis;
    }

    /** Returns the newest ended outages and the newest open ones, oldest first. */
    List<Outage> listOutages() {
        Stream<Outage> openRecords = openOutages.stream()
                .skip(Math.max(0, openOutages.size() - MAX_OUTAGE_COUNT))
                .map(open -> open.createRecord(open.symbols(), 0));
        return Stream.concat(endedOutages.stream(), openRecords)
                .sorted(Comparator.comparingLong(Outage::startEpochMillis))
                .toList();
    }

    private void updateOutage(OpenOutage open, long epochMillis, Map<String, String> reasonsBySymbol) {
        List<String> endedSymbols = new ArrayList<>();
        for (String symbol : open.symbols()) {
            String reason = reasonsBySymbol.get(symbol);
            if (reason == null) {
                endedSymbols.add(symbol);
            } else if (open.reasons().size() < MAX_REASON_COUNT) {
                open.reasons().add(reason);
            }
        }
        if (!endedSymbols.isEmpty()) {
            endedSymbols.forEach(open.symbols()::remove);
            endedOutages.addLast(open.createRecord(endedSymbols, epochMillis));
            if (endedOutages.size() > MAX_OUTAGE_COUNT) {
                endedOutages.removeFirst();
            }
        }
    }
}
