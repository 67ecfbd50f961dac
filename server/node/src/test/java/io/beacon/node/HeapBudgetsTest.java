package io.beacon.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.cluster.ClusterFile;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapBudgetsTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "gateway-0, gateway, max_shard_buffer_bytes, 600000000",
        "gateway-0, fix, max_memory_bytes, 600000000",
        "feed-0, feed, cache_block_count, 20000",
        "feed-0, feed, max_pending_block_count, 20000",
        "feed-0, market_data, retained_bytes, 1200000000",
        "feed-0, market_data, max_level_count, 25000000"
    })
    void shouldRefuseARaisedBudgetOnlyIfItExceedsTheHeap(String memberName, String section, String key, long value) {
        HeapBudgets budgets = readBudgets("settings: {%s: {%s: %s}}".formatted(section, key, value), memberName);

        budgets.requireHeap(2L << 30);
        assertThatThrownBy(() -> budgets.requireHeap(1L << 30)).hasMessageContaining("settings." + section + "." + key);
    }

    @Test
    void shouldNotRunWithDefaultBudgetsAboveTheHeap() {
        ClusterFile file = ClusterFile.createTemporary("", directory);
        HeapBudgets budgets = readBudgets("", "gateway-0");

        budgets.requireHeap(128 << 20);
        double scale = budgets.computeScale(128 << 20);

        assertThat(2 * GatewayRole.readSettings(file, scale).maxShardBufferBytes()
                        + 2 * GatewayRole.readFixSettings(file, scale).maxMemoryBytes())
                .isBetween(48L << 20, 64L << 20);
    }

    @Test
    void shouldScaleOnlyTheBudgetsThatTheFileDoesNotSet() {
        String yaml = "settings: {market_data: {max_level_count: 2000000}}";
        ClusterFile file = ClusterFile.createTemporary(yaml, directory);

        double scale = readBudgets(yaml, "feed-0").computeScale(256 << 20);

        assertThat(FeedRole.readMarketDataSettings(file, scale).maxLevelCount()).isEqualTo(2_000_000);
        assertThat(FeedRole.readMarketDataSettings(file, scale).retainedBytes()).isBetween(16L << 20, 32L << 20);
        assertThat(FeedRole.readSettings(file, scale).cacheBlockCount()).isBetween(256, 512);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"feed-0 | ''", "gateway-0 | ''", "gateway-0 | settings: {fix: {thread_count: 8}}"})
    void shouldNotScaleBudgetsWithTheDefaultHeap(String memberName, String yaml) {
        HeapBudgets budgets = readBudgets(yaml, memberName);

        assertThat(budgets.computeScale(budgets.getDefaultHeapMebibytes() << 20))
                .isEqualTo(1);
    }

    private HeapBudgets readBudgets(String yaml, String memberName) {
        ClusterFile file = ClusterFile.createTemporary(yaml, directory);
        return new HeapBudgets(file, file.getMember(memberName), new Machine(4, 24 << 10, 17));
    }
}
