package io.beacon.coordinator;

import io.beacon.cluster.ApiKeys;
import io.beacon.coordinator.access.AccessChanges;
import io.beacon.coordinator.access.KeyIssuer;
import io.beacon.coordinator.access.RestoreConfirmation;
import io.beacon.coordinator.api.PendingRequests;
import io.beacon.coordinator.catalog.CatalogKeeper;
import io.beacon.coordinator.catalog.CatalogLog;
import io.beacon.coordinator.catalog.PairAdditions;
import io.beacon.coordinator.catalog.PairSettingsChanges;
import io.beacon.coordinator.catalog.TradingStatusChanges;
import io.beacon.coordinator.election.LeadershipCheck;
import io.beacon.coordinator.loss.LossAcceptances;
import io.beacon.coordinator.loss.NewestEntries;
import io.beacon.coordinator.migration.MigrationDriver;
import io.beacon.coordinator.migration.Placements;
import io.beacon.coordinator.migration.StandbyPlanner;
import io.beacon.coordinator.takeover.OwnershipReconciler;
import io.beacon.coordinator.takeover.PairSizes;
import io.beacon.coordinator.view.PairAudit;
import io.beacon.coordinator.view.PairView;
import io.beacon.coordinator.view.PartitionView;
import io.beacon.runtime.CoordinatorStore;
import io.beacon.runtime.RunClock;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** One term of leadership: the stored records, and the loop that reconciles the cluster with them. */
public final class Leader {
    private static final long SLOW_INTERVAL_MILLIS = 200;

    public final ControlState control;
    public final CatalogKeeper catalogs;
    public final KeyIssuer keys;
    public final Placements placements;
    public final OwnershipReconciler ownership;
    public final MigrationDriver migrations;
    public final TradingStatusChanges tradingStatuses;
    public final PairSettingsChanges pairSettings;
    public final PairAdditions pairAdditions;
    public final AccessChanges accessChanges;
    public final RestoreConfirmation restoreConfirmation;
    public final PendingRequests requests;

    public final LossAcceptances lossAcceptances;
    public final NewestEntries newestEntries;
    public final LeadershipCheck leadership;

    private final PairSizes pairSizes;
    private final CoordinatorContext context;
    private final RunClock clock;
    private final StandbyPlanner standbys;
    private final PairAudit audit;
    private long slowRoundNanos = RunClock.NEVER;

    public Leader(
            CoordinatorContext context,
            CatalogLog log,
            CoordinatorStore store,
            Map<String, String> records,
            ApiKeys apiKeys,
            Runnable distributeCatalog) {
        this.context = context;
        clock = context.clock;
        leadership = new LeadershipCheck(context, store);
        String legacyControl = records.get(ControlState.KEY);
        if (legacyControl != null && !log.getRecords().containsKey(ControlState.KEY)) {
            log.writeRecord(ControlState.KEY, legacyControl, () -> {});
        }
        control = new ControlState(log, log.getRecords(), log::getCatalog);
        catalogs = new CatalogKeeper(context, control, log, records, apiKeys, distributeCatalog);

        keys = new KeyIssuer(context, log, catalogs, apiKeys);
        placements = new Placements(context, log, log.getRecords(), store, records);
        pairSizes = new PairSizes(context, store, records);
        ownership = new OwnershipReconciler(context, control, placements);
        audit = new PairAudit(context.view);
        standbys = new StandbyPlanner(context, ownership);
        migrations = new MigrationDriver(context, control, placements, ownership, standbys, store, records);
        requests = new PendingRequests(clock);
        tradingStatuses = new TradingStatusChanges(context, catalogs, requests);
        pairSettings = new PairSettingsChanges(context, catalogs, requests);
        pairAdditions = new PairAdditions(context);
        accessChanges = new AccessChanges(context, catalogs, requests);
        restoreConfirmation = new RestoreConfirmation(context, log, catalogs, requests);
        lossAcceptances = new LossAcceptances(context, log, store, records);
        newestEntries = new NewestEntries(context, log, store, records);
    }

    void reconcileCluster() {
        leadership.detectPause();
        catalogs.synchronizeCatalog(lossAcceptances::startNewHistories);
        if (!catalogs.isSynchronized() || catalogs.isRestorePending()) {
            return;
        }
        newestEntries.removeAcceptedEntries();
        ownership.reconcileOwners(this::mayStartOwner, this::getMaxGeneration);
        migrations.reconcileMigrations();
        tradingStatuses.advanceChanges();
        pairSettings.advanceChanges();
        pairAdditions.completeAdditions();
        accessChanges.advanceChanges();
        restoreConfirmation.completeRequests();
        if (clock.hasElapsed(slowRoundNanos, SLOW_INTERVAL_MILLIS)) {
            slowRoundNanos = clock.getNanos();
            Collection<PairView> auditedPairs = audit.selectNextPairs();
            List<PairView> activePairs = audit.takeActivePairs();
            standbys.reconcileStandbys(auditedPairs, activePairs);
            reserveSpareMemory();
            placements.updatePlacements(auditedPairs);
            placements.updatePlacements(activePairs);
            pairSizes.updateRecord();
            newestEntries.updateRecord();
            newestEntries.sendRequiredEntries(this::getMaxGeneration);
            if (lossAcceptances.updateRecord()) {
                // Old disks have the wider acceptance, which covers their own loss. The nodes' copies then reveal them.
                catalogs.storeCatalog(catalogs.getLatest(), () -> {});
            }
            requests.expireRequests();
            keys.updateSessionIdLimit();
            accessChanges.replaceLostRevision();
            keys.importPairRevocations(context.view.partitions);
        }
    }

    /** A pair of the catalog's group gets no owner in a new history until this leader has seen it, and has suspended the logins. */
    private long getMaxGeneration(int group) {
        return group == CatalogLog.JOURNAL_GROUP ? catalogs.getRecordedGeneration() : Long.MAX_VALUE;
    }

    private boolean mayStartOwner(PairView pair) {
        int group = pair.definition.journalGroup();
        boolean mayHaveLostHistory = pair.lastOwner == null
                && group != CatalogLog.JOURNAL_GROUP
                && catalogs.hasRecordedRestore()
                && !newestEntries.hasEntry(group);
        return !lossAcceptances.isAwaitingNewHistory(group)
                && (!mayHaveLostHistory || lossAcceptances.requireNewHistory(group))
                && !newestEntries.isAwaitingVerification(pair);
    }

    private void reserveSpareMemory() {
        long largestBytes = context.view.partitions.stream()
                .mapToLong(partition -> partition.index.getLargestCopyBytes())
                .max()
                .orElse(0);
        for (PartitionView partition : context.view.partitions) {
            if (partition.member.spare()) {
                context.instructions.sendMemoryReservation(partition, largestBytes);
            }
        }
    }
}
