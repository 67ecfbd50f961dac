package io.beacon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminMessages.AddMembersRequest;
import io.beacon.coordinator.admin.AdminMessages.AddPairRequest;
import io.beacon.coordinator.admin.AdminMessages.AddPartitionRequest;
import io.beacon.coordinator.admin.AdminMessages.KeyPage;
import io.beacon.coordinator.admin.AdminMessages.KeySummary;
import io.beacon.coordinator.api.AdminService;
import io.beacon.coordinator.catalog.AppliedFiles;
import io.beacon.journal.JournalNode;
import io.beacon.journal.JournalSettings;
import io.beacon.runtime.Address;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MembershipTest {
    private final ScriptedCluster cluster = ScriptedCluster.startCluster(1);

    @Test
    void shouldKeepAddedAndRemovedGatewaysAlthoughTheClusterFileIsUnchanged() {
        Member added = addGateway("gateway-1");
        cluster.startMember(added);
        cluster.waitUntilReady();
        cluster.completeRequest(admin -> admin.removeMember("gateway-0"));
        cluster.getProcess("gateway-0").kill();
        cluster.getProcess("gateway-1").kill();

        cluster.restartMembers(Role.COORDINATOR);
        cluster.runMillis(5_000);
        cluster.startMember(added);
        cluster.waitUntilReady();

        assertThat(cluster.callAdmin(AdminService::getCatalog).getMembers(Role.GATEWAY))
                .containsExactly(added);
        assertThat(cluster.gatewayShards.get(0).getCatalog().getMembers(Role.GATEWAY))
                .containsExactly(added);
        assertThat(addGateway("another-host").index()).isEqualTo(2);
        assertThat(addGateway("gateway-0").index()).isZero();
    }

    @Test
    void shouldNotCountAReplacedProcessAsItsSuccessor() {
        cluster.completeRequest(admin -> admin.replaceMember("journal-2", new Address("new-journal-2", 9_000), null));
        cluster.runMillis(1_000);

        assertThatThrownBy(() -> cluster.completeRequest(
                        admin -> admin.replaceMember("journal-1", new Address("new-journal-1", 9_000), null)))
                .hasMessageContaining("journal-2 is not running");
    }

    @Test
    void shouldElectALeaderAfterAReplicaHasMissedAReplacement() {
        Catalog previous = cluster.gatewayShards.get(0).getCatalog();
        Member replacement = cluster.completeRequest(
                        admin -> admin.replaceMember("journal-0", new Address("new-journal-0", 9_000), null))
                .members()
                .get(0);
        cluster.getProcess("journal-0").kill();
        cluster.startMember(replacement);
        cluster.runMillis(3_000);
        cluster.waitUntilReady();
        Catalog current = cluster.gatewayShards.get(0).getCatalog();

        cluster.restartMembers(Role.COORDINATOR);
        for (Member replica : current.getMembers(Role.JOURNAL)) {
            cluster.getProcess(replica.getName()).kill();
            Catalog stored = replica.index() == 1 ? previous : current;
            cluster.world.startProcess(replica.host(), environment -> new JournalNode(
                            environment, stored, replica, JournalSettings.createSmall())
                    .start());
        }

        cluster.waitUntilReady();
        assertThat(cluster.callAdmin(AdminService::getCatalog).members()).contains(replacement);
    }

    @Test
    void shouldRemoveAPartitionAndAJournalGroupThatNeverStarted() {
        Member partition =
                cluster.completeRequest(admin -> admin.addPartition(new AddPartitionRequest("127.0.0.1", 9_000, true)));
        addJournalGroup();
        assertThatThrownBy(() -> addGateway("localhost")).hasMessageContaining("overlap");

        cluster.completeRequest(admin -> admin.removeMember(partition.getName()));
        cluster.completeRequest(admin -> admin.removeMember("journal-4"));

        cluster.waitUntilReady();
        assertThat(cluster.callAdmin(AdminService::getCatalog).members())
                .containsExactlyInAnyOrderElementsOf(cluster.fileCatalog.members());
        assertThatThrownBy(() -> cluster.completeRequest(admin -> admin.removeMember("journal-0")))
                .hasMessageContaining("needs all its replicas");
    }

    @Test
    void shouldRemoveAHomePartitionOnlyOnceItHasStopped() {
        assertThatThrownBy(() -> cluster.completeRequest(admin -> admin.removeMember("partition-0")))
                .hasMessageContaining("stop the partition first");
        cluster.getProcess("partition-0").kill();
        cluster.runMillis(3_000);

        cluster.completeRequest(admin -> admin.removeMember("partition-0"));
        cluster.restartMembers(Role.COORDINATOR);
        cluster.runMillis(30_000);

        assertThat(cluster.getStatus().problems()).isEmpty();
        assertThat(cluster.getStatus().partitions()).hasSize(4);
    }

    @Test
    void shouldNotChooseAJournalGroupThatHasNotStartedForANewPair() {
        addJournalGroup();

        PairDefinition pair =
                cluster.completeRequest(admin -> admin.addPair(new AddPairRequest("SOL-USD", null, null, null, null)));

        assertThat(pair.journalGroup()).isZero();
    }

    @Test
    void shouldTakeNoPairFromCurrentFeedsWhenFeedsAreAdded() {
        Catalog previous = cluster.callAdmin(AdminService::getCatalog);
        for (int index = 0; index < 4; index++) {
            AddMembersRequest request =
                    new AddMembersRequest(Role.FEED, List.of(new Address("new-feed-" + index, 9_000)), false);
            Member added = cluster.completeRequest(admin -> admin.addMembers(request))
                    .members()
                    .get(0);
            cluster.restartMembers(Role.COORDINATOR);
            cluster.runMillis(6_000);

            Catalog catalog = cluster.callAdmin(AdminService::getCatalog);
            for (PairDefinition pair : catalog.pairs()) {
                assertThat(catalog.getFeeds(pair.pairId())).containsAll(previous.getFeeds(pair.pairId()));
            }
            assertThat(catalog.pairs())
                    .anyMatch(pair -> catalog.getFeeds(pair.pairId()).contains(added));
            previous = catalog;
        }
    }

    @Test
    void shouldNotReportAMemberThatTheCatalogLacksAsReady() {
        assertThat(cluster.getStatus().listProblems(ScriptedCluster.createMember(Role.GATEWAY, 0, false)))
                .isEmpty();
        assertThat(cluster.getStatus().listProblems(ScriptedCluster.createMember(Role.GATEWAY, 1, false)))
                .singleElement()
                .asString()
                .startsWith("gateway-1: not in the catalog");
    }

    @Test
    void shouldRefuseInvalidChanges() {
        addGateway("gateway-1");

        assertThatThrownBy(() -> cluster.completeRequest(admin -> admin.removeMember("gateway-0")))
                .hasMessageContaining("no other gateway is running");
        assertThatThrownBy(() -> cluster.completeRequest(admin -> admin.removeMember("gateway-7")))
                .hasMessageContaining("unknown member=gateway-7");
        assertThatThrownBy(() -> cluster.completeRequest(admin -> admin.removeMember("coordinator-0")))
                .hasMessageContaining("role=coordinator");
        assertThatThrownBy(() -> addGateway("gateway-1")).hasMessageContaining("overlap");
        assertThatThrownBy(() -> addGateway("a b")).hasMessageContaining("invalid address");
    }

    @Test
    void shouldNotRenumberSparesWhenTheFileGainsAPartition() {
        List<Member> previous = cluster.fileCatalog.getMembers(Role.PARTITION);
        Stream<Member> shifted = cluster.fileCatalog.members().stream()
                .map(member -> member.spare()
                        ? new Member(member.role(), member.index() + 1, member.host(), member.port(), true)
                        : member);
        cluster.fileCatalog = cluster.fileCatalog
                .withMembers(Stream.concat(shifted, Stream.of(new Member(Role.PARTITION, 3, "new-host", 9_000, false)))
                        .toList())
                .withPairs(cluster.fileCatalog.pairs().stream()
                        .map(pair -> pair.pairId() == 9 ? pair.withPlacement(9, 3) : pair)
                        .toList());

        for (int restartCount = 0; restartCount < 2; restartCount++) {
            cluster.restartMembers(Role.COORDINATOR);
            cluster.runMillis(6_000);
            cluster.completeRequest(admin -> admin.applyClusterFile(AppliedFiles.computeDigest(cluster.fileCatalog)));

            Catalog catalog = cluster.callAdmin(AdminService::getCatalog);
            assertThat(catalog.getMembers(Role.PARTITION))
                    .hasSize(6)
                    .containsAll(previous)
                    .contains(new Member(Role.PARTITION, 5, "new-host", 9_000, false));
            assertThat(catalog.findPair(9).homePartitionId()).isEqualTo(5);
        }
    }

    @Test
    void shouldListKeysAfterALeaderChange() {
        int firstId =
                cluster.completeRequest(admin -> admin.createKey(5, false)).sessionId();
        int secondId =
                cluster.completeRequest(admin -> admin.createKey(6, true)).sessionId();
        cluster.completeRequest(admin -> admin.revokeKey(firstId));
        cluster.restartMembers(Role.COORDINATOR);
        cluster.waitUntilReady();

        KeySummary second = new KeySummary(secondId, 6, true, false, false, false);
        assertThat(cluster.callAdmin(admin -> admin.listKeysAfter(0)).keys())
                .containsExactly(new KeySummary(firstId, 5, false, false, false, true), second);
        assertThat(cluster.<KeyPage>callAdmin(admin -> admin.listKeysAfter(firstId)))
                .isEqualTo(new KeyPage(List.of(second), false, List.of()));
    }

    private Member addGateway(String host) {
        AddMembersRequest request = new AddMembersRequest(Role.GATEWAY, List.of(new Address(host, 9_000)), false);
        return cluster.completeRequest(admin -> admin.addMembers(request))
                .members()
                .get(0);
    }

    private void addJournalGroup() {
        List<Address> addresses =
                Stream.of("a", "b", "c").map(host -> new Address(host, 9_000)).toList();
        cluster.completeRequest(admin -> admin.addMembers(new AddMembersRequest(Role.JOURNAL, addresses, false)));
    }
}
