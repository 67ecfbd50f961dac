package io.beacon.partition;

import static io.beacon.partition.ScriptedCoordinator.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.Epochs;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.LoadCheckpointDecoder;
import io.beacon.protocol.codec.MigrationPhase;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each transition between the roles of a pair, as the partitions report it. Partition 0 starts as the owner. */
class PairTransitionTest {
    private static final long LIMIT_BYTES = 1 << 20;
    private static final int EXCESSIVE_SESSION_COUNT = 10_000;

    private final ScriptedCoordinator coordinator = new ScriptedCoordinator(LIMIT_BYTES);
    private long firstEpoch;

    @BeforeEach
    void assignPair() {
        coordinator.takeOverPair(0, Epochs.NONE);
        assertRoles(0, ABSENT, "TAKING_OVER", "OWNER");
        firstEpoch = coordinator.getEpoch(0);
    }

    @Test
    void shouldLoadAndReleaseAStandby() {
        coordinator.followPair(1);
        coordinator.releasePair(1, Epochs.NONE);
        assertRoles(1, ABSENT, "LOADING", "STANDBY", ABSENT);
        assertRoles(0, "OWNER");
    }

    @Test
    void shouldTakeOverFromAStandbyAndReleaseTheFormerOwner() {
        coordinator.followPair(1);
        coordinator.takeOverPair(1, firstEpoch);
        assertRoles(1, ABSENT, "LOADING", "STANDBY", "TAKING_OVER", "OWNER");
        coordinator.releasePair(0, coordinator.getEpoch(1));
        assertThat(coordinator.takeRoles(0)).endsWith(ABSENT);
    }

    @Test
    void shouldEndAStaleEpochBeforeATakeover() {
        coordinator.takeOverPair(1, firstEpoch);
        long secondEpoch = coordinator.getEpoch(1);
        coordinator.takeOverPair(0, secondEpoch);
        assertThat(coordinator.takeRoles(0)).doesNotContain(ABSENT).endsWith("TAKING_OVER", "OWNER");
        assertThat(coordinator.getEpoch(0)).isGreaterThan(secondEpoch);
    }

    @Test
    void shouldIgnoreRepeatedAndStaleRequestsAsOwner() {
        coordinator.takeOverPair(0, Epochs.NONE);
        coordinator.followPair(0);
        coordinator.releasePair(0, firstEpoch);
        coordinator.migratePair(0, firstEpoch - 1);
        assertRoles(0, "OWNER");
        assertRoles(1, ABSENT);
        assertThat(coordinator.getEpoch(0)).isEqualTo(firstEpoch);
    }

    @Test
    void shouldIgnoreAStaleTakeoverAsStandby() {
        coordinator.followPair(1);
        coordinator.takeOverPair(1, Epochs.NONE);
        assertRoles(1, ABSENT, "LOADING", "STANDBY");
    }

    @Test
    void shouldNotOwnWithoutAJournalQuorum() {
        coordinator.followPair(1);
        coordinator.getJournals().subList(0, 2).forEach(SimulatedProcess::pause);
        coordinator.takeOverPair(1, firstEpoch);
        assertRoles(1, ABSENT, "LOADING", "STANDBY", "TAKING_OVER");
        coordinator.releasePair(1, firstEpoch);
        assertRoles(1, "TAKING_OVER", ABSENT);
    }

    @Test
    void shouldHandOffToATargetWithoutACopy() {
        coordinator.migratePair(0, firstEpoch);
        assertRoles(0, "OWNER", "SEALED", ABSENT);
        assertRoles(1, ABSENT, "TARGET", "TAKING_OVER", "OWNER");
        assertThat(coordinator.getEpoch(1)).isEqualTo(Epochs.getNextHandoffEpoch(firstEpoch));
    }

    @Test
    void shouldHandOffToAStandbyAndKeepACopyOnRequest() {
        coordinator.followPair(1);
        coordinator.runAtPhase(MigrationPhase.PREPARE, () -> coordinator.sendFollowRequest(0));
        coordinator.migratePair(0, firstEpoch);
        assertRoles(0, "OWNER", "SEALED", "LOADING", "STANDBY");
        assertRoles(1, ABSENT, "LOADING", "STANDBY", "TARGET", "TAKING_OVER", "OWNER");
    }

    @Test
    void shouldKeepTheEpochIfTheTargetEndsBeforeTheSeal() {
        migrateAndKill(MigrationPhase.SNAPSHOT, 1);
        assertRoles(0, "OWNER");
        assertThat(coordinator.getEpoch(0)).isEqualTo(firstEpoch);
    }

    @Test
    void shouldTakeThePairBackIfTheTargetEndsAtTheSeal() {
        migrateAndKill(MigrationPhase.CUTOVER, 1);
        assertRoles(0, "OWNER", "SEALED", "TAKING_OVER", "OWNER");
        assertThat(coordinator.getEpoch(0)).isGreaterThan(Epochs.getNextHandoffEpoch(firstEpoch));
    }

    @Test
    void shouldNotTakeThePairBackFromATargetThatTakesItOverAtTheSeal() {
        coordinator.runAtPhase(MigrationPhase.CUTOVER, () -> {
            coordinator.cutOneWay(0, 1);
            coordinator.sendTakeoverRequest(1, firstEpoch);
        });
        coordinator.migratePair(0, firstEpoch);
        assertThat(coordinator.takeRoles(0)).contains("SEALED").doesNotContain("TAKING_OVER");
        assertThat(coordinator.takeRoles(1)).endsWith("TAKING_OVER", "OWNER");
    }

    @Test
    void shouldDropAnUnloadedTargetIfTheSourceEnds() {
        migrateAndKill(MigrationPhase.SNAPSHOT, 0);
        assertRoles(1, ABSENT, "TARGET", ABSENT);
    }

    @Test
    void shouldKeepALoadedTargetAsStandbyIfTheSourceEnds() {
        migrateAndKill(MigrationPhase.CATCH_UP, 0);
        assertThat(coordinator.takeRoles(1)).startsWith(ABSENT, "TARGET").endsWith("STANDBY");
    }

    @Test
    void shouldDropAStandbyThatOutgrowsItsPartition() {
        coordinator.followPair(1);
        coordinator.fenceSessions(0, EXCESSIVE_SESSION_COUNT);
        assertRoles(1, ABSENT, "LOADING", "STANDBY", ABSENT);
        assertThat(coordinator.getFailureCauses()).isEmpty();
    }

    @Test
    void shouldRefuseAnOfferAndReportATakeoverThatDoNotFit() {
        coordinator.fenceSessions(0, EXCESSIVE_SESSION_COUNT);
        coordinator.migratePair(0, firstEpoch);
        assertRoles(1, ABSENT);
        coordinator.takeOverPair(1, firstEpoch);
        assertRoles(1, ABSENT, "TAKING_OVER", ABSENT);
        assertThat(coordinator.getFailureCauses()).singleElement().asString().contains("direct_memory_mebibytes");
    }

    @Test
    void shouldReplaceAReplayFromTheFirstEntryOnceACheckpointIsReachable() {
        ScriptedCoordinator cluster =
                new ScriptedCoordinator(1L << 30, "{checkpoint_entry_count: 10000, max_unapplied_entry_count: 1024}");
        cluster.takeOverPair(0, Epochs.NONE);
        for (int round = 0; round < 4; round++) {
            cluster.fenceSessions(0, 30_000);
        }
        cluster.getJournals().forEach(SimulatedProcess::pause);
        cluster.followPair(1);
        cluster.runUntilSettled();
        List<String> loadingServers = new ArrayList<>();
        cluster.getWorld().getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) == LoadCheckpointDecoder.TEMPLATE_ID) {
                loadingServers.add(receiver.getHost().getName());
            }
        });

        cluster.getPartition(1).setRoundDelayNanos(TimeUnit.MILLISECONDS.toNanos(100));
        cluster.getJournals().forEach(SimulatedProcess::resume);
        cluster.getWorld().runFor(TimeUnit.SECONDS.toNanos(10));
        cluster.getPartition(1).setRoundDelayNanos(0);
        cluster.takeOverPair(1, cluster.getEpoch(0));

        // The slow download makes the partition probe the other copy. A second download would ask one server again.
        assertThat(loadingServers).hasSize(2).doesNotHaveDuplicates();
        assertThat(cluster.takeRoles(1)).endsWith("OWNER");
    }

    private void migrateAndKill(MigrationPhase phase, int partitionId) {
        coordinator.runAtPhase(phase, coordinator.getPartition(partitionId)::kill);
        coordinator.migratePair(0, firstEpoch);
    }

    private void assertRoles(int partitionId, String... expectedRoles) {
        assertThat(coordinator.takeRoles(partitionId)).containsExactly(expectedRoles);
    }
}
