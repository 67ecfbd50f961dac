package io.beacon.coordinator;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.runtime.CoordinatorStore;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's changes to the catalog. Each version is stored before it is distributed. If the nodes have a newer
 * version than the store, the store was restored from an old copy, and their version replaces it.
 */
final class CatalogKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogKeeper.class);
    private static final String KEY = "catalog";
    /** Every catalog version goes to every node, so one version covers many keys. */
    private static final int SESSION_ID_BLOCK_SIZE = 1_000;

    private final CoordinatorContext context;
    private final ControlState control;
    private final StoredRecord record;
    private final Runnable distributeCatalog;
    /** The newest version that was read from the store or passed to it. */
    private Catalog latest;

    private List<String> conflicts = List.of();
    /** The sessionIdLimit that this leader last set. Identifiers below any other limit may be in use. */
    private int ownSessionIdLimit;

    private boolean merged;
    private boolean synchronizedOnce;

    CatalogKeeper(
            CoordinatorContext context,
            ControlState control,
            CoordinatorStore store,
            Map<String, String> records,
            Runnable distributeCatalog) {
        this.context = context;
        this.control = control;
        this.distributeCatalog = distributeCatalog;
        Catalog stored = StoredRecord.parseRecord(records, KEY, Catalog.class);
        latest = stored == null ? context.fileCatalog : stored;
        record = new StoredRecord(store, KEY, this::getLatest);
        context.adoptCatalog(latest);
    }

    Catalog getLatest() {
        return latest;
    }

    List<String> getConflicts() {
        return conflicts;
    }

    /** Returns whether the store, the nodes and the cluster file have been reconciled in this term. */
    boolean isSynchronized() {
        return synchronizedOnce;
    }

    void synchronizeCatalog() {
        Catalog known = context.view.getCatalog();
        boolean recovered = known.version() > latest.version();
        if ((merged && !recovered) || !haveNodesReported()) {
            return;
        }
        if (recovered) {
            LOG.warn(
                    "the nodes' catalog is newer than the store's: nodeVersion={}, storedVersion={}",
                    known.version(),
                    latest.version());
            latest = known;
        }
        merged = true;
        CatalogMerge merge = CatalogMerge.mergeCatalogs(latest, context.fileCatalog, this::isPartitionInUse);
        conflicts = merge.conflicts();
        conflicts.forEach(LOG::error);
        if (recovered || latest.version() == 0 || !merge.catalog().equals(latest)) {
            storeCatalog(merge.catalog(), () -> synchronizedOnce = true);
        } else {
            distributeCatalog.run();
            synchronizedOnce = true;
        }
    }

    void addPair(PairDefinition pair, Runnable onStored) {
        storeChange(
                latest.members(),
                appendElement(latest.pairs(), pair),
                latest.revokedSessionIds(),
                latest.disabledAccountIds(),
                onStored);
    }

    void addMember(Member member, Runnable onStored) {
        storeChange(
                appendElement(latest.members(), member),
                latest.pairs(),
                latest.revokedSessionIds(),
                latest.disabledAccountIds(),
                onStored);
    }

    void revokeSession(int sessionId, Runnable onStored) {
        storeChange(
                latest.members(),
                latest.pairs(),
                appendElement(latest.revokedSessionIds(), sessionId),
                latest.disabledAccountIds(),
                onStored);
    }

    void setAccountDisabled(int accountId, boolean disabled, Runnable onStored) {
        List<Integer> accountIds = disabled
                ? appendElement(latest.disabledAccountIds(), accountId)
                : latest.disabledAccountIds().stream()
                        .filter(id -> id != accountId)
                        .toList();
        storeChange(latest.members(), latest.pairs(), latest.revokedSessionIds(), accountIds, onStored);
    }

    /** Returns the lowest session identifier that no other leader can have used, also after a restore of the store. */
    int getMinSessionId() {
        return latest.sessionIdLimit() == ownSessionIdLimit ? 0 : latest.sessionIdLimit();
    }

    /** Runs onStored once a stored and distributed catalog has a sessionIdLimit above sessionId. */
    void reserveSessionId(int sessionId, Runnable onStored) {
        if (sessionId < context.view.getCatalog().sessionIdLimit()) {
            onStored.run();
            return;
        }
        if (sessionId >= latest.sessionIdLimit()) {
            ownSessionIdLimit = sessionId + SESSION_ID_BLOCK_SIZE;
            latest = latest.withSessionIdLimit(ownSessionIdLimit);
        }
        storeCatalog(latest, onStored);
    }

    private void storeCatalog(Catalog catalog, Runnable onStored) {
        latest = catalog;
        storeChange(
                catalog.members(),
                catalog.pairs(),
                catalog.revokedSessionIds(),
                catalog.disabledAccountIds(),
                onStored);
    }

    private void storeChange(
            List<Member> members,
            List<PairDefinition> pairs,
            List<Integer> revokedSessionIds,
            List<Integer> disabledAccountIds,
            Runnable onStored) {
        // Versions follow the wall clock, so that a restored store cannot give two catalogs the same version.
        long version = Math.max(latest.version() + 1, context.clock.getEpochNanos() / 1_000_000);
        Catalog catalog = new Catalog(
                version,
                members,
                pairs,
                latest.feedCopyCount(),
                revokedSessionIds,
                disabledAccountIds,
                latest.sessionIdLimit());
        latest = catalog;
        record.writeDocument(() -> {
            context.adoptCatalog(catalog);
            distributeCatalog.run();
            onStored.run();
        });
    }

    private boolean haveNodesReported() {
        boolean waited = context.clock.hasElapsed(0, context.settings.reconnectGraceMillis())
                || context.view.partitions.stream().allMatch(context.failures::isRunning);
        return waited && !context.view.isCatalogBehind();
    }

    private boolean isPartitionInUse(Member member) {
        PartitionView partition = context.view.findPartition(member.index());
        return control.addedPartitionIds.contains(member.index())
                || (partition != null && partition.connection != null);
    }

    private static <T> List<T> appendElement(List<T> elements, T element) {
        return Stream.concat(elements.stream(), Stream.of(element)).distinct().toList();
    }
}
