package io.beacon.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.beacon.cluster.ClusterFile;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    @ExpectedToFail(
            value = "default budgets are not compared with the heap",
            withExceptions = BrokenPromiseException.class)
    void shouldNotRunWithDefaultBudgetsAboveTheHeap() {
        HeapBudgets budgets = readBudgets("", "gateway-0");

        BrokenPromiseException.checkPromise(
                catchThrowable(() -> budgets.requireHeap(128 << 20)) != null,
                "576 MiB of budgets are accepted with heapMebibytes=128");
    }

    private HeapBudgets readBudgets(String yaml, String memberName) {
        ClusterFile file = ClusterFile.createTemporary(yaml, directory);
        return new HeapBudgets(file, file.getMember(memberName), new Machine(4, 24 << 10, 17));
    }
}
