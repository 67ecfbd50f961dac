package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.simulatedruntime.SimulatedNetwork;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Injects a {@link ZoneFault}. The {@link FaultInjector} ends it. */
final class ZoneFaults {
    private static final Logger LOG = LoggerFactory.getLogger(ZoneFaults.class);

    private final SimulatedCluster cluster;
    private final SimulatedNetwork network;
    private final FaultInjector injector;
    private final Workload workload;
    private final Choices choices;

    ZoneFaults(Simulation simulation) {
        cluster = simulation.cluster;
        network = simulation.world.getNetwork();
        injector = simulation.injector;
        workload = simulation.workload;
        choices = simulation.choices;
    }

    /** Returns one action for each kind of fault, or none if the cluster has no zones. */
    List<RandomScenario.Action> createRandomFaults() {
        List<String> zones = cluster.catalog.zones().listNames(cluster.catalog.members());
        return ZoneFault.ALL.stream()
                .filter(fault -> !zones.isEmpty())
                .map(fault -> new RandomScenario.Action(
                        "zone " + fault.getLabel(),
                        () -> injectFault(choices.pickElement(zones), fault, injector.drawDurationNanos())))
                .toList();
    }

    void injectFault(String zone, ZoneFault fault, long durationNanos) {
        LOG.info("fault: {} of zone {}, durationMillis={}", fault, zone, durationNanos / MILLISECOND);
        List<Member> members = listMembers(zone, true);
        List<Member> otherMembers = listMembers(zone, false);
        Consumer<NodeFault> injectIntoMembers = nodeFault ->
                members.forEach(member -> injector.injectFault(member, nodeFault, durationNanos, otherMembers));
        switch (fault) {
            case KILL -> injectIntoMembers.accept(NodeFault.KILL);
            case POWER_LOSS -> injectIntoMembers.accept(NodeFault.POWER_LOSS);
            case PAUSE -> injectIntoMembers.accept(NodeFault.PAUSE);
            case CUT -> {
                injectIntoMembers.accept(NodeFault.CUT);
                members.forEach(member -> cutTraders(member, durationNanos));
            }
            case CUT_FROM_MEMBERS -> injectIntoMembers.accept(NodeFault.CUT);
            case CUT_OUTGOING -> injectIntoMembers.accept(NodeFault.CUT_OUTGOING);
            case CUT_INCOMING -> injectIntoMembers.accept(NodeFault.CUT_INCOMING);
            case SLOW -> {
                setDelayNanos(members, otherMembers, choices.drawNanos(20 * MILLISECOND, 60 * MILLISECOND));
                injector.scheduleRepair(durationNanos, () -> setDelayNanos(members, otherMembers, 0));
            }
            case FLAP -> cutRepeatedly(zone, cluster.world.getMonotonicNanos() + durationNanos);
        }
    }

    private List<Member> listMembers(String zone, boolean inside) {
        Catalog catalog = cluster.getCurrentCatalog();
        return catalog.members().stream()
                .filter(member -> catalog.zones().getZone(member).equals(zone) == inside)
                .toList();
    }

    private void cutTraders(Member member, long durationNanos) {
        for (Trader trader : workload.getLiveTraders()) {
            network.cut(trader.getName(), member.host());
            injector.scheduleRepair(durationNanos, () -> network.heal(trader.getName(), member.host()));
        }
    }

    private void setDelayNanos(List<Member> members, List<Member> otherMembers, long delayNanos) {
        for (Member member : members) {
            cluster.getProcess(member).setRoundDelayNanos(delayNanos);
            otherMembers.forEach(other -> network.setLinkDelayNanos(member.host(), other.host(), delayNanos));
        }
    }

    private void cutRepeatedly(String zone, long endNanos) {
        long remainingNanos = endNanos - cluster.world.getMonotonicNanos();
        if (remainingNanos > 0) {
            long cutNanos = Math.min(remainingNanos, drawTurnNanos());
            injectFault(zone, ZoneFault.CUT, cutNanos);
            injector.scheduleAction(cutNanos + drawTurnNanos(), () -> cutRepeatedly(zone, endNanos));
        }
    }

    private long drawTurnNanos() {
        return choices.drawNanos(50 * MILLISECOND, 600 * MILLISECOND);
    }
}
