package io.beacon.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.CatalogChange;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminMessages.AddMembersRequest;
import io.beacon.runtime.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ZoneMembershipTest {
    private static final String MEMBERS =
            "journals: [127.0.0.1, 127.0.0.2, 127.0.0.3]\nfeeds: [127.0.0.1, 127.0.0.1, 127.0.0.2]\n";
    private static final String ZONES = "zones: {a: [127.0.0.1], b: [127.0.0.2], c: [127.0.0.3]}";
    private static final List<Address> NEW_ADDRESSES =
            List.of(new Address("127.0.0.4", 100), new Address("127.0.0.5", 100), new Address("127.0.0.6", 100));

    @TempDir
    Path directory;

    @Test
    void shouldAddAJournalGroupOnlyInThreeZones() throws IOException {
        Catalog catalog = readCatalog(MEMBERS + ZONES);

        assertThatThrownBy(() -> addJournalGroup(catalog)).hasMessageContaining("needs a zone");
        assertThatThrownBy(() -> addJournalGroup(catalog, "a", "b", "a")).hasMessageContaining("both in zone a");
        assertThatThrownBy(() -> addJournalGroup(catalog, "a", "b", "d")).hasMessageContaining("unknown zone=d");
        Catalog changed = addJournalGroup(catalog, "c", " B", "a");
        assertThat(changed.getJournalGroup(1)).map(changed.zones()::getZone).containsExactly("c", "b", "a");
        assertThat(ClusterFileChanges.applyFile(changed, catalog, member -> true)
                        .catalog()
                        .zones())
                .isEqualTo(changed.zones());
    }

    @Test
    void shouldReplaceAReplicaOnlyOutsideItsPeersZones() throws IOException {
        Catalog catalog = readCatalog(MEMBERS + ZONES);

        assertThatThrownBy(
                        () -> Membership.replaceMember(catalog, "journal-1", NEW_ADDRESSES.get(0), "c", member -> true))
                .hasMessageContaining("journal-1 and journal-2 are both in zone c");
        Catalog changed = Membership.replaceMember(catalog, "journal-1", NEW_ADDRESSES.get(0), "b", member -> true);
        assertThat(changed.getJournalGroup(0)).map(changed.zones()::getZone).containsExactly("a", "b", "c");
    }

    @Test
    void shouldSeparateFeedsWhenAFileAddsZonesAndKeepTheZonesIfALaterFileOmitsThem() throws IOException {
        Catalog withoutZones = readCatalog(MEMBERS);
        Catalog stored = FeedAssignment.assignFeeds(withoutZones, withoutZones);

        Catalog zoned = ClusterFileChanges.applyFile(stored, readCatalog(MEMBERS + ZONES), member -> true)
                .catalog();
        Catalog replayed = CatalogChange.computeChange(stored, zoned).applyTo(stored);

        assertThat(replayed.pairs())
                .allSatisfy(pair -> assertThat(replayed.zones().listNames(replayed.getFeeds(pair.pairId())))
                        .containsExactly("a", "b"));
        assertThat(ClusterFileChanges.applyFile(zoned, withoutZones, member -> true)
                        .catalog())
                .isEqualTo(zoned);
    }

    @Test
    void shouldKeepTheZoneOfAnOmittedMemberUntilAFileAssignsAnother() throws IOException {
        String gateways = "gateways: [127.0.0.1, 127.0.0.4]\n";
        Catalog stored = readCatalog(MEMBERS + gateways + ZONES.replace("127.0.0.3]", "127.0.0.3, 127.0.0.4]"));
        Member omitted = stored.getMembers(Role.GATEWAY).get(1);
        Catalog file = readCatalog(MEMBERS + "gateways: [127.0.0.1]\n" + ZONES);

        ClusterFileChanges changes = ClusterFileChanges.applyFile(stored, file, member -> false);

        assertThat(changes.conflicts()).isEmpty();
        Catalog changed = changes.catalog();
        assertThat(changed.members()).contains(omitted);
        assertThat(changed.zones().getZone(omitted)).isEqualTo("c");
        assertThat(ClusterFileChanges.applyFile(changed, file, member -> false)).isEqualTo(changes);
        Catalog laterFile = readCatalog(MEMBERS + gateways + ZONES.replace("127.0.0.2]", "127.0.0.2, 127.0.0.4]"));
        assertThat(ClusterFileChanges.applyFile(changed, laterFile, member -> false)
                        .catalog()
                        .zones()
                        .getZone(omitted))
                .isEqualTo("b");
    }

    private static Catalog addJournalGroup(Catalog catalog, String... zones) {
        return Membership.addMembers(
                catalog, new AddMembersRequest(Role.JOURNAL, NEW_ADDRESSES, false, List.of(zones)));
    }

    private Catalog readCatalog(String text) throws IOException {
        return ClusterFile.readFile(Files.writeString(directory.resolve("cluster.yaml"), text))
                .getCatalog();
    }
}
