package io.beacon.websocket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.beacon.cluster.Role;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulated world fails a test in which any exception escapes a handler. */
class MalformedInputTest {
    private static final int FINAL_TEXT = 0x81;
    private static final String UPGRADE_REQUEST = """
            GET / HTTP/1.1\r
            Host: a\r
            Upgrade: websocket\r
            Connection: Upgrade\r
            Sec-WebSocket-Key: AAECAwQFBgcICQoLDA0ODw==\r
            Sec-WebSocket-Version: 13\r
            \r
            """;
    private static final List<String> VALID_MESSAGES = List.of(
            "{'type':'new_order','request_id':1,'symbol':'BTC-USD','side':'buy','client_order_id':1,'price':'1.5',"
                    + "'quantity':'2','order_type':'post_only','self_trade_prevention':'cancel_both'}",
            "{'type':'replace','request_id':1,'symbol':'BTC-USD','client_order_id':'1','price':'1','quantity':'2'}",
            "{'type':'mass_cancel','request_id':1,'symbol':'BTC-USD','side':'sell'}",
            "{'type':'login','api_key':'k','previous_generation':1,'unresolved_count':1,'cursors':{'BTC-USD':4}}",
            "{'type':'subscribe','symbol':'BTC-USD','channel':'book','after_sequence':3}",
            "{'type':'list_pairs'}");
    private static final List<String> INSERTED_TEXTS = List.of(
            "null", "[[[[[[", "{}", "[]", "\"", "-", "1e999", "\\ud800", "\\u0000", ",\"type\":1", "9".repeat(70), "é");

    private final SimulatedVenue venue = new SimulatedVenue(2);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void shouldHarmOnlyTheConnectionThatSendsMutatedInput(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        JsonClient trader = venue.logIn(1);
        Set<String> errorCodes = new HashSet<>();

        for (int index = 0; index < 600; index++) {
            Role role = random.nextInt(3) == 0 ? Role.FEED : Role.GATEWAY;
            JsonClient client =
                    role == Role.FEED || random.nextInt(4) == 0 ? venue.connectClient(role, 1) : venue.logIn(index + 2);
            byte[] message = VALID_MESSAGES
                    .get(random.nextInt(VALID_MESSAGES.size()))
                    .replace('\'', '"')
                    .getBytes(UTF_8);
            switch (random.nextInt(4)) {
                case 0 -> client.sendRawBytes(mutateBytes(createFrame(FINAL_TEXT, message), random));
                case 1 -> connectRawClient(role, mutateBytes(UPGRADE_REQUEST.getBytes(UTF_8), random));
                default -> client.sendPayload(mutateBytes(message, random));
            }
            trader.sendCommand("'type':'list_orders','symbol':'BTC-USD'");
            trader.expectMessage("{'type':'accepted','order_count':0}");
            for (JsonNode answer : client.messages) {
                errorCodes.add(answer.path("code").asText());
            }
            client.close();
        }

        assertThat(errorCodes).contains("protocol_error", "invalid_field", "unknown_field");
        trader.close();
        venue.runForMillis(12_000);
        assertThat(venue.gateways).allSatisfy(gateway -> {
            assertThat(gateway.getConnectionCount()).isZero();
            assertThat(gateway.getBufferedRecordCount()).isZero();
        });
    }

    @Test
    void shouldDisconnectForEachKindOfMalformedMessage() {
        List<byte[]> frames = List.of(
                createFrame(FINAL_TEXT, ""),
                createFrame(FINAL_TEXT, "[]"),
                createFrame(FINAL_TEXT, "{\"type\":\"heartbeat\""),
                createFrame(FINAL_TEXT, "{\"type\":\"heartbeat\"}{}"),
                createFrame(FINAL_TEXT, "{\"type\":\"heartbeat\",\"type\":\"heartbeat\"}"),
                createFrame(FINAL_TEXT, "{\"type\":\"heartbeat\",\"a\":[[[[[[]]]]]]}"),
                createFrame(FINAL_TEXT, new byte[] {(byte) 0xC3, 0x28}),
                createFrame(0x82, "{\"type\":\"heartbeat\"}"), // Binary.
                createFrame(0x80, "{}"), // A continuation without a start.
                createFrame(0xC1, "{}"), // A reserved bit.
                new byte[] {(byte) FINAL_TEXT, 2, '{', '}'}); // No mask.

        for (byte[] frame : frames) {
            JsonClient client = venue.logIn(1);
            client.sendRawBytes(frame);
            client.expectDisconnect("protocol_error", false);
        }
    }

    @Test
    void shouldAnswerAnUnpairedSurrogateInAFieldThatItRepeats() {
        JsonClient subscriber = venue.connectClient(Role.FEED, 1);

        subscriber.sendText("{'type':'subscribe','symbol':'\\ud800','channel':'a\\udc00'}");

        subscriber.expectMessage("{'type':'refused','code':'unknown_pair'}");
    }

    @Test
    void shouldJoinFragmentsAroundAPingAndLimitTheirTotal() {
        JsonClient client = venue.logIn(1);
        ByteArrayOutputStream frames = new ByteArrayOutputStream();
        frames.writeBytes(createFrame(0x01, "{\"type\":\"list"));
        frames.writeBytes(createFrame(0x89, "ping"));
        frames.writeBytes(createFrame(0x80, "_pairs\"}"));

        for (byte value : frames.toByteArray()) {
            client.sendRawBytes(new byte[] {value});
            venue.runForMillis(1);
        }

        client.expectMessage("{'type':'pairs'}");
        assertThat(client.pongCount).isEqualTo(1);
        for (int index = 0; index < 1400; index++) {
            client.sendRawBytes(createFrame(index == 0 ? 0x01 : 0x00, " ".repeat(100)));
        }
        client.expectDisconnect("message_too_large", false);
    }

    @Test
    void shouldAnswerPlainHttpWithUpgradeRequired() {
        RawClient plain = connectRawClient(Role.GATEWAY, "GET / HTTP/1.1\r\nHost: a\r\n\r\n".getBytes(UTF_8));

        venue.runForMillis(100);

        assertThat(plain.received.toString(UTF_8)).startsWith("HTTP/1.1 426 ");
        assertThat(plain.closed).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "1, 9000, 0, 431, max_header_bytes=8192",
        "5000, 1, 0, 414, max_request_line_bytes=4096",
        "1, 1, 2000, 413, max_body_bytes=1024"
    })
    void shouldNameTheLimitThatAnUpgradeRequestExceeds(
            int pathLength, int cookieLength, int bodyLength, int expectedStatus, String expectedLimit) {
        String request = "GET /" + "p".repeat(pathLength) + " HTTP/1.1\r\nCookie: " + "c".repeat(cookieLength)
                + "\r\nContent-Length: " + bodyLength + "\r\n\r\n" + "b".repeat(bodyLength);
        RawClient plain = connectRawClient(Role.GATEWAY, request.getBytes(UTF_8));

        venue.runForMillis(100);

        assertThat(plain.received.toString(UTF_8))
                .startsWith("HTTP/1.1 " + expectedStatus)
                .contains(expectedLimit);
        assertThat(plain.closed).isTrue();
    }

    /** Sends request on a new connection to member 1 of role. */
    private RawClient connectRawClient(Role role, byte[] request) {
        RawClient client = new RawClient(request);
        venue.clientProcess.execute(() -> venue.clientProcess
                .getEnvironment()
                .connect(venue.getMember(role, 1).getWebSocketAddress(), ConnectionKind.CLIENT_STREAM, client));
        return client;
    }

    private static byte[] createFrame(int firstByte, String payload) {
        return createFrame(firstByte, payload.getBytes(UTF_8));
    }

    /** Masks with zeros. */
    private static byte[] createFrame(int firstByte, byte[] payload) {
        ByteArrayOutputStream frame = new ByteArrayOutputStream();
        frame.write(firstByte);
        frame.write(0x80 | Math.min(payload.length, 126));
        if (payload.length >= 126) {
            frame.write(payload.length >> 8);
            frame.write(payload.length);
        }
        frame.writeBytes(new byte[4]);
        frame.writeBytes(payload);
        return frame.toByteArray();
    }

    private static byte[] mutateBytes(byte[] valid, SplittableRandom random) {
        int index = random.nextInt(random.nextInt(4) == 0 ? 4 : valid.length);
        ByteArrayOutputStream mutated = new ByteArrayOutputStream();
        mutated.write(valid, 0, index);
        switch (random.nextInt(4)) {
            case 0 -> mutated.write(random.nextInt(256));
            case 1 -> mutated.write(random.nextInt('0', 'z'));
            case 2 ->
                mutated.writeBytes(INSERTED_TEXTS
                        .get(random.nextInt(INSERTED_TEXTS.size()))
                        .getBytes(UTF_8));
            default -> index = random.nextInt(valid.length);
        }
        mutated.writeBytes(Arrays.copyOfRange(valid, index + random.nextInt(2), valid.length));
        return mutated.toByteArray();
    }

    private static final class RawClient implements ConnectionHandler {
        private final ByteArrayOutputStream received = new ByteArrayOutputStream();
        private final byte[] request;
        private boolean closed;

        RawClient(byte[] request) {
            this.request = request;
        }

        @Override
        public void onOpen(Connection connection) {
            connection.send(new UnsafeBuffer(request), request.length);
        }

        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
            byte[] bytes = new byte[length];
            buffer.getBytes(offset, bytes);
            received.writeBytes(bytes);
        }

        @Override
        public void onClose(Connection connection) {
            closed = true;
        }
    }
}
