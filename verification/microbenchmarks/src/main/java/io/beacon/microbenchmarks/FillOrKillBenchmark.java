package io.beacon.microbenchmarks;

import io.beacon.matching.PageAllocator;
import io.beacon.matching.PairState;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.Warmup;

/**
 * The time of a fill-or-kill buy that 2M sells cannot fill. The warm-up iteration is the book's first such order, which
 * computes the stale sums. Each measured iteration is 100 further orders.
 */
@OutputTimeUnit(TimeUnit.MILLISECONDS)
@Warmup(iterations = 1)
@Measurement(iterations = 3, batchSize = 100)
@SuppressWarnings("NullAway.Init") // JMH assigns the parameters.
public class FillOrKillBenchmark extends SingleShotBenchmark {
    private static final int TAKER_ID = 1;

    @Param({"DEEP", "SPARSE", "SINGLE_PRICE"})
    public BookShape book;

    /** The taker's own sells, which are then the only reason for the failure. */
    @Param({"0", "1", "200000"})
    public int ownOrderCount;

    @Param({"CANCEL_TAKER", "CANCEL_MAKER"})
    public SelfTradePrevention prevention;

    private final PairState state = new PairState(CommandStream.PAIR_ID, createAllocator());
    private final RecordQueue outcomes = CommandStream.createOutcomeQueue();
    private final EntryEncoder entry = new EntryEncoder().wrap(new UnsafeBuffer(new byte[Records.ENTRY_LENGTH]), 0);

    @Setup
    public void createBook() {
        CommandStream.encodeConfiguration(entry.buffer());
        applyEntry();
        entry.buffer().setMemory(0, Records.ENTRY_LENGTH, (byte) 0);
        entry.entryType(EntryType.NEW_ORDER)
                .side(Side.SELL)
                .orderType(OrderType.POST_ONLY)
                .quantity(1);
        SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
        long maxPrice = Math.min(book.priceCountPerSide, Long.MAX_VALUE / (book.restingOrderCount + 1));
        for (int number = 1; number <= book.restingOrderCount; number++) {
            boolean isOwnOrder = ownOrderCount > 0 && number % (book.restingOrderCount / ownOrderCount) == 0;
            entry.price(1 + random.nextLong(maxPrice));
            applyOrder(isOwnOrder ? TAKER_ID : TAKER_ID + 1 + random.nextInt(1_000));
        }
        entry.side(Side.BUY).orderType(OrderType.FILL_OR_KILL).selfTradePrevention(prevention);
        entry.price(maxPrice).quantity(book.restingOrderCount + (ownOrderCount == 0 ? 1L : 0L));
    }

    @Benchmark
    public void killOrder() {
        long outcomeCount = applyOrder(TAKER_ID);
        if (outcomeCount != 2) {
            throw new IllegalStateException("expected ACCEPTED and CANCELLED: outcomeCount=" + outcomeCount);
        }
    }

    private long applyOrder(int accountId) {
        long sequence = state.getAppliedSequence();
        entry.sessionId(accountId)
                .accountId(accountId)
                .requestSequence(sequence)
                .clientOrderId(sequence);
        return applyEntry();
    }

    /** Returns the number of outcomes. */
    private long applyEntry() {
        outcomes.removeBefore(outcomes.getNextSequence());
        state.applyEntries(entry.buffer(), 0, 1, Integer.MAX_VALUE, outcomes);
        return outcomes.getRecordCount();
    }

    private static PageAllocator createAllocator() {
        PageAllocator allocator = new PageAllocator();
        allocator.reserveBytes(320L << 20);
        return allocator;
    }
}
