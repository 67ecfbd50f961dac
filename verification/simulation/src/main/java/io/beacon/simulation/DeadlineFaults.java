package io.beacon.simulation;

import static io.beacon.simulation.Choices.MICROSECOND;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.simulation.RandomScenario.Action;
import java.util.List;

/** Starts a cancel_all_after or a grace period on a pair with orders, and causes a fault while it runs. */
final class DeadlineFaults {
    static final int GRACE_MILLIS = 300;

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final Workload workload;
    private final FaultInjector injector;
    private final Choices choices;
    private final RandomTargets targets;

    DeadlineFaults(Simulation simulation, RandomTargets targets) {
        this.simulation = simulation;
        this.targets = targets;
        cluster = simulation.cluster;
        workload = simulation.workload;
        injector = simulation.injector;
        choices = simulation.choices;
    }

    void startDeadline() {
        List<Trader> traders = workload.getLiveTraders().stream()
                .filter(trader -> trader.canSend() && workload.identities.contains(trader.identity))
                .toList();
        if (traders.isEmpty()) {
            return;
        }
        Trader trader = choices.pickElement(traders);
        int pairId = targets.pickTradingPairId();
        workload.sendCommands(trader, List.of(pairId), 10);
        if (workload.getCancelOnDisconnectAccountIds().contains(trader.identity.accountId())
                && choices.drawPercent(60)) {
            injector.scheduleAction(drawDelayNanos(), () -> restartAfterAbsence(trader));
        } else {
            trader.sendCommand(Trader.Command.createCancelAllAfter(pairId, choices.drawInt(10, GRACE_MILLIS)));
        }
        workload.startSurge(pairId, 300, 2 * GRACE_MILLIS * MILLISECOND);
        Action fault = choices.pickElement(createFaults(pairId));
        injector.scheduleAction(drawDelayNanos(), () -> {
            simulation.coverage.countEvent("deadlines: " + fault.name());
            fault.body().run();
        });
    }

    private List<Action> createFaults(int pairId) {
        return List.of(
                new Action("no fault", () -> {}),
                new Action("journal stalled", this::stallJournal),
                new Action("owner paused", () -> injectOwnerFault(pairId, NodeFault.PAUSE)),
                new Action("owner killed", () -> injectOwnerFault(pairId, NodeFault.KILL)),
                new Action(
                        "pair migrated",
                        () -> cluster.callAdmin(admin -> admin.migratePair(
                                pairId, targets.pickMember(Role.PARTITION).index()))),
                new Action(
                        "partition's clock stepped",
                        () -> simulation.entryTimes.stepClock(
                                targets.pickMember(Role.PARTITION).host(),
                                choices.drawNanos(10 * MILLISECOND, 60 * SECOND) * choices.pickInt(-1, 1))));
    }

    /** Meanwhile, other clients of the key send a login and stop, mostly before it is accepted. */
    private void restartAfterAbsence(Trader trader) {
        trader.stopProcess(false);
        long absenceNanos = choices.random().nextLong(3 * GRACE_MILLIS * MILLISECOND);
        for (int count = choices.drawInt(0, 3); count > 0; count--) {
            injector.scheduleAction(choices.random().nextLong(absenceNanos + 1), () -> {
                Trader attempt = workload.startTrader(trader.identity);
                injector.scheduleAction(
                        choices.drawNanos(500 * MICROSECOND, 100 * MILLISECOND), () -> attempt.stopProcess(false));
            });
        }
        injector.scheduleAction(absenceNanos, () -> workload.startTrader(trader.identity));
    }

    private void stallJournal() {
        long durationNanos = drawDurationNanos();
        for (Member replica :
                cluster.catalog.getJournalGroup(targets.pickGroup()).subList(0, 2)) {
            injector.injectFault(replica, NodeFault.PAUSE, durationNanos);
        }
    }

    private void injectOwnerFault(int pairId, NodeFault fault) {
        Member owner = cluster.findOwner(pairId);
        if (owner != null) {
            injector.injectFault(owner, fault, drawDurationNanos());
        }
    }

    private long drawDelayNanos() {
        return choices.drawNanos(2 * MILLISECOND, GRACE_MILLIS * MILLISECOND);
    }

    private long drawDurationNanos() {
        return choices.drawNanos(50 * MILLISECOND, 3 * GRACE_MILLIS * MILLISECOND);
    }
}
