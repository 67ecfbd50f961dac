package io.beacon.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.TextNode;
import io.beacon.bench.TestPlans;
import java.util.List;
import org.junit.jupiter.api.Test;

class PairSelectorTest {
    @Test
    void shouldRejectARangeThatEndsAfterTheLastPair() {
        assertThat(selectIndexes("3-4")).containsExactly(2, 3);
        assertThatThrownBy(() -> selectIndexes("3-5"))
                .hasMessageContaining("\"3-5\" ends after the last of the 4 pairs");
    }

    private static List<Integer> selectIndexes(String term) {
        return PairSelector.parseSelector(new TextNode(term)).selectIndexes(TestPlans.CATALOG.getTradingPairs());
    }
}
