package io.beacon.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.beacon.client.BeaconClient;
import io.beacon.client.ClientOptions;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.runtime.Address;
import java.io.BufferedReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A process of another user listens on the port of a stopped member. Starting that process needs root. */
@Timeout(value = 2, unit = TimeUnit.MINUTES)
class ForeignListenerIT {
    private static final String LISTENER_PROGRAM = """
            import os, socket, sys
            os.setuid(54321)
            listener = socket.create_server(("127.0.0.1", int(sys.argv[1])))
            print("listening", flush=True)
            while True:
                with listener.accept()[0] as connection:
                    os.write(1, connection.recv(4096))
            """;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"coordinator-0", "gateway-0"})
    void shouldSendNoCredentialToThePortOfAnotherUser(String memberName) throws Exception {
        assumeTrue("root".equals(System.getProperty("user.name")));
        ClusterFile file = ClusterFile.createTemporary("coordinators: 1", directory);
        Member member = file.getMember(memberName);
        Address address = member.role() == Role.GATEWAY ? member.getClientAddress() : member.getHttpAddress();
        Process listener =
                new ProcessBuilder("python3", "-c", LISTENER_PROGRAM, Integer.toString(address.port())).start();
        try (BufferedReader output = listener.inputReader(StandardCharsets.ISO_8859_1)) {
            assertThat(output.readLine()).isEqualTo("listening");

            Throwable failure = catchThrowable(() -> {
                if (member.role() == Role.GATEWAY) {
                    BeaconClient.connect(
                                    List.of(address),
                                    "bk1-key",
                                    ClientOptions.createDefault().withConnectTimeout(Duration.ofSeconds(10)),
                                    report -> {})
                            .close();
                } else {
                    new AdminClient(file).getStatus();
                }
            });

            listener.toHandle().destroyForcibly();
            assertThat(output.lines()).isEmpty();
            assertThat(failure).hasMessageContaining("another local user").hasMessageContaining("userId=54321");
        } finally {
            listener.destroyForcibly();
        }
    }
}
