package io.beacon.matching;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.Iterator;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class AuctionPriceTest {
    private static final long MAX_PRICE = 20;

    private final TreeMap<Long, Long> bids = new TreeMap<>();
    private final TreeMap<Long, Long> asks = new TreeMap<>();

    @Example
    void shouldApplyTheDocumentedTieBreaks() {
        bids.putAll(Map.of(105L, 10L, 101L, 10L));
        asks.putAll(Map.of(98L, 10L, 104L, 10L));

        AuctionPrice auction = computeAuction();

        assertThat(auction.getVolume()).isEqualTo(10);
        assertThat(auction.selectPrice(100, 1)).isEqualTo(101);
        assertThat(auction.selectPrice(0, 1)).isEqualTo(102);
        assertThat(auction.selectPrice(103, 2)).isEqualTo(102);
        assertThat(auction.selectPrice(200, 1)).isEqualTo(104);
    }

    /** Compares with every price, also for sums beyond 64 bits. */
    @Property
    void shouldMaximizeTheVolumeAndFillEveryOrderWithABetterPrice(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        long lotCount = random.nextBoolean() ? 1 : Long.MAX_VALUE / 3;
        bids.clear();
        asks.clear();
        while (bids.isEmpty() || asks.isEmpty() || bids.lastKey() < asks.firstKey() || random.nextInt(8) > 0) {
            (random.nextBoolean() ? bids : asks).put(1 + random.nextLong(MAX_PRICE), random.nextLong(1, 4) * lotCount);
        }

        AuctionPrice auction = computeAuction();
        long price = auction.selectPrice(random.nextLong(MAX_PRICE), 1);

        assertThat(computeVolume(price)).isEqualTo(auction.getVolume());
        LongStream.rangeClosed(1, MAX_PRICE)
                .forEach(other -> assertThat(computeVolume(other)).isLessThanOrEqualTo(auction.getVolume()));
        assertThat(sumQuantities(bids.tailMap(price, false))).isLessThanOrEqualTo(auction.getVolume());
        assertThat(sumQuantities(asks.headMap(price, false))).isLessThanOrEqualTo(auction.getVolume());
    }

    private AuctionPrice computeAuction() {
        AuctionPrice auction = new AuctionPrice();
        Iterator<Map.Entry<Long, Long>> bidLevels =
                bids.descendingMap().entrySet().iterator();
        Iterator<Map.Entry<Long, Long>> askLevels = asks.entrySet().iterator();
        while (!auction.isComplete()) {
            Iterator<Map.Entry<Long, Long>> levels = auction.needsBid() ? bidLevels : askLevels;
            if (levels.hasNext()) {
                Map.Entry<Long, Long> level = levels.next();
                auction.addQuantity(level.getKey(), BigInteger.valueOf(level.getValue()));
            } else {
                auction.endSide();
            }
        }
        return auction;
    }

    private BigInteger computeVolume(long price) {
        return sumQuantities(bids.tailMap(price, true)).min(sumQuantities(asks.headMap(price, true)));
    }

    private static BigInteger sumQuantities(Map<Long, Long> levels) {
        return levels.values().stream().map(BigInteger::valueOf).reduce(BigInteger.ZERO, BigInteger::add);
    }
}
