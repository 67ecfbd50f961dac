package io.beacon.coordinator.catalog;

import static io.beacon.cluster.CommandVersions.findLaterTargets;
import static io.beacon.cluster.CommandVersions.formatPairTarget;
import static io.beacon.cluster.CommandVersions.formatSettingTarget;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.PairSettings;
import io.beacon.protocol.codec.TradingStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The pairs of {@link DivergedCatalogs}, with everything that a pairId indexes. Only the symbol identifies a pair on both sides.
 * The journal in use holds the logs of the stored pairs, so those keep their pairIds.
 */
final class DivergedPairs {
    private static final Logger LOG = LoggerFactory.getLogger(DivergedPairs.class);

    private final Catalog ancestor;
    private final Catalog stored;
    private final Catalog copy;
    private final Set<String> laterStoredTargets;
    private final Set<String> laterCopyTargets;
    private final TreeMap<Integer, PairDefinition> pairsById = new TreeMap<>();
    private final Map<Integer, List<Integer>> feedIndexesByPairId;
    private final Map<Integer, TradingStatus> statusesByPairId;
    private final Map<Integer, Long> statusRevisionsByPairId;

    DivergedPairs(Catalog ancestor, Catalog stored, Catalog copy) {
        this.ancestor = ancestor;
        this.stored = stored;
        this.copy = copy;
        laterStoredTargets = findLaterTargets(stored, copy);
        laterCopyTargets = findLaterTargets(copy, stored);
        feedIndexesByPairId = new TreeMap<>(stored.feedIndexesByPairId());
        statusesByPairId = new TreeMap<>(stored.tradingStatusesByPairId());
        statusRevisionsByPairId = new TreeMap<>(stored.statusRevisionsByPairId());
    }

    /** Returns stored with the merged pairs, feed assignments and trading statuses. */
    Catalog mergeChanges() {
        Map<String, PairDefinition> storedPairsBySymbol = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        for (PairDefinition pair : stored.pairs()) {
            pairsById.put(pair.pairId(), pair);
            storedPairsBySymbol.put(pair.symbol(), pair);
        }
        List<PairDefinition> displacedPairs = new ArrayList<>();
        for (PairDefinition pair : copy.pairs()) {
            PairDefinition storedPair = storedPairsBySymbol.get(pair.symbol());
            if (storedPair == null && pairsById.containsKey(pair.pairId())) {
                displacedPairs.add(pair);
            } else if (storedPair == null) {
                putPair(pair, pair.pairId());
            } else if (!isAddedAfterCopy(storedPair)) {
                putPair(mergeSettings(storedPair, pair), pair.pairId());
            }
        }
        for (PairDefinition pair : displacedPairs) {
            int pairId = pairsById.lastKey() + 1;
            LOG.error(
                    "the journal has another pair with this pairId, so the pair starts empty: symbol={}, pairId={}, newPairId={}",
                    pair.symbol(),
                    pair.pairId(),
                    pairId);
            putPair(pair.withPlacement(pairId, pair.homePartitionId()), pair.pairId());
        }
        return stored.withPairs(List.copyOf(pairsById.values()))
                .withFeeds(stored.feedCopyCount(), feedIndexesByPairId)
                .withTradingStatuses(statusesByPairId, statusRevisionsByPairId);
    }

    /** A command that adds a symbol again overrides the earlier settings and trading status of that symbol. */
    private boolean isAddedAfterCopy(PairDefinition storedPair) {
        return stored.commandVersionsByTarget().getOrDefault(formatPairTarget(storedPair), 0L) > copy.version();
    }

    /** Stores merged, and applies the newer feed assignment and trading status that the copy has under copyPairId. */
    private void putPair(PairDefinition merged, int copyPairId) {
        int pairId = merged.pairId();
        pairsById.put(pairId, merged);
        List<Integer> feedIndexes = copy.feedIndexesByPairId().get(copyPairId);
        if (feedIndexes != null
                && Objects.equals(
                        feedIndexesByPairId.get(pairId),
                        ancestor.feedIndexesByPairId().get(pairId))) {
            feedIndexesByPairId.put(pairId, feedIndexes);
        }
        // A resume of release 0.2.0 has no revision, so a status that the copy has only inherited must not replace it.
        boolean inherited = ancestor.findPair(copyPairId) != null
                && copy.getTradingStatus(copyPairId) == ancestor.getTradingStatus(copyPairId)
                && copy.getStatusRevision(copyPairId) <= ancestor.version();
        if (!inherited && copy.getStatusRevision(copyPairId) > stored.getStatusRevision(pairId)) {
            statusRevisionsByPairId.put(pairId, copy.getStatusRevision(copyPairId));
            statusesByPairId.put(pairId, copy.getTradingStatus(copyPairId));
            statusesByPairId.remove(pairId, TradingStatus.OPEN);
        }
    }

    /** Merges each setting separately. If the result is out of range, the catalog with the higher version decides all of them. */
    private PairDefinition mergeSettings(PairDefinition storedPair, PairDefinition copyPair) {
        if (copyPair.tickSize().compareTo(storedPair.tickSize()) != 0
                || copyPair.lotSize().compareTo(storedPair.lotSize()) != 0) {
            return storedPair;
        }
        Map<String, Long> values = getSettingValues(storedPair);
        Map<String, Long> copyValues = getSettingValues(copyPair);
        copyValues.entrySet().removeAll(values.entrySet());
        copyValues.keySet().removeIf(key -> !isCopySettingLater(storedPair, copyPair, key));
        values.putAll(copyValues);
        PairSettings settings = PairSettings.createFromMap(values);
        if (!hasValidSettings(settings.applyTo(storedPair, 0))) {
            LOG.error(
                    "the settings of two catalogs contradict each other, so the later catalog's apply: symbol={}",
                    storedPair.symbol());
            settings = PairSettings.copyFromPair(copy.version() > stored.version() ? copyPair : storedPair);
        }
        return settings.applyTo(
                storedPair, Math.max(computeRevision(storedPair, settings), computeRevision(copyPair, settings)));
    }

    /** Requires that the two values of key differ. Each side counts its own revisions, so they are the last criterion. */
    private boolean isCopySettingLater(PairDefinition storedPair, PairDefinition copyPair, String key) {
        String target = formatSettingTarget(storedPair, key);
        if (laterCopyTargets.contains(target) || laterStoredTargets.contains(target)) {
            return laterCopyTargets.contains(target);
        }
        boolean changedInCopy = isSettingChanged(copyPair, key);
        return changedInCopy == isSettingChanged(storedPair, key)
                ? copyPair.rules().revision() > storedPair.rules().revision()
                : changedInCopy;
    }

    private boolean isSettingChanged(PairDefinition pair, String key) {
        PairDefinition ancestorPair = ancestor.findPair(pair.pairId());
        return ancestorPair == null
                || !Objects.equals(
                        getSettingValues(ancestorPair).get(key),
                        getSettingValues(pair).get(key));
    }

    private static Map<String, Long> getSettingValues(PairDefinition pair) {
        return PairSettings.copyFromPair(pair).convertToMap();
    }

    private static boolean hasValidSettings(PairDefinition pair) {
        List<Boolean> results = new ArrayList<>();
        PairSettings.visitSettings(
                pair, (key, value, minValue, maxValue) -> results.add(minValue <= value && value <= maxValue));
        return !results.contains(false);
    }

    /** An owner journals only settings with a higher revision than that of its log. */
    private static int computeRevision(PairDefinition previous, PairSettings settings) {
        return previous.rules().revision() + (settings.equals(PairSettings.copyFromPair(previous)) ? 0 : 1);
    }
}
