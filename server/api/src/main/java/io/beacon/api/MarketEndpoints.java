package io.beacon.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.beacon.client.Pair;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.websocketprotocol.Labels;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The responses that come from the feeds, with the field names of ccxt. */
final class MarketEndpoints {
    private static final int PPM_SCALE = 6;

    private final PairDirectory pairs;
    private final Supplier<MarketStates> states;

    MarketEndpoints(PairDirectory pairs, Supplier<MarketStates> states) {
        this.pairs = pairs;
        this.states = states;
    }

    ObjectNode listMarkets() {
        ObjectNode response = createResponse();
        ArrayNode markets = response.putArray("data");
        for (Pair pair : pairs.listPairs()) {
            Assets assets = Assets.parseSymbol(pair.symbol());
            ObjectNode market = markets.addObject()
                    .put("id", pair.symbol())
                    .put("symbol", pair.symbol())
                    .put("base", assets.base())
                    .put("quote", assets.quote())
                    .put("type", "spot")
                    .put(
                            "active",
                            pair.tradingStatus() == TradingStatus.OPEN || pair.tradingStatus() == TradingStatus.AUCTION)
                    .put("status", Labels.formatLabel(pair.tradingStatus()))
                    .put("fundsCheck", pair.funds().fundsCheck())
                    .put("maker", formatFeeRate(pair, pair.funds().makerFeePpm()))
                    .put("taker", formatFeeRate(pair, pair.funds().takerFeePpm()));
            BigDecimal priceIncrement = pair.convertToPrice(pair.priceIncrement());
            BigDecimal quantityIncrement = pair.convertToQuantity(pair.quantityIncrement());
            market.putObject("precision")
                    .put("price", priceIncrement.toPlainString())
                    .put("amount", quantityIncrement.toPlainString());
            ObjectNode limits = market.putObject("limits");
            writeLimits(
                    limits.putObject("amount"),
                    pair.convertToQuantity(pair.minQuantity()),
                    pair.convertToQuantity(pair.maxQuantity()),
                    quantityIncrement);
            writeLimits(
                    limits.putObject("price"), priceIncrement, pair.convertToPrice(pair.maxPrice()), priceIncrement);
            limits.putObject("cost")
                    .put(
                            "min",
                            pair.convertToQuoteAmount(pair.funds().minNotionalUnits())
                                    .toPlainString());
        }
        return response;
    }

    ObjectNode listTickers(Parameters parameters) {
        ObjectNode response = createResponse();
        ArrayNode tickers = response.putArray("data");
        ArrayNode unavailableSymbols = response.putArray("unavailable");
        String requestedSymbol = parameters.findText("symbol");
        List<String> symbols = requestedSymbol == null
                ? pairs.listPairs().stream().map(Pair::symbol).toList()
                : List.of(pairs.getPublicPair(requestedSymbol).symbol());
        Map<String, JsonNode> statesBySymbol = requestedSymbol == null
                ? states.get().getTickers(symbols)
                : Map.of(requestedSymbol, states.get().getTicker(requestedSymbol));
        for (String symbol : symbols) {
            JsonNode state = statesBySymbol.get(symbol);
            if (state == null) {
                unavailableSymbols.add(symbol);
                continue;
            }
            JsonNode position = state.has("sequence") ? state : state.path("last_trade");
            response.withObjectProperty("sequences").put(symbol, computeTickerSequence(state));
            tickers.addObject()
                    .put("symbol", symbol)
                    .put("timestamp", findEpochMillis(position))
                    .put("bid", state.at("/bid/price").textValue())
                    .put("bidVolume", state.at("/bid/quantity").textValue())
                    .put("ask", state.at("/ask/price").textValue())
                    .put("askVolume", state.at("/ask/quantity").textValue())
                    .put("last", state.at("/last_trade/price").textValue())
                    .put("close", state.at("/last_trade/price").textValue())
                    .put("open", state.at("/day/open").textValue())
                    .put("high", state.at("/day/high").textValue())
                    .put("low", state.at("/day/low").textValue())
                    .put("baseVolume", state.at("/day/volume").asText("0"))
                    .put("quoteVolume", state.at("/day/quote_volume").asText("0"));
        }
        return response;
    }

    ObjectNode getBook(Parameters parameters) {
        int depth = parameters.getLimit(MarketStates.MAX_DEPTH);
        String symbol = pairs.getPublicPair(parameters.getText("symbol")).symbol();
        JsonNode state = states.get().getBook(symbol);
        ObjectNode response = createResponse();
        long sequence = state.path("sequence").asLong();
        response.withObjectProperty("sequences").put(symbol, sequence);
        ObjectNode book = response.putObject("data")
                .put("symbol", symbol)
                .put("timestamp", findEpochMillis(state))
                .put("nonce", sequence);
        for (String side : List.of("bids", "asks")) {
            book.putArray(side)
                    .addAll(state.path(side).valueStream().limit(depth).toList());
        }
        return response;
    }

    /** The levels and the statistics advance independently. The tickers of all pairs, and those of release 0.4.0, prove only their last trade. */
    static long computeTickerSequence(JsonNode ticker) {
        long statisticsSequence = ticker.path("statistics_sequence")
                .asLong(ticker.at("/last_trade/sequence").asLong());
        return Math.min(statisticsSequence, ticker.path("sequence").asLong(Long.MAX_VALUE));
    }

    /** The limits are valid values, and so multiples of increment. */
    private static void writeLimits(ObjectNode limits, BigDecimal min, BigDecimal max, BigDecimal increment) {
        limits.put(
                        "min",
                        min.divide(increment, 0, RoundingMode.CEILING)
                                .multiply(increment)
                                .toPlainString())
                .put(
                        "max",
                        max.divide(increment, 0, RoundingMode.FLOOR)
                                .multiply(increment)
                                .toPlainString());
    }

    private static ObjectNode createResponse() {
        ObjectNode response = JsonNodeFactory.instance.objectNode();
        response.putObject("sequences");
        return response;
    }

    private static String formatFeeRate(Pair pair, int feePpm) {
        return BigDecimal.valueOf(pair.funds().fundsCheck() ? feePpm : 0, PPM_SCALE)
                .stripTrailingZeros()
                .toPlainString();
    }

    private static @Nullable Long findEpochMillis(JsonNode message) {
        return message.has("timestamp_nanos")
                ? TimeUnit.NANOSECONDS.toMillis(message.path("timestamp_nanos").asLong())
                : null;
    }
}
