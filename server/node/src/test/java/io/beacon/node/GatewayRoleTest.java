package io.beacon.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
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

    @ParameterizedTest
    @CsvSource({"1, 32, 4, 4", "2, 32, 4, 8", "2, 4, 1, 2", "3, 16, 2, 4", "5, 32, 3, 4", "14, 32, 1, 1"})
    void shouldAddReserveShardsWithinTheCoresThatAFailedGatewayLeaves(
            int gatewayCount,
            int coreCount,
            int expectedRegularCount,
            int expectedTotalCount,
            @TempDir Path directory) {
        ClusterFile file = ClusterFile.createTemporary("gateways: " + gatewayCount, directory);
        Machine machine = new Machine(coreCount, 24 << 10, 17);
        Member gateway = file.getMember("gateway-0");

        assertThat(GatewayShards.chooseRegularShardCount(file, gateway, machine))
                .isEqualTo(expectedRegularCount);
        assertThat(GatewayShards.chooseShardCount(file, gateway, machine)).isEqualTo(expectedTotalCount);
    }
}
