package io.beacon.coordinator.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.monitoring.MonitoringServer;
import io.beacon.monitoring.NodeMonitor;
import io.beacon.monitoring.ReadAccess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SecretProbeTest {
    @ParameterizedTest
    @ValueSource(strings = {"gateway-0", "journal-0", "zookeeper-0"})
    void shouldUseTheSchemeOfTheMembersRole(String memberName, @TempDir Path directory) throws IOException {
        ClusterFile file = ClusterFile.createTemporary("tls: {enabled: true, zookeeper: false}", directory);
        Member member = file.getMember(memberName);
        AdminClient client = new AdminClient(file);
        MonitoringServer server = new MonitoringServer(
                member.getHttpAddress(),
                file.createNodeSecurity(member).serverTls(),
                new NodeMonitor(),
                new ReadAccess(member.getHttpAddress(), file.readSecrets(), ""));
        try (server) {
            assertThat(client.listRefusingMembers(List.of(member), file.readSecret(), file.getTls()))
                    .isEmpty();
            assertThat(client.listRefusingMembers(List.of(member), "staged".getBytes(UTF_8), file.getTls()))
                    .containsExactly(memberName);
        }
    }
}
