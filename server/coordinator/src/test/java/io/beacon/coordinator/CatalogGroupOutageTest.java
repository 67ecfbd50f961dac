package io.beacon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.protocol.codec.PeerStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Journal group 0, which holds the catalog's log, is down, and group 1 works. */
class CatalogGroupOutageTest {
    private static final int PAIR_ID = ScriptedCluster.PAIR_COUNT + 1;

    private final ScriptedCluster cluster = new ScriptedCluster(1);

    @BeforeEach
    void startClusterAndStopGroup() {
        List<Member> members = new ArrayList<>(cluster.fileCatalog.members());
        for (int index = 3; index < 6; index++) {
            members.add(ScriptedCluster.createMember(Role.JOURNAL, index, false));
        }
        List<PairDefinition> pairs = new ArrayList<>(cluster.fileCatalog.pairs());
        pairs.add(PairDefinition.createDefault(PAIR_ID, "PAIR-" + PAIR_ID, 1, 0));
        cluster.fileCatalog = cluster.fileCatalog.withMembers(members).withPairs(pairs);
        ScriptedCluster.startCluster(cluster);
        listCatalogReplicas()
                .forEach(replica -> cluster.getProcess(replica.getName()).kill());
        cluster.reportGroupStatus(0, PeerStatus.UNREACHABLE);
        cluster.runMillis(1_000);
    }

    @Test
    void shouldCompleteMigrationsAndKeepTheLeader() {
        String leaderName = cluster.findLeaderName();

        migratePairToPartitionOne();
        cluster.runMillis(30_000);
        assertThat(cluster.findLeaderName()).isEqualTo(leaderName);

        cluster.getLog(PAIR_ID).commandsPerSecond = 200_000;
        cluster.runMillis(1_000);
        assertThat(cluster.getOwnerId(PAIR_ID)).isIn(3, 4);
    }

    @Test
    void shouldKeepAMoveThatItsLeaderNeverCommittedToTheLog() {
        migratePairToPartitionOne();

        cluster.restartMembers(Role.COORDINATOR);
        listCatalogReplicas().forEach(cluster::startMember);
        cluster.restartMembers(Role.PARTITION);
        cluster.reportGroupStatus(0, PeerStatus.RESPONSIVE);
        cluster.waitUntilReady();
        assertThat(cluster.getStatus().findPair(PAIR_ID).homePartitionId()).isOne();

        cluster.runMillis(500);
        cluster.ensemble.restoreRecords(Map.of());
        cluster.restartMembers(Role.COORDINATOR);
        cluster.waitUntilReady();
        assertThat(cluster.getStatus().findPair(PAIR_ID).homePartitionId()).isOne();
    }

    private void migratePairToPartitionOne() {
        long migrationId =
                cluster.callAdmin(admin -> admin.migratePair(PAIR_ID, 1)).migrationId();
        cluster.runMillis(1_000);
        assertThat(cluster.callAdmin(admin -> admin.getMigration(migrationId)).isCompleted())
                .isTrue();
    }

    private List<Member> listCatalogReplicas() {
        return cluster.fileCatalog.getMembers(Role.JOURNAL).subList(0, 3);
    }
}
