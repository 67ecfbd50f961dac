package io.beacon.coordinator.catalog;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.CommandVersions;
import io.beacon.cluster.Feature;
import io.beacon.cluster.KeyState;
import io.beacon.cluster.LegacyCatalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.ControlState;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.access.AccessChanges;
import io.beacon.coordinator.store.StoredRecord;
import io.beacon.coordinator.view.NodeView;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's changes to the catalog. Each version is committed in the journal before it is distributed. A copy that is
 * newer than the log comes from release 0.1.0, or shows that the journal was restored; either way it is appended. If the log has
 * changes that the copy lacks, the two are merged.
 */
public final class CatalogKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogKeeper.class);
    private static final String LEGACY_RECORD_KEY = "catalog";

    private final CoordinatorContext context;
    private final ControlState control;
    private final CatalogLog log;
    private final ApiKeys apiKeys;
    private final Runnable distributeCatalog;
    private final boolean hasLegacyRecord;

    private List<String> problems = List.of();
    private @Nullable UnlistedPairScan scan;
    private @Nullable AncestorSearch ancestorSearch;
    private boolean appended;
    private boolean merged;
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
        LegacyCatalog legacy = StoredRecord.parseRecord(storeRecords, LEGACY_RECORD_KEY, LegacyCatalog.class);
        hasLegacyRecord = legacy != null;
        if (log.getCatalog().isCommitted()) {
            context.copies.adoptCatalog(log.getCatalog());
        } else if (legacy != null) {
            context.adoptCatalog(legacy.convertToCatalog());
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

    /** Returns whether the log, the nodes and the cluster file have been reconciled in this term. */
    public boolean isSynchronized() {
        return synchronizedOnce;
    }

    public void synchronizeCatalog() {
        Catalog copy = context.copies.findUnmergedCopy(getLatest());
        boolean recovering = copy != null;
        if (merged && !recovering) {
            TradingStatusPublisher.publishStatuses(context, this);
        }
        if (merged && !recovering && !apiKeys.isStateCurrent(getLatest().keys())) {
            storeCatalog(applySecret(getLatest()), () -> {});
        }
        if ((merged && !recovering) || !haveNodesReported() || (recovering && isWaitingForLegacyCopies())) {
            return;
        }
        List<PairDefinition> unlistedPairs = recovering && !getLatest().isCommitted() ? pollUnlistedPairs() : List.of();
        if (unlistedPairs == null) {
            problems = List.of(
                    "importing the catalog of an earlier release, which needs 2 replicas of every journal group");
            return;
        }
        Catalog stored =
                getLatest().isCommitted() ? getLatest() : context.fileCatalog.withMinFeatureLevel(Feature.NEWEST_LEVEL);
        if (copy != null) {
            // A merge on other journal disks may have renumbered the pairs of this log.
            stored = copy.descendsFrom(getLatest()) && !copy.hasPairIdConflict(getLatest())
                    ? recoverCatalog(copy, unlistedPairs)
                    : pollMergedCatalog(copy);
        }
        if (stored == null) {
            return;
        }
        closeScan();
        merged = true;
        CatalogMerge merge = CatalogMerge.mergeCatalogs(stored, context.fileCatalog, this::isMemberInUse);
        problems = merge.conflicts();
        problems.forEach(LOG::error);
        // An adopted log names no cluster, and that of a separate copy names the original.
        Catalog next = applySecret(merge.catalog()).withClusterId(context.fileCatalog.clusterId());
        if (!getLatest().keys().legacyKeysListed()) {
            next = next.withKeys(next.keys().withLegacyKeys(log.getKeys().streamDigests()));
        }
        if (next.equals(getLatest())) {
            context.view.setCatalog(next);
            distributeCatalog.run();
            synchronizedOnce = true;
        } else {
            storeCatalog(next, () -> synchronizedOnce = true);
        }
    }

    /** Appends changed as the next version. onStored runs once that is committed and has been sent to the nodes. */
    public void storeCatalog(Catalog changed, Runnable onStored) {
        storeCatalog(changed, 0, onStored);
    }

    /** The next version also exceeds usedVersion. */
    public void storeCatalog(Catalog changed, long usedVersion, Runnable onStored) {
        Catalog next = changed.withVersion(computeNextVersion(Math.max(changed.version(), usedVersion)));
        if (!appended && changed.isCommitted()) {
            next = next.withSkippedVersions(next.skippedVersions().withGap(changed.version(), next.version()));
        }
        appended = true;
        log.appendCatalog(AccessChanges.assignRevision(getLatest(), next), catalog -> {
            context.adoptCatalog(catalog);
            distributeCatalog.run();
            onStored.run();
        });
    }

    /** Returns changed with the next version as that of the last command for targets. It appends nothing. */
    public Catalog recordCommand(Catalog changed, Stream<String> targets) {
        long version = computeNextVersion(changed.version());
        return changed.withCommandVersions(CommandVersions.mergeVersions(
                changed.commandVersionsByTarget(),
                targets.collect(Collectors.toMap(target -> target, target -> version))));
    }

    /** Versions follow the wall clock, so that a restored journal cannot give two catalogs the same version. */
    private long computeNextVersion(long usedVersion) {
        return Math.max(
                Math.max(usedVersion + 1, Catalog.MIN_COMMITTED_VERSION), context.clock.getEpochNanos() / 1_000_000);
    }

    public void closeScan() {
        if (scan != null) {
            scan.close();
            scan = null;
        }
        if (ancestorSearch != null) {
            ancestorSearch.close();
            ancestorSearch = null;
        }
    }

    /** Returns null until the common ancestor of the log's catalog and copy has been read. */
    private @Nullable Catalog pollMergedCatalog(Catalog copy) {
        if (ancestorSearch == null || ancestorSearch.getCopyVersion() != copy.version()) {
            closeScan();
            ancestorSearch = new AncestorSearch(
                    context.journalSource.apply(CatalogLog.JOURNAL_GROUP),
                    getLatest().version(),
                    copy);
        }
        Catalog ancestor = ancestorSearch.pollAncestor();
        if (ancestor == null) {
            return null;
        }
        LOG.warn(
                "merging a copy of the catalog that has diverged from the journal's: copyVersion={}, journalVersion={}, ancestorVersion={}",
                copy.version(),
                getLatest().version(),
                ancestor.version());
        return new DivergedCatalogs(ancestor, ancestorSearch.addEvictedCommands(getLatest()), copy)
                .mergeChanges(log.getKeys());
    }

    private @Nullable List<PairDefinition> pollUnlistedPairs() {
        if (scan == null) {
            scan = new UnlistedPairScan(
                    context.fileCatalog.withPairs(context.view.getCatalog().pairs()), context.journalSource);
        }
        return scan.pollPairs();
    }

    /** Returns copy, in which the keys that the log lacks are an unregistered range. */
    private Catalog recoverCatalog(Catalog copy, List<PairDefinition> unlistedPairs) {
        LOG.warn(
                "a copy of the catalog is newer than the journal's: copyVersion={}, journalVersion={}",
                copy.version(),
                getLatest().version());
        KeyState keys = copy.keys();
        if (keys.secretFingerprint().isEmpty() && keys.sessionIdLimit() == 0) {
            // No limit is recorded. Release 0.1.0 allocated upward from the clock's bound.
            long limit =
                    (long) KeyRegistry.computeClockSessionId(context.clock.getEpochNanos()) + KeyRegistry.MAX_KEY_COUNT;
            keys = keys.withSessionIdLimit((int) Math.min(limit, KeyRegistry.MAX_ID));
        }
        int firstSessionId =
                Math.max(log.getKeys().getSessionIdLimit(), getLatest().keys().sessionIdLimit());
        Stream<PairDefinition> missingPairs =
                unlistedPairs.stream().filter(pair -> copy.findPair(pair.pairId()) == null);
        return copy.withPairs(Stream.concat(copy.pairs().stream(), missingPairs).toList())
                .withKeys(keys.withUnregisteredRange(firstSessionId));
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

    /** Without ZooKeeper's record of release 0.1.0, any gateway or feed may hold the only copy of the newest catalog. */
    private boolean isWaitingForLegacyCopies() {
        if (getLatest().isCommitted() || hasLegacyRecord) {
            return false;
        }
        problems = context.view.nodes.stream()
                .filter(node -> node.member.role() == Role.GATEWAY || node.member.role() == Role.FEED)
                .filter(node -> node.connection == null
                        && context.fileCatalog.findMember(node.member.role(), node.member.index()) != null)
                .map(node ->
                        "neither the journal nor ZooKeeper has this cluster's catalog, and " + node.member.getName()
                                + " may hold the newest copy: start it, or remove it from the cluster file")
                .toList();
        return !problems.isEmpty();
    }

    private boolean haveNodesReported() {
        boolean waited = context.clock.hasElapsed(0, context.settings.reconnectGraceMillis())
                || context.view.partitions.stream().allMatch(context.failures::isRunning);
        return waited && !context.view.isCatalogBehind();
    }

    private boolean isMemberInUse(Member member) {
        NodeView node = context.view.findNode(member.role().getCode(), member.index());
        return (member.role() == Role.PARTITION && control.addedPartitionIds.contains(member.index()))
                || (node != null && node.connection != null);
    }
}
