package io.beacon.simulation;

import io.beacon.cluster.Json;
import io.beacon.cluster.Member;
import io.beacon.simulatedruntime.ReleaseNodes;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;

/** This release's nodes in the simulation of the next one, whose {@link PreviousRelease} calls the constructor by reflection. */
public final class ExportedNodes implements ReleaseNodes {
    private final SimulatedCluster cluster;

    public ExportedNodes(SimulatedWorld world, String planJson) {
        cluster = new SimulatedCluster(world, Json.parseJson(planJson, ClusterPlan.class));
    }

    @Override
    public SimulatedProcess startMember(String memberJson) {
        return cluster.startProcess(Json.parseJson(memberJson, Member.class));
    }

    @Override
    public boolean isJournalReady(String memberJson) {
        return cluster.isJournalReady(Json.parseJson(memberJson, Member.class));
    }

    @Override
    public void addPhaseObserver(PhaseObserver observer) {
        cluster.addMigrationObserver(
                (pairId, phase, sourceId, targetId) -> observer.onPhase(pairId, phase.value(), sourceId, targetId));
    }
}
