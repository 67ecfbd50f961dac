package io.beacon.coordinator.view;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.CoordinatorSettings;
import io.beacon.protocol.Records;
import io.beacon.runtime.Connection;
import io.beacon.runtime.RunClock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The newest catalog, and the reports about its members and pairs. Followers keep it too, so a new leader is warm. */
public final class ClusterView {
    public final List<NodeView> nodes = new ArrayList<>();
    public final List<PartitionView> partitions = new ArrayList<>();
    public final List<PairView> pairs = new ArrayList<>();
    public final PendingPairs pendingPairs = new PendingPairs();

    /** The first pair of each journal group. A partition that can serve it can serve the group's other pairs too. */
    public final Map<Integer, PairView> firstPairsByGroup = new TreeMap<>();

    /** The pairs whose owner may report another trading status than the catalog has. The leader removes them. */
    public final Set<PairView> changedStatusPairs = new LinkedHashSet<>();

    /** The pairs whose quarantine has recorded a failure. */
    public final Set<PairView> failedPairs = new LinkedHashSet<>();

    /** The connection of each partition process's ProbeResponder. */
    public final Map<Long, Connection> respondersByIncarnation = new HashMap<>();

    /** The highest generation of journal disks that a partition has used under a leader. */
    public long confirmedDiskGeneration;

    /** The highest access revision that any copy has reported. */
    public long maxAccessRevision;

    private final CoordinatorSettings settings;
    private final RunClock clock;
    private final Int2ObjectHashMap<NodeView> nodesByKey = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<PairView> pairsById = new Int2ObjectHashMap<>();
    /** The version of the first catalog of this view that had the pair. */
    private final Map<Integer, Long> firstVersionsByPairId = new HashMap<>();

    private Catalog catalog;

    public ClusterView(Catalog catalog, CoordinatorSettings settings, RunClock clock) {
        this.clock = clock;
        this.settings = settings;
        this.catalog = catalog;
        setCatalog(catalog);
    }

    public Catalog getCatalog() {
        return catalog;
    }

    /** Keeps what is known about the members and pairs that remain. */
    public void setCatalog(Catalog newCatalog) {
        if (!catalog.isCommitted()) {
            removeAbsentPairs(newCatalog);
        }
        catalog = newCatalog;
        Map<Integer, NodeView> previousNodes = new HashMap<>(nodesByKey);
        nodesByKey.clear();
        nodes.clear();
        partitions.clear();
        for (Member member : catalog.members()) {
            if (member.role() != Role.ZOOKEEPER) {
                addNode(member, previousNodes.remove(getKey(member.role().getCode(), member.index())));
            }
        }
        for (PairDefinition definition : catalog.pairs()) {
            PairView pair = pairsById.computeIfAbsent(
                    definition.pairId(), id -> new PairView(definition, settings.policy(), clock));
            pair.definition = definition;
            boolean added = firstVersionsByPairId.putIfAbsent(definition.pairId(), catalog.version()) == null;
            if (pair.copies.removeIf(copy -> previousNodes.containsValue(copy.partition)) || added) {
                pendingPairs.addPair(pair);
            }
        }
        // A copy from lost entries may lack a committed pair. That stays, because the copy's import keeps it.
        pairs.clear();
        pairs.addAll(pairsById.values());
        pairs.sort(Comparator.comparingInt(PairView::getId));
        firstPairsByGroup.clear();
        pairs.forEach(pair -> firstPairsByGroup.putIfAbsent(pair.definition.journalGroup(), pair));
    }

    /** A cluster file numbers pairs by position, so it can have a pairId that no committed catalog has. */
    private void removeAbsentPairs(Catalog newCatalog) {
        Set<Integer> pairIds =
                newCatalog.pairs().stream().map(PairDefinition::pairId).collect(Collectors.toSet());
        for (PairView pair : pairs) {
            if (!pairIds.contains(pair.getId())) {
                pairsById.remove(pair.getId());
                firstVersionsByPairId.remove(pair.getId());
                pendingPairs.removePair(pair);
            }
        }
    }

    public @Nullable NodeView findNode(short roleCode, int index) {
        return nodesByKey.get(getKey(roleCode, index));
    }

    public @Nullable PartitionView findPartition(int partitionId) {
        return findNode(Role.PARTITION.getCode(), partitionId) instanceof PartitionView partition
                        && partition.getId() == partitionId
                ? partition
                : null;
    }

    public @Nullable PairView findPair(int pairId) {
        return pairsById.get(pairId);
    }

    /** Returns whether the session registry's latest owner may lack pair, and so cannot announce it to a gateway before a login. */
    public boolean isUnknownToRegistry(PairView pair) {
        PairView registry = findPair(Records.SESSION_REGISTRY_PAIR_ID);
        return registry != null
                && registry.lastOwner != null
                && registry.lastOwner.partition.catalogVersion < firstVersionsByPairId.getOrDefault(pair.getId(), 0L);
    }

    /** Returns whether a connected node has a catalog that this coordinator has not obtained yet. */
    public boolean isCatalogBehind() {
        return nodes.stream().anyMatch(node -> node.connection != null && node.catalogVersion > catalog.version());
    }

    /** Returns whether a command has removed or replaced the member. */
    boolean isRemoved(NodeView node) {
        return catalog.memberChanges().findRemovedMember(node.member) != null;
    }

    private void addNode(Member member, @Nullable NodeView previous) {
        NodeView node = previous;
        if (node == null || (!node.member.equals(member) && isRemoved(node))) {
            node = member.role() == Role.PARTITION
                    ? new PartitionView(member, settings, clock)
                    : new NodeView(member, clock);
        }
        node.member = member;
        node.zone = catalog.zones().getZone(member);
        nodesByKey.put(getKey(member.role().getCode(), member.index()), node);
        nodes.add(node);
        if (node instanceof PartitionView partition) {
            partitions.add(partition);
        }
    }

    private static int getKey(short roleCode, int index) {
        return index << 8 | roleCode;
    }
}
