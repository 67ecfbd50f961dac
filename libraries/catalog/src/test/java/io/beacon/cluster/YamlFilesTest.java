package io.beacon.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class YamlFilesTest {
    @Test
    void shouldReadTenThousandPairsWithManyKeys() {
        StringBuilder pair = new StringBuilder("  - symbol: BTC-USD\n");
        for (int keyIndex = 0; keyIndex < 15; keyIndex++) {
            pair.append("    max_open_order_count_").append(keyIndex).append(": 1000000000\n");
        }

        assertThat(YamlFiles.parseTree("pairs:\n" + pair.toString().repeat(10_000), "cluster.yaml")
                        .get("pairs"))
                .hasSize(10_000);
    }

    @Test
    void shouldNameTheLengthLimit() {
        assertThatThrownBy(() -> YamlFiles.parseTree("#".repeat(17 << 20), "cluster.yaml"))
                .hasMessageContaining("maxCharacterCount=16777216");
    }
}
