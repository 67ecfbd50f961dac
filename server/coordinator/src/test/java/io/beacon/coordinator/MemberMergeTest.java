package io.beacon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.MemberNumbering;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.catalog.CatalogAdditions;
import io.beacon.coordinator.catalog.ClusterFileChanges;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The members that result from a cluster file and a stored catalog. Each letter is the host of one member. */
class MemberMergeTest {
    @ParameterizedTest
    @CsvSource({"abc, abcdef, 0", "abcxyz, abcdefxyz, 0", "abcxyzdef, abcdefxyz, 0", "abcdez, abcdef, 1"})
    void shouldKeepAGroupThatACommandAdded(String fileHosts, String expectedHosts, int conflictCount) {
        Catalog stored = createFile("m", "g", "abc").changeMembers(List.of(), createMembers(Role.JOURNAL, 3, "def"));

        assertReplicas(addPair(stored, 1), createFile("m", "g", fileHosts), expectedHosts, conflictCount);
    }

    @ParameterizedTest
    @CsvSource({
        "cabfed, abcdef, 0",
        "defabc, abcdef, 0",
        "abcxyzdef, abcdefxyz, 0",
        "abcxyz, abcdef, 3",
        "xyzdef, abcdef, 3",
        "xbcdef, abcdef, 1"
    })
    void shouldNotMoveAReplicaThatStoresALog(String fileHosts, String expectedHosts, int conflictCount) {
        Catalog stored = addPair(createFile("m", "g", "abcdef"), 1);

        assertReplicas(stored, createFile("m", "g", fileHosts), expectedHosts, conflictCount);
    }

    @Test
    void shouldCorrectTheAddressOfAGroupWithoutPairs() {
        assertReplicas(createFile("m", "g", "abcdef"), createFile("m", "g", "abcdez"), "abcdez", 0);
    }

    @Test
    void shouldKeepAReplicaAtTheFormerAddressOfItsPeer() {
        Catalog file = createFile("m", "g", "abc");
        Catalog stored = file.changeMembers(createMembers(Role.JOURNAL, 0, "a"), createMembers(Role.JOURNAL, 0, "d"))
                .changeMembers(createMembers(Role.JOURNAL, 1, "b"), createMembers(Role.JOURNAL, 1, "a"));

        assertReplicas(stored, file, "dac", 0);
    }

    @Test
    void shouldKeepNoStoredAddressIfTheFileMovesTheWholeCluster() {
        Catalog stored = addPair(createFile("m", "g", "abc"), 1)
                .changeMembers(List.of(), createMembers(Role.JOURNAL, 3, "def"))
                .changeMembers(List.of(), createMembers(Role.GATEWAY, 1, "h"));
        Catalog file = createFile("n", "i", "uvwxyz");

        ClusterFileChanges merge = ClusterFileChanges.applyFile(stored, file, member -> true);

        assertThat(merge.conflicts()).isEmpty();
        assertThat(List.of(merge.catalog(), stored.withMembersOf(file), MemberNumbering.resolveFile(file, stored)))
                .map(Catalog::members)
                .containsOnly(file.members());
    }

    @Test
    void shouldKeepTheLastGatewayIfTheFileListsOnlyARemovedOne() {
        Catalog stored = createFile("m", "gh", "abc").changeMembers(createMembers(Role.GATEWAY, 0, "g"), List.of());

        ClusterFileChanges merge = ClusterFileChanges.applyFile(stored, createFile("m", "g", "abc"), member -> false);

        assertThat(merge.catalog().getMembers(Role.GATEWAY)).isEqualTo(createMembers(Role.GATEWAY, 1, "h"));
    }

    /** Checks the leader's result, a node's, and that of `cluster start`. */
    private static void assertReplicas(Catalog stored, Catalog file, String expectedHosts, int conflictCount) {
        ClusterFileChanges merge = ClusterFileChanges.applyFile(stored, file, member -> false);

        assertThat(List.of(merge.catalog(), stored.withMembersOf(file), MemberNumbering.resolveFile(file, stored)))
                .map(catalog -> catalog.getMembers(Role.JOURNAL).stream()
                        .map(Member::host)
                        .collect(Collectors.joining()))
                .containsOnly(expectedHosts);
        assertThat(merge.conflicts()).hasSize(conflictCount);
    }

    private static Catalog createFile(String coordinatorHosts, String gatewayHosts, String journalHosts) {
        List<Member> members = new ArrayList<>(createMembers(Role.COORDINATOR, 0, coordinatorHosts));
        members.addAll(createMembers(Role.GATEWAY, 0, gatewayHosts));
        members.addAll(createMembers(Role.JOURNAL, 0, journalHosts));
        return Catalog.EMPTY.withMembers(members).withPairs(List.of(PairDefinition.createSessionRegistry(0)));
    }

    private static Catalog addPair(Catalog catalog, int group) {
        return CatalogAdditions.addPair(catalog, PairDefinition.createDefault(1, "SOL-USD", group, 0));
    }

    private static List<Member> createMembers(Role role, int firstIndex, String hosts) {
        return IntStream.range(0, hosts.length())
                .mapToObj(offset ->
                        new Member(role, firstIndex + offset, hosts.substring(offset, offset + 1), 9_000, false))
                .toList();
    }
}
