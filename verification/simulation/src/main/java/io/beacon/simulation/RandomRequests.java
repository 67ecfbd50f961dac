package io.beacon.simulation;

import static io.beacon.simulation.Choices.MICROSECOND;
import static io.beacon.simulation.Choices.MILLISECOND;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.simulatedruntime.SimulatedWorld;
import io.beacon.simulation.RandomScenario.Action;
import java.util.List;

/** The kinds of operator request and extra load that a {@link RandomScenario} draws from. */
final class RandomRequests {
    private static final List<TradingStatus> TRADING_STATUSES =
            List.of(TradingStatus.OPEN, TradingStatus.OPEN, TradingStatus.CANCEL_ONLY, TradingStatus.HALTED);

    private final SimulatedWorld world;
    private final SimulatedCluster cluster;
    private final Workload workload;
    private final FaultInjector injector;
    private final Choices choices;
    private final RandomTargets targets;
    private final CatalogChanges catalogChanges;
    private final RevokedKeys revokedKeys;
    private final TradingRestrictions restrictions;

    RandomRequests(Simulation simulation, RandomTargets targets) {
        this.targets = targets;
        catalogChanges = simulation.catalogChanges;
        world = simulation.world;
        cluster = simulation.cluster;
        workload = simulation.workload;
        injector = simulation.injector;
        choices = simulation.choices;
        revokedKeys = simulation.revokedKeys;
        restrictions = simulation.restrictions;
    }

    List<Action> createRequests() {
        return List.of(
                new Action(
                        "surge",
                        () -> workload.startSurge(
                                targets.pickTradingPairId(),
                                1500,
                                choices.drawNanos(20 * MILLISECOND, 300 * MILLISECOND))),
                new Action("late subscriber", () -> workload.startSubscriber(targets.pickTradingPairId())),
                new Action("concurrent migrations", () -> cluster.catalog
                        .pairs()
                        .forEach(pair -> requestMigration(pair.pairId(), targets.pickMember(Role.PARTITION)))),
                new Action("migration abort", this::abortMigration),
                new Action("key revoked", revokedKeys::startAndRevokeTrader),
                new Action("pair added", catalogChanges::addPair),
                new Action(
                        "missed catalog update",
                        () -> catalogChanges.addPairWithoutMember(targets.pickMember(
                                choices.pickElement(List.of(Role.GATEWAY, Role.GATEWAY, Role.FEED, Role.PARTITION))))),
                new Action("pair settings", () -> catalogChanges.changePairSettings(targets.pickTradingPairId())),
                new Action("partition added", catalogChanges::addPartition),
                new Action("key created", catalogChanges::createKey),
                new Action("drain", this::drainPartition),
                new Action(
                        "trading status",
                        () -> restrictions.setTradingStatus(
                                targets.pickTradingPairId(), choices.pickElement(TRADING_STATUSES))),
                new Action("auction", this::runAuction),
                new Action("cancel all after", this::sendCancelAllAfter),
                new Action("account disabled", this::disableAccount));
    }

    /** Commands are in flight around the cutover, whatever the seed's rate. */
    void requestMigration(int pairId, Member target) {
        if (cluster.callAdmin(admin -> admin.migratePair(pairId, target.index())) != null
                && pairId != Records.SESSION_REGISTRY_PAIR_ID
                && choices.drawPercent(60)) {
            workload.startSurge(pairId, 4000, choices.drawNanos(2 * MILLISECOND, 10 * MILLISECOND));
        }
    }

    private void abortMigration() {
        int pairId = targets.pickPairId();
        requestMigration(pairId, targets.pickMember(Role.PARTITION));
        injector.scheduleAction(
                choices.drawNanos(100 * MICROSECOND, 50 * MILLISECOND),
                () -> cluster.callAdmin(admin -> admin.abortMigration(pairId)));
    }

    private void drainPartition() {
        int partitionId = targets.pickMember(Role.PARTITION).index();
        cluster.callAdmin(admin -> admin.setDraining(partitionId, true));
        injector.scheduleAction(
                injector.drawDurationNanos(), () -> cluster.callAdmin(admin -> admin.setDraining(partitionId, false)));
    }

    /** Orders arrive throughout, and the pair may migrate around the auction's end. */
    private void runAuction() {
        int pairId = targets.pickTradingPairId();
        long durationNanos = choices.drawNanos(20 * MILLISECOND, 600 * MILLISECOND);
        workload.startSurge(pairId, 1500, durationNanos);
        if (choices.drawPercent(50)) {
            restrictions.startAuction(
                    pairId,
                    world.getHost(cluster.getMember(Role.COORDINATOR, 0).host()).getEpochNanos() + durationNanos);
        } else {
            restrictions.startAuction(pairId, null);
            injector.scheduleAction(durationNanos, () -> restrictions.setTradingStatus(pairId, TradingStatus.OPEN));
        }
        injector.scheduleAction(
                durationNanos - choices.drawNanos(MICROSECOND, 20 * MILLISECOND),
                () -> requestMigration(pairId, targets.pickMember(Role.PARTITION)));
    }

    private void sendCancelAllAfter() {
        int pairId = targets.pickTradingPairId();
        for (Trader trader : workload.getLiveTraders()) {
            if (trader.canSend() && workload.identities.contains(trader.identity)) {
                trader.sendCommand(Trader.Command.createCancelAllAfter(pairId, choices.pickInt(-1, 0, 5, 100, 400)));
            }
        }
    }

    private void disableAccount() {
        int accountId = choices.pickElement(workload.identities).accountId();
        restrictions.setAccountDisabled(accountId, true);
        injector.scheduleAction(
                choices.drawNanos(MILLISECOND, 500 * MILLISECOND),
                () -> restrictions.setAccountDisabled(accountId, false));
    }
}
