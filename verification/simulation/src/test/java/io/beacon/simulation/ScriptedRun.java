package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminMessages.AccessSummary;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.api.AdminService;
import io.beacon.history.VerificationResult;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.MigrationPhase;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/** A ready cluster with two logged-in traders and a book, on which a test scripts its own faults. */
final class ScriptedRun {
    static final int PAIR_ID = 1;

    final Simulation simulation;
    final SimulatedWorld world;
    final SimulatedCluster cluster;
    final Trader trader;
    final Member source;
    final Member target;
    final List<Member> journals;

    private long lastClientOrderId = 1_000_000;

    ScriptedRun(long seed) {
        this(seed, ClusterPlan.createFixed());
    }

    ScriptedRun(long seed, ClusterPlan plan) {
        this(seed, plan, 0);
    }

    ScriptedRun(long seed, ClusterPlan plan, int cancelOnDisconnectPercent) {
        simulation = new Simulation(seed, choices -> plan);
        world = simulation.world;
        cluster = simulation.cluster;
        source = cluster.getMember(Role.PARTITION, 0);
        target = cluster.getMember(Role.PARTITION, 1);
        journals = cluster.catalog.getJournalGroup(0);
        simulation.injector.superviseMembers();
        simulation.waitUntilReady();
        simulation.workload.startTraders(2, cancelOnDisconnectPercent);
        trader = simulation.workload.getLiveTraders().get(0);
        world.runFor(50 * MILLISECOND);
        simulation.workload.sendBurst(List.of(PAIR_ID), 150);
        world.runFor(50 * MILLISECOND);
    }

    /** Sends orders that rest without trading. */
    void sendOrders(int orderCount) {
        for (int count = 0; count < orderCount; count++) {
            trader.sendCommand(createRestingOrder(++lastClientOrderId));
        }
    }

    static Trader.Command createRestingOrder(long clientOrderId) {
        return new Trader.Command(
                PAIR_ID,
                EntryType.NEW_ORDER,
                Side.BUY,
                OrderType.GOOD_TILL_CANCELLED,
                SelfTradePrevention.CANCEL_TAKER,
                clientOrderId,
                1,
                1,
                0);
    }

    long startMigration() {
        return cluster.callAdmin(admin -> admin.migratePair(PAIR_ID, target.index()))
                .migrationId();
    }

    MigrationRecord waitUntilFinished(long migrationId) {
        simulation.waitUntil(
                "the end of the migration", () -> getMigration(migrationId).isFinished() ? null : "it is running");
        return getMigration(migrationId);
    }

    void injectFault(Member member, NodeFault fault, long durationNanos) {
        simulation.injector.injectFault(member, fault, durationNanos);
    }

    void injectFault(Member member, NodeFault fault, long durationNanos, List<Member> peers) {
        simulation.injector.injectFault(member, fault, durationNanos, peers);
    }

    /** Pauses the member for pauseNanos of every intervalNanos, as a CPU quota or a contended host does. */
    void pausePeriodically(Member member, long pauseNanos, long intervalNanos) {
        injectFault(member, NodeFault.PAUSE, pauseNanos);
        simulation.injector.scheduleAction(intervalNanos, () -> pausePeriodically(member, pauseNanos, intervalNanos));
    }

    /** Runs the action when a migration first enters the phase. Returns whether that has happened. */
    BooleanSupplier runAtPhase(MigrationPhase expectedPhase, Runnable action) {
        AtomicBoolean reached = new AtomicBoolean();
        cluster.addMigrationObserver((pairId, phase, sourceId, targetId) -> {
            if (phase == expectedPhase && !reached.getAndSet(true)) {
                action.run();
            }
        });
        return reached::get;
    }

    /** Runs the action inside the member's next send of a message. Returns whether that has happened. */
    BooleanSupplier runAtSend(Member member, int templateId, Runnable action) {
        AtomicBoolean sent = new AtomicBoolean();
        observeSends(member, templateId, () -> {
            if (!sent.getAndSet(true)) {
                action.run();
            }
        });
        return sent::get;
    }

    AtomicInteger countSends(Member member, int templateId) {
        AtomicInteger sendCount = new AtomicInteger();
        observeSends(member, templateId, sendCount::incrementAndGet);
        return sendCount;
    }

    /** A refusal does not count. */
    void waitUntilAckCount(long ackCount) {
        simulation.waitUntil(
                "ackCount=" + ackCount,
                () -> trader.getAckCount() == ackCount ? null : "ackCount=" + trader.getAckCount());
    }

    /** Stops the faults, and applies every check of the end of a seed. */
    VerificationResult.Counts verifyRecovery() {
        simulation.injector.stopFaults();
        return simulation.verifyRecovery().counts();
    }

    private MigrationRecord getMigration(long migrationId) {
        return cluster.callAdmin(admin -> admin.getMigration(migrationId));
    }

    private void observeSends(Member member, int templateId, Runnable action) {
        world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (sender.getHost().getName().equals(member.host())
                    && Messages.getTemplateId(buffer, offset) == templateId) {
                action.run();
            }
        });
    }

    /** Runs `beacon access confirm` as soon as the leader has recorded the restore or the accepted loss. */
    void confirmRestore() {
        simulation.waitUntil("suspended logins", () -> {
            AccessSummary summary = cluster.callAdmin(AdminService::getAccessSummary);
            return summary != null
                            && summary.loginsSuspended()
                            && cluster.callAdmin(AdminService::confirmAccess) != null
                    ? null
                    : "the leader has not accepted the confirmation";
        });
        simulation.waitUntil("the confirmation", () -> {
            AccessSummary summary = cluster.callAdmin(AdminService::getAccessSummary);
            return summary != null && !summary.loginsSuspended() ? null : "it is not committed";
        });
    }
}
