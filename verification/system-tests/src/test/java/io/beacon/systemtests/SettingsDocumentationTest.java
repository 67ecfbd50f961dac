package io.beacon.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Json;
import io.beacon.coordinator.CoordinatorSettings;
import io.beacon.feed.FeedSettings;
import io.beacon.fix.FixSettings;
import io.beacon.gateway.GatewaySettings;
import io.beacon.journal.JournalSettings;
import io.beacon.partition.PartitionSettings;
import io.beacon.snapshot.CheckpointSettings;
import io.beacon.websocket.MarketDataSettings;
import io.beacon.websocket.WebSocketSettings;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Compares the settings tables of docs/configuration.md with the settings records. */
class SettingsDocumentationTest {
    private static final Map<String, Record> DEFAULTS_BY_SECTION = Map.of(
            "gateway", GatewaySettings.createDefault(),
            "websocket", WebSocketSettings.createDefault(),
            "fix", FixSettings.createDefault(),
            "partition", PartitionSettings.createDefault(),
            "journal", JournalSettings.createDefault(),
            "checkpoint", CheckpointSettings.createDefault(),
            "feed", FeedSettings.createDefault(),
            "market_data", MarketDataSettings.createDefault(),
            "coordinator", CoordinatorSettings.createDefault());

    private static final Pattern SECTION_HEADING = Pattern.compile("### `settings\\.([a-z_.]+)`");
    private static final Pattern ROW = Pattern.compile("\\| `([a-z_]+)` \\| ([^|]+) \\| [^| ][^|]* \\|");
    private static final Pattern NUMBER = Pattern.compile("([0-9][0-9,.]*)(?: ([KMG])iB)?");

    @Test
    void shouldCoverEverySection() {
        assertThat(DEFAULTS_BY_SECTION.keySet()).containsExactlyInAnyOrderElementsOf(ClusterFile.SETTINGS_SECTIONS);
    }

    @Test
    void shouldListEveryKeyWithItsDefaultAndMeaning() throws IOException {
        Map<String, String> expected = new TreeMap<>();
        DEFAULTS_BY_SECTION.forEach((section, defaults) ->
                addDefaults(section, Json.parseJson(Json.formatJson(defaults), JsonNode.class), expected));
        // GatewayShards replaces the record's default.
        expected.put("gateway.shard_count", "from the cores");

        assertThat(readDocumentedDefaults(Files.readAllLines(Path.of("../../docs/configuration.md"))))
                .containsExactlyInAnyOrderEntriesOf(expected);
    }

    private static void addDefaults(String key, JsonNode value, Map<String, String> defaultsByKey) {
        if (value.isObject()) {
            value.properties()
                    .forEach(entry -> addDefaults(key + "." + entry.getKey(), entry.getValue(), defaultsByKey));
        } else if (value.isNumber()) {
            defaultsByKey.put(key, formatNumber(value.decimalValue()));
        } else {
            defaultsByKey.put(key, value.asText().isEmpty() ? "none" : "`" + value.asText() + "`");
        }
    }

    private static Map<String, String> readDocumentedDefaults(List<String> lines) {
        Map<String, String> defaultsByKey = new TreeMap<>();
        String section = "";
        for (String line : lines) {
            Matcher heading = SECTION_HEADING.matcher(line);
            Matcher row = ROW.matcher(line);
            if (line.startsWith("#")) {
                section = heading.matches() ? heading.group(1) : "";
            } else if (!section.isEmpty() && row.matches()) {
                defaultsByKey.put(section + "." + row.group(1), normalizeDefault(row.group(2)));
            }
        }
        return defaultsByKey;
    }

    private static String normalizeDefault(String text) {
        Matcher number = NUMBER.matcher(text);
        if (!number.matches()) {
            return text;
        }
        int shift = number.group(2) == null ? 0 : 10 * (1 + "KMG".indexOf(number.group(2)));
        return formatNumber(new BigDecimal(number.group(1).replace(",", "")).multiply(BigDecimal.valueOf(1L << shift)));
    }

    private static String formatNumber(BigDecimal value) {
        return value.stripTrailingZeros().toPlainString();
    }
}
