package io.beacon.node;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.CatalogFile;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.ClusterMarkers;
import io.beacon.cluster.ConfigurationException;
import io.beacon.cluster.KeyState;
import io.beacon.cluster.Member;
import io.beacon.cluster.SecretFiles;
import io.beacon.runtime.disk.FileDisk;
import io.beacon.runtime.network.FreePorts;
import io.beacon.runtime.security.ClusterIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MachineIdentityTest {
    private static final String OWN_ID = "00000000000000aa";
    private static final String FOREIGN_ID = "00000000000000bb";
    private static final String SEVERAL_HOSTS =
            "journals: [127.0.0.1, 127.0.0.2, 127.0.0.3]\ncoordinators: ['127.0.0.1:"
                    + FreePorts.findRange(Member.PORT_COUNT) + "']\n";
    private static final String SECRET = "a secret with at least thirty-two characters";

    @TempDir
    Path directory;

    @Test
    void shouldCreateDistinctClustersFromOneSecretAndOneClusterFile() throws IOException {
        ClusterFile first = createMachine("first", "");
        ClusterFile second = createMachine("second", "");
        String firstId = startAllMembers(first);

        assertThat(startAllMembers(second)).isNotEqualTo(firstId);
        assertThat(startAllMembers(first)).isEqualTo(firstId);

        first.getCatalog()
                .members()
                .forEach(member -> IoUtil.delete(first.getDataDirectory(member).toFile(), true));
        assertThat(startAllMembers(first)).isNotEqualTo(firstId);
    }

    @Test
    void shouldGiveNewMachinesTheConfiguredClusterIdWhateverTheirSecret() throws IOException {
        String yaml = SEVERAL_HOSTS + "cluster_id: " + OWN_ID;
        ClusterFile replacement = createMachine("replacement", yaml);
        SecretFiles.stageSecret(replacement.getSecretFile());
        SecretFiles.commitSecret(replacement.getSecretFile());

        assertThat(openMember(createMachine("first", yaml), "journal-0")).isEqualTo(OWN_ID);
        assertThat(openMember(replacement, "journal-1")).isEqualTo(OWN_ID);
    }

    @Test
    void shouldGiveTheMembersOfOneDataDirectoryOneClusterId() throws IOException {
        ClusterFile file = createMachine("machine", SEVERAL_HOSTS);

        assertThat(openMember(file, "journal-0")).isNotEmpty().isEqualTo(openMember(file, "journal-1"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldTakeTheClusterOfACatalogCopyOnlyForAnAddressThatItsCommandAssigned(boolean replaced) throws IOException {
        ClusterFile file = createMachine("machine", "");
        Member declared = file.getMember("journal-0");
        Member replacement = new Member(declared.role(), declared.index(), "127.0.0.9", declared.port(), false);
        Catalog copy = file.getCatalog().withVersion(1_000).withClusterId(FOREIGN_ID);
        ClusterFile resolved = file.withClusterId(FOREIGN_ID)
                .withMembersOf(replaced ? copy.changeMembers(List.of(declared), List.of(replacement)) : copy);

        assertThat(openMember(resolved, "journal-0").equals(FOREIGN_ID)).isEqualTo(replaced);
    }

    @Test
    void shouldRequireAClusterIdToAdoptTheDataOfSeveralHosts() throws IOException {
        ClusterFile file = createMachine("machine", SEVERAL_HOSTS);
        writePart(file.getDataDirectory().resolve("journal-0"), "journal/wal", ClusterIdentity.NONE);

        assertThatThrownBy(() -> DataAdoption.adoptData(file, List.of()))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("cluster_id");
        assertThat(file.findAssignedClusterId()).isEmpty();
    }

    @Test
    void shouldDistinguishNewMachinesThatShareOnlyTheSecretOrTheAddresses() throws IOException {
        ClusterFile otherSecret = createMachine("other-secret", "");
        Files.writeString(otherSecret.getSecretFile(), SECRET + " and more");

        assertThat(List.of(
                        openMember(createMachine("first", ""), "journal-0"),
                        openMember(otherSecret, "journal-0"),
                        openMember(createMachine("other-addresses", "base_port: 20000"), "journal-0")))
                .doesNotHaveDuplicates();
    }

    @Test
    void shouldDistinguishTwoClustersWithOneSecretAndOneClusterFile() throws IOException {
        String clusterId = openMember(createMachine("first-cluster", ""), "journal-0");

        checkPromise(
                !openMember(createMachine("second-cluster", ""), "journal-0").equals(clusterId),
                "both clusters have clusterId=" + clusterId);
    }

    @Test
    void shouldKeepTheClusterOfReleasedDataAfterItsMemberIsEmptied() throws IOException {
        ClusterFile file = createMachine("machine", "");
        Path gateway = file.getDataDirectory().resolve("gateway-0");
        writePart(gateway, ".catalog", OWN_ID);
        assertThat(openMember(file, "gateway-0")).isEqualTo(OWN_ID);

        IoUtil.delete(gateway.toFile(), false);

        assertThat(openMember(file, "gateway-0")).isEqualTo(OWN_ID);
    }

    @Test
    void shouldNotChooseBetweenTheReleasedDataOfTwoClusters() throws IOException {
        ClusterFile file = createMachine("machine", "");
        writePart(file.getDataDirectory().resolve("gateway-0"), ".catalog", OWN_ID);
        writePart(file.getDataDirectory().resolve("feed-0"), ".catalog", FOREIGN_ID);

        assertThatIllegalStateException()
                .isThrownBy(() -> openMember(file, "coordinator-0"))
                .withMessageContaining(FOREIGN_ID + "=[feed-0]");
        assertThat(file.findAssignedClusterId()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {".", "journal/wal", "journal/archive", "journal/offloaded", "checkpoints", ".catalog"})
    void shouldRefuseAReplicaWithAPartOfAnotherCluster(String part) throws IOException {
        ClusterFile file = createMachine("machine", "cluster_id: " + OWN_ID);
        Path data = writePart(file.getDataDirectory().resolve("journal-0"), part, FOREIGN_ID);

        assertThatIllegalStateException()
                .isThrownBy(() -> openMember(file, "journal-0"))
                .withMessageContaining("the data of another cluster");
        assertThatIllegalStateException()
                .isThrownBy(() -> DataAdoption.adoptData(file, List.of("journal-0")))
                .withMessageContaining("the data of another cluster");
        assertThat(data).exists();
    }

    @ParameterizedTest
    @CsvSource({
        "journal-0, journal/wal",
        "journal-0, journal/archive",
        "journal-0, checkpoints",
        "feed-0, outcomes",
        "gateway-0, .catalog"
    })
    void shouldUseDataThatNamesNoClusterOnlyAfterItsAdoption(String memberName, String part) throws IOException {
        ClusterFile file = createMachine("machine", "");
        writePart(file.getDataDirectory().resolve(memberName), part, ClusterIdentity.NONE);
        assertThatIllegalStateException()
                .isThrownBy(() -> openMember(file, memberName))
                .withMessageContaining("beacon upgrade adopt");
        assertThatIllegalStateException()
                .isThrownBy(() -> startAllMembers(file))
                .withMessageContaining("beacon upgrade adopt");

        DataAdoption adoption = DataAdoption.adoptData(file, List.of());
        assertThat(adoption.members()).containsExactly(memberName);

        assertThat(openMember(file, memberName))
                .isEqualTo(adoption.clusterId())
                .isEqualTo(openMember(file, "journal-1"));
    }

    @Test
    void shouldRefuseAnUnnamedJournalInsideItsOwnDirectory() throws IOException {
        ClusterFile file = createMachine("machine", "");
        Path replica = file.getDataDirectory().resolve("journal-0");
        openMember(file, "journal-0");
        IoUtil.delete(replica.resolve("journal").toFile(), false);
        writePart(replica, "journal/wal", ClusterIdentity.NONE);

        assertThatIllegalStateException()
                .isThrownBy(() -> openMember(file, "journal-0"))
                .withMessageContaining("names no cluster");
    }

    @Test
    void shouldAdoptDataWithAnotherSecretOnlyByName() throws IOException {
        ClusterFile file = createMachine("machine", "");
        try (FileDisk disk = FileDisk.open(file.getDataDirectory().resolve("journal-2"))) {
            CatalogFile.writeFile(
                    disk,
                    Catalog.EMPTY
                            .withVersion(1_000)
                            .withKeys(
                                    new ApiKeys("other".getBytes(UTF_8)).applySecrets(KeyState.EMPTY, Stream.empty())));
        }

        assertThatIllegalStateException()
                .isThrownBy(() -> DataAdoption.adoptData(file, List.of()))
                .withMessageContaining("another secret");
        assertThat(DataAdoption.adoptData(file, List.of("journal-2")).members()).containsExactly("journal-2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"12345678901234e5", "production", "''", "null", "[]"})
    void shouldRejectAClusterIdThatIsNotHexadecimalText(String value) {
        assertThatThrownBy(() -> createMachine("machine", "cluster_id: " + value))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("cluster_id");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1234567890123456", "00000000000000AA"})
    void shouldReadAnUnquotedClusterId(String value) throws IOException {
        assertThat(createMachine("machine", "cluster_id: " + value).getConfiguredClusterId())
                .isEqualTo(value.toLowerCase(Locale.ROOT));
    }

    private ClusterFile createMachine(String name, String yaml) throws IOException {
        Path machine = Files.createDirectory(directory.resolve(name));
        Files.writeString(machine.resolve("secret"), SECRET);
        return ClusterFile.readFile(Files.writeString(machine.resolve("cluster.yaml"), "secret_file: secret\n" + yaml));
    }

    private static String startAllMembers(ClusterFile file) throws IOException {
        new MachineIdentity(file).prepareStart(file.getCatalog().members());
        return openMember(file, "journal-0");
    }

    private static String openMember(ClusterFile file, String memberName) throws IOException {
        Member member = file.getMember(memberName);
        try (FileDisk disk = FileDisk.open(file.getDataDirectory(member))) {
            return new MachineIdentity(file).openMember(member, disk);
        }
    }

    /** Returns the path of a data file. */
    private static Path writePart(Path memberDirectory, String part, String clusterId) throws IOException {
        try (FileDisk disk = FileDisk.open(memberDirectory)) {
            if (part.equals(CatalogFile.FILE_NAME)) {
                CatalogFile.writeFile(disk, Catalog.EMPTY.withVersion(1_000).withClusterId(clusterId));
                return memberDirectory.resolve(part);
            }
            ClusterMarkers.writeMarker(disk, part, clusterId);
            disk.openFile(part + "/data").close();
            return memberDirectory.resolve(part + "/data");
        }
    }
}
