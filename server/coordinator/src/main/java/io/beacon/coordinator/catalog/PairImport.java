package io.beacon.coordinator.catalog;

import static io.beacon.coordinator.catalog.TradingStatusPublisher.LEGACY_REVISION;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.PairSettings;
import io.beacon.coordinator.catalog.CommandHistory.CommandType;
import io.beacon.protocol.codec.TradingStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The pairs of a {@link CatalogImport}, with their feeds, trading statuses and settings. The symbol identifies a pair. */
final class PairImport {
    private static final Logger LOG = LoggerFactory.getLogger(PairImport.class);
    private static final List<TradingStatus> STATUSES_BY_RESTRICTION = List.of(
            TradingStatus.OPEN,
            TradingStatus.AUCTION,
            TradingStatus.CANCEL_ONLY,
            TradingStatus.HALTED,
            TradingStatus.DELISTED);

    private final Catalog stored;
    private final Catalog copy;
    private final CommandHistory commands;
    private final RunStart runStart;
    private final TreeMap<Integer, PairDefinition> pairsById = new TreeMap<>();
    private final Map<String, PairDefinition> storedPairsBySymbol = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final Map<Integer, List<Integer>> feedIndexesByPairId;
    private final Map<Integer, TradingStatus> statusesByPairId;
    private final Map<Integer, Long> statusRevisionsByPairId;

    PairImport(Catalog stored, Catalog copy, CommandHistory commands, RunStart runStart) {
        this.stored = stored;
        this.copy = copy;
        this.commands = commands;
        this.runStart = runStart;
        feedIndexesByPairId = new TreeMap<>(stored.feedIndexesByPairId());
        statusesByPairId = new TreeMap<>(stored.tradingStatusesByPairId());
        statusRevisionsByPairId = new TreeMap<>(stored.statusRevisionsByPairId());
        for (PairDefinition pair : stored.pairs()) {
            pairsById.put(pair.pairId(), pair);
            storedPairsBySymbol.put(pair.symbol(), pair);
        }
    }

    /** The result has every pairId of the copy, because a journal group may hold its log. */
    Catalog importPairs() {
        copy.pairs().forEach(this::importPair);
        return stored.withPairs(List.copyOf(pairsById.values()))
                .withFeeds(stored.feedCopyCount(), feedIndexesByPairId)
                .withTradingStatuses(statusesByPairId, statusRevisionsByPairId);
    }

    private void importPair(PairDefinition copyPair) {
        int copyPairId = copyPair.pairId();
        PairDefinition storedPair = storedPairsBySymbol.get(copyPair.symbol());
        boolean idUsed = pairsById.containsKey(copyPairId);
        String recoveredSymbol = UnlistedPairScan.formatRecoveredSymbol(copyPairId);
        haltIfLogIsShared(copyPair, recoveredSymbol);
        if (storedPair != null) {
            importStatus(storedPair.pairId(), copyPairId);
            pairsById.put(storedPair.pairId(), importSettings(storedPair, copyPair));
            if (!idUsed) {
                LOG.warn(
                        "the symbol was added again, so its earlier pair is halted: symbol={}, newSymbol={}",
                        copyPair.symbol(),
                        recoveredSymbol);
                addPair(copyPair.withSymbol(recoveredSymbol), copyPairId);
                if (copy.getTradingStatus(copyPairId) != TradingStatus.DELISTED) {
                    setStatus(copyPairId, TradingStatus.HALTED, Math.max(stored.version(), copy.version()));
                }
            }
        } else if (!idUsed) {
            addPair(copyPair, copyPairId);
        } else if (!copyPair.symbol().equals(recoveredSymbol)) {
            int pairId =
                    Math.max(pairsById.lastKey() + 1, Math.max(stored.computeNextPairId(), copy.computeNextPairId()));
            LOG.error(
                    "the journal has another pair with this pairId, so the pair starts empty: symbol={}, pairId={}, newPairId={}",
                    copyPair.symbol(),
                    copyPairId,
                    pairId);
            addPair(copyPair.withPlacement(pairId, copyPair.homePartitionId()), copyPairId);
        }
    }

    /** The logs of the catalog's own group belong to its history. In another group, the log may hold the orders of copyPair. */
    private void haltIfLogIsShared(PairDefinition copyPair, String recoveredSymbol) {
        PairDefinition pair = pairsById.get(copyPair.pairId());
        if (pair == null
                || pair.journalGroup() == CatalogLog.JOURNAL_GROUP
                || pair.journalGroup() != copyPair.journalGroup()
                || pair.symbol().equalsIgnoreCase(copyPair.symbol())
                || List.of(pair.symbol(), copyPair.symbol()).contains(recoveredSymbol)
                || stored.getTradingStatus(pair.pairId()) == TradingStatus.DELISTED) {
            return;
        }
        LOG.error(
                "the pair is halted, because its book may have the orders of another pair: symbol={}, pairId={}, otherSymbol={}",
                pair.symbol(),
                pair.pairId(),
                copyPair.symbol());
        setStatus(pair.pairId(), TradingStatus.HALTED, Math.max(stored.version(), copy.version()) + 1);
    }

    private void addPair(PairDefinition pair, int copyPairId) {
        pairsById.put(pair.pairId(), pair);
        List<Integer> feedIndexes = copy.feedIndexesByPairId().get(copyPairId);
        if (feedIndexes != null) {
            feedIndexesByPairId.put(pair.pairId(), feedIndexes);
        }
        importStatus(pair.pairId(), copyPairId);
    }

    private void importStatus(int pairId, int copyPairId) {
        TradingStatus status = copy.getTradingStatus(copyPairId);
        if (status == TradingStatus.OPEN
                || STATUSES_BY_RESTRICTION.indexOf(status)
                        < STATUSES_BY_RESTRICTION.indexOf(stored.getTradingStatus(pairId))) {
            return;
        }
        long revision = copy.statusRevisionsByPairId().getOrDefault(copyPairId, LEGACY_REVISION);
        long openVersion = commands.getLastVersion(CommandType.OPEN_PAIR, pairId);
        // A status of release 0.2.0 has no version. It is later than a command only if the copy has seen that command.
        boolean laterThanOpening =
                revision == LEGACY_REVISION ? copy.includesVersion(openVersion) : revision > openVersion;
        long commandVersion = Math.max(openVersion, stored.getStatusRevision(pairId));
        // The revision of a stored restriction may be that of an earlier import, so it cannot exclude a stricter one.
        TradingStatus storedStatus = stored.getTradingStatus(pairId);
        boolean tightensRestriction = storedStatus != TradingStatus.OPEN
                && storedStatus != status
                && laterThanOpening
                && !stored.includesVersion(revision);
        if (tightensRestriction || CatalogImport.isConcurrentChange(stored, copy, revision, commandVersion, runStart)) {
            // The pair's log may have a resume that the catalog does not list yet, so the revision exceeds every
            // request's.
            setStatus(pairId, status, Math.max(revision, stored.version() + 1));
        } else if (laterThanOpening && revision >= stored.getStatusRevision(pairId)) {
            setStatus(pairId, status, revision);
        }
    }

    private void setStatus(int pairId, TradingStatus status, long revision) {
        statusesByPairId.put(pairId, status);
        statusRevisionsByPairId.put(pairId, revision);
    }

    /** Imports each setting that the log has not overridden, unless the combination is out of range. */
    private PairDefinition importSettings(PairDefinition storedPair, PairDefinition copyPair) {
        int pairId = storedPair.pairId();
        PairSettings settings = PairSettings.copyFromPair(storedPair);
        PairSettings copySettings = PairSettings.copyFromPair(copyPair);
        if (settings.equals(copySettings) || pairId != copyPair.pairId()) {
            return storedPair;
        }
        if (storedPair.tickSize().compareTo(copyPair.tickSize()) == 0
                && storedPair.lotSize().compareTo(copyPair.lotSize()) == 0
                && copy.includesVersion(commands.getLastVersion(CommandType.OPEN_PAIR, pairId))) {
            Map<String, Long> values = settings.convertToMap();
            copySettings.convertToMap().forEach((key, value) -> {
                if (!commands.isSettingOverridden(copy, pairId, key, value)) {
                    values.put(key, value);
                }
            });
            PairSettings combined = PairSettings.createFromMap(values);
            if (hasValidSettings(combined.applyTo(storedPair, 0))) {
                settings = combined;
            } else {
                LOG.error(
                        "the copy's settings contradict the journal's, and are not imported: symbol={}, copySettings={}",
                        storedPair.symbol(),
                        copySettings);
            }
        }
        if (copyPair.rules().getFundsOrNone().fundsCheck()) {
            // No command turns the check off, so none can override it.
            Map<String, Long> values = settings.convertToMap();
            values.put(PairSettings.FUNDS_CHECK_KEY, 1L);
            settings = PairSettings.createFromMap(values);
        }
        return settings.applyTo(
                storedPair, Math.max(computeRevision(storedPair, settings), computeRevision(copyPair, settings)));
    }

    private static boolean hasValidSettings(PairDefinition pair) {
        List<Boolean> results = new ArrayList<>();
        PairSettings.visitSettings(
                pair, (key, value, minValue, maxValue) -> results.add(minValue <= value && value <= maxValue));
        return !results.contains(false);
    }

    /** The pair's log may have the settings of previous, and its owner journals only those of a higher revision. */
    private static int computeRevision(PairDefinition previous, PairSettings settings) {
        return previous.rules().revision() + (settings.equals(PairSettings.copyFromPair(previous)) ? 0 : 1);
    }
}
