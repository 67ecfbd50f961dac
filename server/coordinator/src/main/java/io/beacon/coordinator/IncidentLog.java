package io.beacon.coordinator;

import io.beacon.coordinator.admin.Overview.Outage;
import io.beacon.coordinator.admin.Overview.Takeover;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The takeovers and outages that this coordinator has observed. It is for display only. */
final class IncidentLog {
    static final int MAX_OUTAGE_COUNT = 50;
    private static final int MAX_TAKEOVER_COUNT = 1000;
    private static final int MAX_SYMBOL_COUNT = 3;

    private final Deque<Takeover> takeovers = new ArrayDeque<>();
    private final Map<Integer, Takeover> lastTakeoversByPairId = new HashMap<>();
    private final Deque<Outage> outages = new ArrayDeque<>();
    private final Set<String> outageSymbols = new HashSet<>();
    private Set<String> previousSymbols = Set.of();
    private long previousSampleEpochMillis;

    /** Ignores null, and a takeover that is already its pair's last. */
    void addTakeover(@Nullable Takeover takeover) {
        if (takeover != null && !takeover.equals(lastTakeoversByPairId.put(takeover.pairId(), takeover))) {
            addBounded(takeovers, takeover, MAX_TAKEOVER_COUNT);
        }
    }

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
                    reasonsBySymbol.getOrDefault(symbols.get(0), ""));
        }
        outageSymbols.addAll(symbols);
        if (open != null) {
            long endEpochMillis = symbols.isEmpty() ? epochMillis : 0;
            addBounded(
                    outages,
                    new Outage(
                            open.startEpochMillis(),
                            endEpochMillis,
                            outageSymbols.size(),
                            open.symbols(),
                            open.reason()),
                    MAX_OUTAGE_COUNT);
        }
        if (symbols.isEmpty()) {
            outageSymbols.clear();
        }
        previousSymbols = reasonsBySymbol.keySet();
        previousSampleEpochMillis = epochMillis;
    }

    List<Takeover> listTakeovers() {
        return List.copyOf(takeovers);
    }

    List<Outage> listOutages() {
        return List.copyOf(outages);
    }

    private static <T> void addBounded(Deque<T> items, T item, int maxCount) {
        items.addLast(item);
        if (items.size() > maxCount) {
            items.removeFirst();
        }
    }
}
