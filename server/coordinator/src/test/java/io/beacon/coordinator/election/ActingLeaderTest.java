package io.beacon.coordinator.election;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.ScriptedCluster;
import io.beacon.protocol.Epochs;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All durations are simulated time. */
class ActingLeaderTest {
    /** The store elects nobody, as while ZooKeeper replaces its own leader. The old leader still hears an owner. */
    @Test
    void shouldTakeOverWithoutTheStoreWhenTheLeaderIsInAMinority() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(30);
        List<String> minority = List.of(cluster.findLeaderName(), "partition-0");
        cluster.ensemble.setAvailable(false);
        for (Member member : cluster.fileCatalog.members()) {
            if (!minority.contains(member.host())) {
                minority.forEach(host -> cluster.world.getNetwork().cut(host, member.host()));
            }
        }

        cluster.runMillis(1_200);
        assertThat(cluster.getOwnerIds(1, 2, 3)).containsOnly(0);
        cluster.runMillis(800);
        assertThat(cluster.getOwnerIds(1, 2, 3)).containsOnly(1, 2);
    }

    @Test
    void shouldOrderNoTakeoverOfRunningOwnersWithoutALeader() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(31);
        cluster.ensemble.setAvailable(false);
        cluster.runMillis(20_000);

        assertThat(cluster.findLeaderName()).isNull();
        assertThat(cluster.takeoverOrders).isEmpty();
    }

    /** The first follower hears neither the leader nor an owner, but the other follower hears the leader. */
    @Test
    void shouldOrderNoTakeoverFromAFollowerThatAloneMissesTheLeader() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(32);
        String leaderName = cluster.findLeaderName();
        String followerName = leaderName.equals("coordinator-0") ? "coordinator-1" : "coordinator-0";
        cluster.world.getNetwork().cut(followerName, leaderName);
        cluster.world.getNetwork().cut(followerName, "partition-0");
        cluster.runMillis(20_000);

        assertThat(cluster.takeoverOrders).isEmpty();
    }

    /** The last status of a failed coordinator must not keep it chosen. */
    @Test
    void shouldChooseTheNextCoordinatorWhenTheActingLeaderFailsWithAnOwner() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(33);
        cluster.ensemble.setAvailable(false);
        cluster.runMillis(5_000);
        cluster.getProcess("coordinator-0").kill();
        cluster.getProcess("partition-0").kill();
        cluster.runMillis(1_000);

        assertThat(cluster.findLeaderName()).isNull();
        assertThat(cluster.getOwnerIds(1, 2, 3)).containsOnly(1, 2);
    }

    /** The acting leader still hears the other coordinators, but can order nothing. */
    @Test
    void shouldChooseTheNextCoordinatorWhenTheActingLeaderHearsNoPartition() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(34);
        cluster.ensemble.setAvailable(false);
        for (Member partition : cluster.fileCatalog.getMembers(Role.PARTITION)) {
            cluster.world.getNetwork().cut("coordinator-0", partition.host());
        }
        cluster.runMillis(5_000);
        cluster.getProcess("partition-0").kill();
        cluster.runMillis(1_000);

        assertThat(cluster.getOwnerIds(1, 2, 3)).containsOnly(1, 2);
    }

    /** Each side sees the other's partitions as failed. The journal and the store still answer the leader's side. */
    @Test
    void shouldRarelyTakeAPairBackFromALeaderOnTheOtherSideOfASplit() {
        ScriptedCluster cluster = splitFromLeader(35);
        int initialTerm = Epochs.getTerm(cluster.getLog(1).epoch);
        cluster.runMillis(60_000);

        assertThat(Epochs.getTerm(cluster.getLog(1).epoch) - initialTerm).isLessThanOrEqualTo(12);
        assertThat(cluster.getOwnerIds(1, 4, 7)).containsOnly(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {2_500, 26_000, 120_000})
    void shouldTakeAPairBackAfterTheOtherSideOfASplitHasFailed(int splitMillis) {
        ScriptedCluster cluster = splitFromLeader(36);
        cluster.runMillis(splitMillis);
        cluster.ensemble.setAvailable(false);
        cluster.getProcess("partition-0").kill();
        cluster.runMillis(3_000);

        assertThat(cluster.getOwnerIds(1, 4, 7)).doesNotContain(-1, 0);
    }

    /** Cuts the leader and partition-0 off from the other coordinators and partitions. */
    private static ScriptedCluster splitFromLeader(long seed) {
        ScriptedCluster cluster = ScriptedCluster.startCluster(seed);
        for (Member partition : cluster.fileCatalog.getMembers(Role.PARTITION)) {
            cluster.getPartition(partition.index()).detectsFencing = true;
        }
        List<String> leaderSide = List.of(cluster.findLeaderName(), "partition-0");
        for (Role role : List.of(Role.COORDINATOR, Role.PARTITION)) {
            for (Member member : cluster.fileCatalog.getMembers(role)) {
                if (!leaderSide.contains(member.host())) {
                    leaderSide.forEach(host -> cluster.world.getNetwork().cut(host, member.host()));
                }
            }
        }
        return cluster;
    }
}
