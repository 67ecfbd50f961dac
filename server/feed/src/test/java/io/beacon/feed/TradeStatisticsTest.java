package io.beacon.feed;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.feed.statistics.Candle;
import io.beacon.feed.statistics.StatisticsFile;
import io.beacon.feed.statistics.Trade;
import io.beacon.feed.statistics.TradeStatistics;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Placement;
import java.io.IOException;
import java.math.BigInteger;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TradeStatisticsTest {
    private static final int PAIR_ID = FeedFixture.PAIR.pairId();

    private final FeedFixture fixture = new FeedFixture(5, 8);

    @BeforeEach
    void retainFewOutcomes() {
        fixture.stampsEntries = true;
        fixture.settings = FeedFixture.createSettings(2);
    }

    @Test
    void shouldOrderTradesBySequenceIfTimestampsDecrease() {
        TradeStatistics statistics = TradeStatistics.EMPTY
                .addTrades(List.of(new Trade(1, MINUTES.toNanos(16), true, 10, Long.MAX_VALUE)))
                .addTrades(List.of(new Trade(2, MINUTES.toNanos(14), true, 30, Long.MAX_VALUE)));

        BigInteger quantity = BigInteger.valueOf(Long.MAX_VALUE);
        assertThat(statistics.listCandles(HOURS.toNanos(1)))
                .containsExactly(new Candle(
                        0, 1, 2, 10, 30, 10, 30, 2, quantity.add(quantity), quantity.multiply(BigInteger.valueOf(40))));
        assertThat(statistics.listCandles(MINUTES.toNanos(1)))
                .extracting(Candle::open)
                .containsExactly(30L, 10L);
    }

    @Test
    void shouldListOnlyCompleteCandlesAndTheTradesOfOneDay() {
        TradeStatistics statistics = TradeStatistics.EMPTY;
        int lastMinute = 3 * 1440 + 7;
        for (int minute = 0; minute <= lastMinute; minute++) {
            statistics = statistics.addTrades(List.of(new Trade(minute, MINUTES.toNanos(minute), true, 1, 1)));
        }

        long startNanos = statistics.getWindowStart(MINUTES.toNanos(lastMinute));
        assertThat(startNanos).isEqualTo(DAYS.toNanos(2));
        assertThat(statistics.summarizeWindow(startNanos).tradeCount()).isEqualTo(1448);
        assertThat(statistics.listCandles(DAYS.toNanos(1)))
                .extracting(Candle::tradeCount)
                .containsExactly(1440L, 8L);
        assertThat(statistics.listCandles(MINUTES.toNanos(5)))
                .extracting(Candle::tradeCount)
                .hasSize(12)
                .startsWith(5L)
                .endsWith(3L);
    }

    @Test
    void shouldContinueFromTheFileWithoutAReplay() {
        fixture.startFeed();
        for (int round = 0; round < 30; round++) {
            fixture.addEntries(50);
            fixture.runMillis(100);
        }
        fixture.runMillis(60_000);
        fixture.feedProcess.kill();
        List<Integer> replayedPairIds = fixture.recordReplays();

        fixture.startFeed();

        assertThat(waitForTradeCount()).isPositive().isEqualTo(countTrades());
        assertThat(replayedPairIds).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldIgnoreAFileOfAnotherHistory(boolean damaged) throws IOException {
        fixture.addEntries(1000);
        TradeStatistics foreign =
                TradeStatistics.EMPTY.addTrades(List.of(new Trade(1, Long.MAX_VALUE / 2, true, 1, 1)));
        StatisticsFile.writeRows(
                fixture.getFeedDisk().openDisk(),
                SegmentFiles.DIRECTORY,
                List.of(new StatisticsFile.Row(PAIR_ID, 1, new EntryMark(1, 77), foreign)));
        if (damaged) {
            fixture.getFeedDisk().flipBit("outcomes/statistics", 30);
        }

        fixture.startFeed();

        assertThat(waitForTradeCount()).isEqualTo(countTrades());
    }

    @Test
    void shouldReplayOnlyOnRequestAndOnlyTheLastDay() {
        fixture.addEntries(2000);
        long oldTradeCount = countTrades();
        fixture.storeCheckpoint();
        fixture.world.getHost("partition").setClockSkewNanos(DAYS.toNanos(3));
        fixture.world.getHost(FeedFixture.FEED.host()).setClockSkewNanos(DAYS.toNanos(3));
        fixture.addEntries(1000);
        fixture.storeCheckpoint();
        fixture.addEntries(1000);
        fixture.expireOwnerRetention();
        List<Integer> replayedPairIds = fixture.recordReplays();
        fixture.startFeed();
        fixture.runMillis(2000);
        assertThat(replayedPairIds).as("the backfill").hasSize(1);

        assertThat(waitForTradeCount()).isPositive().isEqualTo(countTrades() - oldTradeCount);
        assertThat(requestStatistics().listCandles(DAYS.toNanos(1)))
                .as("the replayed days")
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"100, 0", "100, 2000", "20000, 6000"})
    void shouldHaveTheLastTradeOfThreeDaysAgo(int tradedEntryCount, int untradedOrderCount) {
        fixture.addEntries(tradedEntryCount);
        addUntradedDays(untradedOrderCount);

        fixture.startFeed();

        fixture.waitUntil(() -> requestStatistics() != null);
        assertThat(requestStatistics().getLastTrade())
                .isNotNull()
                .extracting(Trade::sequence)
                .isEqualTo(findLastTradeSequence());
    }

    @Test
    void shouldHaveNoLastTradeAfterALongGapOfAPairThatHasNeverTraded() {
        addUntradedDays(2000);

        fixture.startFeed();

        fixture.waitUntil(() -> requestStatistics() != null);
        assertThat(requestStatistics().getLastTrade()).isNull();
    }

    private void addUntradedDays(int untradedOrderCount) {
        fixture.addMassCancel(untradedOrderCount);
        fixture.storeCheckpoint();
        fixture.world.getHost("partition").setClockSkewNanos(DAYS.toNanos(3));
        fixture.world.getHost(FeedFixture.FEED.host()).setClockSkewNanos(DAYS.toNanos(3));
        fixture.addMassCancel(untradedOrderCount);
        fixture.storeCheckpoint();
        fixture.expireOwnerRetention();
    }

    private long findLastTradeSequence() {
        long lastSequence = 0;
        for (int index = 0; index < fixture.partition.outcomes.size(); index++) {
            OutcomeDecoder outcome = fixture.partition.outcomes.get(index).decodeOutcome();
            if (outcome.outcomeType() == OutcomeType.FILL && outcome.placement() == Placement.RESTING) {
                lastSequence = index + 1L;
            }
        }
        return lastSequence;
    }

    private long countTrades() {
        return fixture.partition.outcomes.stream()
                        .filter(outcome -> outcome.decodeOutcome().outcomeType() == OutcomeType.FILL)
                        .count()
                / 2;
    }

    private long waitForTradeCount() {
        fixture.waitUntil(() -> requestStatistics() != null);
        TradeStatistics statistics = requestStatistics();
        return statistics
                .summarizeWindow(statistics.getWindowStart(
                        fixture.feedProcess.getEnvironment().getEpochNanos()))
                .tradeCount();
    }

    private TradeStatistics requestStatistics() {
        return fixture.statistics.requestStatistics(
                PAIR_ID, fixture.feedProcess.getEnvironment().getMonotonicNanos());
    }
}
