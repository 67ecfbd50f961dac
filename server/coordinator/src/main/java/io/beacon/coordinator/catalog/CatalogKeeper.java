package io.beacon.coordinator.catalog;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Feature;
import io.beacon.cluster.KeyState;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.coordinator.ControlState;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.access.AccessChanges;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.catalog.CommandHistory.Command;
import io.beacon.coordinator.catalog.CommandHistory.CommandType;
import io.beacon.coordinator.view.NodeView;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's changes to the catalog. Each version is committed in the journal before it is distributed. Each term starts
 * by importing the nodes' copies that have changes from lost entries, by raising a feature level that is below
 * {@link Feature#OLDEST_RUNNING_LEVEL}, and by applying the cluster file.
 */
public final class CatalogKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogKeeper.class);
    private static final long MAX_UNCOMMITTED_BYTE_COUNT = 4 << 20;

    private final CoordinatorContext context;
    private final ControlState control;
    private final CatalogLog log;
    private final ApiKeys apiKeys;
    private final Runnable distributeCatalog;
    private final RestoreDetector restores;
    private final AppliedFiles appliedFiles;
    private final TradingStatusPublisher statusPublisher = new TradingStatusPublisher();
    private final UncommittedVersions uncommittedVersions;
    private final long termStartNanos;

    private List<String> problems = List.of();
    /** Is null once the log has a catalog. */
    private @Nullable FirstCatalog firstCatalog;

    /** Is null until the nodes have reported. */
    private @Nullable RunStart runStart;

    private boolean appended;
    private boolean fileApplied;
    private boolean fileIgnored;
    private boolean fileAwaitsCommand;
    private boolean awaitingNewHistory;
    private int uncommittedRestoreCount;
    private boolean synchronizedOnce;

    public CatalogKeeper(
            CoordinatorContext context,
            ControlState control,
            CatalogLog log,
            Map<String, String> storeRecords,
            ApiKeys apiKeys,
            Runnable distributeCatalog) {
        this.context = context;
        this.control = control;
        this.log = log;
        this.apiKeys = apiKeys;
        this.distributeCatalog = distributeCatalog;
        uncommittedVersions = new UncommittedVersions(catalog -> {
            context.adoptCatalog(catalog);
            distributeCatalog.run();
        });
        restores = new RestoreDetector(context, log);
        appliedFiles = new AppliedFiles(context);
        termStartNanos = context.clock.getNanos();
        Catalog stored = log.getCatalog();
        if (!stored.isCommitted()) {
            firstCatalog = new FirstCatalog(context, storeRecords);
        } else if (restores.hasUnrecordedRestore()) {
            // Nodes receive this version before the suspension commits, and it may have revoked keys as valid.
            context.adoptCatalog(stored.withKeys(stored.keys().withLoginsSuspended(true)));
        } else {
            context.adoptCatalog(stored);
        }
    }

    /** Returns the newest version that was read from the log or appended to it. */
    public Catalog getLatest() {
        return log.getCatalog();
    }

    /** Returns the conflicts with the cluster file, or what the first version waits for. */
    public List<String> getProblems() {
        return problems;
    }

    /** Describes an outdated or unknown cluster file of this leader. */
    public List<String> listWarnings() {
        if (fileAwaitsCommand) {
            return List.of(appliedFiles.describeUnknownFile());
        }
        return fileIgnored ? List.of(appliedFiles.describeOutdatedFile()) : List.of();
    }

    /** Returns whether the log, the nodes and the cluster file have been reconciled in this term. */
    public boolean isSynchronized() {
        return synchronizedOnce;
    }

    /** Returns whether the suspension of logins after a restore is due, or not committed yet. */
    public boolean isRestorePending() {
        return awaitingNewHistory || uncommittedRestoreCount > 0 || restores.hasUnrecordedRestore();
    }

    /** Returns the history generation of the catalog's group at the last recorded restore, or 0. */
    public long getRecordedGeneration() {
        return restores.getRecordedGeneration();
    }

    /** Returns whether the catalog's log has ever continued after a restore or an accepted loss. */
    public boolean hasRecordedRestore() {
        return restores.hasRecordedRestore();
    }

    /** Throws AdminException if a new pair or key could get an identifier that an earlier restore of the same backup has used. */
    public void requireUniqueIdentifiers() {
        if (!restores.getUnreportedGroups().isEmpty()) {
            throw new AdminException(
                    AdminException.Kind.UNAVAILABLE,
                    "after a restore, a new pair or key needs two running replicas of journal groups "
                            + restores.getUnreportedGroups() + ", whose logs may already use its identifier");
        }
    }

    /** Throws AdminException while the uncommitted changes exceed their budget. Call it before a command changes any state. */
    public void requireAppendCapacity() {
        if (log.getUncommittedByteCount() >= MAX_UNCOMMITTED_BYTE_COUNT) {
            throw new AdminException(
                    AdminException.Kind.UNAVAILABLE,
                    "journal group 0 has not committed the earlier changes; repeat the command once it has: uncommittedByteCount="
                            + log.getUncommittedByteCount());
        }
    }

    /** Call it in each round. onOldDisks runs if only a node's copy shows that the log has lost entries, and must start a new history. */
    public void synchronizeCatalog(Runnable onOldDisks) {
        if (restores.pollGroupReports() || (fileIgnored && !appliedFiles.isFileOutdated(getLatest()))) {
            fileApplied = false;
        }
        List<Catalog> copies = context.copies.listUnimportedCopies(getLatest());
        if (fileApplied && copies.isEmpty() && !awaitingNewHistory && !restores.hasUnrecordedRestore()) {
            statusPublisher.publishStatuses(context, this);
            if (!apiKeys.isStateCurrent(getLatest().keys())) {
                storeCatalog(applySecret(getLatest()), () -> {});
            }
            return;
        }
        boolean restored = awaitingNewHistory || restores.hasUnrecordedRestore() || restores.isLogBehind(copies);
        if (restores.isAwaitingGeneration() || !haveNodesReported() || (restored && !haveCopiesArrived())) {
            return;
        }
        if (restored && !restores.hasUnrecordedRestore()) {
            if (!awaitingNewHistory) {
                awaitingNewHistory = true;
                onOldDisks.run();
            }
            return;
        }
        awaitingNewHistory = false;
        if (runStart == null || restored) {
            runStart = RunStart.resolveRunStart(context, log, restored);
        }
        Catalog stored = firstCatalog == null ? importCopies(copies, runStart) : firstCatalog.pollCatalog();
        if (stored != null) {
            firstCatalog = null;
            stored = stored.withMinFeatureLevel(Feature.OLDEST_RUNNING_LEVEL);
            Catalog next = applyClusterFile(
                    restored && stored.isCommitted() ? restores.applyRestore(stored) : stored, restored);
            storeSynchronized(restores.markUnreportedGroups(next, restored), restored);
        } else if (firstCatalog != null) {
            problems = firstCatalog.getProblems();
        }
    }

    /** Ends the suspension of logins, and adds the cluster file's pairs that have waited for that. */
    public void confirmRestore(Runnable onStored) {
        storeCatalog(applyClusterFile(getLatest().withKeys(getLatest().keys().withLoginsSuspended(false))), onStored);
    }

    /** Permits every change of this leader's cluster file. Throws AdminException unless that has fileDigest. */
    public void confirmClusterFile(long fileDigest) {
        appliedFiles.confirmFile(fileDigest);
    }

    public void storeClusterFile(Runnable onStored) {
        storeCatalog(applyClusterFile(getLatest()), onStored);
    }

    /** Applies the cluster file's changes that have waited for a higher feature level or for a change of members. */
    public void retryConflicts() {
        if (fileApplied && !problems.isEmpty()) {
            Catalog next = applyClusterFile(getLatest());
            if (!next.equals(getLatest())) {
                storeCatalog(next, () -> {});
            }
        }
    }

    /** Appends changed as the next version. onStored runs once that is committed and has been sent to the nodes. */
    public void storeCatalog(Catalog changed, Runnable onStored) {
        storeCatalog(changed, 0, onStored);
    }

    /** The next version also exceeds usedVersion. */
    public void storeCatalog(Catalog changed, long usedVersion, Runnable onStored) {
        appendVersion(
                changed.version(),
                changed.withVersion(computeNextVersion(Math.max(changed.version(), usedVersion))),
                null,
                onStored);
    }

    /**
     * Applies change to the latest catalog, which already has its next version. That exceeds usedVersion.
     *
     * @param command is recorded, so that no import undoes it
     */
    public void storeCommand(
            @Nullable Command command, UnaryOperator<Catalog> change, long usedVersion, Runnable onStored) {
        long baseVersion = getLatest().version();
        long version = computeNextVersion(Math.max(baseVersion, usedVersion));
        appendVersion(baseVersion, change.apply(getLatest().withVersion(version)), command, onStored);
        if (command != null
                && command.type() == CommandType.CHANGE_PAIR_SETTINGS
                && fileApplied
                && !problems.isEmpty()) {
            var unused = applyClusterFile(getLatest()); // It updates problems: the pair's settings no longer conflict.
        }
    }

    private void appendVersion(long baseVersion, Catalog changed, @Nullable Command command, Runnable onStored) {
        // Lost entries may follow the version that this term has read, and that of an imported copy.
        boolean skipsVersions = baseVersion >= Catalog.MIN_COMMITTED_VERSION
                && (!appended || baseVersion > getLatest().version());
        Catalog next = skipsVersions
                ? changed.withSkippedVersions(changed.skippedVersions().withGap(baseVersion, changed.version()))
                : changed;
        appended = true;
        control.endDrainsOfRemovedPartitions();
        Catalog revised = AccessChanges.assignRevision(getLatest(), next);
        long version = revised.version();
        uncommittedVersions.addVersion(revised, onStored);
        log.appendCatalog(revised, command, () -> uncommittedVersions.recordCommit(version));
    }

    /** Versions follow the wall clock, so that a restored journal cannot give two catalogs the same version. */
    private long computeNextVersion(long usedVersion) {
        return Math.max(
                Math.max(usedVersion + 1, Catalog.MIN_COMMITTED_VERSION), context.clock.getEpochNanos() / 1_000_000);
    }

    public void closeScan() {
        if (firstCatalog != null) {
            firstCatalog.closeScan();
        }
    }

    private Catalog importCopies(List<Catalog> copies, RunStart runStart) {
        // A new secret would otherwise revoke the imported keys, which it may have signed.
        Catalog result = applySecret(getLatest());
        for (Catalog copy : copies) {
            LOG.warn(
                    "importing a copy of the catalog with changes that the journal lacks: copyVersion={}, journalVersion={}",
                    copy.version(),
                    getLatest().version());
            result = CatalogImport.importCopy(result, copy, log.getKeys(), log.getCommands(), runStart);
            result = result.withKeys(apiKeys.importRangeSecrets(result.keys(), copy.keys()));
        }
        return result;
    }

    private Catalog applyClusterFile(Catalog stored) {
        return applyClusterFile(stored, false);
    }

    /** A restore is the operator's command to use an unknown file, whose members may replace lost machines. */
    private Catalog applyClusterFile(Catalog stored, boolean restored) {
        fileIgnored = appliedFiles.isFileOutdated(stored);
        ClusterFileChanges changes = fileIgnored
                ? ClusterFileChanges.ignoreFile(stored)
                : ClusterFileChanges.applyFile(
                        stored, omitPostponedPairs(context.fileCatalog, stored), this::isMemberInUse);
        fileAwaitsCommand = !restored && appliedFiles.isFileUnknown(stored) && !changes.isAddition(stored);
        if (fileAwaitsCommand) {
            changes = changes.selectAdditions(stored);
        }
        fileApplied = true;
        listWarnings().forEach(LOG::warn);
        problems = changes.conflicts();
        problems.forEach(LOG::error);
        // An adopted log names no cluster, and that of a separate copy names the original.
        Catalog next = applySecret(
                        fileIgnored || fileAwaitsCommand
                                ? changes.catalog()
                                : appliedFiles.recordFile(changes.catalog()))
                .withClusterId(context.fileCatalog.clusterId());
        return next.keys().legacyKeysListed()
                ? next
                : next.withKeys(next.keys().withLegacyKeys(log.getKeys().streamDigests()));
    }

    private Catalog omitPostponedPairs(Catalog file, Catalog stored) {
        if (restores.getUnreportedGroups().isEmpty()) {
            return file;
        }
        Set<String> storedSymbols =
                stored.pairs().stream().map(PairDefinition::symbol).collect(Collectors.toSet());
        return file.withPairs(file.pairs().stream()
                .filter(pair -> storedSymbols.contains(pair.symbol()))
                .toList());
    }

    private void storeSynchronized(Catalog next, boolean restored) {
        // The journal's disks may have been exchanged while the cluster was stopped. No late copy may then outrank the
        // log.
        boolean clusterStarting = context.view.pairs.stream().allMatch(pair -> pair.lastOwner == null);
        if (restored) {
            LOG.warn("the catalog's log may have lost entries, so logins are suspended until `beacon access confirm`");
            uncommittedRestoreCount++;
            storeCatalog(next, () -> {
                uncommittedRestoreCount--;
                synchronizedOnce = true;
            });
            restores.recordRestore();
        } else if (clusterStarting || !next.equals(getLatest())) {
            storeCatalog(next, () -> synchronizedOnce = true);
        } else {
            context.view.setCatalog(next);
            distributeCatalog.run();
            synchronizedOnce = true;
        }
    }

    private Catalog applySecret(Catalog catalog) {
        KeyState keys = catalog.keys();
        if (apiKeys.isStateCurrent(keys)) {
            return catalog;
        }
        KeyState changed = apiKeys.applySecrets(keys, log.getKeys().streamDigests());
        if (!keys.secretFingerprint().isEmpty()) {
            LOG.warn(
                    "the cluster secret has changed: fingerprint={}, retainedKeyCount={}, revokedRanges={}",
                    changed.secretFingerprint(),
                    log.getKeys().getKeyCount(),
                    changed.revokedRanges());
        }
        return catalog.withKeys(changed);
    }

    private boolean haveNodesReported() {
        boolean waited = context.clock.hasElapsed(0, context.settings.reconnectGraceMillis())
                || context.view.partitions.stream().allMatch(context.failures::isRunning);
        return waited && !context.view.isCatalogBehind();
    }

    /** A node accepts the view's catalog only if its own copy has no other change, and otherwise sends that copy. */
    private boolean haveCopiesArrived() {
        return context.clock.hasElapsed(termStartNanos, context.settings.reconnectGraceMillis())
                || context.view.nodes.stream()
                        .allMatch(node ->
                                node.catalogVersion == context.view.getCatalog().version());
    }

    private boolean isMemberInUse(Member member) {
        NodeView node = context.view.findNode(member.role().getCode(), member.index());
        return node != null && node.connection != null;
    }
}
