package io.beacon.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Json;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.CoordinatorServer;
import io.beacon.coordinator.CoordinatorSettings;
import io.beacon.monitoring.NodeMonitor;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.network.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemberLookupTest {
    private static final Member REPLACEMENT = new Member(Role.JOURNAL, 0, FreePorts.LOOPBACK_HOST, 4_000, false);
    private static final Member ADDED_GATEWAY = new Member(Role.GATEWAY, 1, FreePorts.LOOPBACK_HOST, 4_008, false);

    @Test
    void shouldLearnTheMembersFromAFollower(@TempDir Path directory) throws IOException {
        ClusterFile file = ClusterFile.createTemporary("coordinators: 1", directory);
        try (NettyEnvironment environment = NettyEnvironment.start("coordinator")) {
            CoordinatorServer follower = environment
                    .call(() -> CoordinatorServer.start(
                            environment,
                            environment::execute,
                            file.getCatalog(),
                            changeMembers(file),
                            catalog -> {},
                            file.getMember("coordinator-0"),
                            file.readSecrets(),
                            null,
                            null,
                            new NodeMonitor(),
                            CoordinatorSettings.createDefault()))
                    .join();
            try (follower) {
                assertThat(MemberLookup.resolveMember(file, "gateway-1")
                                .getCatalog()
                                .members())
                        .contains(ADDED_GATEWAY, REPLACEMENT);
                assertThat(MemberLookup.resolveAllMembers(file).getMember("journal-0"))
                        .isEqualTo(REPLACEMENT);

                writeCatalogCopy(file, "journal-0", file.getCatalog().withVersion(Catalog.MIN_COMMITTED_VERSION));
                assertThat(MemberLookup.resolveMember(file, "journal-0").getMember("journal-0"))
                        .isEqualTo(REPLACEMENT);
            }
        }
    }

    @Test
    void shouldIgnoreADirectoryThatWasMovedAside(@TempDir Path directory) throws IOException {
        ClusterFile file = ClusterFile.createTemporary("{}", directory);
        Path memberDirectory = writeCatalogCopy(file, "journal-1", changeMembers(file));
        assertThat(MemberLookup.resolveMember(file, "journal-0").getMember("journal-0"))
                .isEqualTo(REPLACEMENT);

        Files.move(memberDirectory, memberDirectory.resolveSibling("journal-1.old"));

        assertThat(MemberLookup.resolveMember(file, "journal-0").getMember("journal-0"))
                .isEqualTo(file.getMember("journal-0"));
    }

    @Test
    void shouldUseTheNewestAddressOfAReplicaThatWasReplacedWhileStopped(@TempDir Path directory) throws IOException {
        ClusterFile file = ClusterFile.createTemporary("{}", directory);
        Member expected = new Member(Role.JOURNAL, 0, FreePorts.LOOPBACK_HOST, 4_016, false);
        Catalog ownCopy = changeMembers(file);
        writeCatalogCopy(file, "journal-0", ownCopy);
        writeCatalogCopy(
                file,
                "journal-1",
                ownCopy.changeMembers(List.of(REPLACEMENT), List.of(expected)).withVersion(ownCopy.version() + 1));

        assertThat(MemberLookup.resolveMember(file, "journal-0").getMember("journal-0"))
                .isEqualTo(expected);
    }

    /** Returns the data directory of memberName. */
    private static Path writeCatalogCopy(ClusterFile file, String memberName, Catalog catalog) throws IOException {
        Path memberDirectory = Files.createDirectories(file.getDataDirectory().resolve(memberName));
        Files.writeString(memberDirectory.resolve(".catalog"), "beacon-catalog 2\n" + Json.formatJson(catalog));
        return memberDirectory;
    }

    private static Catalog changeMembers(ClusterFile file) {
        return file.getCatalog()
                .changeMembers(List.of(file.getMember("journal-0")), List.of(REPLACEMENT, ADDED_GATEWAY))
                .withVersion(Catalog.MIN_COMMITTED_VERSION + 1);
    }
}
