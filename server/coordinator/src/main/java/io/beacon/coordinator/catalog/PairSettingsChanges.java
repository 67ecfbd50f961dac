package io.beacon.coordinator.catalog;

import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.PairSettings;
import io.beacon.cluster.TradingRules;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.AdminException.Kind;
import io.beacon.coordinator.api.PendingRequests;
import io.beacon.coordinator.catalog.CommandHistory.Command;
import io.beacon.coordinator.catalog.CommandHistory.CommandType;
import io.beacon.coordinator.view.PairRevision;
import io.beacon.coordinator.view.PairView;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores a pair's new settings in the catalog, from which its owner journals them, and waits for the owner's report. A change
 * is stored only while the pair has an owner: a restored catalog can be behind the pair's log, whose revision must not be reused.
 */
public final class PairSettingsChanges {
    private static final class Change {
        final PairView pair;
        final PairSettings settings;
        final CompletableFuture<PairDefinition> result;
        final Set<Long> issuedRevisions = new HashSet<>();
        /** Is null until the change is appended to the catalog's log. */
        @Nullable
        PairDefinition definition;

        boolean committed;

        Change(PairView pair, PairSettings settings, CompletableFuture<PairDefinition> result) {
            this.pair = pair;
            this.settings = settings;
            this.result = result;
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(PairSettingsChanges.class);

    private final CoordinatorContext context;
    private final CatalogKeeper catalogs;
    private final PendingRequests requests;
    private final List<Change> changes = new ArrayList<>();

    public PairSettingsChanges(CoordinatorContext context, CatalogKeeper catalogs, PendingRequests requests) {
        this.context = context;
        this.catalogs = catalogs;
        this.requests = requests;
    }

    public CompletableFuture<PairDefinition> startChange(PairView pair, PairSettings settings) {
        if (settings.equals(PairSettings.EMPTY)) {
            throw new AdminException(Kind.INVALID_REQUEST, "the request has no setting: pairId=" + pair.getId());
        }
        var unused = createDefinition(pair, settings);
        Change change = new Change(pair, settings, requests.addRequest("the owner of pair " + pair.getId()));
        changes.add(change);
        advanceChanges();
        return change.result;
    }

    public void advanceChanges() {
        changes.removeIf(change -> change.result.isDone());
        for (Change change : List.copyOf(changes)) {
            if (context.failures.findOwner(change.pair) != null) {
                advanceChange(change);
            }
        }
    }

    private void advanceChange(Change change) {
        PairDefinition stored = change.definition;
        if (stored == null) {
            try {
                storeChange(change);
            } catch (AdminException e) {
                change.result.completeExceptionally(e); // An earlier change has made this one invalid.
            }
            return;
        }
        change.issuedRevisions.add(
                (long) getLatestDefinition(change.pair).rules().revision());
        if (change.committed && PairRevision.SETTINGS.isApplied(change.pair, change.issuedRevisions)) {
            change.result.complete(stored);
        }
    }

    private void storeChange(Change change) {
        int pairId = change.pair.getId();
        PairDefinition changed = createDefinition(change.pair, change.settings);
        LOG.info("changing a pair's settings: {}", changed);
        change.definition = changed;
        change.issuedRevisions.add((long) changed.rules().revision());
        catalogs.storeCommand(
                new Command(
                        CommandType.CHANGE_PAIR_SETTINGS,
                        pairId,
                        List.copyOf(change.settings.convertToMap().keySet())),
                next -> next.withPairs(next.pairs().stream()
                        .map(other -> other.pairId() == pairId ? changed : other)
                        .toList()),
                0,
                () -> change.committed = true);
    }

    /** Throws AdminException if the result is invalid. */
    private PairDefinition createDefinition(PairView pair, PairSettings settings) {
        PairDefinition current = getLatestDefinition(pair);
        long usedRevision = Math.max(
                Math.max(TradingRules.CLUSTER_FILE_REVISION, current.rules().revision()),
                PairRevision.SETTINGS.getHighestReported(pair));
        PairDefinition changed = settings.applyTo(current, Math.toIntExact(usedRevision + 1));
        requireValidSettings(settings, changed);
        return changed;
    }

    private PairDefinition getLatestDefinition(PairView pair) {
        return Objects.requireNonNullElse(catalogs.getLatest().findPair(pair.getId()), pair.definition);
    }

    /** changed is the result of settings. Throws AdminException. */
    static void requireValidSettings(PairSettings settings, PairDefinition changed) {
        PairSettings.visitSettings(changed, PairSettingsChanges::requireRange);
        if (settings.referencePriceTicks() != null) {
            requireValidReference(changed);
        }
        if (Boolean.FALSE.equals(settings.fundsCheck())
                && changed.rules().getFundsOrNone().fundsCheck()) {
            throw new AdminException(Kind.CONFLICT, "funds_check cannot be turned off: symbol=" + changed.symbol());
        }
    }

    private static void requireValidReference(PairDefinition changed) {
        requireRange("reference_price_ticks", changed.rules().referencePrice(), 1, changed.maxPrice());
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
