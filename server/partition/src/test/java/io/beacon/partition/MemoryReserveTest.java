package io.beacon.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.matching.PageAllocator;
import io.beacon.matching.PairState;
import io.beacon.partition.memory.MemoryBudget;
import io.beacon.partition.memory.MemoryReserve;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class MemoryReserveTest implements MemoryReserve.Demand {
    private static final MemoryBudget BUDGET = MemoryBudget.divideLimit(8 << 20);

    @Test
    void shouldNotReplacePagesThatAreTakenDuringARefillBeyondTheBudget() {
        PageAllocator allocator = new PageAllocator();
        SimulatedWorld world = new SimulatedWorld(1);
        world.startProcess("partition", environment -> {
            new MemoryReserve(environment, allocator, this, PartitionSettings.createDefault(), BUDGET, false).refill();
            while (allocator.getUsedBytes() < BUDGET.pageBytes() / 2) {
                var unused = new PairState(1, allocator).freeze();
            }
        });

        world.runFor(TimeUnit.SECONDS.toNanos(1));

        assertThat(allocator.getUsedBytes() + allocator.getFreeBytes()).isEqualTo(BUDGET.pageBytes());
    }

    @Override
    public long getLargestReserveBytes() {
        return 0;
    }

    @Override
    public boolean isIdle() {
        return false;
    }
}
