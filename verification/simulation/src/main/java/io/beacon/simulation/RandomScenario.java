package io.beacon.simulation;

import static io.beacon.simulation.Choices.MICROSECOND;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.simulatedruntime.SimulatedNetwork;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The load, operator requests and faults of one seed. Each seed uses a random subset of the kinds of fault, so that
 * some seeds repeat a few kinds often.
 */
final class RandomScenario {
    private static final Logger LOG = LoggerFactory.getLogger(RandomScenario.class);
    private static final long LONG_PAUSE_NANOS = 60 * SECOND;

    record Action(String name, Runnable body) {}

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final SimulatedWorld world;
    private final SimulatedNetwork network;
    private final Workload workload;
    private final FaultInjector injector;
    private final RandomTargets targets;
    private final Choices choices;
    private final List<Action> faults = new ArrayList<>();
    private final List<Action> requests = new ArrayList<>();

    RandomScenario(Simulation simulation) {
        this.simulation = simulation;
        cluster = simulation.cluster;
        world = simulation.world;
        network = world.getNetwork();
        workload = simulation.workload;
        injector = simulation.injector;
        choices = simulation.choices;
        targets = new RandomTargets(cluster.catalog, workload, choices);
    }

    /** Starts the cluster, runs it under faults, and stops the faults. */
    void runScenario() {
        network.setLatencyNanos(20 * MICROSECOND, choices.pickInt(100, 200, 200, 2000) * MICROSECOND);
        network.setSocketBufferBytes(choices.pickInt(2 << 10, 256 << 10));
        injector.superviseMembers();
        if (choices.drawPercent(90)) {
            simulation.waitUntilReady();
        }
        workload.cancelGraceMillis = simulation.hasDeadlineFaults() ? DeadlineFaults.GRACE_MILLIS : 700;
        workload.commands.drawsQuoteAmounts = true;
        workload.startTraders(choices.drawInt(2, 5), simulation.hasDeadlineFaults() ? 70 : 35);
        workload.getPairIds().stream().filter(pairId -> choices.drawPercent(70)).forEach(workload::startSubscriber);
        workload.startSending(choices.pickInt(30, 100, 100, 300));
        if (simulation.hasFundsCheck()) {
            simulation.fundsWorkloads.add(new FundsWorkload(simulation, targets.pickTradingPairId()));
        }
        network.setLatencySpikes(choices.drawPercent(30) ? 0.01 : 0, choices.pickInt(5, 150) * MILLISECOND);

        RandomFaults faultKinds = new RandomFaults(simulation, targets);
        RandomRequests requestKinds = new RandomRequests(simulation, targets);
        int faultSharePercent = choices.pickInt(0, 10, 25, 25, 60);
        faultKinds.createFaults().stream()
                .filter(fault -> choices.drawPercent(faultSharePercent))
                .forEach(faults::add);
        addZoneFaults();
        requestKinds.createRequests().stream()
                .filter(request -> choices.drawPercent(50))
                .forEach(requests::add);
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
                () -> requestKinds.requestMigration(targets.pickPairId(), targets.pickMember(Role.PARTITION)));
        runPeriodically(300 * MILLISECOND, faultKinds::copyOldState);
        if (simulation.hasDeadlineFaults()) {
            runPeriodically(250 * MILLISECOND, new DeadlineFaults(simulation, targets)::startDeadline);
        }
        world.runFor(choices.drawNanos(500 * MILLISECOND, 5 * SECOND));

        if (choices.drawPercent(12)) {
            migrateUntilThrottled();
        }
        injector.stopFaults();
        network.setLatencySpikes(0, 0);
        if (choices.drawPercent(1)) {
            pauseOwnerForMinute();
        } else if (choices.drawPercent(10)) {
            simulation.coverage.countEvent(LivenessCheck.RUN_EVENT);
            LivenessCheck check = new LivenessCheck(simulation);
            check.verifyLiveness(check.drawFaults());
        } else if (choices.drawPercent(10)) {
            int group = choices.pickElement(cluster.catalog.pairs()).journalGroup();
            if (!faultKinds.hasFlippedBit(group)) {
                new ReplicaReplacements(simulation).replaceRandomReplicas(group);
            }
        } else if (choices.drawPercent(5)) {
            simulation.waitUntilReady();
            migrateUntilThrottled();
        } else if (choices.drawPercent(2)) {
            new DiskOutageCheck(simulation).verifyRestartDuringOutage(targets.pickGroup());
        } else if (choices.drawPercent(8)) {
            int group = targets.pickGroup();
            if (!faultKinds.hasFlippedBit(group)) {
                simulation.coverage.countEvent("request: three journal disks replaced in turn");
                new CheckpointCheck(simulation).replaceDisks(group);
            }
        } else if (choices.drawPercent(8)) {
            int group = targets.pickGroup();
            if (!faultKinds.hasFlippedBit(group)) {
                new CheckpointCheck(simulation).verifyBackups(group);
            }
        }
    }

    /** Zones fail at random times, and just after a migration enters a phase. */
    private void addZoneFaults() {
        List<Action> zoneFaults = new ZoneFaults(simulation)
                .createRandomFaults().stream()
                        .filter(fault -> choices.drawPercent(30))
                        .toList();
        faults.addAll(zoneFaults);
        cluster.addMigrationObserver((pairId, phase, sourcePartitionId, targetPartitionId) -> {
            if (!zoneFaults.isEmpty() && choices.drawPercent(5)) {
                injector.scheduleAction(choices.random().nextLong(300 * MICROSECOND), () -> {
                    simulation.coverage.countEvent("zone fault in phase " + phase);
                    choices.pickElement(zoneFaults).body().run();
                });
            }
        });
    }

    private void runPeriodically(long meanIntervalNanos, Runnable action) {
        injector.scheduleAction(choices.random().nextLong(2 * meanIntervalNanos), () -> {
            action.run();
            runPeriodically(meanIntervalNanos, action);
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

    /** The target is slow until the source throttles. The half second after it leaves time for the cutover. */
    private void migrateUntilThrottled() {
        int pairId = targets.pickTradingPairId();
        List<Member> candidates = new ArrayList<>(cluster.catalog.getMembers(Role.PARTITION));
        candidates.remove(cluster.findOwner(pairId));
        int targetId = choices.pickElement(candidates).index();
        MigrationRecord started = cluster.callAdmin(admin -> admin.migratePair(pairId, targetId));
        if (started == null) {
            return;
        }
        simulation.coverage.countEvent("fault: slow target until the throttle");
        SimulatedProcess target = cluster.getProcess(cluster.getMember(Role.PARTITION, started.targetPartitionId()));
        target.setRoundDelayNanos(Math.min(
                choices.drawNanos(MILLISECOND / 2, 2 * MILLISECOND)
                        * cluster.plan.partition().roundWorkUnits(),
                30 * MILLISECOND));
        long endNanos = world.getMonotonicNanos() + 3 * SECOND;
        workload.startSurge(pairId, 1000, 3 * SECOND);
        MigrationRecord migration = started;
        while (migration != null
                && !migration.isFinished()
                && !migration.progress().throttled()
                && world.getMonotonicNanos() < endNanos) {
            world.runFor(50 * MILLISECOND);
            migration = cluster.callAdmin(admin -> admin.getMigration(started.migrationId()));
        }
        target.setRoundDelayNanos(0);
        world.runFor(500 * MILLISECOND);
    }

    /** The owner wakes with commands in its sockets, long after its pairs have been taken over. */
    private void pauseOwnerForMinute() {
        simulation.waitUntilReady();
        int pairId = targets.pickTradingPairId();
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
}
