package io.beacon.simulation;

import static io.beacon.simulation.Choices.MICROSECOND;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;

import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.simulatedruntime.SimulatedNetwork;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulation.RandomScenario.Action;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The kinds of fault that a {@link RandomScenario} draws from. */
final class RandomFaults {
    private final SimulatedCluster cluster;
    private final EntryTimes entryTimes;
    private final SimulatedNetwork network;
    private final Workload workload;
    private final FaultInjector injector;
    private final StorageFaults storage;
    private final SlowMemberFaults slowMembers;
    private final Choices choices;
    private final RandomTargets targets;
    private final CatalogChanges catalogChanges;
    private Map<String, String> oldRecords = Map.of();

    RandomFaults(Simulation simulation, RandomTargets targets) {
        this.targets = targets;
        slowMembers = new SlowMemberFaults(simulation, targets);
        catalogChanges = simulation.catalogChanges;
        cluster = simulation.cluster;
        entryTimes = simulation.entryTimes;
        network = simulation.world.getNetwork();
        workload = simulation.workload;
        injector = simulation.injector;
        choices = simulation.choices;
        storage = new StorageFaults(cluster, injector, choices);
    }

    List<Action> createFaults() {
        List<Action> all = new ArrayList<>(slowMembers.createFaults());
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
            all.add(new Action(disk + "slow", () -> storage.slowDisk(targets.pickMember(role))));
            all.add(new Action(disk + "hung", () -> storage.hangDisk(targets.pickMember(role))));
            all.add(new Action(disk + "full", () -> storage.fillDisk(targets.pickMember(role))));
            all.add(new Action(disk + "sync error", () -> cluster.getDisk(targets.pickMember(role))
                    .failNextSync()));
            all.add(new Action(disk + "torn write", () -> storage.stopDuringDiskOperation(targets.pickMember(role))));
        }
        Collections.addAll(
                all,
                new Action(
                        "journal disk empty",
                        () -> storage.wipeDisk(storage.pickDamageableReplica(targets.pickGroup()))),
                new Action(
                        "journal disk old",
                        () -> storage.restoreOldDisk(storage.pickDamageableReplica(targets.pickGroup()))),
                new Action("journal disk bit flip", () -> storage.flipJournalBit(targets.pickGroup())),
                new Action("journal disk lost with the only other copy cut off", this::loseDiskOfQuorum),
                new Action("checkpoints damaged", () -> storage.damageCheckpoints(targets.pickGroup())),
                new Action("checkpoints deleted", () -> storage.deleteCheckpoints(targets.pickGroup())),
                new Action("feed disk empty", () -> storage.wipeDisk(targets.pickMember(Role.FEED))),
                new Action("feed disk old", () -> storage.restoreOldDisk(targets.pickMember(Role.FEED))),
                new Action("feed disk bit flip", () -> storage.flipBits(targets.pickMember(Role.FEED), "")),
                new Action("power loss of the whole cluster", () -> stopMembers(cluster.catalog.members())),
                new Action("all coordinators stopped", () -> stopMembers(cluster.catalog.getMembers(Role.COORDINATOR))),
                new Action("all feeds stopped", () -> stopMembers(cluster.catalog.getMembers(Role.FEED))),
                new Action("partition cut off from the gateways", this::cutPartitionFromGateways),
                new Action("store unavailable", this::interruptStore),
                new Action("store restored from an old copy", () -> cluster.ensemble.restoreRecords(oldRecords)),
                new Action("store lost in a full restart", catalogChanges::eraseStoreAndRestartNodes),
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

    boolean hasFlippedBit(int group) {
        return storage.hasFlippedBit(group);
    }

    void copyOldState() {
        storage.copyImage(targets.pickMember(choices.drawPercent(75) ? Role.JOURNAL : Role.FEED));
        if (choices.drawPercent(20)) {
            oldRecords = cluster.ensemble.copyRecords();
        }
    }

    private void injectNodeFault(Role role, NodeFault... kinds) {
        List<Member> members = cluster.catalog.members();
        List<Member> peers = choices.drawPercent(50)
                ? members
                : members.stream().filter(peer -> choices.drawPercent(30)).toList();
        injector.injectFault(
                targets.pickMember(role), choices.pickElement(List.of(kinds)), injector.drawDurationNanos(), peers);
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
        injector.scheduleAction(choices.drawNanos(MILLISECOND, 30 * MILLISECOND), () -> {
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
                targets.pickMember(Role.PARTITION),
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
        entryTimes.stepClock(choices.pickElement(cluster.catalog.members()).host(), skewNanos);
    }

    /** The target replays a few hundred entries per second, which is less than the surge. */
    private void migrateToSlowTarget() {
        int pairId = targets.pickTradingPairId();
        Member target = targets.pickMember(Role.PARTITION);
        if (cluster.callAdmin(admin -> admin.migratePair(pairId, target.index())) != null) {
            SimulatedProcess process = cluster.getProcess(target);
            long unitNanos = choices.drawNanos(MILLISECOND / 2, 3 * MILLISECOND);
            process.setRoundDelayNanos(
                    Math.min(unitNanos * cluster.plan.partition().roundWorkUnits(), 30 * MILLISECOND));
            // The throttle starts only after more than a second of lag.
            boolean longSurge = choices.drawPercent(70);
            injector.scheduleRepair((longSurge ? 3 : 2) * SECOND, () -> process.setRoundDelayNanos(0));
            workload.startSurge(pairId, 1000, longSurge ? 2 * SECOND : 600 * MILLISECOND);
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
        injector.scheduleAction(
                choices.drawNanos(10 * MICROSECOND, 300 * MILLISECOND), () -> workload.startTrader(trader.identity));
    }

    private void pauseTrader(Trader trader) {
        trader.process.pause();
        injector.scheduleRepair(injector.drawDurationNanos(), trader.process::resume);
    }

    private void cutTrader(Trader trader) {
        String gatewayHost = targets.pickMember(Role.GATEWAY).host();
        switch (choices.drawInt(0, 2)) {
            case 0 -> network.cutOneWay(trader.getName(), gatewayHost);
            case 1 -> network.cutOneWay(gatewayHost, trader.getName());
            default -> network.cut(trader.getName(), gatewayHost);
        }
        injector.scheduleRepair(injector.drawDurationNanos(), () -> network.heal(trader.getName(), gatewayHost));
    }
}
