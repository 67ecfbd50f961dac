package io.beacon.bench.run;

import io.beacon.bench.report.RunRecord.InjectedFault;
import io.beacon.bench.scenario.Fault;
import io.beacon.bench.scenario.LoadPlan;
import io.beacon.bench.scenario.PairPlan;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.launcher.LocalCluster;
import io.beacon.protocol.codec.MigrationPhase;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Injects a scenario's faults into the processes of a local cluster. A migration's phase is learned by polling the
 * coordinator, so a phase of a few milliseconds can pass unseen; the report names the phase that was observed.
 */
final class FaultInjector {
    private static final long PHASE_POLL_MILLIS = 2;

    private final LoadPlan plan;
    private final LocalCluster processes;
    private final Catalog catalog;
    private final AdminClient admin;
    private final RunClock clock;
    private final Consumer<String> progress;
    private final List<InjectedFault> injected = new ArrayList<>();

    FaultInjector(LoadPlan plan, LocalCluster processes, AdminClient admin, RunClock clock, Consumer<String> progress) {
        this.plan = plan;
        this.processes = processes;
        this.catalog = processes.getFile().getCatalog();
        this.admin = admin;
        this.clock = clock;
        this.progress = progress;
    }

    /** Rejects a fault that names a node that the cluster lacks. */
    static void validateFaults(List<Fault> faults, Catalog catalog) {
        faults.stream()
                .filter(fault -> fault.index != null)
                .forEach(fault -> getMember(catalog, getRole(fault), Objects.requireNonNull(fault.index)));
    }

    void scheduleFaults(Timeline timeline) {
        for (Fault fault : plan.getScenario().faults) {
            timeline.scheduleAction(
                    fault.atSeconds, fault.action.getLabel(), fault.role.getLabel(), () -> injectFault(fault));
        }
    }

    synchronized List<InjectedFault> listFaults() {
        return injected.stream()
                .sorted(Comparator.comparingDouble(InjectedFault::atSeconds))
                .toList();
    }

    private void injectFault(Fault fault) throws InterruptedException {
        List<Integer> pairIds =
                plan.selectPairs(fault.pairs).stream().map(PairPlan::getPairId).toList();
        ClusterStatus status = findStatus();
        MigrationRecord migration = null;
        if (fault.phase != Fault.Phase.NONE) {
            migration = waitForMigration(pairIds);
            status = findStatus();
            migration = waitForPhase(migration, MigrationPhase.valueOf(fault.phase.name()));
        }
        Member victim = getMember(catalog, getRole(fault), findVictimIndex(fault, pairIds.get(0), status, migration));
        if (!processes.isRunning(victim)) {
            throw new IllegalStateException(victim.getName() + " is not running on this machine");
        }
        String phase =
                migration == null ? "none" : migration.progress().phase().name().toLowerCase(Locale.ROOT);
        List<Integer> affectedPairIds = listAffectedPairs(victim, status, migration);
        double atSeconds = clock.getSeconds();
        switch (fault.action) {
            case KILL -> processes.killMember(victim);
            case PAUSE -> processes.pauseMember(victim);
            case RESTART -> processes.restartMember(victim);
        }
        synchronized (this) {
            injected.add(new InjectedFault(fault, victim.getName(), phase, atSeconds, affectedPairIds));
        }
        progress.accept("Fault: " + fault.action.getLabel() + " " + victim.getName() + ", phase " + phase);
        endFault(fault, victim, atSeconds);
    }

    /** The end of the load interrupts the wait, so that no node stays paused while the run drains. */
    private void endFault(Fault fault, Member victim, double atSeconds) {
        Double durationSeconds = fault.durationSeconds;
        if (fault.action == Fault.Action.RESTART || (fault.action == Fault.Action.KILL && durationSeconds == null)) {
            return;
        }
        try {
            clock.sleepUntil(
                    durationSeconds == null ? plan.getScenario().durationSeconds : atSeconds + durationSeconds);
        } catch (InterruptedException loadEnded) {
            // The fault ends early.
        }
        if (fault.action == Fault.Action.PAUSE) {
            processes.resumeMember(victim);
        } else {
            processes.restartMember(victim);
        }
    }

    private @Nullable ClusterStatus findStatus() {
        try {
            return admin.getStatus();
        } catch (AdminException unavailable) {
            return null;
        }
    }

    /** Returns the first migration of one of the pairs that is active now or begins later. */
    private MigrationRecord waitForMigration(List<Integer> pairIds) throws InterruptedException {
        long nowEpochNanos = clock.getOriginEpochNanos() + (long) (clock.getSeconds() * 1e9);
        while (true) {
            for (MigrationRecord record : admin.getMigrations()) {
                if (pairIds.contains(record.pairId())
                        && (!record.isFinished() || record.requestEpochNanos() >= nowEpochNanos)) {
                    return record;
                }
            }
            TimeUnit.MILLISECONDS.sleep(PHASE_POLL_MILLIS);
        }
    }

    private MigrationRecord waitForPhase(MigrationRecord first, MigrationPhase phase) throws InterruptedException {
        MigrationRecord record = first;
        while (record.progress().phase().value() < phase.value()) {
            TimeUnit.MILLISECONDS.sleep(PHASE_POLL_MILLIS);
            record = admin.getMigration(record.migrationId());
        }
        if (record.progress().phase() == MigrationPhase.ABORTED) {
            throw new IllegalStateException("the migration was aborted before the phase " + phase);
        }
        return record;
    }

    private int findVictimIndex(
            Fault fault, int pairId, @Nullable ClusterStatus status, @Nullable MigrationRecord migration) {
        if (fault.index != null) {
            return fault.index;
        }
        return switch (fault.role) {
            case SOURCE -> Objects.requireNonNull(migration).sourcePartitionId();
            case TARGET -> Objects.requireNonNull(migration).targetPartitionId();
            case OWNER -> {
                ClusterStatus.PairStatus pair = status == null ? null : status.findPair(pairId);
                if (pair == null || pair.ownerPartitionId() < 0) {
                    throw new IllegalStateException("the owner is unknown: pairId=" + pairId);
                }
                yield pair.ownerPartitionId();
            }
            case COORDINATOR ->
                status == null
                        ? 0
                        : processes.getFile().getMember(status.coordinator()).index();
            default -> 0;
        };
    }

    /** The migrating pair, and the pairs that the victim owns or journals. A node of another role affects all. */
    private List<Integer> listAffectedPairs(
            Member victim, @Nullable ClusterStatus status, @Nullable MigrationRecord migration) {
        Set<Integer> ownedPairIds = status == null
                ? Set.of()
                : status.pairs().stream()
                        .filter(pair -> pair.ownerPartitionId() == victim.index())
                        .map(ClusterStatus.PairStatus::pairId)
                        .collect(Collectors.toSet());
        return plan.getPairs().stream()
                .filter(pair -> (migration != null && migration.pairId() == pair.getPairId())
                        || switch (victim.role()) {
                            case PARTITION -> status == null || ownedPairIds.contains(pair.getPairId());
                            case JOURNAL ->
                                pair.definition().journalGroup() == victim.index() / Catalog.JOURNAL_GROUP_SIZE;
                            default -> true;
                        })
                .map(PairPlan::getPairId)
                .toList();
    }

    private static Role getRole(Fault fault) {
        return switch (fault.role) {
            case OWNER, SOURCE, TARGET -> Role.PARTITION;
            default -> Role.valueOf(fault.role.name());
        };
    }

    private static Member getMember(Catalog catalog, Role role, int index) {
        Member member = catalog.findMember(role, index);
        if (member == null) {
            throw new IllegalArgumentException(
                    "faults: the cluster has no " + role.getLabel() + " with the index " + index);
        }
        return member;
    }
}
