package io.beacon.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.beacon.runtime.ClientTls;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;

/** A client of "beacon api" that compares every response with the served OpenAPI file. */
final class ApiClient {
    private static final ObjectMapper JSON = new ObjectMapper();

    private final HttpClient client = ClientTls.createHttpClient(null, Duration.ofSeconds(30));
    private final String address;
    private final JsonNode specification;

    ApiClient(String address) throws Exception {
        this.address = address;
        specification =
                new YAMLMapper().readTree(sendRequest("openapi.yaml", null).body());
    }

    HttpResponse<String> sendRequest(String path, String key) throws Exception {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create("http://" + address + "/v1/" + path));
        if (key != null) {
            request.header("Authorization", "Bearer " + key);
        }
        return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    /** Repeats the request after a retryable error. */
    JsonNode getJson(String path, String key) throws Exception {
        while (true) {
            HttpResponse<String> response = sendRequest(path, key);
            JsonNode body = JSON.readTree(response.body());
            String pointer = response.statusCode() == 200
                    ? "/paths/~1v1~1" + path.split("\\?", 2)[0] + "/get/responses/200"
                    : "/components/responses/Error";
            verifyValue(body, specification.requiredAt(pointer + "/content/application~1json/schema"));
            if (!body.path("retryable").asBoolean()) {
                return body;
            }
            Thread.sleep(100);
        }
    }

    List<JsonNode> readAllPages(String path, String key) throws Exception {
        List<JsonNode> items = new ArrayList<>();
        for (String suffix = ""; ; ) {
            JsonNode page = getJson(path + suffix, key);
            page.required("data").forEach(items::add);
            if (page.required("cursor").isNull()) {
                return items;
            }
            suffix = "&cursor=" + page.get("cursor").textValue();
        }
    }

    AccountStream openStream(ObjectNode login) {
        AccountStream stream = new AccountStream();
        stream.socket = client.newWebSocketBuilder()
                .buildAsync(URI.create("ws://" + address + "/v1/stream"), stream)
                .join();
        stream.socket.sendText(login.toString(), true).join();
        return stream;
    }

    static ObjectNode createLogin(String key) {
        return JSON.createObjectNode().put("type", "login").put("api_key", key);
    }

    private void verifyValue(JsonNode value, JsonNode schema) {
        if (schema.has("$ref")) {
            verifyValue(
                    value,
                    specification.requiredAt(schema.get("$ref").textValue().substring(1)));
            return;
        }
        String type = value.isIntegralNumber()
                ? "integer"
                : value.getNodeType().name().toLowerCase(Locale.ROOT);
        assertThat(schema.required("type").toString())
                .as("the type of %s", value)
                .contains(type);
        if (schema.has("enum")) {
            assertThat(schema.get("enum")).contains(value);
        }
        if (schema.has("properties")) {
            assertThat(value.propertyStream().map(Map.Entry::getKey))
                    .containsExactlyInAnyOrderElementsOf(schema.get("properties")
                            .propertyStream()
                            .map(Map.Entry::getKey)
                            .toList());
            value.forEachEntry(
                    (name, child) -> verifyValue(child, schema.get("properties").get(name)));
        }
        for (int index = 0; value.isArray() && index < value.size(); index++) {
            verifyValue(
                    value.get(index),
                    schema.path("prefixItems").has(index)
                            ? schema.get("prefixItems").get(index)
                            : schema.required("items"));
        }
    }

    /** Reads from its socket only on demand. */
    static final class AccountStream implements WebSocket.Listener, AutoCloseable {
        private final BlockingQueue<String> messages = new LinkedBlockingQueue<>();
        private final StringBuilder text = new StringBuilder();
        private WebSocket socket;

        JsonNode readMessage() throws Exception {
            String message = messages.take();
            socket.request(1);
            return JSON.readTree(message);
        }

        JsonNode readUntilType(String type) throws Exception {
            JsonNode message = readMessage();
            while (!message.required("type").asText().equals(type)) {
                assertThat(message.get("type").asText()).as("%s", message).isNotEqualTo("disconnect");
                message = readMessage();
            }
            return message;
        }

        @Override
        public CompletionStage<?> onText(WebSocket source, CharSequence part, boolean last) {
            text.append(part);
            if (last) {
                messages.add(text.toString());
                text.setLength(0);
            } else {
                source.request(1);
            }
            return null;
        }

        @Override
        public void close() {
            socket.abort();
        }
    }
}
