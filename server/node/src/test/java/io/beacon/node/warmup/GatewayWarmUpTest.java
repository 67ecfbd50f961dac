package io.beacon.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.partition.PartitionSettings;
import io.beacon.runtime.Address;
import io.beacon.runtime.FreePorts;
import io.beacon.runtime.NetworkSecurity;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GatewayWarmUpTest {
    private static final int MAX_ATTEMPT_COUNT = 5;

    @Test
    @SuppressWarnings("try") // The sockets only occupy their ports.
    void shouldTradeWithoutUsingAClientPortOrLeavingFiles(@TempDir Path directory) throws IOException {
        Member member =
                new Member(Role.GATEWAY, 0, FreePorts.LOOPBACK_HOST, FreePorts.findRange(Member.PORT_COUNT), false);
        try (ServerSocketChannel binary = bindSocket(member.getClientAddress());
                ServerSocketChannel webSocket = bindSocket(member.getWebSocketAddress());
                ServerSocketChannel fix = bindSocket(member.getFixAddress())) {
            // On a slow machine, loading the classes can take a whole warm-up.
            long ackCount = 0;
            for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && ackCount == 0; attempt++) {
                ackCount = GatewayWarmUp.runWarmUp(
                        member, NetworkSecurity.NONE, directory, PartitionSettings.createDefault());
            }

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
