package io.beacon.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.cluster.YamlFiles;
import io.beacon.partition.PartitionSettings;
import io.beacon.runtime.Address;
import io.beacon.runtime.NetworkSecurity;
import io.beacon.runtime.network.FreePorts;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayWarmUpTest {
    /** A period of 1 ms ends before the first ack, as the default one does on a busy machine. */
    @ParameterizedTest
    @ValueSource(strings = {"warm_up_millis: 1", "{}"})
    @SuppressWarnings("try") // The sockets only occupy their ports.
    void shouldTradeWithoutUsingAClientPortOrLeavingFiles(String overrides, @TempDir Path directory)
            throws IOException {
        Member member =
                new Member(Role.GATEWAY, 0, FreePorts.LOOPBACK_HOST, FreePorts.findRange(Member.PORT_COUNT), false);
        try (ServerSocketChannel binary = bindSocket(member.getClientAddress());
                ServerSocketChannel webSocket = bindSocket(member.getWebSocketAddress());
                ServerSocketChannel fix = bindSocket(member.getFixAddress())) {
            PartitionSettings settings = YamlFiles.applyOverrides(
                    PartitionSettings.createDefault(), YamlFiles.parseTree(overrides, "test"), "test", "partition");

            long ackCount = GatewayWarmUp.runWarmUp(member, NetworkSecurity.NONE, directory, settings);

            assertThat(ackCount).isPositive();
            assertThat(directory).isEmptyDirectory();
        }
    }

    @Test
    void shouldSkipTheWarmUpIfItsDirectoryCannotBeCreated(@TempDir Path directory) throws IOException {
        Member member =
                new Member(Role.GATEWAY, 0, FreePorts.LOOPBACK_HOST, FreePorts.findRange(Member.PORT_COUNT), false);
        Path regularFile = Files.createFile(directory.resolve("file"));
        assertThat(GatewayWarmUp.runWarmUp(
                        member, NetworkSecurity.NONE, regularFile, PartitionSettings.createDefault()))
                .isZero();
    }

    private static ServerSocketChannel bindSocket(Address address) throws IOException {
        return ServerSocketChannel.open().bind(new InetSocketAddress(address.host(), address.port()));
    }
}
