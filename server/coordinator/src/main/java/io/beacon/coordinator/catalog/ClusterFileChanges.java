package io.beacon.coordinator.catalog;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.MemberNumbering;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.PairSettings;
import io.beacon.cluster.TradingRules;
import io.beacon.cluster.Zones;
import io.beacon.coordinator.admin.ClusterStatus;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The stored catalog combined with the cluster file. The file decides the home partitions, the coordinators and the ZooKeeper
 * members. It can add pairs and other members, and move a member that stores no log and that no command has changed,
 * but no feed, partition or gateway back to a former address.
 * It names a pair by its symbol, and cannot change, renumber or remove one, whose journal depends on the definition.
 *
 * @param catalog has the stored catalog's version
 * @param conflicts the file's changes that were not applied
 */
public record ClusterFileChanges(Catalog catalog, List<String> conflicts) {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterFileChanges.class);
    private static final String CONFLICT_PREFIX =
            "the cluster file conflicts with the stored catalog, which stays in effect: ";

    /** isInUse selects the coordinators and ZooKeeper members that stay although the file omits them. Every other member stays. */
    public static ClusterFileChanges applyFile(Catalog unrelocated, Catalog unresolvedFile, Predicate<Member> isInUse) {
        Catalog stored = MemberNumbering.applyRelocation(unresolvedFile, unrelocated);
        Catalog file = MemberNumbering.resolveFile(unresolvedFile, stored);
        List<String> conflicts = new ArrayList<>(listMemberConflicts(stored, unresolvedFile));
        List<PairDefinition> pairs =
                mergePairs(stored, file, Math.max(1, unresolvedFile.getJournalGroupCount()), conflicts);
        List<Member> retained = stored.members().stream()
                .filter(member -> MemberNumbering.isRemovedOnlyByCommand(member) || isInUse.test(member))
                .toList();
        Catalog merged = MemberNumbering.recordFormerAddresses(
                stored, stored.withMembers(retained).withMembersOf(file).withPairs(pairs));
        logFormerAddresses(stored, unresolvedFile);
        Zones zones = file.zones().withFallbackRules(stored.zones(), merged.members());
        String zoneViolation = zones.findViolation(merged.members());
        if (zoneViolation == null) {
            merged = merged.withZones(zones);
        } else {
            conflicts.add(CONFLICT_PREFIX + "zones: " + zoneViolation);
        }
        return new ClusterFileChanges(
                FeedAssignment.assignFeeds(merged.withFeeds(file.feedCopyCount(), Map.of()), stored), conflicts);
    }

    /**
     * Returns whether these changes cannot undo an earlier one. The catalog does not remember a removed coordinator or ZooKeeper member,
     * so its addition could.
     */
    boolean isAddition(Catalog stored) {
        return new HashSet<>(catalog.members()).containsAll(stored.members())
                && catalog.members().stream()
                        .allMatch(member -> MemberNumbering.isRemovedOnlyByCommand(member)
                                || stored.members().contains(member))
                && stored.members().stream().allMatch(member -> catalog.zones()
                        .getZone(member)
                        .equals(stored.zones().getZone(member)))
                && catalog.feedCopyCount() == stored.feedCopyCount()
                && catalog.pairs().equals(listPairsWithStoredHomes(stored));
    }

    /** Returns the additions, which may have shifted the default homes, or nothing if the file changes more than the homes. */
    ClusterFileChanges selectAdditions(Catalog stored) {
        ClusterFileChanges additions =
                new ClusterFileChanges(catalog.withPairs(listPairsWithStoredHomes(stored)), conflicts);
        return additions.isAddition(stored)
                ? additions
                : new ClusterFileChanges(ignoreFile(stored).catalog(), conflicts);
    }

    private List<PairDefinition> listPairsWithStoredHomes(Catalog stored) {
        return catalog.pairs().stream()
                .map(pair -> {
                    PairDefinition storedPair = stored.findPair(pair.pairId());
                    return storedPair == null ? pair : pair.withPlacement(pair.pairId(), storedPair.homePartitionId());
                })
                .toList();
    }

    /** Only assigns feeds to the pairs that an import has added. */
    static ClusterFileChanges ignoreFile(Catalog stored) {
        return new ClusterFileChanges(
                FeedAssignment.assignFeeds(stored.withFeeds(stored.feedCopyCount(), Map.of()), stored), List.of());
    }

    public static List<String> listMemberConflicts(Catalog stored, Catalog file) {
        return MemberNumbering.listConflicts(file, stored).stream()
                .map(conflict -> CONFLICT_PREFIX + conflict)
                .toList();
    }

    private static void logFormerAddresses(Catalog stored, Catalog file) {
        for (Member member : file.members()) {
            Member former = stored.memberChanges().findRemovedMember(member);
            Member current = former == null ? null : stored.findMember(former.role(), former.index());
            if (current != null && MemberNumbering.isIdentifiedByAddress(member)) {
                LOG.warn(
                        "ignoring a former address in the cluster file; only `beacon member add` brings it back: member={}, fileAddress={}, storedAddress={}",
                        current.getName(),
                        member.getInternalAddress(),
                        current.getInternalAddress());
            }
        }
    }

    private static List<PairDefinition> mergePairs(
            Catalog stored, Catalog file, int fileGroupCount, List<String> conflicts) {
        Map<String, PairDefinition> pairsBySymbol = new LinkedHashMap<>();
        stored.pairs().forEach(pair -> pairsBySymbol.put(pair.symbol(), pair));
        int nextPairId = stored.computeNextPairId();

        for (PairDefinition filePair : file.pairs()) {
            PairDefinition storedPair = pairsBySymbol.get(filePair.symbol());
            if (storedPair == null) {
                storedPair = stored.pairs().stream()
                        .filter(pair -> pair.symbol().equalsIgnoreCase(filePair.symbol()))
                        .findAny()
                        .orElse(null);
            }
            if (storedPair == null && stored.isCommitted() && stored.keys().loginsSuspended()) {
                continue; // Until a restore is confirmed, a copy may still bring the pair with its pairId.
            }
            if (storedPair == null && filePair.journalGroup() >= Math.max(1, file.getJournalGroupCount())) {
                conflicts.add(CONFLICT_PREFIX + "symbol=" + filePair.symbol() + " has journal_group="
                        + filePair.journalGroup() + ", which was removed");
                continue;
            }
            if (storedPair == null) {
                pairsBySymbol.put(filePair.symbol(), filePair.withPlacement(nextPairId++, filePair.homePartitionId()));
                continue;
            }
            // The default group depends on the number of groups and on the position, so it applies only to a new pair.
            boolean defaultGroup = filePair.journalGroup() == (filePair.pairId() - 1) % fileGroupCount;
            Map<String, String> differences =
                    findDifferences(storedPair, omitAddedRules(storedPair, filePair), defaultGroup);
            if (differences.isEmpty()) {
                pairsBySymbol.put(
                        storedPair.symbol(), storedPair.withPlacement(storedPair.pairId(), filePair.homePartitionId()));
            } else {
                boolean mayBeLostSetting = stored.keys().loginsSuspended()
                        && Collections.disjoint(
                                differences.keySet(),
                                getDefinitionValues(storedPair).keySet());
                conflicts.add(CONFLICT_PREFIX + "pairId=" + storedPair.pairId() + ", "
                        + String.join(", ", differences.values())
                        + (mayBeLostSetting ? ClusterStatus.LOST_SETTING_SUFFIX : ""));
            }
        }
        return List.copyOf(pairsBySymbol.values());
    }

    /** A pair that was created without increments and a price band gets them only from an operator's command. */
    private static PairDefinition omitAddedRules(PairDefinition stored, PairDefinition file) {
        if (!stored.rules().equals(TradingRules.NONE) || file.rules().equals(TradingRules.NONE)) {
            return file;
        }
        LOG.warn(
                "the cluster file's increments and price band apply only to a new pair; use 'beacon pair set': symbol={}",
                stored.symbol());
        return new PairSettings(null, null, null, null, null, 1L, 1L, 0).applyTo(file, 0);
    }

    /** Returns a description for each key that differs. */
    private static Map<String, String> findDifferences(
            PairDefinition stored, PairDefinition file, boolean defaultGroup) {
        Map<String, String> storedValues = getFixedValues(stored);
        Map<String, String> differences = new LinkedHashMap<>();
        getFixedValues(file).forEach((key, value) -> {
            if (!value.equals(storedValues.getOrDefault(key, value))
                    && !(defaultGroup && key.equals("journal_group"))) {
                differences.put(
                        key, key + " is " + value + " in the file and " + storedValues.get(key) + " in the store");
            }
        });
        return differences;
    }

    /** Returns the values that no command changes. */
    private static Map<String, String> getDefinitionValues(PairDefinition pair) {
        Map<String, String> values = new LinkedHashMap<>();
        values.put("symbol", pair.symbol());
        values.put("journal_group", Integer.toString(pair.journalGroup()));
        values.put("tick_size", formatDecimal(pair.tickSize()));
        values.put("lot_size", formatDecimal(pair.lotSize()));
        return values;
    }

    private static Map<String, String> getFixedValues(PairDefinition pair) {
        Map<String, String> values = getDefinitionValues(pair);
        // The file's settings no longer apply once an operator has changed them.
        if (pair.rules().revision() <= TradingRules.CLUSTER_FILE_REVISION) {
            PairSettings.visitSettings(pair, (key, value, minValue, maxValue) -> values.put(key, Long.toString(value)));
        }
        return values;
    }

    private static String formatDecimal(BigDecimal value) {
        return value.stripTrailingZeros().toPlainString();
    }
}
