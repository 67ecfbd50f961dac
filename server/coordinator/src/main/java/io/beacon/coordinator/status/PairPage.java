package io.beacon.coordinator.status;

import io.beacon.coordinator.view.PairView;
import io.beacon.protocol.codec.TradingStatus;

/**
 * Selects the pairs of a periodic report: consecutive ones in the order of their identifiers, and those that need attention.
 *
 * @param includesBusyPairs whether each pair with a measured baseline is selected too
 */
public record PairPage(long firstIndex, int pairCount, boolean includesBusyPairs) {
    /** Includes the session registry. */
    private static final int PAGE_PAIR_COUNT = 512;

    public static final PairPage ALL = new PairPage(0, Integer.MAX_VALUE, false);

    /** Changes rarely, because each change starts or ends time series. */
    public static final PairPage METRICS = new PairPage(0, PAGE_PAIR_COUNT, true);

    /** pageNumber wraps around after the last page. */
    public static PairPage selectPage(long pageNumber, int totalPairCount) {
        int pageCount = Math.max(1, (totalPairCount + PAGE_PAIR_COUNT - 1) / PAGE_PAIR_COUNT);
        return new PairPage(pageNumber % pageCount * PAGE_PAIR_COUNT, PAGE_PAIR_COUNT, false);
    }

    /** The caller adds the pairs that are unavailable or migrating. */
    boolean includesPair(int index, PairView pair) {
        return (index >= firstIndex && index - firstIndex < pairCount)
                || pair.surge.getState().isHot()
                || (includesBusyPairs && pair.surge.hasMeasuredBaseline())
                || pair.traffic.isDegraded()
                || (pair.lastOwner != null && pair.lastOwner.tradingStatus != TradingStatus.OPEN.value());
    }
}
