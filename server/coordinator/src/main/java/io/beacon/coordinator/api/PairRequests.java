package io.beacon.coordinator.api;

import static io.beacon.coordinator.api.RequestChecks.createConflict;
import static io.beacon.coordinator.api.RequestChecks.requirePair;
import static io.beacon.coordinator.api.RequestChecks.requirePartition;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.PairSettings;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.Leader;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.AdminException.Kind;
import io.beacon.coordinator.admin.AdminMessages.Acknowledgement;
import io.beacon.coordinator.admin.AdminMessages.AddPairRequest;
import io.beacon.coordinator.admin.AdminMessages.MigrateRequest;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.catalog.CatalogAdditions;
import io.beacon.coordinator.catalog.CatalogLog;
import io.beacon.coordinator.catalog.CommandHistory.Command;
import io.beacon.coordinator.catalog.CommandHistory.CommandType;
import io.beacon.coordinator.catalog.TradingStatusChanges;
import io.beacon.coordinator.view.PairCopy;
import io.beacon.coordinator.view.PairView;
import io.beacon.coordinator.view.PartitionView;
import io.beacon.protocol.codec.TradingStatus;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leader's side of the requests of {@link AdminService} that move, add or change a pair. */
final class PairRequests {
    private static final Logger LOG = LoggerFactory.getLogger(PairRequests.class);

    private final CoordinatorContext context;
    private final Leader leader;

    PairRequests(CoordinatorContext context, Leader leader) {
        this.context = context;
        this.leader = leader;
    }

    MigrationRecord migratePair(int pairId, @Nullable Integer requestedTargetId) {
        PairView pair = requirePair(context.view, pairId);
        MigrationRecord active = context.migrations.findActiveRecord(pairId);
        if (active != null) {
            throw createConflict("the pair is migrating: pairId=" + pairId + ", migrationId=" + active.migrationId());
        }
        PairCopy owner = context.failures.findOwner(pair);
        if (owner == null || leader.ownership.isRecovering(pair)) {
            throw createConflict("the pair has no working owner: pairId=" + pairId);
        }
        int group = pair.definition.journalGroup();
        if (!context.failures.hasJournalQuorum(group)) {
            throw createConflict("journal group " + group + " has fewer than 2 ready replicas: pairId=" + pairId);
        }
        int targetId = requestedTargetId == null ? leader.migrations.chooseTarget(owner) : requestedTargetId;
        if (requestedTargetId == null && targetId < 0) {
            throw createConflict("no other partition is ready to receive the pair: pairId=" + pairId);
        }
        PartitionView target = requirePartition(context.view, targetId);
        String reason = context.failures.getUnavailableReason(target);
        if (target == owner.partition) {
            reason = "it owns the pair";
        } else if (leader.control.isDraining(target.member)) {
            reason = "it is draining";
        }
        if (reason != null) {
            throw createConflict(target.member.getName() + " cannot receive pair " + pairId + ": " + reason);
        }
        return leader.migrations.startMigration(
                owner, targetId, MigrationRecord.Trigger.OPERATOR, "requested by an operator");
    }

    /** Refuses the request if it names a source that does not own the pair. */
    MigrationRecord requestMigration(int pairId, MigrateRequest request) {
        PairCopy owner = context.failures.findOwner(requirePair(context.view, pairId));
        Integer sourceId = request.sourcePartitionId();
        if (owner != null && sourceId != null && sourceId != owner.partition.getId()) {
            throw createConflict("the pair is now on " + owner.partition.member.getName() + ": pairId=" + pairId
                    + ", sourcePartitionId=" + sourceId);
        }
        return migratePair(pairId, request.targetPartitionId());
    }

    MigrationRecord abortMigration(int pairId) {
        MigrationRecord active = context.migrations.findActiveRecord(
                requirePair(context.view, pairId).getId());
        if (active == null) {
            throw createConflict("the pair is not migrating: pairId=" + pairId);
        }
        LOG.info("abort requested: pairId={}, migrationId={}", pairId, active.migrationId());
        leader.migrations.requestAbort(active);
        return active;
    }

    CompletableFuture<Acknowledgement> setTradingStatus(
            int pairId, TradingStatus status, @Nullable Long auctionEndNanos) {
        PairView pair = requirePair(context.view, pairId);
        if (!pair.definition.isTradingPair() || status == TradingStatus.NULL_VAL) {
            throw new AdminException(
                    Kind.INVALID_REQUEST, "invalid trading status change: pairId=" + pairId + ", status=" + status);
        }
        if (status != TradingStatus.DELISTED) {
            requireListed(pair);
        }
        if (auctionEndNanos != null
                && (status != TradingStatus.AUCTION || auctionEndNanos <= context.clock.getEpochNanos())) {
            throw new AdminException(
                    Kind.INVALID_REQUEST,
                    "an end time must be in the future, and needs the status AUCTION: status=" + status + ", endTime="
                            + Instant.EPOCH.plusNanos(auctionEndNanos) + ", leaderTime="
                            + Instant.EPOCH.plusNanos(context.clock.getEpochNanos()));
        }
        return leader.tradingStatuses.startChange(pair, status, auctionEndNanos == null ? 0 : auctionEndNanos);
    }

    /** Completes once the owner has applied the settings. */
    CompletableFuture<PairDefinition> changePairSettings(int pairId, PairSettings settings) {
        PairView pair = requirePair(context.view, pairId);
        requireListed(pair);
        return leader.pairSettings.startChange(pair, settings);
    }

    CompletableFuture<PairDefinition> addPair(AddPairRequest request) {
        if (context.losses.hasEvidence(CatalogLog.JOURNAL_GROUP)) {
            throw createConflict("journal group 0, which numbers the pairs, has lost committed entries");
        }
        if (leader.catalogs.isRestorePending()
                || leader.catalogs.getLatest().keys().loginsSuspended()) {
            throw createConflict("a copy of the catalog may still have the pair; first run `beacon access confirm`");
        }
        leader.catalogs.requireUniqueIdentifiers();
        PairDefinition pair = CatalogAdditions.createPair(
                leader.catalogs.getLatest(),
                leader.control.listDrainingPartitionIds(),
                context.failures::hasJournalQuorum,
                request);
        Catalog changed = CatalogAdditions.addPair(leader.catalogs.getLatest(), pair);
        CompletableFuture<PairDefinition> result =
                leader.requests.addRequest(AdminService.STORE + ", and the owner of the session registry");
        LOG.info("adding a pair: {}", pair);
        leader.catalogs.storeCommand(
                new Command(CommandType.OPEN_PAIR, pair.pairId()),
                next -> CatalogAdditions.setInitialStatus(
                        changed.withVersion(next.version()), pair.pairId(), request.tradingStatus()),
                0,
                () -> leader.pairAdditions.onCommitted(pair, result));
        return result;
    }

    private void requireListed(PairView pair) {
        if (!pair.definition.isTradingPair()) {
            throw new AdminException(Kind.INVALID_REQUEST, "not a trading pair: pairId=" + pair.getId());
        }
        PairCopy owner = context.failures.findOwner(pair);
        if (owner != null && owner.tradingStatus == TradingStatus.DELISTED.value()) {
            throw TradingStatusChanges.createDelistedConflict(pair);
        }
    }
}
