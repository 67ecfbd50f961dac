package io.beacon.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class UsedIdRangesTest {
    private final UsedIdRanges ranges = new UsedIdRanges();

    @Test
    void shouldContainOnlyUsedIdentifiers() {
        Random random = new Random(1);
        List<String> prefixes = List.of("", "0", "00", "a", "a0", "1", "-", "9".repeat(17));
        for (int round = 0; round < 2000; round++) {
            ranges.clearRanges();
            Set<String> usedIds = new HashSet<>();
            for (int count = 0; count < 200; count++) {
                String clOrdId = prefixes.get(random.nextInt(prefixes.size())) + random.nextInt(13);
                assertThat(ranges.containsId(clOrdId) && !usedIds.contains(clOrdId))
                        .as("unused clOrdId=%s", clOrdId)
                        .isFalse();
                usedIds.add(clOrdId);
                ranges.addId(clOrdId);
                assertThat(ranges.containsId(clOrdId)).isTrue();
            }
        }
    }

    @Test
    void shouldKeepInterleavedCountersAmongRandomIdentifiersInBoundedMemory() {
        Random random = new Random(1);
        for (int index = 0; index < 20_000; index++) {
            if (index < 1000) {
                ranges.addId("order-" + index);
                ranges.addId("cancel-" + index);
            }
            ranges.addId(new UUID(random.nextLong(), random.nextLong()).toString());
        }

        for (int index = 0; index < 1000; index++) {
            assertThat(ranges.containsId("order-" + index)).isTrue();
            assertThat(ranges.containsId("cancel-" + index)).isTrue();
        }
        assertThat(ranges.getHeapBytes()).isLessThan(6 << 10);
    }
}
