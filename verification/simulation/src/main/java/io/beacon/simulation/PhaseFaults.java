package io.beacon.simulation;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.partition.MigrationObserver;
import io.beacon.protocol.codec.MigrationPhase;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Injects one fault, or two, into the coordinator, source and target of a migration when it enters a phase. */
final class PhaseFaults implements MigrationObserver {
    enum Participant {
        COORDINATOR,
        SOURCE,
        TARGET;

        String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    static final List<MigrationPhase> PHASES = List.of(
            MigrationPhase.PREPARE,
            MigrationPhase.SNAPSHOT,
            MigrationPhase.CATCH_UP,
            MigrationPhase.CUTOVER,
            MigrationPhase.COMPLETED);

    private static final long MAX_DELAY_NANOS = 900 * Choices.MICROSECOND;

    private static final class Migration {
        final Member source;
        final Member target;
        final MigrationPhase faultPhase;
        MigrationPhase phase = MigrationPhase.PREPARE;

        Migration(Member source, Member target, MigrationPhase faultPhase) {
            this.source = source;
            this.target = target;
            this.faultPhase = faultPhase;
        }
    }

    /** A fault that was injected, with the phase that was current at that moment. */
    private record Injection(MigrationPhase phase, Participant participant, NodeFault fault) {}

    private final SimulatedCluster cluster;
    private final FaultInjector injector;
    private final Choices choices;
    private final Coverage coverage;
    private final int faultPercent;
    private final Runnable otherFault;
    private final Map<List<Integer>, Migration> migrationsByPairAndSource = new HashMap<>();

    /** otherFault injects a fault elsewhere, such as in the journal. */
    PhaseFaults(
            SimulatedCluster cluster,
            FaultInjector injector,
            Choices choices,
            Coverage coverage,
            int faultPercent,
            Runnable otherFault) {
        this.cluster = cluster;
        this.injector = injector;
        this.choices = choices;
        this.coverage = coverage;
        this.faultPercent = faultPercent;
        this.otherFault = otherFault;
    }

    @Override
    public void onPhase(int pairId, MigrationPhase phase, int sourcePartitionId, int targetPartitionId) {
        List<Integer> key = List.of(pairId, sourcePartitionId);
        if (phase == MigrationPhase.PREPARE) {
            MigrationPhase faultPhase = choices.drawPercent(25) ? MigrationPhase.CUTOVER : choices.pickElement(PHASES);
            migrationsByPairAndSource.put(
                    key,
                    new Migration(
                            cluster.getMember(Role.PARTITION, sourcePartitionId),
                            cluster.getMember(Role.PARTITION, targetPartitionId),
                            choices.drawPercent(faultPercent) ? faultPhase : MigrationPhase.NONE));
        }
        Migration migration = migrationsByPairAndSource.get(key);
        if (migration != null) {
            migration.phase = phase;
            if (phase == migration.faultPhase && !injector.isStopped()) {
                scheduleFaults(migration);
            }
        }
    }

    private void scheduleFaults(Migration migration) {
        List<Participant> participants = new ArrayList<>(List.of(Participant.values()));
        List<Injection> injections = new ArrayList<>();
        for (int count = choices.drawInt(1, 2); count > 0; count--) {
            Participant participant = participants.remove(choices.drawInt(0, participants.size() - 1));
            Runnable fault = () -> injectFault(migration, participant, injections);
            if (choices.drawPercent(40)) {
                fault.run();
            } else {
                cluster.world.schedule(choices.random().nextLong(MAX_DELAY_NANOS), fault);
            }
        }
        if (choices.drawPercent(25)) {
            cluster.world.schedule(choices.random().nextLong(MAX_DELAY_NANOS), otherFault);
        }
    }

    private void injectFault(Migration migration, Participant participant, List<Injection> injections) {
        Member member =
                switch (participant) {
                    case COORDINATOR -> cluster.findLeader();
                    case SOURCE -> migration.source;
                    case TARGET -> migration.target;
                };
        if (member == null || !cluster.isRunning(member) || injector.isStopped()) {
            return;
        }
        NodeFault fault = choices.pickElement(NodeFault.ALL);
        injector.injectFault(member, fault, injector.drawDurationNanos(), pickPeers(migration));
        coverage.countPhaseFault(migration.phase, participant, fault);
        for (Injection earlier : injections) {
            if (earlier.phase() == migration.phase) {
                coverage.countPhaseFaultPair(
                        migration.phase, earlier.participant(), earlier.fault(), participant, fault);
            }
        }
        injections.add(new Injection(migration.phase, participant, fault));
    }

    /** A partial cut separates a participant only from the source and target, or from one role. */
    private List<Member> pickPeers(Migration migration) {
        return switch (choices.drawInt(0, 5)) {
            case 0 -> List.of(migration.source, migration.target);
            case 1 ->
                cluster.catalog.getMembers(choices.pickElement(List.of(Role.JOURNAL, Role.GATEWAY, Role.COORDINATOR)));
            default -> cluster.catalog.members();
        };
    }
}
