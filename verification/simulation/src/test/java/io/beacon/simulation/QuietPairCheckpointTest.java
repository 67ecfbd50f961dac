package io.beacon.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.codec.StoreCheckpointDecoder;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuietPairCheckpointTest {
    @ParameterizedTest
    @CsvSource({"1, true", "0, false"})
    void shouldStoreACheckpointOfFewEntriesOnlyIfTheyAreSpreadOverTime(int intervalSeconds, boolean storeExpected) {
        ScriptedRun run = new ScriptedRun(
                1,
                TestPlans.createPlan(
                        "{coordinator: {max_standby_count_per_partition: 0}, partition: {checkpoint_entry_count: 30000}}"));
        AtomicInteger storeCount = run.countSends(run.source, StoreCheckpointDecoder.TEMPLATE_ID);

        for (int orderCount = 0; orderCount < 850 && storeCount.get() == 0; orderCount++) {
            run.sendOrders(1);
            run.world.runFor(SECONDS.toNanos(intervalSeconds));
        }
        run.world.runFor(SECONDS.toNanos(1));

        assertThat(storeCount.get() > 0).isEqualTo(storeExpected);
    }
}
