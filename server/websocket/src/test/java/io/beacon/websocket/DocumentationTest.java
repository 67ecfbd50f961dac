package io.beacon.websocket;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.beacon.cluster.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Runs the transcripts of the reference pages. A page must show every message in full, except for volatile values. */
class DocumentationTest {
    private static final List<String> VOLATILE_FIELDS =
            List.of("timestamp_nanos", "start_nanos", "gateway_id", "history_id");

    private final SimulatedVenue venue = new SimulatedVenue(1);

    @Test
    void shouldRunTheOrderEntryTranscripts() throws IOException {
        assertTranscriptsMatch("websocket.md", Role.GATEWAY);
    }

    @Test
    void shouldRunTheMarketDataTranscripts() throws IOException {
        assertTranscriptsMatch("market-data.md", Role.FEED);
    }

    private void assertTranscriptsMatch(String pageName, Role role) throws IOException {
        Map<Character, JsonClient> tradersByPrefix = Map.of('*', venue.logIn(2), '+', venue.logIn(3));
        JsonClient client = venue.connectClient(role, 1);
        List<String> expected = new ArrayList<>();
        List<String> actual = new ArrayList<>();
        String historyId = "";
        String timestamp = "";
        for (String line : Files.readAllLines(Path.of("../..", "docs", pageName))) {
            String json = line.substring(Math.max(0, line.indexOf('{'))).replace("API_KEY", venue.createKey(1));
            if (line.startsWith("> {")) {
                client.sendText(json.replace("HISTORY_ID", historyId).replace("TIMESTAMP", timestamp));
            } else if (line.startsWith("* {") || line.startsWith("+ {")) {
                tradersByPrefix.get(line.charAt(0)).sendText(json);
                venue.runForMillis(50);
            } else if (line.equals("(disconnect)")) {
                client.close();
                client = venue.connectClient(role, role == Role.FEED ? 2 : 0);
            } else if (line.startsWith("< {")) {
                expected.add(maskVolatileValues(JsonClient.parseJson(json)));
                JsonNode message = client.readMessage();
                historyId = message.path("history_id").asText(historyId);
                timestamp = message.path("timestamp_nanos").asText(timestamp);
                actual.add(maskVolatileValues(message));
            }
        }
        venue.runForMillis(100);
        assertThat(actual).hasSizeGreaterThan(5).containsExactlyElementsOf(expected);
        assertThat(client.messages).isEmpty();
    }

    private static String maskVolatileValues(JsonNode message) {
        for (String name : VOLATILE_FIELDS) {
            for (JsonNode parent : message.findParents(name)) {
                ((ObjectNode) parent).put(name, parent.get(name).getNodeType().name());
            }
        }
        return message.toString();
    }
}
