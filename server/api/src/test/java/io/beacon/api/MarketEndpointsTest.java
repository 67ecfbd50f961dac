package io.beacon.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.beacon.client.Pair;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.sink.FeedAccess;
import java.math.BigDecimal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MarketEndpointsTest {
    @Test
    void shouldListLimitsThatAreMultiplesOfTheIncrements() {
        Pair pair = new Pair(
                1,
                "A-B",
                new BigDecimal("0.01"),
                new BigDecimal("0.0001"),
                1234,
                1,
                2500,
                5,
                1000,
                0,
                TradingStatus.OPEN);
        PairDirectory pairs = new PairDirectory(() -> CompletableFuture.completedFuture(List.of(pair)), () -> 0);

        JsonNode limits = new MarketEndpoints(pairs, () -> new MarketStates(new FeedAccess(List.of(), "key", null)))
                .listMarkets()
                .requiredAt("/data/0/limits");

        assertThat(List.of("/amount/min", "/amount/max", "/price/min", "/price/max"))
                .map(pointer -> limits.requiredAt(pointer).asText())
                .containsExactly("0.1000", "0.2000", "0.05", "12.30");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            7 | {"sequence":9,"statistics_sequence":7,"last_trade":{"sequence":4}}
            7 | {"sequence":7,"statistics_sequence":9,"last_trade":{"sequence":8}}
            4 | {"sequence":9,"last_trade":{"sequence":4}}
            4 | {"last_trade":{"sequence":4}}
            0 | {}
            """)
    void shouldStateASequenceThatEveryPartOfATickerHasReached(long expectedSequence, String ticker) throws Exception {
        assertThat(MarketEndpoints.computeTickerSequence(new ObjectMapper().readTree(ticker)))
                .isEqualTo(expectedSequence);
    }
}
