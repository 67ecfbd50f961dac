package io.beacon.coordinator.status;

import io.beacon.coordinator.admin.Overview.Outage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The newest periods in which some pair could not trade. */
final class OutageLog {
    static final int MAX_OUTAGE_COUNT = 50;
    private static final int MAX_SYMBOL_COUNT = 3;
    private static final int MAX_REASON_COUNT = 5;

    private final Deque<Outage> outages = new ArrayDeque<>();
    private final Set<String> outageSymbols = new LinkedHashSet<>();
    private final Set<String> outageReasons = new LinkedHashSet<>();
    private Set<String> previousSymbols = Set.of();
    private long previousSampleEpochMillis;

    /**
     * Adds the pairs that cannot trade at this instant. An outage lasts while some pair is in two consecutive samples, so
     * a sample that falls into a cutover starts none.
     */
    void addSample(long epochMillis, Map<String, String> reasonsBySymbol) {
        List<String> symbols = new ArrayList<>(reasonsBySymbol.keySet());
        symbols.retainAll(previousSymbols);
        Outage open = outageSymbols.isEmpty() ? null : outages.removeLast();
        if (open == null && !symbols.isEmpty()) {
            open = new Outage(
                    previousSampleEpochMillis,
                    0,
                    0,
                    symbols.stream().limit(MAX_SYMBOL_COUNT).toList(),
                    "");
        }
        for (String symbol : symbols) {
            outageSymbols.add(symbol);
            if (outageReasons.size() < MAX_REASON_COUNT) {
                outageReasons.add(reasonsBySymbol.getOrDefault(symbol, ""));
            }
        }
        if (open != null) {
            long endEpochMillis = symbols.isEmpty() ? epochMillis : 0;
            outages.addLast(new Outage(
                    open.startEpochMillis(),
                    endEpochMillis,
                    outageSymbols.size(),
                    open.symbols(),
                    String.join("; ", outageReasons)));
            if (outages.size() > MAX_OUTAGE_COUNT) {
                outages.removeFirst();
            }
        }
        if (symbols.isEmpty()) {
            outageSymbols.clear();
            outageReasons.clear();
        }
        previousSymbols = reasonsBySymbol.keySet();
        previousSampleEpochMillis = epochMillis;
    }

    List<Outage> listOutages() {
        return List.copyOf(outages);
    }
}
