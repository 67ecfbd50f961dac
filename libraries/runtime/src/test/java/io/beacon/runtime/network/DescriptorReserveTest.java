package io.beacon.runtime.network;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DescriptorReserveTest {
    @ParameterizedTest
    @ValueSource(ints = {1024, 2048, 4096, 5120, 65_536})
    void shouldLeaveDescriptorsForFilesAtTheConnectionLimit(int descriptorCount) {
        ConnectionLimit limit = new ConnectionLimit(ConnectionLimit.computeDescriptorShare(descriptorCount));
        int freeCount = descriptorCount;
        while (limit.tryAddPendingConnection()) {
            freeCount--;
        }

        assertThat(freeCount).isGreaterThanOrEqualTo(200);
    }
}
