package io.beacon.websocket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.beacon.runtime.Address;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import io.beacon.websocketprotocol.ErrorCode;
import io.beacon.websocketprotocol.Handshake;
import io.beacon.websocketprotocol.WebSocketStream;
import java.util.ArrayDeque;
import org.agrona.concurrent.UnsafeBuffer;

/** A WebSocket client in the simulated world. In the JSON that a test gives it, ' stands for ". */
final class JsonClient implements WebSocketStream.Listener {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    /** The unread messages, without heartbeats. */
    final ArrayDeque<JsonNode> messages = new ArrayDeque<>();

    int heartbeatCount;
    int pongCount;
    boolean closed;
    boolean pauseAfterEachRead;

    private final SimulatedVenue venue;
    private final WebSocketStream stream;
    private boolean opened;
    private long lastRequestId;

    JsonClient(SimulatedVenue venue, Address address) {
        this.venue = venue;
        Environment environment = venue.clientProcess.getEnvironment();
        stream = new WebSocketStream(environment, Handshake.createForClient(address, 1 << 20), this);
        venue.clientProcess.execute(() -> environment.connect(address, ConnectionKind.CLIENT_STREAM, stream));
    }

    void waitForHandshake() {
        venue.waitUntil(() -> opened);
    }

    static JsonNode parseJson(String text) {
        try {
            return MAPPER.readTree(text);
        } catch (JsonProcessingException e) {
            throw new AssertionError("invalid JSON: " + text, e);
        }
    }

    void sendText(String json) {
        sendPayload(json.replace('\'', '"').getBytes(UTF_8));
    }

    /** Sends the fields as a command with the next request_id. */
    void sendCommand(String fields) {
        sendText("{'request_id':" + ++lastRequestId + "," + fields + "}");
    }

    void sendOrder(String symbol, String side, long clientOrderId, String price, String quantity) {
        sendCommand("'type':'new_order','symbol':'%s','side':'%s','client_order_id':'%d','price':'%s','quantity':'%s'"
                .formatted(symbol, side, clientOrderId, price, quantity));
    }

    void sendPayload(byte[] payload) {
        venue.clientProcess.execute(() -> stream.sendText(payload.clone(), payload.length));
    }

    /** Sends bytes without WebSocket framing. */
    void sendRawBytes(byte[] bytes) {
        venue.clientProcess.execute(() -> stream.getConnection().send(new UnsafeBuffer(bytes), bytes.length));
    }

    void setReadPaused(boolean paused) {
        venue.clientProcess.execute(() -> stream.getConnection().setReadPaused(paused));
    }

    void close() {
        venue.clientProcess.execute(stream::close);
        venue.waitUntil(() -> closed);
    }

    JsonNode readMessage() {
        venue.waitUntil(() -> !messages.isEmpty() || closed);
        assertThat(messages).as("unread messages of a closed connection").isNotEmpty();
        return messages.removeFirst();
    }

    /** Reads the next message, which must have the fields of expectedJson. */
    JsonNode expectMessage(String expectedJson) {
        JsonNode actual = readMessage();
        parseJson(expectedJson.replace('\'', '"')).forEachEntry((name, value) -> assertThat(actual.get(name))
                .as("%s in %s", name, actual)
                .isEqualTo(value));
        return actual;
    }

    JsonNode expectDisconnect(String code, boolean retryable) {
        JsonNode message = expectMessage("{'type':'disconnect','code':'" + code + "','retryable':" + retryable + "}");
        venue.waitUntil(() -> closed);
        return message;
    }

    @Override
    public void onHandshakeCompleted() {
        opened = true;
    }

    @Override
    public void onText(byte[] bytes, int offset, int length) {
        if (pauseAfterEachRead) {
            stream.getConnection().setReadPaused(true);
        }
        JsonNode message = parseJson(new String(bytes, offset, length, UTF_8));
        if (message.required("type").asText().equals("heartbeat")) {
            heartbeatCount++;
        } else {
            messages.add(message);
        }
    }

    @Override
    public void onControlFrame() {
        pongCount++;
    }

    @Override
    public void onInvalidInput(ErrorCode code, String description) {
        throw new AssertionError("the server sent invalid input: " + description);
    }

    @Override
    public void onClosed() {
        closed = true;
    }
}
