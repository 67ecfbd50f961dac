package io.beacon.matching;

import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.TradingStatus;
import java.util.SplittableRandom;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Converts a part of a random journal to auctions, uncrosses and cancel deadlines. */
final class AuctionJournals {
    /** No command has a later timestamp, so a deadline that starts there does not empty the book during an auction. */
    private static final long LATEST_TIMESTAMP_NANOS = 1L << 61;

    private AuctionJournals() {}

    /** Changes journal in place. An auction takes the first auctionLength of every cycleLength entries. */
    static void addAuctions(
            DirectBuffer journal,
            SplittableRandom random,
            EntryGenerator.Profile profile,
            int auctionLength,
            int cycleLength) {
        UnsafeBuffer entries = new UnsafeBuffer(journal);
        for (int index = 0; index < entries.capacity() / Records.ENTRY_LENGTH; index++) {
            int offset = index * Records.ENTRY_LENGTH;
            int phaseIndex = index % cycleLength;
            EntryEncoder entry = new EntryEncoder().wrap(entries, offset);
            EntryDecoder fields = new EntryDecoder().wrap(entries, offset);
            if (phaseIndex == 10 || phaseIndex == auctionLength) {
                TradingStatus status = phaseIndex == 10 ? TradingStatus.AUCTION : TradingStatus.OPEN;
                entries.putBytes(offset, Entries.createStatus(status).buffer(), 0, Records.ENTRY_LENGTH);
                entry.clientOrderId(random.nextLong());
            } else if (fields.entryTypeRaw() == EntryType.NEW_ORDER.value()) {
                convertOrder(entry, random, profile, phaseIndex < auctionLength);
            }
        }
    }

    private static void convertOrder(
            EntryEncoder entry, SplittableRandom random, EntryGenerator.Profile profile, boolean inAuction) {
        int permille = random.nextInt(1_000);
        if (inAuction && permille >= 200) {
            entry.orderType(OrderType.GOOD_TILL_CANCELLED).price(1 + random.nextLong(2 * profile.levelCount() + 1));
        } else if (permille < 20) {
            entry.entryType(EntryType.UNCROSS);
        } else if (permille < 35) {
            entry.entryType(EntryType.CANCEL_ALL_AFTER)
                    .quantity(random.nextInt(-1, 3) + (random.nextBoolean() ? 0L : Records.MAX_CANCEL_ALL_AFTER_MILLIS))
                    .timestampNanos(random.nextInt(2) + (inAuction ? LATEST_TIMESTAMP_NANOS : 0));
        } else if (permille < 42 && !inAuction) {
            entry.entryType(EntryType.SESSION_TIMEOUT)
                    .price(random.nextBoolean() ? 1_000_000 : 2 * LATEST_TIMESTAMP_NANOS);
        }
    }
}
