package io.beacon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.codec.TradingStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CatalogChangeTest {
    private final PairDefinition firstPair = PairDefinition.createDefault(1, "FIRST", 0, 0);
    private final PairDefinition secondPair = PairDefinition.createDefault(2, "SECOND", 0, 0);
    private final Catalog base =
            Catalog.EMPTY.withPairs(List.of(firstPair, secondPair)).withFeeds(1, Map.of(1, List.of(0), 2, List.of(0)));

    @Test
    void shouldShareThePairsAndFeedsAfterAChangeOfStatus() {
        Catalog changed = applyChange(base, base.withTradingStatuses(Map.of(1, TradingStatus.DELISTED), Map.of(1, 1L)));

        assertThat(changed.pairs()).isSameAs(base.pairs());
        assertThat(changed.feedIndexesByPairId()).isSameAs(base.feedIndexesByPairId());
        assertThat(changed.hasSamePairsAndFeeds(base)).isTrue();
    }

    @Test
    void shouldSortUnchangedPairsById() {
        Catalog unsorted = base.withPairs(List.of(secondPair, firstPair));

        assertThat(applyChange(unsorted, unsorted).pairs()).containsExactly(firstPair, secondPair);
    }

    @Test
    void shouldDetectThePairWhoseFeedsHaveChanged() {
        Catalog changed = applyChange(base, base.withFeeds(1, Map.of(1, List.of(0), 2, List.of(1))));

        assertThat(changed.hasSamePairsAndFeeds(base)).isFalse();
        assertThat(changed.hasSamePairAndFeeds(base, 1)).isTrue();
        assertThat(changed.hasSamePairAndFeeds(base, 2)).isFalse();
    }

    private static Catalog applyChange(Catalog previous, Catalog target) {
        return CatalogChange.computeChange(previous, target.withVersion(previous.version() + 1))
                .applyTo(previous);
    }
}
