package io.beacon.coordinator.access;

import io.beacon.cluster.AccessLists;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.AdminException.Kind;
import io.beacon.coordinator.admin.AdminMessages.AccessSummary;
import io.beacon.coordinator.admin.AdminMessages.Acknowledgement;
import io.beacon.coordinator.api.PendingRequests;
import io.beacon.coordinator.catalog.CatalogKeeper;
import io.beacon.coordinator.catalog.CatalogLog;
import io.beacon.protocol.codec.TradingStatus;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operator's review of the keys and disabled accounts after a restore, which ends the suspension of logins. */
public final class RestoreConfirmation {
    private static final int MAX_LISTED_SYMBOL_COUNT = 20;

    private record CommittedRequest(
            long version, Set<Long> issuedRevisions, CompletableFuture<Acknowledgement> result) {}

    private final CoordinatorContext context;
    private final CatalogLog log;
    private final CatalogKeeper catalogs;
    private final PendingRequests requests;
    private final ArrayDeque<CommittedRequest> committedRequests = new ArrayDeque<>();

    public RestoreConfirmation(
            CoordinatorContext context, CatalogLog log, CatalogKeeper catalogs, PendingRequests requests) {
        this.context = context;
        this.log = log;
        this.catalogs = catalogs;
        this.requests = requests;
    }

    public AccessSummary summarizeAccess() {
        Catalog catalog = context.view.getCatalog();
        IntPredicate revoked = AccessLists.copyFromCatalog(catalog)::isRevoked;
        int revokedKeyCount = (int) log.getKeys()
                .streamKeysAfter(0)
                .filter(key -> revoked.test(key.sessionId()))
                .count();
        return new AccessSummary(
                catalog.keys().loginsSuspended() || catalogs.isRestorePending(),
                log.getKeys().getKeyCount() - revokedKeyCount,
                revokedKeyCount,
                catalog.keys().unregisteredRanges(),
                catalog.disabledAccountIds().stream().sorted().toList(),
                context.view.nodes.stream()
                        .filter(node -> node.catalogVersion < catalog.keys().accessRevision())
                        .map(node -> node.member.getName())
                        .toList(),
                catalog.pairs().stream()
                        .filter(RestoreConfirmation::hasFundsCheck)
                        .map(PairDefinition::symbol)
                        .toList());
    }

    /** Completes once every running gateway and feed accepts logins, and every pair has revoked the lost keys. A repeated request succeeds too. */
    public CompletableFuture<Acknowledgement> confirmAccess(@Nullable Integer expectedUnfundedPairCount) {
        if (context.losses.hasEvidence(CatalogLog.JOURNAL_GROUP)) {
            throw new AdminException(
                    Kind.CONFLICT,
                    "journal group 0 has lost committed entries; first restore its newest disks, or run `beacon journal accept-loss`");
        }
        if (catalogs.isRestorePending()) {
            throw new AdminException(Kind.UNAVAILABLE, "the leader is recording the restore");
        }
        requireUnfundedPairCount(expectedUnfundedPairCount);
        CompletableFuture<Acknowledgement> result =
                requests.addRequest("the journal, every running gateway and feed, and the owner of every pair");
        Set<Long> issuedRevisions = new HashSet<>();
        catalogs.confirmRestore(() -> committedRequests.addLast(
                new CommittedRequest(context.view.getCatalog().version(), issuedRevisions, result)));
        issuedRevisions.add(catalogs.getLatest().keys().accessRevision());
        return result;
    }

    /** Call it in each round. */
    public void completeRequests() {
        committedRequests.removeIf(request -> request.result().isDone());
        committedRequests.forEach(request ->
                request.issuedRevisions().add(catalogs.getLatest().keys().accessRevision()));
        while (!committedRequests.isEmpty() && isInEffect(committedRequests.getFirst())) {
            AccessSummary summary = summarizeAccess();
            PendingRequests.acknowledgeRequest(
                    committedRequests.removeFirst().result(),
                    "logins are accepted: validKeyCount=" + summary.validKeyCount() + ", revokedKeyCount="
                            + summary.revokedKeyCount() + ", disabledAccountCount="
                            + summary.disabledAccountIds().size());
        }
    }

    /** Lost entries may have turned a funds check on, so a cluster that uses funds accepts no login without this statement. */
    private void requireUnfundedPairCount(@Nullable Integer expectedCount) {
        Catalog catalog = catalogs.getLatest();
        List<String> symbols = catalog.getTradingPairs().stream()
                .filter(pair ->
                        !hasFundsCheck(pair) && catalog.getTradingStatus(pair.pairId()) != TradingStatus.DELISTED)
                .map(PairDefinition::symbol)
                .toList();
        boolean confirmed = expectedCount == null
                ? symbols.isEmpty() || !catalog.keys().loginsSuspended() || !usesFunds(catalog)
                : expectedCount == symbols.size();
        if (!confirmed) {
            throw new AdminException(
                    Kind.CONFLICT,
                    "a restore can lose a pair's funds check, and these pairs have none: unfundedPairCount="
                            + symbols.size()
                            + ", firstSymbols=" + symbols.subList(0, Math.min(symbols.size(), MAX_LISTED_SYMBOL_COUNT))
                            + "; run `beacon pair set PAIR --funds-check` for each that needs it, or, if none does,"
                            + " `beacon access confirm --unfunded-pairs " + symbols.size() + "`");
        }
    }

    private boolean usesFunds(Catalog catalog) {
        return Stream.concat(catalog.pairs().stream(), context.fileCatalog.pairs().stream())
                        .anyMatch(RestoreConfirmation::hasFundsCheck)
                || log.getKeys().streamKeysAfter(0).anyMatch(ApiKeys.Identity::transfer);
    }

    private static boolean hasFundsCheck(PairDefinition pair) {
        return pair.rules().getFundsOrNone().fundsCheck();
    }

    private boolean isInEffect(CommittedRequest request) {
        return context.view.nodes.stream()
                        .filter(node -> node.member.role() == Role.GATEWAY || node.member.role() == Role.FEED)
                        .allMatch(node -> node.catalogVersion >= request.version() || !context.failures.isRunning(node))
                && AccessChanges.isAppliedByEveryPair(context.view, request.issuedRevisions());
    }
}
