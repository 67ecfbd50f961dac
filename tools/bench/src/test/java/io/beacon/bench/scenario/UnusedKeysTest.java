package io.beacon.bench.scenario;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.cluster.YamlFiles;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnusedKeysTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            events: [{action: halt, partition: 1}]                | events[0].partition
            events: [{action: halt, duration_seconds: 2}]         | events[0].duration_seconds
            events: [{action: reconnect, pairs: 1}]               | events[0].pairs
            events: [{group: traders}]                            | events[0].group
            faults: [{cpu_fraction: 0.5}]                         | faults[0].cpu_fraction
            faults: [{peers: [journal]}]                          | faults[0].peers
            faults: [{peer_nodes: [journal-1]}]                   | faults[0].peer_nodes
            faults: [{same_side_nodes: [journal-1]}]              | faults[0].same_side_nodes
            flows: [{per_second: 5, schedule: [{per_second: 9}]}] | flows[0].per_second
            flows: [{quantity: {median: 5, max: 1000}}]           | flows[0].quantity.median
            """)
    void shouldRejectAKeyWithoutEffect(String yaml, String key) {
        assertThatThrownBy(() -> Scenario.parseTree(YamlFiles.parseTree(yaml, "test"), "test"))
                .hasMessageContaining(key + " has no effect");
    }
}
