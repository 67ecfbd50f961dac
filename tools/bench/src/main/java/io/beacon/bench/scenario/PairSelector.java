package io.beacon.bench.scenario;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.databind.JsonNode;
import io.beacon.cluster.PairDefinition;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Selects pairs by "all", a symbol, a pair identifier, a range of identifiers such as "2-10", or a list of those. */
public final class PairSelector {
    public static final PairSelector ALL = new PairSelector(List.of("all"));

    private static final Pattern RANGE = Pattern.compile("(\\d{1,9})(?:-(\\d{1,9}))?");

    private final List<String> terms;

    private PairSelector(List<String> terms) {
        this.terms = terms;
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static PairSelector parseSelector(JsonNode node) {
        List<String> terms = new ArrayList<>();
        for (JsonNode term : node.isArray() ? node : List.of(node)) {
            terms.add(term.asText());
        }
        Checks.requireCondition(!terms.isEmpty(), "a list of pairs must not be empty");
        return new PairSelector(terms);
    }

    /** Returns the indexes in pairs of the selected ones, in the order of the terms. */
    public List<Integer> selectIndexes(List<PairDefinition> pairs) {
        Set<Integer> selected = new LinkedHashSet<>();
        for (String term : terms) {
            boolean found = false;
            for (int index = 0; index < pairs.size(); index++) {
                if (matchesPair(term, pairs.get(index))) {
                    selected.add(index);
                    found = true;
                }
            }
            Checks.requireCondition(found, "pairs: \"" + term + "\" matches none of the " + pairs.size() + " pairs");
            Matcher range = RANGE.matcher(term);
            String lastTerm = range.matches() && range.group(2) != null ? range.group(2) : term;
            Checks.requireCondition(
                    pairs.stream().anyMatch(pair -> matchesPair(lastTerm, pair)),
                    "pairs: \"" + term + "\" ends after the last of the " + pairs.size() + " pairs");
        }
        return List.copyOf(selected);
    }

    private static boolean matchesPair(String term, PairDefinition pair) {
        Matcher range = RANGE.matcher(term);
        if (!range.matches()) {
            return term.equals("all") || term.equals(pair.symbol());
        }
        int firstId = Integer.parseInt(range.group(1));
        int lastId = range.group(2) == null ? firstId : Integer.parseInt(range.group(2));
        return pair.pairId() >= firstId && pair.pairId() <= lastId;
    }
}
