package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.api.AdminService;
import io.beacon.feed.ReplayCheck;
import io.beacon.feed.ReplayResult;
import io.beacon.history.HistoryVerifier;
import io.beacon.history.VerificationResult;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.codec.AbortReason;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.PairRole;
import io.beacon.protocol.codec.Side;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.runtime.network.TransportTimeouts;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks, once the faults have stopped, that the cluster recovers unaided and that its history keeps every promise. */
final class RecoveryCheck {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveryCheck.class);
    private static final int REPLAY_TIMEOUT_SECONDS = 10;
    private static final int AUDIT_SESSION_ID = 100;

    /** Keeps the probes below the lowest rate limit of a session. */
    private static final long PROBE_INTERVAL_NANOS = 100 * MILLISECOND;

    /** A connection attempt or a fence request from the time of the faults can have an effect for this long. */
    private static final long SETTLING_NANOS = TransportTimeouts.CONNECT_TIMEOUT_NANOS + 300 * MILLISECOND;

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final Workload workload;
    private final Choices choices;

    private long readyNanos;

    RecoveryCheck(Simulation simulation) {
        this.simulation = simulation;
        cluster = simulation.cluster;
        workload = simulation.workload;
        choices = simulation.choices;
    }

    VerificationResult verifyRecovery() {
        simulation.loads.reportingPartitionIds.clear();
        workload.stopSending();
        simulation.waitUntilReady();
        readyNanos = simulation.world.getMonotonicNanos();
        verifyTrading();
        stopAutomaticMigrations();
        simulation.waitUntil("one owner per pair", this::findOwnershipProblem);
        verifyMigrations();
        verifyTrading();
        verifyNewOrders();
        simulation.fundsWorkloads.forEach(FundsWorkload::finishWithQueries);
        verifyReplay();
        simulation.waitUntil("one owner per pair", this::findOwnershipProblem);
        VerificationResult result = verifyHistory();
        simulation
                .revokedKeys
                .getRevokedAccountIds()
                .forEach(accountId -> waitUntilOrdersCancelled("revocation", accountId));
        verifyCancelOnDisconnect();
        return result;
    }

    /** Each key has one client left, whose query every pair executes. */
    private void verifyTrading() {
        Map<Trader, Long> expectedAckCounts = new HashMap<>();
        Set<Trader> acknowledged = new HashSet<>();
        simulation.waitUntil("trading", PROBE_INTERVAL_NANOS, () -> {
            String problem = null;
            for (ApiKeys.Identity identity : workload.identities) {
                List<Trader> traders = workload.getLiveTraders().stream()
                        .filter(trader -> trader.identity.equals(identity))
                        .toList();
                if (traders.isEmpty()) {
                    workload.startTrader(identity);
                }
                if (traders.size() != 1) {
                    problem = "sessionId=" + identity.sessionId() + " has clientCount=" + traders.size();
                }
                for (Trader trader : traders) {
                    boolean idle = trader.canSend() && trader.session.getUnresolvedCount() == 0;
                    if (idle && countListResults(trader) >= expectedAckCounts.getOrDefault(trader, Long.MAX_VALUE)) {
                        acknowledged.add(trader);
                    }
                    if (idle && (!acknowledged.contains(trader) || traders.size() > 1)) {
                        expectedAckCounts.put(trader, countListResults(trader) + listOrders(trader, 1));
                    }
                    if (!idle || !acknowledged.contains(trader)) {
                        problem = describeTrader(trader);
                    }
                }
            }
            return problem;
        });
    }

    /** UNKNOWN_ORDER is the result of a query. Any other rejection means that the pair did not execute it. */
    private static long countListResults(Trader trader) {
        return trader.getAcceptedCount() + trader.getRejectionCounts().getOrDefault(OutcomeReason.UNKNOWN_ORDER, 0L);
    }

    /** Each pair that the operator has left open accepts a new order. */
    private void verifyNewOrders() {
        Trader trader = workload.startProbeTrader(cluster.catalog.getMembers(Role.GATEWAY));
        for (int pairId : workload.getPairIds()) {
            long acceptedCount = trader.getAcceptedCount();
            simulation.waitUntil("an accepted order on pair " + pairId, () -> {
                if (trader.getAcceptedCount() > acceptedCount
                        || hasStatus(pairId, TradingStatus.HALTED, TradingStatus.CANCEL_ONLY, TradingStatus.DELISTED)) {
                    return null;
                }
                if (hasStatus(pairId, TradingStatus.AUCTION)) {
                    simulation.restrictions.endAuctionUnlessDue(pairId);
                }
                if (trader.canSend() && trader.session.getUnresolvedCount() == 0) {
                    trader.sendCommand(Probe.createOrder(pairId));
                }
                return describeTrader(trader);
            });
        }
    }

    private boolean hasStatus(int pairId, TradingStatus... statuses) {
        ClusterStatus status = cluster.callAdmin(AdminService::getStatus);
        ClusterStatus.PairStatus pair = status == null ? null : status.findPair(pairId);
        return pair != null
                && Stream.of(statuses)
                        .anyMatch(restriction -> restriction.name().equals(pair.tradingStatus()));
    }

    /** Sends a command to every pair, and returns their number. */
    private int listOrders(Trader trader, long clientOrderId) {
        createListCommands(clientOrderId).forEach(trader::sendCommand);
        return workload.getPairIds().size();
    }

    private List<Trader.Command> createListCommands(long clientOrderId) {
        return workload.getPairIds().stream()
                .map(pairId ->
                        Trader.Command.createWithoutOrder(pairId, EntryType.LIST_ORDERS, Side.NONE, clientOrderId))
                .toList();
    }

    private static void sendCommands(Trader trader, ArrayDeque<Trader.Command> commands) {
        while (!commands.isEmpty() && trader.canSend()) {
            trader.sendCommand(commands.remove());
        }
    }

    private void stopAutomaticMigrations() {
        simulation.waitUntil("the end of all migrations", () -> {
            ClusterStatus status = cluster.callAdmin(AdminService::getStatus);
            if (status == null) {
                return "there is no leader";
            }
            if (status.policyEnabled()) {
                cluster.callAdmin(admin -> admin.setPolicyEnabled(false));
                return "the policy is enabled";
            }
            for (ClusterStatus.PartitionStatus partition : status.partitions()) {
                if (partition.draining()) {
                    cluster.callAdmin(admin -> admin.setDraining(partition.partitionId(), false));
                    return "partitionId=" + partition.partitionId() + " is draining";
                }
            }
            return status.activeMigrations().isEmpty()
                    ? simulation.findClusterProblem()
                    : status.activeMigrations().toString();
        });
    }

    /**
     * One migration starts at once, and may be aborted only by a takeover that the faults caused. Another starts when
     * they can have no more effect, and must complete.
     */
    private void verifyMigrations() {
        boolean settled = simulation.world.getMonotonicNanos() - readyNanos > SETTLING_NANOS;
        MigrationRecord migration = runMigration();
        if (!settled) {
            simulation.world.runFor(Math.max(0, readyNanos + SETTLING_NANOS - simulation.world.getMonotonicNanos()));
            if (!migration.isCompleted()) {
                requireAbortByTakeover(migration);
            }
            migration = runMigration();
        }
        if (!migration.isCompleted()) {
            throw createAbortViolation(migration);
        }
    }

    /** A failed handoff also starts a new term, but it stalls orders, so it is never accepted. */
    private void requireAbortByTakeover(MigrationRecord migration) {
        String reason = migration.progress().abortReason();
        simulation.coverage.countEvent("recovery: first migration aborted, " + reason);
        simulation.waitUntilReady();
        ClusterStatus status = Objects.requireNonNull(cluster.callAdmin(AdminService::getStatus));
        long epoch = Objects.requireNonNull(status.findPair(migration.pairId())).epoch();
        if (reason.equals(AbortReason.HANDOFF_UNCONFIRMED.name())
                || Epochs.getTerm(epoch) == Epochs.getTerm(migration.sourceEpoch())) {
            throw createAbortViolation(migration);
        }
    }

    private static Violation createAbortViolation(MigrationRecord migration) {
        return new Violation("a migration without faults was aborted: abortReason="
                + migration.progress().abortReason() + ", " + migration);
    }

    private MigrationRecord runMigration() {
        int pairId = choices.pickElement(workload.getPairIds());
        AtomicReference<MigrationRecord> latest = new AtomicReference<>();
        simulation.waitUntil("the start of a further migration", () -> {
            int targetId = choices.pickElement(cluster.catalog.getMembers(Role.PARTITION))
                    .index();
            latest.set(cluster.callAdmin(admin -> admin.migratePair(pairId, targetId)));
            return latest.get() == null ? "the request is refused: pairId=" + pairId : null;
        });
        long migrationId = Objects.requireNonNull(latest.get()).migrationId();
        workload.sendBurst(List.of(pairId), 5);
        simulation.waitUntil("the end of a further migration", () -> {
            MigrationRecord migration = cluster.callAdmin(admin -> admin.getMigration(migrationId));
            latest.set(migration);
            return migration != null && migration.isFinished() ? null : String.valueOf(migration);
        });
        return Objects.requireNonNull(latest.get());
    }

    /** Rebuilds each pair from the first entry of its journal, and compares the outcomes with the feed's. */
    private void verifyReplay() {
        Map<Integer, ReplayResult> results = new TreeMap<>();
        Map<Integer, Long> publishedCounts = new TreeMap<>();
        SimulatedProcess process = simulation.world.startProcess("replay", environment -> {
            for (PairDefinition pair : workload.getPairs()) {
                publishedCounts.put(pair.pairId(), simulation.monitor.getLastOutcomeSequence(pair.pairId()));
                new ReplayCheck(
                                environment,
                                cluster.getCurrentCatalog(),
                                pair,
                                workload.createPrivilegedKey(),
                                REPLAY_TIMEOUT_SECONDS,
                                result -> results.put(pair.pairId(), result))
                        .start();
            }
        });
        simulation.waitUntil(
                "replay",
                () -> results.size() == publishedCounts.size() ? null : "finishedPairIds=" + results.keySet());
        process.kill();
        results.forEach((pairId, result) -> {
            long publishedCount = publishedCounts.getOrDefault(pairId, 0L);
            if (result.failure() != null || result.outcomeCount() < publishedCount) {
                throw new Violation("replay failed: pairId=" + pairId + ", publishedOutcomeCount=" + publishedCount
                        + ", " + result);
            }
        });
    }

    private VerificationResult verifyHistory() {
        workload.getPairIds().forEach(workload::startSubscriber);
        simulation.waitUntil("empty queues", () -> {
            String problem = workload.findLaggingSubscriber(simulation.monitor::getLastOutcomeSequence);
            for (Trader trader : workload.getLiveTraders()) {
                if (!trader.canSend() || trader.session.getUnresolvedCount() > 0) {
                    return describeTrader(trader);
                }
                for (int pairId : workload.getPairIds()) {
                    long chainEnd = simulation.monitor.getChainEnd(pairId, trader.identity.sessionId());
                    if (trader.session.getCursor(pairId) < chainEnd) {
                        return trader.getName() + " lacks a report: pairId=" + pairId + ", sequence=" + chainEnd;
                    }
                }
            }
            return problem != null ? problem : cluster.findUndrainedQueue();
        });
        VerificationResult result = HistoryVerifier.verifyHistory(workload.history);
        if (!result.isPassed() || result.counts().foreignCommandCount() != 0) {
            throw new Violation("the history breaks a promise:\n" + result.formatText());
        }
        return result;
    }

    /** Stops every client, sometimes with the gateways or during a migration, and lists the orders that remain. */
    private void verifyCancelOnDisconnect() {
        if (workload.getCancelOnDisconnectAccountIds().isEmpty()) {
            return;
        }
        LOG.info("stopping all clients");
        if (choices.drawPercent(50)) {
            cluster.callAdmin(admin -> admin.migratePair(choices.pickElement(workload.getPairIds()), null));
            simulation.world.runFor(choices.drawNanos(100 * Choices.MICROSECOND, 10 * Choices.MILLISECOND));
        }
        workload.getLiveTraders().forEach(trader -> trader.stopProcess(false));
        if (choices.drawPercent(30)) {
            cluster.catalog.getMembers(Role.GATEWAY).forEach(gateway -> cluster.getProcess(gateway)
                    .kill());
        }
        for (int accountId : workload.getCancelOnDisconnectAccountIds()) {
            waitUntilOrdersCancelled("cancel-on-disconnect", accountId);
        }
    }

    private void waitUntilOrdersCancelled(String cause, int accountId) {
        Trader auditor = workload.startTrader(new ApiKeys.Identity(AUDIT_SESSION_ID + accountId, accountId, false));
        long[] expectedCounts = {Long.MAX_VALUE, 0};
        // The session's limit on unresolved commands may be below the size of two rounds.
        ArrayDeque<Trader.Command> unsentCommands = new ArrayDeque<>();
        simulation.waitUntil(cause, PROBE_INTERVAL_NANOS, () -> {
            sendCommands(auditor, unsentCommands);
            if (!auditor.canSend() || auditor.session.getUnresolvedCount() > 0) {
                return describeTrader(auditor);
            }
            if (auditor.getAckCount() >= expectedCounts[0] && auditor.getOpenOrderReportCount() == expectedCounts[1]) {
                return null;
            }
            // The acks of the second round follow all reports of the first.
            unsentCommands.addAll(createListCommands(0));
            unsentCommands.addAll(createListCommands(Long.MAX_VALUE));
            expectedCounts[0] = auditor.getAckCount() + unsentCommands.size();
            sendCommands(auditor, unsentCommands);
            expectedCounts[1] = auditor.getOpenOrderReportCount();
            return "accountId=" + accountId + " has open orders";
        });
    }

    /** Uses the partitions' own reports, not the leader's view. */
    private @Nullable String findOwnershipProblem() {
        for (PairDefinition pair : cluster.catalog.pairs()) {
            List<PairRole> roles = simulation.loads.reportingPartitionIds.stream()
                    .map(partitionId -> simulation.loads.copiesByPartitionId.getOrDefault(partitionId, Map.of()))
                    .flatMap(copies -> Stream.ofNullable(copies.get(pair.pairId())))
                    .map(ReportedLoads.Copy::role)
                    .filter(role -> role != PairRole.STANDBY)
                    .toList();
            if (!roles.equals(List.of(PairRole.OWNER))
                    || simulation.loads.reportingPartitionIds.size()
                            < cluster.catalog.getMembers(Role.PARTITION).size()) {
                return "pairId=" + pair.pairId() + ", copiesByPartitionId=" + simulation.loads.copiesByPartitionId;
            }
        }
        return null;
    }

    private static String describeTrader(Trader trader) {
        return trader.getName() + " has loggedIn=" + trader.session.isLoggedIn() + ", unresolvedCount="
                + trader.session.getUnresolvedCount() + ", refusalCount=" + trader.getRefusalCount()
                + ", rejectionCounts=" + trader.getRejectionCounts() + ", gateway="
                + trader.session.getGatewayAddress().host();
    }
}
