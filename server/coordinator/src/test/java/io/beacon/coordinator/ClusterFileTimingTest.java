package io.beacon.coordinator;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.MemberNumbering;
import io.beacon.cluster.Role;
import io.beacon.cluster.Zones;
import io.beacon.coordinator.api.AdminService;
import io.beacon.coordinator.catalog.ClusterFileChanges;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A leader applies the file that its process has read, at the start of its term. */
class ClusterFileTimingTest {
    @Test
    void shouldKeepAStoppedMemberThatTheNextLeadersFileLacks() {
        checkPromise(keepsAddedPartition(true), "the outdated file has removed a stopped partition");
    }

    @Test
    void shouldKeepARunningMemberThatTheNextLeadersFileLacks() {
        assertThat(keepsAddedPartition(false)).isTrue();
    }

    @Test
    void shouldApplyTheFilesZonesAfterTheRemovalOfAMemberWithoutAZone() {
        ScriptedCluster cluster = new ScriptedCluster(1);
        Catalog original = cluster.fileCatalog;
        Member omitted = ScriptedCluster.createMember(Role.GATEWAY, 5, false);
        cluster.fileCatalog = original.changeMembers(List.of(), List.of(omitted));
        ScriptedCluster.startCluster(cluster);
        cluster.getProcess(omitted.getName()).kill();
        Map<String, String> zonesByHost = original.members().stream()
                .collect(Collectors.toMap(Member::host, member -> "zone-" + member.index() % 3));
        cluster.fileCatalog = original.withZones(new Zones(0, zonesByHost, Map.of(), List.of()));
        cluster.restartMembers(Role.COORDINATOR);
        cluster.runMillis(6_000);
        assertThat(cluster.getStatus().problems()).anyMatch(problem -> problem.contains("is in no zone"));

        cluster.completeRequest(admin -> admin.removeMember(omitted.getName()));
        cluster.runMillis(3_000);

        assertThat(cluster.getStatus().problems()).isEmpty();
        assertThat(cluster.getStatus().zones()).hasSize(3);
    }

    @Test
    void shouldNotMoveAMemberBackToTheAddressInAnOutdatedFile() {
        Catalog outdatedFile = new ScriptedCluster(1).fileCatalog;
        Member original = outdatedFile.findMember(Role.GATEWAY, 0);
        Member moved = new Member(Role.GATEWAY, 0, "other-host", original.port(), false);
        Catalog newFile = outdatedFile.withMembers(outdatedFile.members().stream()
                .map(member -> member.equals(original) ? moved : member)
                .toList());
        Catalog stored = ClusterFileChanges.applyFile(
                        outdatedFile.withVersion(Catalog.MIN_COMMITTED_VERSION), newFile, member -> true)
                .catalog();
        assertThat(stored.members()).contains(moved);

        Catalog next = ClusterFileChanges.applyFile(stored, outdatedFile, member -> true)
                .catalog();

        assertThat(next.members()).isEqualTo(newFile.members());
        assertThat(stored.withMembersOf(outdatedFile).members()).isEqualTo(newFile.members());
        assertThat(MemberNumbering.createNodeCatalog(outdatedFile, stored, original)
                        .members())
                .isEqualTo(newFile.members());
    }

    /** Only one coordinator has read the file with the added partition. It leads, and then fails. */
    private static boolean keepsAddedPartition(boolean stopsPartition) {
        ScriptedCluster cluster = ScriptedCluster.startCluster(1);
        Catalog outdatedFile = cluster.fileCatalog;
        List<Member> coordinators = outdatedFile.getMembers(Role.COORDINATOR);
        Member added = ScriptedCluster.createMember(Role.PARTITION, 5, true);
        coordinators.forEach(
                coordinator -> cluster.getProcess(coordinator.getName()).kill());
        cluster.fileCatalog = outdatedFile.withMembers(
                Stream.concat(outdatedFile.members().stream(), Stream.of(added)).toList());
        cluster.startMember(coordinators.get(0));
        cluster.startMember(added);
        cluster.runMillis(6_000);
        cluster.fileCatalog = outdatedFile;
        coordinators.subList(1, 3).forEach(cluster::startMember);
        cluster.waitUntilReady();
        assertThat(cluster.callAdmin(AdminService::getCatalog).members()).contains(added);

        if (stopsPartition) {
            cluster.getProcess(added.getName()).kill();
        }
        cluster.getProcess(coordinators.get(0).getName()).kill();
        cluster.runMillis(10_000);

        return cluster.callAdmin(AdminService::getCatalog).members().contains(added);
    }
}
