package io.beacon.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.HeartbeatEncoder;
import io.beacon.protocol.codec.ListPairsEncoder;
import io.beacon.protocol.codec.LoginEncoder;
import io.beacon.protocol.codec.Side;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The simulated world fails a test if any exception escapes the gateway. */
class MalformedInputTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final TestClient client = new TestClient(cluster, 1);

    @Test
    void shouldDisconnectOnEveryTruncationOfLoginAndOrder() {
        for (byte[] frame : List.of(createLogin(), createOrder())) {
            for (int length = 1; length < frame.length; length++) {
                client.connect(0);
                client.sendFrame(Arrays.copyOf(frame, length));

                assertThat(client.waitForClose()).containsExactly("DISCONNECT PROTOCOL_ERROR");
            }
        }
    }

    @Test
    void shouldDisconnectOnGroupCountBeyondFrame() {
        byte[] frame = createLogin();
        new UnsafeBuffer(frame).putShort(Messages.HEADER_LENGTH + LoginEncoder.BLOCK_LENGTH + 2, (short) 60_000);
        client.connect(0);

        client.sendFrame(frame);

        assertThat(client.waitForClose()).containsExactly("DISCONNECT PROTOCOL_ERROR");
    }

    @Test
    void shouldDisconnectOnMessageInWrongState() {
        client.connect(0);
        client.sendFrame(createOrder());
        assertThat(client.waitForClose()).containsExactly("DISCONNECT PROTOCOL_ERROR");

        client.connect(0);
        client.message.beginMessage(new ListPairsEncoder());
        client.sendMessage();
        assertThat(client.waitForClose()).containsExactly("DISCONNECT PROTOCOL_ERROR");

        client.logIn(0);
        client.sendLogin();
        assertThat(client.waitForClose()).containsExactly("LOGIN 1", "DISCONNECT PROTOCOL_ERROR");
    }

    @Test
    void shouldDisconnectOnSkippedRequestSequence() {
        client.logIn(0);
        client.addCommand(1);

        client.sendOrders(1, 1);

        assertThat(client.waitForClose()).containsExactly("LOGIN 1", "DISCONNECT PROTOCOL_ERROR");
        assertThat(cluster.getPair(1).getChain(1)).isEmpty();
    }

    @Test
    void shouldAcceptLongerBlockOfLaterVersion() {
        client.logIn(0);
        client.encodeOrder(1, Side.BUY, 100, 1);
        byte[] frame = Arrays.copyOf(client.copyMessage(), client.message.getLength() + 8);
        frame[0] = (byte) (frame.length - Messages.HEADER_LENGTH);

        client.sendFrame(frame);

        assertThat(client.waitForResults()).containsExactly("LOGIN 1", "ACCEPTED 1");
    }

    /** The frame fills its buffer, so a read outside the frame throws. */
    @Test
    void shouldDecodeOnlyInsideMutatedFrames() {
        SplittableRandom random = new SplittableRandom(20);
        List<byte[]> templates = List.of(createLogin(), createOrder());
        BinaryDecoder decoder = new BinaryDecoder();
        CountingListener listener = new CountingListener();
        int malformedCount = 0;
        for (int index = 0; index < 500_000; index++) {
            byte[] frame = mutateFrame(templates.get(index % templates.size()), random);
            try {
                decoder.decodeFrame(new UnsafeBuffer(frame), 0, frame.length, listener);
            } catch (BinaryDecoder.MalformedFrameException e) {
                malformedCount++;
            }
        }

        assertThat(malformedCount).isGreaterThan(50_000);
        assertThat(listener.loginCount).isGreaterThan(20_000);
        assertThat(listener.commandCount).isGreaterThan(20_000);
    }

    @Test
    void shouldServeOtherSessionWhileReceivingMutatedFrames() {
        SplittableRandom random = new SplittableRandom(21);
        TestClient bystander = TestClient.createLoggedIn(cluster, 2, 0);
        List<String> results = new ArrayList<>();
        for (int index = 0; index < 1000; index++) {
            TestClient sender = new TestClient(cluster, 100 + index);
            if (index % 2 == 0) {
                sender.connect(0);
                sender.cursors.put(2, 0L);
                sender.encodeLogin();
            } else {
                sender.logIn(0);
                sender.encodeOrder(2, Side.BUY, 100, 1);
            }
            sender.setReadPaused(true);
            sender.sendFrame(mutateFrame(sender.copyMessage(), random));
            bystander.sendOrders(1, 1);
            results.addAll(bystander.waitForResults());
            sender.close();
        }

        assertThat(results).hasSize(1000).allMatch(event -> event.startsWith("ACCEPTED"));
        cluster.assertNoBufferedRecords();
        assertThat(cluster.gateways[0].getConnectionCount()).isEqualTo(1);
    }

    private byte[] createLogin() {
        TestClient encoder = new TestClient(cluster, 1);
        encoder.cursors.put(1, 0L);
        encoder.cursors.put(2, 0L);
        encoder.encodeLogin();
        return encoder.copyMessage();
    }

    private byte[] createOrder() {
        TestClient encoder = new TestClient(cluster, 1);
        encoder.encodeOrder(1, Side.BUY, 100, 1);
        return encoder.copyMessage();
    }

    private static byte[] mutateFrame(byte[] template, SplittableRandom random) {
        int length = random.nextInt(4) == 0 ? random.nextInt(1, template.length + 16) : template.length;
        byte[] frame = Arrays.copyOf(template, length);
        for (int count = random.nextInt(4); count > 0; count--) {
            int[] values = {0, 1, 0x7F, 0x80, 0xFF, random.nextInt(16), random.nextInt(256)};
            frame[random.nextInt(Math.min(length, 60))] = (byte) values[random.nextInt(values.length)];
        }
        if (length > 2 && random.nextInt(8) == 0) {
            frame[2] = (byte) random.nextInt(HeartbeatEncoder.TEMPLATE_ID, 16);
        }
        return frame;
    }

    private static final class CountingListener implements BinaryDecoder.Listener {
        int loginCount;
        int commandCount;

        @Override
        public void onLogin(LoginRequest request, boolean hasTimestamps) {
            loginCount += request.findError() == null ? 1 : 0;
        }

        @Override
        public void onCommand(CommandFields fields) {
            commandCount++;
        }

        @Override
        public void onHeartbeat() {}

        @Override
        public void onReadinessCheck(@Nullable List<Integer> pairIds) {}

        @Override
        public void onStandby(String apiKey, @Nullable List<Integer> pairIds) {}

        @Override
        public void onGatewayInfoRequest() {}

        @Override
        public void onReplaySince(long timestampNanos) {}

        @Override
        public void onListPairs() {}
    }
}
