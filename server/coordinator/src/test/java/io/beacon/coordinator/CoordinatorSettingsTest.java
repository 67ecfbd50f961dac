package io.beacon.coordinator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.cluster.ConfigurationException;
import io.beacon.cluster.YamlFiles;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CoordinatorSettingsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            takeover_timeout_millis: 0     | takeover_timeout_millis=0 must be at least 1
            reconnect_grace_millis: -5     | reconnect_grace_millis=-5 must be at least 0
            policy: {cool_down_millis: -1} | cool_down_millis=-1 must be at least 0
            policy: {surge_factor: NaN}    | surge_factor must be above 2
            """)
    void shouldRejectAValueOutsideItsRange(String yaml, String expectedMessage) {
        assertThatThrownBy(() -> YamlFiles.applyOverrides(
                        CoordinatorSettings.createDefault(), YamlFiles.parseTree(yaml, "test"), "test", "coordinator"))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining(expectedMessage);
    }
}
