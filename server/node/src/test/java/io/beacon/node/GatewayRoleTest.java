package io.beacon.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Role;
import io.beacon.gateway.GatewaySettings;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GatewayRoleTest {
    @ParameterizedTest
    @CsvSource({"2, '', 64", "4, '', 32", "32, '', 16", "2, 'settings: {gateway: {shard_count: 8}}', 8"})
    void shouldDivideTheOutputBudgetByTheActualShardCount(
            int coresPerGateway, String yaml, long expectedMebibytes, @TempDir Path directory) {
        ClusterFile file = ClusterFile.createTemporary(yaml, directory);
        int gatewayCount = file.getCatalog().getMembers(Role.GATEWAY).size();
        Machine machine = new Machine(coresPerGateway * gatewayCount, 24 << 10, 17);

        GatewaySettings settings = GatewayRole.readMemberSettings(file, 1, file.getMember("gateway-0"), machine);

        assertThat(settings.computeOutputShareBytes(256 << 20)).isEqualTo(expectedMebibytes << 20);
    }
}
