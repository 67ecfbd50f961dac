package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Feature;
import io.beacon.cluster.Json;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.codec.MigrationPhase;
import io.beacon.simulatedruntime.ReleaseNodes;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Draws the release of each starting process, so that every restart may be an upgrade or its reversal. After the faults it completes
 * and finalizes the upgrade. Coordinators always run this release, because the checks call their classes.
 */
final class MixedReleases {
    private static final Logger LOG = LoggerFactory.getLogger(MixedReleases.class);

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final ReleaseNodes previousNodes;
    private final Set<Member> previousMembers = new LinkedHashSet<>();
    private boolean completing;

    MixedReleases(Simulation simulation, PreviousRelease release) {
        this.simulation = simulation;
        cluster = simulation.cluster;
        previousNodes = release.createNodes(cluster.world, Json.formatJson(cluster.plan));
        previousNodes.addPhaseObserver((pairId, phaseValue, sourceId, targetId) ->
                cluster.notifyPhase(pairId, MigrationPhase.get(phaseValue), sourceId, targetId));
        cluster.addMigrationObserver((pairId, phase, sourceId, targetId) -> {
            if (phase == MigrationPhase.COMPLETED) {
                simulation.coverage.countEvent(
                        "upgrade: migration from " + describeRelease(sourceId) + " to " + describeRelease(targetId));
            }
        });
    }

    /** Only a cluster with the data of an earlier release starts below the newest level. */
    static ClusterPlan startAtLevel(ClusterPlan plan, int featureLevel) {
        return new ClusterPlan(
                plan.catalog().withVersion(Catalog.LAYOUT_VERSION).withMinFeatureLevel(featureLevel),
                plan.partition(),
                plan.journal(),
                plan.journalClient(),
                plan.checkpoint(),
                plan.gateway(),
                plan.feed(),
                plan.coordinator());
    }

    /** Returns null if member is to run this release. */
    @Nullable
    SimulatedProcess tryStartPrevious(Member member) {
        previousMembers.remove(member);
        if (completing || member.role() == Role.COORDINATOR || simulation.choices.drawPercent(50)) {
            return null;
        }
        LOG.info("{} runs the previous release", member.getName());
        previousMembers.add(member);
        return previousNodes.startMember(Json.formatJson(member));
    }

    boolean runsPrevious(Member member) {
        return previousMembers.contains(member);
    }

    boolean isJournalReady(Member member) {
        return previousNodes.isJournalReady(Json.formatJson(member));
    }

    /** Requires that all faults have stopped. */
    void completeUpgrade() {
        completing = true;
        simulation.waitUntilReady();
        for (Member member : List.copyOf(previousMembers)) {
            if (cluster.isActiveMember(member)) {
                restartMember(member);
            }
        }
        simulation.waitUntil("the finalization", () -> {
            CompletableFuture<?> result = cluster.callAdmin(AdminService::finalizeUpgrade);
            return result != null
                            && cluster.world.runUntil(result::isDone, SECOND)
                            && !result.isCompletedExceptionally()
                    ? null
                    : "result=" + result;
        });
        simulation.workload.commands.usesTexts = true;
        for (int pairId : simulation.workload.getPairIds()) {
            simulation.workload.sendBurst(List.of(pairId), 20);
            cluster.world.runFor(20 * MILLISECOND);
            cluster.callAdmin(admin -> admin.migratePair(pairId, null));
        }
        cluster.world.runFor(500 * MILLISECOND);
        simulation.coverage.countEvent("upgrade: finalization");
    }

    private void restartMember(Member member) {
        if (runsPrevious(member)
                && cluster.catalog.members().contains(member)
                && cluster.catalog.featureLevel() < Feature.NEWEST_LEVEL
                && cluster.callAdmin(AdminService::finalizeUpgrade) != null) {
            throw new Violation(
                    "the leader accepted the finalization while " + member.getName() + " runs the previous release");
        }
        cluster.getProcess(member).kill();
        cluster.startMember(member);
        cluster.world.runFor(300 * MILLISECOND); // Until the leader has noticed the restart.
        simulation.waitUntilReady();
    }

    private String describeRelease(int partitionId) {
        return previousMembers.stream()
                        .anyMatch(member -> member.role() == Role.PARTITION && member.index() == partitionId)
                ? "previous"
                : "current";
    }
}
