package io.beacon.coordinator.status;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Feature;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.Leader;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.coordinator.admin.ClusterStatus.NodeStatus;
import io.beacon.coordinator.admin.ClusterStatus.PairStatus;
import io.beacon.coordinator.admin.ClusterStatus.PartitionStatus;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.admin.Overview;
import io.beacon.coordinator.admin.ZoneStatus;
import io.beacon.coordinator.catalog.ClusterFileChanges;
import io.beacon.coordinator.detection.FailureDetector;
import io.beacon.coordinator.view.NodeView;
import io.beacon.coordinator.view.PairCopy;
import io.beacon.coordinator.view.PairView;
import io.beacon.coordinator.view.PartitionView;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.codec.PairRole;
import io.beacon.protocol.codec.TradingStatus;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts a coordinator's view to a {@link ClusterStatus}. */
public final class StatusBuilder {
    private static final int MAX_LISTED_PAIR_COUNT = 10;
    private static final String CUTOVER_REASON = "in cutover";
    private static final int OVERVIEW_MIGRATION_COUNT = 50;
    private static final long TARGET_REPORT_TIMEOUT_MILLIS = 2_000;

    private final CoordinatorContext context;
    private final FailureDetector failures;
    private final @Nullable Leader leader;
    private final boolean gatewaysLost;

    public StatusBuilder(CoordinatorContext context, @Nullable Leader leader) {
        this.context = context;
        this.leader = leader;
        failures = context.failures;
        gatewaysLost = listGateways().noneMatch(failures::isRunning)
                && listGateways().anyMatch(gateway -> gateway.connectionNumber > 0);
    }

    /** Only the list of pairs depends on page. */
    public ClusterStatus buildStatus(PairPage page) {
        List<NodeStatus> nodes =
                context.view.nodes.stream().map(this::buildNode).toList();
        List<PairStatus> pairs = buildPairs(page);
        List<String> problems = listProblems(nodes, pairs);
        List<ZoneStatus> zones = assessZones();
        return new ClusterStatus(
                problems.isEmpty(),
                context.member.getName(),
                leader != null,
                leader != null && leader.control.policyEnabled,
                context.view.getCatalog().version(),
                problems,
                nodes,
                context.view.partitions.stream().map(this::buildPartition).toList(),
                pairs,
                context.migrations.getActiveRecords(),
                isTrading(pairs),
                listWarnings(zones),
                zones);
    }

    private List<ZoneStatus> assessZones() {
        Catalog catalog = context.view.getCatalog();
        Set<Integer> drainingPartitionIds = leader == null ? Set.of() : leader.control.listDrainingPartitionIds();
        return catalog.zones().listNames(catalog.members()).stream()
                .map(zone -> ZoneSurvival.assessZone(context, catalog, drainingPartitionIds, zone))
                .toList();
    }

    private boolean isTrading(List<PairStatus> pairs) {
        Catalog catalog = context.view.getCatalog();
        return catalog.isCommitted()
                && !catalog.keys().loginsSuspended()
                && listGateways().anyMatch(failures::isRunning)
                && pairs.stream()
                        .allMatch(pair -> ((pair.available() || CUTOVER_REASON.equals(pair.unavailableReason()))
                                        && !pair.unreconciled())
                                || pair.tradingStatus().equals(TradingStatus.DELISTED.name()));
    }

    private List<String> listWarnings(List<ZoneStatus> zones) {
        List<String> warnings = new ArrayList<>(SlowMembers.listWarnings(context));
        for (ZoneStatus zone : zones) {
            if (!zone.survivable()) {
                warnings.add("the cluster would not survive the loss of zone " + zone.name() + ": "
                        + String.join("; ", zone.shortages()));
            }
        }
        Catalog catalog = context.view.getCatalog();
        catalog.getMembers(Role.GATEWAY).stream()
                .filter(gateway ->
                        catalog.memberChanges().drainingGatewayIndexes().contains(gateway.index()))
                .forEach(gateway -> warnings.add(
                        gateway.getName() + " is draining until `beacon member undrain " + gateway.getName() + "`"));
        listPairs().stream()
                .filter(pair -> isUnreconciled(pair) && hasTradingStatus(pair, TradingStatus.DELISTED))
                .forEach(pair -> warnings.add(pair.definition.symbol() + ClusterStatus.UNRECONCILED_SUFFIX));
        if (leader != null) {
            warnings.addAll(leader.catalogs.listWarnings());
        }
        if (catalog.isCommitted() && catalog.featureLevel() < Feature.NEWEST_LEVEL) {
            warnings.add("the cluster is at feature level " + catalog.featureLevel()
                    + ", so this release's new rules, messages and formats are off until `beacon upgrade finalize`");
        }
        return warnings;
    }

    public Overview buildOverview(PairPage page) {
        ClusterStatus status = buildStatus(page);
        List<MigrationRecord> migrations = context.traffic.incidents.migrations.appendOlderRecords(
                context.migrations.getNewestRecords(OVERVIEW_MIGRATION_COUNT));
        long[] commitStallMicros = new long[context.view.getCatalog().getJournalGroupCount()];
        for (PairView pair : context.view.pairs) {
            PairCopy owner = failures.findOwner(pair);
            int group = pair.definition.journalGroup();
            if (owner != null && group < commitStallMicros.length) {
                commitStallMicros[group] = Math.max(commitStallMicros[group], owner.getJournalWaitNanos() / 1000);
            }
        }
        return new Overview(
                context.clock.getEpochNanos() / 1_000_000,
                status,
                context.traffic.venue.getLatest(),
                status.pairs().stream()
                        .map(pair -> Objects.requireNonNull(context.view.findPair(pair.pairId()))
                                .traffic
                                .getLatest())
                        .toList(),
                migrations,
                context.traffic.incidents.migrations.getMigrationCount()
                        + context.migrations.getActiveRecords().size(),
                migrations.stream()
                        .map(migration -> context.traffic.findImpact(migration.migrationId()))
                        .filter(Objects::nonNull)
                        .toList(),
                context.traffic.incidents.listTakeovers(),
                context.traffic.incidents.failovers.listFailovers(),
                context.traffic.incidents.outages.listOutages(),
                context.traffic.incidents.halts.listOutages(),
                context.traffic.startEpochMillis,
                (int) listGateways().filter(failures::isRunning).count(),
                context.view.getCatalog().getMembers(Role.ZOOKEEPER).stream()
                        .map(Member::getName)
                        .toList(),
                context.view.getCatalog().getMembers(Role.ZOOKEEPER).stream()
                        .collect(Collectors.toMap(
                                Member::getName, context.view.getCatalog().zones()::getZone)),
                Arrays.stream(commitStallMicros).boxed().toList());
    }

    /** Returns the reason for each pair that cannot trade, by symbol. New pairs and gateways that are starting do not count. */
    Map<String, String> findStoppedPairs() {
        Map<String, String> reasonsBySymbol = new LinkedHashMap<>();
        for (PairView pair : listPairs()) {
            boolean starting = pair.lastOwner == null
                    && !context.traffic.storedPairIds.get(pair.getId())
                    && failures.hasJournalQuorum(pair.definition.journalGroup());
            if (!starting && pair.definition.isTradingPair() && !hasTradingStatus(pair, TradingStatus.DELISTED)) {
                String reason =
                        gatewaysLost ? "no gateway is running" : getUnavailableReason(pair, failures.findOwner(pair));
                if (reason != null) {
                    reasonsBySymbol.put(pair.definition.symbol(), reason);
                }
            }
        }
        return reasonsBySymbol;
    }

    /** Returns the restriction of each pair that an operator has closed to orders, by symbol. */
    Map<String, String> findHaltedPairs() {
        Map<String, String> reasonsBySymbol = new LinkedHashMap<>();
        for (PairView pair : listPairs()) {
            if (hasTradingStatus(pair, TradingStatus.HALTED)) {
                reasonsBySymbol.put(pair.definition.symbol(), "trading is halted");
            } else if (hasTradingStatus(pair, TradingStatus.CANCEL_ONLY)) {
                reasonsBySymbol.put(pair.definition.symbol(), "trading is restricted to cancels");
            } else if (hasTradingStatus(pair, TradingStatus.AUCTION)) {
                reasonsBySymbol.put(pair.definition.symbol(), "an auction is collecting orders");
            } else if (isUnreconciled(pair) && !hasTradingStatus(pair, TradingStatus.DELISTED)) {
                reasonsBySymbol.put(pair.definition.symbol(), "its funds are not reconciled");
            }
        }
        return reasonsBySymbol;
    }

    /** Returns commands per second, or 0 if the pair cannot trade, because the moving average outlasts the traffic. */
    double getCommandRate(PairView pair) {
        return gatewaysLost || getUnavailableReason(pair, failures.findOwner(pair)) != null
                ? 0
                : pair.surge.getRate(context.clock.getNanos());
    }

    private static boolean isUnreconciled(PairView pair) {
        return pair.lastOwner != null && pair.lastOwner.unreconciled;
    }

    private static boolean hasTradingStatus(PairView pair, TradingStatus status) {
        return pair.lastOwner != null && pair.lastOwner.tradingStatus == status.value();
    }

    /** The cluster file numbers pairs by position, so an uncommitted catalog may give a symbol another pair's identifier. */
    private List<PairView> listPairs() {
        return context.view.getCatalog().isCommitted() ? context.view.pairs : List.of();
    }

    private Stream<NodeView> listGateways() {
        return context.view.nodes.stream().filter(node -> node.member.role() == Role.GATEWAY);
    }

    private List<String> listProblems(List<NodeStatus> nodes, List<PairStatus> pairs) {
        List<String> problems = new ArrayList<>();
        if (context.openingCatalogLog) {
            problems.add(
                    context.member.getName()
                            + " is elected and is reading the catalog, which needs 2 replicas of journal group 0; until then no pair is moved");
        } else if (leader == null) {
            problems.add(context.member.getName() + " is not the leader: an election is in progress, ZooKeeper has no"
                    + " quorum, or the leader is unreachable; without a leader no pair is moved");
        } else {
            problems.addAll(leader.catalogs.getProblems());
            if (!leader.catalogs.isSynchronized() || leader.catalogs.isRestorePending()) {
                problems.add("the leader has not stored the catalog yet");
            }
        }
        if (context.view.getCatalog().keys().loginsSuspended()) {
            problems.add(ClusterStatus.SUSPENDED_LOGINS_PROBLEM);
        }
        if (leader == null) {
            problems.addAll(ClusterFileChanges.listMemberConflicts(context.view.getCatalog(), context.fileCatalog));
        }
        for (Role role : List.of(Role.GATEWAY, Role.FEED)) {
            if (context.view.getCatalog().getMembers(role).isEmpty()
                    && !context.fileCatalog.getMembers(role).isEmpty()) {
                problems.add("the cluster has no " + role.getLabel()
                        + ", because the cluster file lists only removed ones; run `beacon member add`");
            }
        }
        problems.addAll(context.storeProblemSource.get());
        for (NodeStatus node : nodes) {
            if (!node.ready()) {
                problems.add(node.name() + ": " + node.unavailableReason());
            }
        }
        for (PairView pair : context.view.pairs) {
            PairCopy owner = failures.findOwner(pair);
            if (owner != null && owner.outOfMemory) {
                problems.add(pair.definition.symbol() + ClusterStatus.FULL_BOOK_SUFFIX);
            }
            if (isUnreconciled(pair) && !hasTradingStatus(pair, TradingStatus.DELISTED)) {
                problems.add(pair.definition.symbol() + ClusterStatus.UNRECONCILED_SUFFIX);
            }
        }
        Map<String, List<String>> symbolsByReason = new LinkedHashMap<>();
        for (PairStatus pair : pairs) {
            if (pair.unavailableReason() != null) {
                symbolsByReason
                        .computeIfAbsent(pair.unavailableReason(), reason -> new ArrayList<>())
                        .add(pair.symbol());
            }
        }
        symbolsByReason.forEach((reason, symbols) -> {
            int listedCount = Math.min(symbols.size(), MAX_LISTED_PAIR_COUNT);
            String omitted = symbols.size() > listedCount ? " and " + (symbols.size() - listedCount) + " more" : "";
            problems.add(String.join(", ", symbols.subList(0, listedCount)) + omitted + ": " + reason);
        });
        return problems;
    }

    private NodeStatus buildNode(NodeView node) {
        String unavailableReason = failures.getUnavailableReason(node);
        boolean degraded = unavailableReason == null && node.degradedReason != null;
        String reason = degraded ? node.degradedReason : unavailableReason;
        return new NodeStatus(
                node.member.getName(),
                node.member.role().getLabel(),
                node.member.index(),
                node.member.getInternalAddress().toString(),
                node.connection != null,
                reason == null,
                degraded,
                reason);
    }

    private PartitionStatus buildPartition(PartitionView partition) {
        boolean running = failures.isRunning(partition);
        List<PairView> owned = partition.copies.stream()
                .filter(copy -> failures.findOwner(copy.pair) == copy)
                .map(copy -> copy.pair)
                .toList();
        return new PartitionStatus(
                partition.getId(),
                partition.member.spare(),
                failures.isReady(partition),
                leader != null && leader.control.isDraining(partition.member),
                running ? partition.overload.getUtilization() : 0,
                running ? partition.overload.getBusyFraction() : 0,
                Math.round(owned.stream().mapToDouble(this::getCommandRate).sum()),
                running ? partition.queueDelayNanos : 0,
                owned.stream().map(PairView::getId).sorted().toList(),
                partition.copies.stream()
                        .filter(copy -> running && copy.isStandby())
                        .map(copy -> copy.pair.getId())
                        .sorted()
                        .toList());
    }

    private List<PairStatus> buildPairs(PairPage page) {
        List<PairStatus> pairs = new ArrayList<>();
        Set<Integer> migratingPairIds = context.migrations.getActiveRecords().stream()
                .map(MigrationRecord::pairId)
                .collect(Collectors.toSet());
        int index = 0;
        for (PairView pair : listPairs()) {
            if (page.includesPair(index++, pair)
                    || migratingPairIds.contains(pair.getId())
                    || isUnreconciled(pair)
                    || getUnavailableReason(pair, failures.findOwner(pair)) != null) {
                pairs.add(buildPair(pair));
            }
        }
        return pairs;
    }

    private PairStatus buildPair(PairView pair) {
        PairCopy owner = failures.findOwner(pair);
        PairCopy figures = pair.lastOwner;
        PairCopy standby = failures.findRunningCopy(pair, PairRole.STANDBY);
        MigrationRecord migration = context.migrations.findActiveRecord(pair.getId());
        String reason = getUnavailableReason(pair, owner);
        return new PairStatus(
                pair.getId(),
                pair.definition.symbol(),
                pair.definition.journalGroup(),
                leader == null ? pair.definition.homePartitionId() : leader.placements.getHomePartitionId(pair),
                owner == null ? -1 : owner.partition.getId(),
                pair.highestEpoch,
                reason == null,
                reason,
                figures == null
                        ? "UNKNOWN"
                        : TradingStatus.get(figures.tradingStatus).name(),
                pair.surge.getState().isHot(),
                Math.round(getCommandRate(pair)),
                owner == null ? 0 : owner.queueDelayNanos,
                figures == null ? 0 : figures.appliedSequence,
                figures == null ? 0 : figures.restingOrderCount,
                figures == null ? 0 : figures.sizeBytes,
                standby == null ? -1 : standby.partition.getId(),
                migration == null ? 0 : migration.migrationId(),
                pair.definition.rules().funds(),
                isUnreconciled(pair),
                figures != null && hasTradingStatus(pair, TradingStatus.AUCTION) && figures.auctionEndNanos >= 0
                        ? figures.auctionEndNanos
                        : null);
    }

    private @Nullable String getUnavailableReason(PairView pair, @Nullable PairCopy owner) {
        int group = pair.definition.journalGroup();
        String stopReason = context.losses.findStopReason(pair);
        if (stopReason != null) {
            return stopReason;
        }
        if (!failures.hasJournalQuorum(group)) {
            return "journal group " + group + " has fewer than 2 ready replicas";
        }
        if (owner != null) {
            return owner.getJournalWaitNanos() / 1_000_000 < context.settings.commitStallTimeoutMillis()
                    ? null
                    : owner.partition.member.getName() + " cannot commit to journal group " + group;
        }
        if (isInCutover(pair)) {
            return CUTOVER_REASON;
        }
        PairCopy successor = failures.findRunningCopy(pair, PairRole.TAKING_OVER);

        if (successor != null) {
            return successor.partition.member.getName() + " is taking over";
        }
        String cause = pair.describeMissingSuccessor(
                context.view.partitions.stream().filter(failures::isReady).toList());
        if (cause != null) {
            return cause;
        }
        if (pair.lastOwner != null && !failures.isRunning(pair.lastOwner.partition)) {
            return "the owner, " + pair.lastOwner.partition.member.getName() + ", has failed";
        }
        PartitionView home = context.view.findPartition(pair.definition.homePartitionId());
        return home == null || failures.isReady(home)
                ? "no owner yet"
                : "no owner, and the home partition, " + home.member.getName() + ", is not ready";
    }

    /** The two partitions' reports arrive in any order, so a handoff can leave the pair without a reported owner. */
    private boolean isInCutover(PairView pair) {
        MigrationRecord migration = context.migrations.findActiveRecord(pair.getId());
        return failures.findRunningCopy(pair, PairRole.SEALED) != null
                || isAwaitingTargetReport(pair)
                || (migration != null
                        && isRunning(migration.sourcePartitionId())
                        && isRunning(migration.targetPartitionId()));
    }

    /** The source can report the completion before the target reports that it owns the pair. */
    private boolean isAwaitingTargetReport(PairView pair) {
        MigrationRecord handoff = pair.lastHandoff;
        return handoff != null
                && pair.highestEpoch <= Epochs.getNextHandoffEpoch(handoff.sourceEpoch())
                && (pair.lastOwner == null || pair.lastOwner.partition.getId() != handoff.targetPartitionId())
                && isRunning(handoff.targetPartitionId())
                && !context.clock.hasElapsed(pair.handoffReportNanos, TARGET_REPORT_TIMEOUT_MILLIS);
    }

    private boolean isRunning(int partitionId) {
        PartitionView partition = context.view.findPartition(partitionId);
        return partition != null && failures.isRunning(partition);
    }
}
