package io.beacon.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.client.ClientContext;
import io.beacon.client.ClientSession;
import io.beacon.client.ClientSettings;
import io.beacon.client.SessionListener;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.ExecutionReportDecoder;
import io.beacon.protocol.codec.LoginEncoder;
import io.beacon.protocol.codec.RefusalDecoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Real clients with one key and real gateways, in simulated time. */
class SupersededClientTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final List<ClientSession> sessions = new ArrayList<>();
    private final List<String> terminations = new ArrayList<>();

    @Test
    void shouldEndTheEarlierClientAlthoughItHasAbandonedLogins() {
        startSession("earlier");
        List.of(cluster.gatewayProcesses).forEach(process -> process.pause());
        cluster.runForMillis(7000);
        for (int index = 0; index < ScriptedCluster.GATEWAY_COUNT; index++) {
            cluster.gatewayProcesses[index].kill();
            cluster.startGateway(index);
        }
        cluster.runForMillis(5000);
        assertThat(sessions.get(0).isLoggedIn()).isTrue();

        startSession("later");

        assertThat(terminations).containsExactly("earlier SUPERSEDED");
        assertThat(sessions.get(1).isLoggedIn()).isTrue();
        assertThat(sessions.get(1).getGeneration()).isEqualTo(sessions.get(0).getGeneration() + 1);
    }

    @Test
    void shouldKeepItsLoginWhenItsAbandonedLoginArrivesLater() {
        cluster.world.getNetwork().cut("gateway-0", "partition-0");
        cluster.clientProcess.execute(() -> createSession("only"));
        cluster.runForMillis(100);
        ClientSession session = sessions.get(0);
        cluster.clientProcess.execute(session::reconnect);
        cluster.waitUntil(session::isLoggedIn);
        assertThat(session.getGeneration()).isEqualTo(1);

        cluster.world.getNetwork().heal("gateway-0", "partition-0");
        cluster.runForMillis(3000);

        assertThat(terminations).isEmpty();
        assertThat(session.getGeneration()).isEqualTo(1);
        assertThat(session.isLoggedIn()).isTrue();
    }

    @Test
    void shouldNotEndItsReplacementAfterMissingItsDisconnect() {
        startSession("earlier");
        ClientSession earlier = sessions.get(0);
        cluster.clientProcess.execute(() -> earlier.setReadPaused(true));
        startSession("later");
        assertThat(terminations).isEmpty();

        cluster.clientProcess.execute(earlier::reconnect);
        cluster.runForMillis(2000);

        assertThat(terminations).containsExactly("earlier SUPERSEDED");
        assertThat(sessions.get(1).isLoggedIn()).isTrue();
        assertThat(sessions.get(1).getGeneration()).isEqualTo(2);
    }

    @Test
    void shouldNotEndAReplacementWithoutAnInstanceId() {
        startSession("earlier");
        ClientSession earlier = sessions.get(0);
        cluster.clientProcess.execute(() -> earlier.setReadPaused(true));
        TestClient replacement = TestClient.createLoggedIn(cluster, 1, 1);

        cluster.clientProcess.execute(earlier::reconnect);
        cluster.runForMillis(2000);

        assertThat(terminations).containsExactly("earlier SUPERSEDED");
        assertThat(replacement.takeEvents()).isEmpty();
    }

    @Test
    void shouldKeepALoginThatItsGatewayResendsAfterARegistryTakeover() {
        ScriptedPair registry = cluster.getPair(0);
        registry.publishing = false;
        cluster.clientProcess.execute(() -> createSession("only"));
        cluster.waitUntil(() -> registry.countEntries(EntryType.SESSION_LOGIN) == 1);
        cluster.partitions.get(0).process.kill();

        registry.publishing = true;
        cluster.takeOverPair(0, ScriptedCluster.SPARE_PARTITION_ID);
        cluster.runForMillis(500);

        assertThat(registry.countEntries(EntryType.SESSION_LOGIN)).isEqualTo(2);
        assertThat(terminations).isEmpty();
        assertThat(sessions.get(0).isLoggedIn()).isTrue();
        assertThat(sessions.get(0).getGeneration()).isEqualTo(1);
    }

    @Test
    void shouldAcceptALoginBlockWithoutAnInstanceId() {
        TestClient client = new TestClient(cluster, 1);
        client.connect(0);
        client.encodeLogin();
        byte[] frame = client.copyMessage();
        int blockLength = 17;
        int groupOffset = Messages.HEADER_LENGTH + LoginEncoder.BLOCK_LENGTH;

        client.sendFrame(ByteBuffer.allocate(frame.length - LoginEncoder.BLOCK_LENGTH + blockLength)
                .put(frame, 0, Messages.HEADER_LENGTH + blockLength)
                .put(frame, groupOffset, frame.length - groupOffset)
                .put(0, (byte) blockLength)
                .array());
        client.waitForLogin();

        assertThat(client.takeEvents()).containsExactly("LOGIN 1");
    }

    private void startSession(String name) {
        cluster.clientProcess.execute(() -> createSession(name));
        cluster.runForMillis(2000);
    }

    private void createSession(String name) {
        ClientSession session = new ClientSession(
                new ClientContext(cluster.clientProcess.getEnvironment(), ClientSettings.createDefault()),
                List.of(cluster.getGatewayAddress(0), cluster.getGatewayAddress(1)),
                cluster.createKey(1),
                false,
                new SessionListener() {
                    @Override
                    public void onAck(long tag, ExecutionReportDecoder report) {}

                    @Override
                    public void onRefusal(long tag, RefusalDecoder refusal) {}

                    @Override
                    public void onTerminated(DisconnectReason reason, String text) {
                        terminations.add(name + " " + reason);
                    }
                });
        sessions.add(session);
        session.start();
    }
}
