package io.beacon.websocket;

import io.beacon.matching.AuctionPrice;
import io.beacon.matching.PairState;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.websocketprotocol.Field;
import io.beacon.websocketprotocol.JsonOutput;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/** The phase of a pair's auction, and its indicative price and volume. */
final class AuctionTopic extends Topic {
    /** price is 0 unless an auction's book is crossed. */
    private record Indication(String phase, long endNanos, long price, BigInteger volume) {}

    /** A book with more crossed levels skips samples, which bounds its share of the thread. */
    private static final int LEVELS_PER_SAMPLE = 50_000;

    private final JsonOutput output;
    private final PublishedBook book;
    private @Nullable Indication published;
    private long sampledSequence = -1;
    private int remainingSkipCount;

    AuctionTopic(Key key, JsonOutput output, PublishedBook book) {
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
        BookTop position = book.readTop(0);
        remainingSkipCount = Math.max(0, remainingSkipCount - 1);
        if (position != null && position.sequence() != sampledSequence && remainingSkipCount == 0) {
            sampledSequence = position.sequence();
            Indication indication = computeIndication(book.getState());
            if (!indication.equals(published)) {
                published = indication;
                pages.get(0).publishState(() -> encodeIndication(indication, position));
            }
        }
        return position != null;
    }

    private Indication computeIndication(PairState state) {
        if (state.getTradingStatus() != TradingStatus.AUCTION) {
            return new Indication(state.isUncrossing() ? "uncrossing" : "none", 0, 0, BigInteger.ZERO);
        }
        AuctionPrice auction = new AuctionPrice();
        long nextBidPrice = 0;
        long nextAskPrice = 0;
        int levelCount = 0;
        for (; !auction.isComplete(); levelCount++) {
            if ((auction.needsBid() ? nextBidPrice : nextAskPrice) < 0) {
                auction.endSide();
            } else if (auction.needsBid()) {
                nextBidPrice = book.getLevels(true).visitLevels(nextBidPrice, 1, auction::addQuantity);
            } else {
                nextAskPrice = book.getLevels(false).visitLevels(nextAskPrice, 1, auction::addQuantity);
            }
        }
        remainingSkipCount = levelCount / LEVELS_PER_SAMPLE;
        long price = auction.getVolume().signum() > 0 ? state.selectAuctionPrice(auction) : 0;
        return new Indication("collecting", state.getAuctionEndNanos(), price, auction.getVolume());
    }

    private byte[] encodeIndication(Indication indication, BookTop position) {
        position.writePosition(output.beginMessage("auction").writeString(Field.SYMBOL, book.pair.getSymbol()));
        output.writeString(Field.PHASE, indication.phase());
        output.writeOptionalIdentifier(Field.END_NANOS, indication.endNanos());
        if (indication.price() > 0) {
            output.writeString(Field.PRICE, book.pair.tick().formatCount(indication.price()))
                    .writeString(Field.VOLUME, book.pair.lot().formatCount(indication.volume()));
        }
        return output.copyMessage();
    }
}
