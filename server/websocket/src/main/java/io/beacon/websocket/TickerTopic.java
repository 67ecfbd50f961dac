package io.beacon.websocket;

import io.beacon.websocketprotocol.Field;
import io.beacon.websocketprotocol.JsonOutput;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One pair's last trade, statistics of 24 hours, and best bid and offer. */
final class TickerTopic extends Topic {
    private final MarketDataServer server;
    private final PublishedBook book;
    private @Nullable BookTop publishedTop;
    private @Nullable TickerStatistics publishedStatistics;
    private long publishedStatisticsSequence;

    TickerTopic(Key key, MarketDataServer server, PublishedBook book) {
        super(key, book.pair);
        this.server = server;
        this.book = book;
    }

    @Override
    PublishedBook getBook() {
        return book;
    }

    @Override
    boolean sampleState() {
        long statisticsSequence = server.getStatisticsSequence(book.pair);
        TickerStatistics sample = TickerStatistics.sampleStatistics(server, book.pair);
        BookTop top = book.readTop(1);
        if (top == null || sample.statistics() == null) {
            return false;
        }
        if (pollPublicationDue(
                !top.hasSameLevels(publishedTop) || !sample.equals(publishedStatistics),
                !top.hasSameSequence(publishedTop) || statisticsSequence != publishedStatisticsSequence)) {
            publishedStatisticsSequence = statisticsSequence;
            publishedTop = top;
            publishedStatistics = sample;
            pages.get(0).publishState(() -> encodeTicker(sample, statisticsSequence, top));
        }
        return true;
    }

    private byte[] encodeTicker(TickerStatistics sample, long statisticsSequence, BookTop top) {
        JsonOutput output = sample.writeFields(server.output.beginMessage("ticker"));
        top.writePosition(output.writeInteger(Field.STATISTICS_SEQUENCE, statisticsSequence));
        writeBestLevel(Field.BID, top.bids());
        writeBestLevel(Field.ASK, top.asks());
        return output.copyMessage();
    }

    private void writeBestLevel(Field field, List<BookTop.Level> levels) {
        if (!levels.isEmpty()) {
            server.output
                    .beginObject(field)
                    .writeString(
                            Field.PRICE,
                            book.pair.tick().formatCount(levels.get(0).price()))
                    .writeString(
                            Field.QUANTITY,
                            book.pair.lot().formatCount(levels.get(0).quantity()))
                    .endObject();
        }
    }
}
