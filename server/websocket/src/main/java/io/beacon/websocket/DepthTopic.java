package io.beacon.websocket;

import io.beacon.websocketprotocol.Field;
import io.beacon.websocketprotocol.JsonOutput;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The best levels of a book. */
final class DepthTopic extends Topic {
    private final JsonOutput output;
    private final PublishedBook book;
    private @Nullable BookTop published;

    DepthTopic(Key key, JsonOutput output, PublishedBook book) {
        super(key, book.pair);
        this.output = output;
        this.book = book;
    }

    @Override
    PublishedBook getBook() {
        return book;
    }

    @Override
    boolean sampleState() {
        BookTop top = book.readTop(key.depth());
        if (top != null && pollPublicationDue(!top.hasSameLevels(published), !top.hasSameSequence(published))) {
            published = top;
            pages.get(0).publishState(() -> encodeLevels(top));
        }
        return top != null;
    }

    private byte[] encodeLevels(BookTop top) {
        top.writePosition(output.beginMessage("depth").writeString(Field.SYMBOL, book.pair.getSymbol()));
        writeSide(Field.BIDS, top.bids());
        writeSide(Field.ASKS, top.asks());
        return output.copyMessage();
    }

    private void writeSide(Field field, List<BookTop.Level> levels) {
        output.beginArray(field);
        levels.forEach(level -> book.writeLevel(level.price(), level.quantity()));
        output.endArray();
    }
}
