package io.beacon.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.KeyState;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.node.MachineIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No member of the restoring machine has data, as after the first step of the runbook. */
class RestoredIdentityTest {
    private static final String BACKUP_ID = "0123456789abcdef";
    private static final String OTHER_ID = "c0c0c0c0c0c0c0c0";
    private static final int BACKUP_PORT = 10_000;
    private static final int OTHER_PORT = 20_000;

    @TempDir
    Path directory;

    private Catalog stored;

    @BeforeEach
    void createStoredCatalog() throws IOException {
        Files.writeString(directory.resolve("secret"), "a".repeat(64));
        ClusterFile file = writeFile(BACKUP_PORT, "");
        stored = file.getCatalog()
                .withKeys(new ApiKeys(file.readSecret()).applySecrets(KeyState.EMPTY, Stream.empty()))
                .withVersion(Catalog.MIN_COMMITTED_VERSION);
    }

    @ParameterizedTest
    @CsvSource({"10000, false", "20000, false", "10000, true", "20000, true"})
    void shouldRefuseAnotherClustersBackupOnAMachineThatWasUsed(int basePort, boolean configured) throws IOException {
        ClusterFile file = writeFile(basePort, configured ? OTHER_ID : "");
        new MachineIdentity(file).assignTo(OTHER_ID);

        assertThatThrownBy(() -> selectClusterId(file, false)).hasMessageContaining("another cluster");
        assertThat(selectClusterId(file, true)).isEqualTo(OTHER_ID);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldContinueTheBackupsClusterAtItsAddresses(boolean assigned) throws IOException {
        ClusterFile file = writeFile(BACKUP_PORT, "");
        if (assigned) {
            new MachineIdentity(file).assignTo(BACKUP_ID);
        }

        assertThat(selectClusterId(file, false)).isEqualTo(BACKUP_ID);
        assertThat(selectClusterId(file, true)).isNotEqualTo(BACKUP_ID);
    }

    @Test
    void shouldCreateACopyOnANewMachineWithOtherAddresses() throws IOException {
        assertThat(selectClusterId(writeFile(OTHER_PORT, OTHER_ID), false)).isEqualTo(OTHER_ID);
        assertThat(selectClusterId(writeFile(OTHER_PORT, ""), false)).isNotIn(BACKUP_ID, "");
        assertThatThrownBy(() -> selectClusterId(writeFile(OTHER_PORT, BACKUP_ID), false))
                .hasMessageContaining("another cluster_id");
    }

    @Test
    void shouldRefuseAnImpliedCopyThatListsAGatewayOfTheOriginal() throws IOException {
        Path path = writeFile(OTHER_PORT, OTHER_ID).getPath();
        Member gateway = stored.findMember(Role.GATEWAY, 0);
        Files.writeString(
                path, Files.readString(path) + "gateways: [\"" + gateway.host() + ":" + gateway.port() + "\"]\n");

        assertThatThrownBy(() -> selectClusterId(ClusterFile.readFile(path), false))
                .hasMessageContaining("gateway-0");
    }

    @Test
    void shouldRefuseABackupWithAnotherSecretOnANewMachineOfAnotherCluster() throws IOException {
        Files.writeString(directory.resolve("secret"), "b".repeat(64));

        assertThatThrownBy(() -> selectClusterId(writeFile(OTHER_PORT, OTHER_ID), false))
                .hasMessageContaining("another cluster than");
    }

    private String selectClusterId(ClusterFile file, boolean copyRequested) throws IOException {
        return RestoredIdentity.selectClusterId(file, BACKUP_ID, stored, copyRequested);
    }

    private ClusterFile writeFile(int basePort, String clusterId) throws IOException {
        return ClusterFile.readFile(Files.writeString(
                directory.resolve("cluster.yaml"),
                "pairs: 1\nsecret_file: secret\nbase_port: " + basePort + "\n"
                        + (clusterId.isEmpty() ? "" : "cluster_id: \"" + clusterId + "\"\n")));
    }
}
