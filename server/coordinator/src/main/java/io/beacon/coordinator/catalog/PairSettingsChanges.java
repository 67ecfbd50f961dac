package io.beacon.coordinator.catalog;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Feature;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.PairSettings;
import io.beacon.cluster.TradingRules;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.AdminException.Kind;
import io.beacon.coordinator.api.PendingRequests;
import io.beacon.coordinator.catalog.CommandHistory.Command;
import io.beacon.coordinator.catalog.CommandHistory.CommandType;
import io.beacon.coordinator.view.PairCopy;
import io.beacon.coordinator.view.PairView;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores a pair's new settings in the catalog, from which its owner journals them, and waits for the owner's report. */
public final class PairSettingsChanges {
    private record Change(PairView pair, PairDefinition definition, CompletableFuture<PairDefinition> result) {}

    private static final Logger LOG = LoggerFactory.getLogger(PairSettingsChanges.class);

    private final CoordinatorContext context;
    private final List<Change> changes = new ArrayList<>();

    public PairSettingsChanges(CoordinatorContext context) {
        this.context = context;
    }

    public CompletableFuture<PairDefinition> startChange(
            PairView pair, PairSettings settings, CatalogKeeper catalogs, PendingRequests requests) {
        if (settings.equals(PairSettings.EMPTY)) {
            throw new AdminException(Kind.INVALID_REQUEST, "the request has no setting: pairId=" + pair.getId());
        }
        Catalog catalog = catalogs.getLatest();
        PairDefinition current = Objects.requireNonNull(catalog.findPair(pair.getId()));
        // The owner is ahead of a catalog that was restored from an older backup than the pair's journal.
        PairDefinition changed = settings.applyTo(
                current,
                1
                        + Math.max(
                                TradingRules.CLUSTER_FILE_REVISION,
                                Math.max(current.rules().revision(), getOwnerRevision(pair))),
                context.clock.getEpochNanos());
        requireValidSettings(settings, changed, catalog);
        CompletableFuture<PairDefinition> result = requests.addRequest("the owner of pair " + pair.getId());
        LOG.info("changing a pair's settings: {}", changed);
        catalogs.storeCommand(
                new Command(
                        CommandType.CHANGE_PAIR_SETTINGS,
                        pair.getId(),
                        List.copyOf(settings.convertToMap().keySet())),
                next -> next.withPairs(catalog.pairs().stream()
                        .map(other -> other.pairId() == pair.getId() ? changed : other)
                        .toList()),
                0,
                () -> changes.add(new Change(pair, changed, result)));
        return result;
    }

    public void advanceChanges() {
        for (Change change : changes) {
            if (getOwnerRevision(change.pair()) >= change.definition().rules().revision()) {
                change.result().complete(change.definition());
            }
        }
        changes.removeIf(change -> change.result().isDone());
    }

    private int getOwnerRevision(PairView pair) {
        PairCopy owner = context.failures.findOwner(pair);
        return owner == null ? 0 : owner.rulesRevision;
    }

    /** changed is the result of settings. Throws AdminException. */
    static void requireValidSettings(PairSettings settings, PairDefinition changed, Catalog catalog) {
        PairSettings.visitSettings(changed, PairSettingsChanges::requireRange);
        if (settings.referencePriceTicks() != null) {
            requireValidReference(changed, catalog);
        }
        if (changed.rules().funds() != null) {
            CatalogAdditions.requireFeature(catalog, Feature.FUNDS, "a funds setting");
        }
        if (Boolean.FALSE.equals(settings.fundsCheck())
                && changed.rules().getFundsOrNone().fundsCheck()) {
            throw new AdminException(Kind.CONFLICT, "funds_check cannot be turned off: symbol=" + changed.symbol());
        }
    }

    private static void requireValidReference(PairDefinition changed, Catalog catalog) {
        requireRange("reference_price_ticks", changed.rules().referencePrice(), 1, changed.maxPrice());
        CatalogAdditions.requireFeature(catalog, Feature.MATCHING_RULES_4, "reference_price_ticks");
        if (changed.rules().priceBandBasisPoints() == 0) {
            throw new AdminException(
                    Kind.CONFLICT,
                    "reference_price_ticks needs a price band: symbol=" + changed.symbol()
                            + ", price_band_basis_points=0");
        }
    }

    private static void requireRange(String key, long value, long minValue, long maxValue) {
        if (value < minValue || value > maxValue) {
            throw new AdminException(
                    Kind.INVALID_REQUEST,
                    key + " must be from " + minValue + " to " + maxValue + ": " + key + "=" + value);
        }
    }
}
