package io.beacon.coordinator.access;

import io.beacon.cluster.AccessLists;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.AdminException.Kind;
import io.beacon.coordinator.admin.AdminMessages.Acknowledgement;
import io.beacon.coordinator.api.PendingRequests;
import io.beacon.coordinator.catalog.CatalogAdditions;
import io.beacon.coordinator.catalog.CatalogKeeper;
import io.beacon.coordinator.catalog.CommandHistory.Command;
import io.beacon.coordinator.catalog.CommandHistory.CommandType;
import io.beacon.coordinator.view.ClusterView;
import io.beacon.coordinator.view.PairCopy;
import io.beacon.coordinator.view.PairRevision;
import io.beacon.coordinator.view.PairView;
import io.beacon.protocol.Records;
import io.beacon.routing.AccessConfirmation;
import io.beacon.runtime.RunClock;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores each revocation, and each change of an account, as a new revision of the catalog's access lists. It responds once
 * every trading pair has applied that revision. Owners journal it from their catalog, so a new leader has nothing to finish.
 */
public final class AccessChanges {
    private static final int NO_ACCOUNT = 0;

    /** A feed that hears nobody serves its subscribers for the validity of its last confirmation. The rest allows for clock drift. */
    private static final long FEED_TIMEOUT_MILLIS =
            TimeUnit.NANOSECONDS.toMillis(AccessConfirmation.VALIDITY_NANOS) + 250;

    /** A revocation that every trading pair and running gateway has applied. */
    private static final class FeedWait {
        private final Change change;

        /** Since when no owner can confirm earlier lists to a feed. */
        private long startNanos = RunClock.NEVER;

        FeedWait(Change change) {
            this.change = change;
        }
    }

    private record Change(
            long revision,
            Set<Long> issuedRevisions,
            AtomicBoolean committed,
            int accountId,
            boolean denied,
            boolean needsFeeds,
            List<Member> removedFeeds,
            CompletableFuture<Acknowledgement> result,
            String message) {}

    private final CoordinatorContext context;
    private final CatalogKeeper catalogs;
    private final PendingRequests requests;
    private final List<Change> changes = new ArrayList<>();
    private final List<FeedWait> feedWaits = new ArrayList<>();

    /** The removed feeds whose last confirmation a wait of this term has outlasted. A removed feed reports to no leader. */
    private final Set<Member> expiredFeeds = new HashSet<>();

    public AccessChanges(CoordinatorContext context, CatalogKeeper catalogs, PendingRequests requests) {
        this.context = context;
        this.catalogs = catalogs;
        this.requests = requests;
    }

    /** Returns next with its version as the access revision, if its access lists or their revision differ from previous. */
    public static Catalog assignRevision(Catalog previous, Catalog next) {
        boolean unchanged =
                previous.keys().accessRevision() == next.keys().accessRevision() && hasSameLists(previous, next);
        return unchanged ? next : next.withKeys(next.keys().withAccessRevision(next.version()));
    }

    /** Also waits until no feed serves the keys. */
    public CompletableFuture<Acknowledgement> revokeKeys(Catalog changed, String message) {
        return startChange(catalog -> changed.withVersion(catalog.version()), NO_ACCOUNT, true, true, message);
    }

    /** An owner journals new matching rules before the revision, so the response shows that every pair follows them. */
    public CompletableFuture<Acknowledgement> raiseFeatureLevel(int featureLevel) {
        return startChange(
                catalog -> catalog.withMinFeatureLevel(featureLevel),
                NO_ACCOUNT,
                true,
                false,
                "feature level " + featureLevel + " is in effect");
    }

    public CompletableFuture<Acknowledgement> setAccountDisabled(int accountId, boolean disabled) {
        CompletableFuture<Acknowledgement> result = startChange(
                catalog -> CatalogAdditions.setAccountDisabled(catalog, accountId, disabled),
                accountId,
                disabled,
                false,
                "account " + accountId + (disabled ? " is disabled, and its orders are cancelled" : " is enabled"));
        // An owner may skip the revision of the opposite change.
        for (Change change : changes) {
            if (change.accountId() == accountId && change.denied() != disabled) {
                change.result()
                        .completeExceptionally(new AdminException(
                                Kind.TIMEOUT,
                                "a later request reversed this one before every pair had applied it: accountId="
                                        + accountId));
            }
        }
        return result;
    }

    public void advanceChanges() {
        expiredFeeds.removeIf(feed -> catalogs.getLatest().memberChanges().findRemovedMember(feed) == null);
        changes.forEach(change ->
                change.issuedRevisions().add(catalogs.getLatest().keys().accessRevision()));
        // The revisions ascend, so no change is in effect before an earlier one.
        for (Change change : List.copyOf(changes)) {
            if (!change.committed().get() || !isInEffect(change)) {
                break;
            }
            changes.remove(change);
            if (change.needsFeeds()) {
                feedWaits.add(new FeedWait(change));
            } else {
                acknowledgeChange(change);
            }
        }
        for (FeedWait wait : List.copyOf(feedWaits)) {
            if (wait.change.result().isDone() || hasReachedFeeds(wait)) {
                feedWaits.remove(wait);
                acknowledgeChange(wait.change);
            }
        }
        changes.removeIf(change -> change.result().isDone());
    }

    /**
     * If the catalog's log has lost entries, a pair can have a higher revision than any catalog, and its owner would
     * admit nothing. The current lists then get a revision above it. So do the lists of release 0.2.0, which have none.
     */
    public void replaceLostRevision() {
        Catalog catalog = catalogs.getLatest();
        long revision = catalog.keys().accessRevision();
        if (context.view.getCatalog().version() != catalog.version() || context.view.isCatalogBehind()) {
            return;
        }
        if ((context.view.maxAccessRevision > revision
                        && streamTradingPairs().anyMatch(pair -> PairRevision.ACCESS.isAhead(pair, revision)))
                || (revision == 0 && !hasSameLists(catalog, Catalog.EMPTY))) {
            storeRevision(null, UnaryOperator.identity(), () -> {});
        }
    }

    private static boolean hasSameLists(Catalog first, Catalog second) {
        return AccessLists.copyFromCatalog(first).hasSameContent(AccessLists.copyFromCatalog(second));
    }

    private CompletableFuture<Acknowledgement> startChange(
            UnaryOperator<Catalog> change, int accountId, boolean denied, boolean needsFeeds, String message) {
        CompletableFuture<Acknowledgement> result = requests.addRequest("the journal, and the owner of every pair");
        AtomicBoolean committed = new AtomicBoolean();
        storeRevision(
                denied ? null : new Command(CommandType.ENABLE_ACCOUNT, accountId), change, () -> committed.set(true));
        long revision = catalogs.getLatest().keys().accessRevision();
        changes.add(new Change(
                revision,
                new HashSet<>(Set.of(revision)),
                committed,
                accountId,
                denied,
                needsFeeds,
                listRemovedFeeds(catalogs.getLatest()),
                result,
                message));
        return result;
    }

    /** Unchanged lists get a new revision too, so that no earlier report confirms a repeated request. */
    private void storeRevision(@Nullable Command command, UnaryOperator<Catalog> change, Runnable onCommitted) {
        UnaryOperator<Catalog> revisedChange = catalog -> {
            Catalog changed = change.apply(catalog);
            return changed.withKeys(changed.keys().withAccessRevision(changed.version()));
        };
        catalogs.storeCommand(
                command,
                revisedChange,
                streamTradingPairs()
                        .mapToLong(PairRevision.ACCESS::getHighestReported)
                        .max()
                        .orElse(0),
                onCommitted);
    }

    private boolean isInEffect(Change change) {
        return context.view.nodes.stream()
                        .filter(node -> node.member.role() == Role.GATEWAY && context.failures.isRunning(node))
                        .allMatch(node -> node.catalogVersion >= change.revision())
                && isAppliedByEveryPair(context.view, change.issuedRevisions());
    }

    static boolean isAppliedByEveryPair(ClusterView view, Set<Long> issuedRevisions) {
        return view.pairs.stream()
                .filter(pair -> pair.definition.isTradingPair())
                .allMatch(pair -> PairRevision.ACCESS.isApplied(pair, issuedRevisions));
    }

    private boolean hasReachedFeeds(FeedWait wait) {
        // The session registry journals no revision, but its owner confirms its partition's lists too.
        PairView registry = context.view.findPair(Records.SESSION_REGISTRY_PAIR_ID);
        PairCopy owner = registry == null ? null : context.failures.findOwner(registry);
        if (wait.startNanos == RunClock.NEVER
                && owner != null
                && owner.partition.catalogVersion >= wait.change.revision()) {
            wait.startNanos = context.clock.getNanos();
        }
        if (wait.startNanos != RunClock.NEVER && context.clock.hasElapsed(wait.startNanos, FEED_TIMEOUT_MILLIS)) {
            expiredFeeds.addAll(wait.change.removedFeeds());
            return true;
        }
        return expiredFeeds.containsAll(listRemovedFeeds(catalogs.getLatest()))
                && context.view.nodes.stream()
                        .filter(node -> node.member.role() == Role.FEED)
                        .allMatch(node -> node.catalogVersion >= wait.change.revision());
    }

    private static List<Member> listRemovedFeeds(Catalog catalog) {
        return catalog.memberChanges().removed().stream()
                .filter(member -> member.role() == Role.FEED)
                .toList();
    }

    private static void acknowledgeChange(Change change) {
        if (!change.result().isDone()) {
            PendingRequests.acknowledgeRequest(change.result(), change.message());
        }
    }

    private Stream<PairView> streamTradingPairs() {
        return context.view.pairs.stream().filter(pair -> pair.definition.isTradingPair());
    }
}
