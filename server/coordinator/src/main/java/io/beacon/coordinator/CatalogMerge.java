package io.beacon.coordinator;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The stored catalog combined with the cluster file. The file decides the members and the home partitions, and can add
 * pairs. It cannot change or remove a stored pair, whose journal depends on the definition.
 *
 * @param catalog has the stored catalog's version
 * @param conflicts the file's changes that were not applied
 */
record CatalogMerge(Catalog catalog, List<String> conflicts) {

    /** keepPartition selects the stored partitions that stay although the file omits them. */
    static CatalogMerge mergeCatalogs(Catalog stored, Catalog file, Predicate<Member> keepPartition) {
        List<String> conflicts = new ArrayList<>();
        List<Member> members = new ArrayList<>(file.members());
        for (Member partition : stored.getMembers(Role.PARTITION)) {
            if (file.findMember(Role.PARTITION, partition.index()) == null && keepPartition.test(partition)) {
                members.add(partition);
            }
        }
        Map<Integer, PairDefinition> pairs = new LinkedHashMap<>();
        stored.pairs().forEach(pair -> pairs.put(pair.pairId(), pair));
        for (PairDefinition filePair : file.pairs()) {
            PairDefinition storedPair = pairs.get(filePair.pairId());
            List<String> differences =
                    storedPair == null ? findSymbolConflict(stored, filePair) : findDifferences(storedPair, filePair);
            if (differences.isEmpty()) {
                pairs.put(filePair.pairId(), filePair);
            } else {
                conflicts.add("the cluster file conflicts with the stored catalog, which stays in effect: pairId="
                        + filePair.pairId() + ", " + String.join(", ", differences));
            }
        }
        for (PairDefinition pair : pairs.values()) {
            if (pair.journalGroup() >= file.getJournalGroupCount()) {
                conflicts.add("the cluster file omits a journal group that is in use: pairId=" + pair.pairId()
                        + ", journalGroup=" + pair.journalGroup());
            }
        }
        return new CatalogMerge(
                stored.withLayout(members, List.copyOf(pairs.values()), file.feedCopyCount()), conflicts);
    }

    private static List<String> findSymbolConflict(Catalog stored, PairDefinition filePair) {
        return stored.pairs().stream()
                .filter(pair -> pair.symbol().equals(filePair.symbol()))
                .map(pair -> "symbol " + pair.symbol() + " is stored as pair " + pair.pairId())
                .toList();
    }

    private static List<String> findDifferences(PairDefinition stored, PairDefinition file) {
        Map<String, String> storedValues = getFixedValues(stored);
        List<String> differences = new ArrayList<>();
        getFixedValues(file).forEach((key, value) -> {
            if (!value.equals(storedValues.get(key))) {
                differences.add(key + " is " + value + " in the file and " + storedValues.get(key) + " in the store");
            }
        });
        return differences;
    }

    private static Map<String, String> getFixedValues(PairDefinition pair) {
        Map<String, String> values = new LinkedHashMap<>();
        values.put("symbol", pair.symbol());
        values.put("journal_group", Integer.toString(pair.journalGroup()));
        values.put("tick_size", formatDecimal(pair.tickSize()));
        values.put("lot_size", formatDecimal(pair.lotSize()));
        values.put("max_price", Long.toString(pair.maxPrice()));
        values.put("min_quantity", Long.toString(pair.minQuantity()));
        values.put("max_quantity", Long.toString(pair.maxQuantity()));
        values.put("max_account_order_count", Integer.toString(pair.maxAccountOrderCount()));
        values.put("max_resting_order_count", Integer.toString(pair.maxRestingOrderCount()));
        return values;
    }

    private static String formatDecimal(BigDecimal value) {
        return value.stripTrailingZeros().toPlainString();
    }
}
