package io.beacon.coordinator.catalog;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminMessages.AddMembersRequest;
import io.beacon.runtime.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AddedFeedTest {
    @Test
    void shouldKeepEveryFeedOfAPairWhenOneIsAddedInAnotherZone(@TempDir Path directory) throws IOException {
        Catalog file = ClusterFile.readFile(Files.writeString(directory.resolve("cluster.yaml"), """
                journals: [127.0.0.1, 127.0.0.2, 127.0.0.3]
                feeds: [127.0.0.1, 127.0.0.1]
                zones: {a: [127.0.0.1], b: [127.0.0.2], c: [127.0.0.3]}
                """))
                .getCatalog();
        Catalog stored = FeedAssignment.assignFeeds(file, file);
        assertThat(stored.getFeeds(1)).hasSize(2);

        Catalog changed = Membership.addMembers(
                stored, new AddMembersRequest(Role.FEED, List.of(new Address("127.0.0.2", 100)), false));

        checkPromise(changed.getFeeds(1).containsAll(stored.getFeeds(1)), "feeds=" + changed.getFeeds(1));

        Catalog extendedFile = file.withMembers(changed.members());
        assertThat(ClusterFileChanges.applyFile(stored, extendedFile, member -> false)
                        .catalog()
                        .getFeeds(1))
                .containsExactlyInAnyOrderElementsOf(changed.getFeeds(1));
    }
}
