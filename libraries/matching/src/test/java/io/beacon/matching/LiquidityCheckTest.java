package io.beacon.matching;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.matching.EntryGenerator.Profile;
import io.beacon.protocol.OptionalFields;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.SelfTradePrevention;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Compares the check with a visit of every order, at the exact quantity where the result changes. */
class LiquidityCheckTest {
    private static final int ENTRY_COUNT = 60_000;
    private static final int SESSION_COUNT = 5;

    private final UnsafeBuffer entry = new UnsafeBuffer(ByteBuffer.allocateDirect(Records.ENTRY_LENGTH));
    private final UnsafeBuffer taker = new UnsafeBuffer(ByteBuffer.allocateDirect(OrderRecord.LENGTH));

    @Property(tries = 30, shrinking = ShrinkingMode.OFF)
    void shouldFindExactFillableQuantity(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int accountCount = random.nextBoolean() ? 3 : 2_000;
        Profile profile =
                new Profile(accountCount + 2, accountCount, 40_000 / accountCount, 1L << (8 * random.nextInt(3)), 500);
        DirectBuffer journal =
                new EntryGenerator(random, profile).createEntriesWithRefills(ENTRY_COUNT, 20_000, 10_000);
        try (PairState state = new PairState(1, new PageAllocator())) {
            for (int sequence = 100; sequence <= ENTRY_COUNT; sequence += random.nextInt(1 << random.nextInt(1, 14))) {
                Journals.applyUntil(state, journal, sequence);
                if (!state.hasQueuedScans()) {
                    verifyRandomTaker(state.getBook(), profile, random);
                }
            }
        }
    }

    private void verifyRandomTaker(OrderBook book, Profile profile, SplittableRandom random) {
        int sessionIndex = 1 + random.nextInt(SESSION_COUNT);
        int side = random.nextInt(EntryRecord.BUY, EntryRecord.SELL + 1);
        long limitKey =
                random.nextBoolean() ? 0 : OrderBook.getKey(side, 1 + random.nextLong(2 * profile.levelCount()));
        SelfTradePrevention prevention = SelfTradePrevention.get((short) random.nextInt(3));
        int accountId = SessionTable.getAccountId(book.sessions.getAddress(sessionIndex));
        long fillableQuantity = 0;
        int index = book.hasOrderWithin(side, 0) ? book.getBestOrder(side) : RecordPool.NO_RECORD;
        for (;
                index != RecordPool.NO_RECORD && fillableQuantity >= 0;
                index = book.findNextOrder(book.getAddress(index))) {
            long order = book.getAddress(index);
            boolean isOwnOrder = book.getAccountId(order) == accountId;
            if (OrderBook.getOrderKey(order) < limitKey
                    || (isOwnOrder && prevention != SelfTradePrevention.CANCEL_MAKER)) {
                break;
            }
            fillableQuantity += isOwnOrder ? 0 : OrderRecord.getRemainingQuantity(order);
        }
        AccountScans scans = new AccountScans(
                new PairControls(),
                book,
                book.sessions,
                new OutcomeWriter(book.sessions, book.getFieldTable(), new OptionalFields()));
        LiquidityCheck check = new LiquidityCheck(book, scans);
        for (long quantity = fillableQuantity; quantity >= 0 && quantity <= fillableQuantity + 1; quantity++) {
            new EntryEncoder().wrap(entry, 0).selfTradePrevention(prevention).quantity(quantity);
            OrderRecord.initializeOrder(taker.addressOffset(), entry.addressOffset(), 0, sessionIndex);

            check.startCheck(taker.addressOffset(), side, limitKey);
            int ownIndex =
                    NativeMemory.getInt(book.getAccount(taker.addressOffset()) + SessionTable.ACCOUNT_FIRST_ORDER);
            while (ownIndex != RecordPool.NO_RECORD) {
                check.addOwnOrder(book.getAddress(ownIndex));
                ownIndex = NativeMemory.getInt(book.getAddress(ownIndex) + OrderRecord.NEXT_IN_ACCOUNT);
            }
            assertThat(check.isUnfillable()).isEqualTo(quantity > fillableQuantity);
        }
    }
}
