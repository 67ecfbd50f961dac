package io.beacon.websocket;

import io.beacon.cluster.DecimalPair;
import io.beacon.websocketprotocol.Field;
import io.beacon.websocketprotocol.JsonOutput;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The trade statistics of all pairs of the feed. It has no bids and offers, for which the feed would have to match every pair's commands. */
final class AllTickersTopic extends Topic {
    private static final int PAGE_PAIR_COUNT = 100;

    private final MarketDataServer server;
    /** A pair that has left the feed stays here as unavailable, because a subscriber keeps a pair's last state. */
    private final Map<String, TickerStatistics> samplesBySymbol = new LinkedHashMap<>();

    private List<TickerStatistics> published = List.of();
    private long callCount;

    AllTickersTopic(Key key, MarketDataServer server) {
        super(key, null);
        this.server = server;
    }

    @Override
    boolean sampleState() {
        if (!server.isCatalogCurrent()) {
            callCount = 0;
            return false;
        }
        if (callCount++ % SAMPLES_PER_SECOND == 0) {
            samplesBySymbol.replaceAll((symbol, sample) -> new TickerStatistics(sample.pair(), null, 0));
            for (DecimalPair served : server.listServedPairs()) {
                samplesBySymbol.put(served.getSymbol(), TickerStatistics.sampleStatistics(server, served));
            }
            List<TickerStatistics> samples = List.copyOf(samplesBySymbol.values());
            for (int pageIndex = 0; pageIndex * PAGE_PAIR_COUNT < samples.size(); pageIndex++) {
                publishPage(pageIndex, samples);
            }
            published = samples;
        }
        return true;
    }

    private void publishPage(int pageIndex, List<TickerStatistics> samples) {
        if (pageIndex == pages.size()) {
            pages.add(new Page());
        }
        int startIndex = pageIndex * PAGE_PAIR_COUNT;
        int endIndex = Math.min(startIndex + PAGE_PAIR_COUNT, samples.size());
        List<TickerStatistics> changed = IntStream.range(startIndex, endIndex)
                .filter(index ->
                        index >= published.size() || !published.get(index).equals(samples.get(index)))
                .mapToObj(samples::get)
                .toList();
        if (!changed.isEmpty()) {
            List<TickerStatistics> tickers = List.copyOf(samples.subList(startIndex, endIndex));
            pages.get(pageIndex).publishChange(() -> encodeTickers(tickers), () -> encodeTickers(changed));
        }
    }

    private byte[] encodeTickers(List<TickerStatistics> tickers) {
        JsonOutput output = server.output.beginMessage("tickers").beginArray(Field.TICKERS);
        tickers.forEach(ticker -> ticker.writeFields(output.beginObject()).endObject());
        return output.endArray().copyMessage();
    }
}
