package io.beacon.simulation;

import static io.beacon.simulation.Choices.MICROSECOND;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;

import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.simulatedruntime.SimulatedNetwork;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The load, operator requests and faults of one seed. Each seed uses a random subset of the kinds of fault, so that
 * some seeds repeat a few kinds often.
 */
final class RandomScenario {
    private static final Logger LOG = LoggerFactory.getLogger(RandomScenario.class);
    private static final long LONG_PAUSE_NANOS = 60 * SECOND;
    private static final List<TradingStatus> TRADING_STATUSES =
            List.of(TradingStatus.OPEN, TradingStatus.OPEN, TradingStatus.CANCEL_ONLY, TradingStatus.HALTED);

    private record Action(String name, Runnable body) {}

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final SimulatedWorld world;
    private final SimulatedNetwork network;
    private final Workload workload;
    private final FaultInjector injector;
    private final StorageFaults storage;
    private final Choices choices;
    private final List<Action> faults = new ArrayList<>();
    private final List<Action> requests = new ArrayList<>();
    private Map<String, String> oldRecords = Map.of();

    RandomScenario(Simulation simulation) {
        this.simulation = simulation;
        cluster = simulation.cluster;
        world = simulation.world;
        network = world.getNetwork();
        workload = simulation.workload;
        injector = simulation.injector;
        choices = simulation.choices;
        storage = new StorageFaults(cluster, injector, choices);
    }

    /** Starts the cluster, runs it under faults, and stops the faults. */
    void runScenario() {
        network.setLatencyNanos(20 * MICROSECOND, choices.pickInt(100, 200, 200, 2000) * MICROSECOND);
        network.setSocketBufferBytes(choices.pickInt(2 << 10, 256 << 10));
        injector.superviseMembers();
        if (choices.drawPercent(90)) {
            simulation.waitUntilReady();
        }
        workload.startTraders(choices.drawInt(2, 5), 35);
        workload.getPairIds().stream().filter(pairId -> choices.drawPercent(70)).forEach(workload::startSubscriber);
        workload.startSending(choices.pickInt(30, 100, 100, 300));
        network.setLatencySpikes(choices.drawPercent(30) ? 0.01 : 0, choices.pickInt(5, 150) * MILLISECOND);

        int faultSharePercent = choices.pickInt(0, 10, 25, 25, 60);
        createFaults().stream()
                .filter(fault -> choices.drawPercent(faultSharePercent))
                .forEach(faults::add);
        createRequests().stream().filter(request -> choices.drawPercent(50)).forEach(requests::add);
        cluster.addMigrationObserver(new PhaseFaults(
                cluster,
                injector,
                choices,
                simulation.coverage,
                choices.pickInt(0, 30, 60, 90),
                () -> runAction(faults)));
        runPeriodically(choices.pickInt(40, 150, 400) * MILLISECOND, () -> runAction(faults));
        runPeriodically(300 * MILLISECOND, () -> runAction(requests));
        runPeriodically(
                choices.pickInt(30, 100, 400) * MILLISECOND,
                () -> requestMigration(pickPairId(), pickMember(Role.PARTITION)));
        runPeriodically(300 * MILLISECOND, this::copyOldState);
        world.runFor(choices.drawNanos(500 * MILLISECOND, 5 * SECOND));

        injector.stopFaults();
        network.setLatencySpikes(0, 0);
        if (choices.drawPercent(1)) {
            pauseOwnerForMinute();
        }
    }

    private List<Action> createFaults() {
        List<Action> all = new ArrayList<>();
        for (Role role : List.of(Role.PARTITION, Role.JOURNAL, Role.GATEWAY, Role.FEED, Role.COORDINATOR)) {
            all.add(new Action(
                    role.getLabel() + " stopped", () -> injectNodeFault(role, NodeFault.KILL, NodeFault.POWER_LOSS)));
            all.add(new Action(role.getLabel() + " paused", () -> injectNodeFault(role, NodeFault.PAUSE)));
            all.add(new Action(
                    role.getLabel() + " cut off or reset",
                    () -> injectNodeFault(
                            role, NodeFault.CUT, NodeFault.CUT_OUTGOING, NodeFault.CUT_INCOMING, NodeFault.RESET)));
        }
        for (Role role : List.of(Role.JOURNAL, Role.FEED)) {
            String disk = role.getLabel() + " disk ";
            all.add(new Action(disk + "slow", () -> storage.slowDisk(pickMember(role))));
            all.add(new Action(disk + "full", () -> storage.fillDisk(pickMember(role))));
            all.add(new Action(
                    disk + "sync error", () -> cluster.getDisk(pickMember(role)).failNextSync()));
            all.add(new Action(disk + "torn write", () -> storage.stopDuringDiskOperation(pickMember(role))));
        }
        Collections.addAll(
                all,
                new Action("journal disk empty", () -> storage.wipeDisk(storage.pickDamageableReplica(pickGroup()))),
                new Action(
                        "journal disk old", () -> storage.restoreOldDisk(storage.pickDamageableReplica(pickGroup()))),
                new Action("journal disk bit flip", () -> storage.flipJournalBit(pickGroup())),
                new Action("journal disk lost with the only other copy cut off", this::loseDiskOfQuorum),
                new Action("checkpoints damaged", () -> storage.damageCheckpoints(pickGroup())),
                new Action("feed disk empty", () -> storage.wipeDisk(pickMember(Role.FEED))),
                new Action("feed disk old", () -> storage.restoreOldDisk(pickMember(Role.FEED))),
                new Action("feed disk bit flip", () -> storage.flipBits(pickMember(Role.FEED), "")),
                new Action("power loss of the whole cluster", () -> stopMembers(cluster.catalog.members())),
                new Action("all coordinators stopped", () -> stopMembers(cluster.catalog.getMembers(Role.COORDINATOR))),
                new Action("all feeds stopped", () -> stopMembers(cluster.catalog.getMembers(Role.FEED))),
                new Action("partition cut off from the gateways", this::cutPartitionFromGateways),
                new Action("store unavailable", this::interruptStore),
                new Action("store restored from an old copy", () -> cluster.ensemble.restoreRecords(oldRecords)),
                new Action("leader session expired", cluster.ensemble::expireLeaderSession),
                new Action("network partitioned", this::partitionNetwork),
                new Action("connections reset with late delivery", this::resetConnections),
                new Action("clock stepped", this::stepClock),
                new Action("slow migration target", this::migrateToSlowTarget),
                new Action(
                        "client reconnects",
                        () -> applyToTrader(trader -> trader.process.execute(trader.session::reconnect))),
                new Action("client restarts without state", () -> applyToTrader(this::restartTrader)),
                new Action(
                        "client logs in twice", () -> workload.startTrader(choices.pickElement(workload.identities))),
                new Action("client paused", () -> applyToTrader(this::pauseTrader)),
                new Action("client cut off", () -> applyToTrader(this::cutTrader)));
        return all;
    }

    private List<Action> createRequests() {
        return List.of(
                new Action(
                        "surge",
                        () -> workload.startSurge(
                                pickTradingPairId(), 1500, choices.drawNanos(20 * MILLISECOND, 300 * MILLISECOND))),
                new Action("late subscriber", () -> workload.startSubscriber(pickTradingPairId())),
                new Action("concurrent migrations", () -> cluster.catalog
                        .pairs()
                        .forEach(pair -> requestMigration(pair.pairId(), pickMember(Role.PARTITION)))),
                new Action("migration abort", this::abortMigration),
                new Action("drain", this::drainPartition),
                new Action(
                        "trading status",
                        () -> cluster.callAdmin(admin ->
                                admin.setTradingStatus(pickTradingPairId(), choices.pickElement(TRADING_STATUSES)))),
                new Action("account disabled", this::disableAccount));
    }

    private void runPeriodically(long meanIntervalNanos, Runnable action) {
        world.schedule(choices.random().nextLong(2 * meanIntervalNanos), () -> {
            if (!injector.isStopped()) {
                action.run();
                runPeriodically(meanIntervalNanos, action);
            }
        });
    }

    private void runAction(List<Action> actions) {
        if (!actions.isEmpty() && !injector.isStopped()) {
            Action action = choices.pickElement(actions);
            LOG.info("action: {}", action.name());
            simulation.coverage.countEvent((actions.equals(faults) ? "fault: " : "request: ") + action.name());
            action.body().run();
        }
    }

    private void runLater(long delayNanos, Runnable action) {
        world.schedule(delayNanos, () -> {
            if (!injector.isStopped()) {
                action.run();
            }
        });
    }

    /** Commands are in flight around the cutover, whatever the seed's rate. */
    private void requestMigration(int pairId, Member target) {
        if (cluster.callAdmin(admin -> admin.migratePair(pairId, target.index())) != null
                && pairId != Records.SESSION_REGISTRY_PAIR_ID
                && choices.drawPercent(60)) {
            workload.startSurge(pairId, 4000, choices.drawNanos(2 * MILLISECOND, 10 * MILLISECOND));
        }
    }

    private void abortMigration() {
        int pairId = pickPairId();
        requestMigration(pairId, pickMember(Role.PARTITION));
        runLater(
                choices.drawNanos(100 * MICROSECOND, 50 * MILLISECOND),
                () -> cluster.callAdmin(admin -> admin.abortMigration(pairId)));
    }

    private void drainPartition() {
        int partitionId = pickMember(Role.PARTITION).index();
        cluster.callAdmin(admin -> admin.setDraining(partitionId, true));
        runLater(injector.drawDurationNanos(), () -> cluster.callAdmin(admin -> admin.setDraining(partitionId, false)));
    }

    private void disableAccount() {
        int accountId = choices.pickElement(workload.identities).accountId();
        cluster.callAdmin(admin -> admin.setAccountDisabled(accountId, true));
        runLater(
                choices.drawNanos(MILLISECOND, 500 * MILLISECOND),
                () -> cluster.callAdmin(admin -> admin.setAccountDisabled(accountId, false)));
    }

    private void injectNodeFault(Role role, NodeFault... kinds) {
        List<Member> members = cluster.catalog.members();
        List<Member> peers = choices.drawPercent(50)
                ? members
                : members.stream().filter(peer -> choices.drawPercent(30)).toList();
        injector.injectFault(
                pickMember(role), choices.pickElement(List.of(kinds)), injector.drawDurationNanos(), peers);
    }

    private void stopMembers(List<Member> members) {
        long durationNanos = choices.drawNanos(MILLISECOND, 2 * SECOND);
        for (Member member : members) {
            injector.injectFault(
                    member,
                    NodeFault.POWER_LOSS,
                    durationNanos + choices.random().nextLong(durationNanos));
        }
    }

    /** Entries commit on two replicas. One of these loses its disk, and the other is cut off when the owner fails. */
    private void loseDiskOfQuorum() {
        PairDefinition pair = choices.pickElement(cluster.catalog.getTradingPairs());
        Member owner = cluster.findOwner(pair.pairId());
        if (owner == null) {
            return;
        }
        Member damaged = storage.pickDamageableReplica(pair.journalGroup());
        List<Member> others = new ArrayList<>(cluster.catalog.getJournalGroup(pair.journalGroup()));
        others.remove(damaged);
        Collections.rotate(others, choices.drawInt(0, 1));
        injector.injectFault(others.get(0), NodeFault.CUT, 2 * SECOND, List.of(owner));
        workload.sendBurst(List.of(pair.pairId()), 5);
        runLater(choices.drawNanos(MILLISECOND, 30 * MILLISECOND), () -> {
            if (storage.tryReserveReplica(damaged)) {
                injector.injectFault(others.get(1), NodeFault.CUT, injector.drawDurationNanos());
                injector.injectFault(owner, choices.pickElement(NodeFault.ALL), injector.drawDurationNanos());
                storage.restoreOldDisk(damaged);
            }
        });
    }

    private void partitionNetwork() {
        Map<Boolean, List<Member>> sides = cluster.catalog.members().stream()
                .collect(Collectors.partitioningBy(member -> choices.drawPercent(40)));
        NodeFault fault = choices.drawPercent(70) ? NodeFault.CUT : NodeFault.CUT_OUTGOING;
        long durationNanos = injector.drawDurationNanos();
        for (Member member : sides.getOrDefault(true, List.of())) {
            injector.injectFault(member, fault, durationNanos, sides.getOrDefault(false, List.of()));
        }
    }

    private void cutPartitionFromGateways() {
        injector.injectFault(
                pickMember(Role.PARTITION),
                choices.pickElement(List.of(NodeFault.CUT, NodeFault.CUT_OUTGOING, NodeFault.CUT_INCOMING)),
                choices.drawNanos(SECOND, 4 * SECOND),
                cluster.catalog.getMembers(Role.GATEWAY));
    }

    private void resetConnections() {
        for (int count = choices.drawInt(1, 20); count > 0; count--) {
            network.resetRandomConnection(choices.drawNanos(100 * MICROSECOND, SECOND));
        }
    }

    private void interruptStore() {
        cluster.ensemble.setAvailable(false);
        injector.scheduleRepair(injector.drawDurationNanos(), () -> cluster.ensemble.setAvailable(true));
    }

    private void stepClock() {
        long skewNanos = choices.drawNanos(MILLISECOND, 3600 * SECOND) * choices.pickInt(-1, 1);
        world.getHost(choices.pickElement(cluster.catalog.members()).host()).setClockSkewNanos(skewNanos);
    }

    /** The target replays a few hundred entries per second, which is less than the surge. */
    private void migrateToSlowTarget() {
        int pairId = pickTradingPairId();
        Member target = pickMember(Role.PARTITION);
        if (cluster.callAdmin(admin -> admin.migratePair(pairId, target.index())) != null) {
            SimulatedProcess process = cluster.getProcess(target);
            long unitNanos = choices.drawNanos(MILLISECOND / 2, 3 * MILLISECOND);
            process.setRoundDelayNanos(
                    Math.min(unitNanos * cluster.plan.partition().roundWorkUnits(), 30 * MILLISECOND));
            injector.scheduleRepair(2 * SECOND, () -> process.setRoundDelayNanos(0));
            workload.startSurge(pairId, 1000, 600 * MILLISECOND);
        }
    }

    private void applyToTrader(Consumer<Trader> action) {
        List<Trader> traders = workload.getLiveTraders();
        if (!traders.isEmpty()) {
            action.accept(choices.pickElement(traders));
        }
    }

    private void restartTrader(Trader trader) {
        trader.stopProcess(choices.drawPercent(30));
        runLater(choices.drawNanos(10 * MICROSECOND, 300 * MILLISECOND), () -> workload.startTrader(trader.identity));
    }

    private void pauseTrader(Trader trader) {
        trader.process.pause();
        injector.scheduleRepair(injector.drawDurationNanos(), trader.process::resume);
    }

    private void cutTrader(Trader trader) {
        String gatewayHost = pickMember(Role.GATEWAY).host();
        switch (choices.drawInt(0, 2)) {
            case 0 -> network.cutOneWay(trader.getName(), gatewayHost);
            case 1 -> network.cutOneWay(gatewayHost, trader.getName());
            default -> network.cut(trader.getName(), gatewayHost);
        }
        injector.scheduleRepair(injector.drawDurationNanos(), () -> network.heal(trader.getName(), gatewayHost));
    }

    private void copyOldState() {
        storage.copyImage(pickMember(choices.drawPercent(75) ? Role.JOURNAL : Role.FEED));
        if (choices.drawPercent(20)) {
            oldRecords = cluster.ensemble.copyRecords();
        }
    }

    /** The owner wakes with commands in its sockets, long after its pairs have been taken over. */
    private void pauseOwnerForMinute() {
        simulation.waitUntilReady();
        int pairId = pickTradingPairId();
        Member owner = cluster.findOwner(pairId);
        if (owner != null) {
            simulation.coverage.countEvent("fault: owner paused for a minute");
            workload.sendBurst(List.of(pairId), 20);
            world.runFor(choices.drawNanos(20 * MICROSECOND, MILLISECOND));
            injector.injectFault(owner, NodeFault.PAUSE, LONG_PAUSE_NANOS);
            world.runFor(2 * SECOND);
            workload.stopSending();
            world.runFor(LONG_PAUSE_NANOS - 2 * SECOND - 10 * MILLISECOND);
            workload.startSending(1000);
            world.runFor(50 * MILLISECOND);
        }
    }

    private Member pickMember(Role role) {
        return choices.pickElement(cluster.catalog.getMembers(role));
    }

    private int pickGroup() {
        return choices.drawInt(0, cluster.catalog.getJournalGroupCount() - 1);
    }

    private int pickTradingPairId() {
        return choices.pickElement(workload.getPairIds());
    }

    private int pickPairId() {
        return choices.drawPercent(10) ? Records.SESSION_REGISTRY_PAIR_ID : pickTradingPairId();
    }
}
