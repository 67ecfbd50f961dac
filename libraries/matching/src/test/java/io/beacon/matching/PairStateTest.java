package io.beacon.matching;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.beacon.matching.EntryGenerator.Profile;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.RulesEntryEncoder;
import io.beacon.protocol.codec.Side;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

class PairStateTest {
    private final PageAllocator allocator = new PageAllocator();

    @Test
    void shouldUseFewPagesWhenSmall() {
        PairState state = createConfiguredState();
        assertThat(allocator.getUsedBytes()).isZero();

        applyEntry(state, createOrder(1));
        assertThat(allocator.getUsedBytes()).isEqualTo(state.getSizeBytes()).isLessThanOrEqualTo(4 << 10);
    }

    @Test
    void shouldUseAtMost80BytesPerOrderOfDeepBook() {
        PairState state = createConfiguredState();
        for (int number = 1; number <= 500_000; number++) {
            applyEntry(state, createOrder(number).price(1 + number % 2_000));
            if (number >= 100_000 && number % 10_000 == 0) {
                assertThat(state.getSizeBytes()).isLessThanOrEqualTo(80L * number);
            }
        }
        assertThat(state.getRestingOrderCount()).isEqualTo(500_000);
    }

    @Test
    void shouldBoundTheHeapOfManyDeepBooks() {
        List<PairState> states = new ArrayList<>();
        long initialBytes = measureLiveHeapBytes();
        for (int index = 0; index < 400; index++) {
            PairState state = createConfiguredState();
            states.add(state);
            RecordQueue outcomes = Journals.createOutcomeQueue(state);
            EntryEncoder order = createOrder(1);
            for (int number = 1; number <= 8_300; number++) {
                order.requestSequence(number).clientOrderId(number).price(number);
                state.applyEntries(order.buffer(), 0, 1, Integer.MAX_VALUE, outcomes);
                outcomes.removeBefore(outcomes.getNextSequence());
            }
        }

        assertThat(measureLiveHeapBytes() - initialBytes).isLessThan(64 << 20);
        assertThat(states).allMatch(state -> state.getRestingOrderCount() == 8_300);
    }

    @Test
    void shouldApplyAMarketOrderToABookWithABandAndNoPage() {
        PairState state = createConfiguredState();
        EntryEncoder rules = Entries.createEntry(EntryType.TRADING_RULES);
        new RulesEntryEncoder()
                .wrap(rules.buffer(), 0)
                .priceIncrement(1)
                .quantityIncrement(1)
                .priceBandBasisPoints(1_000);
        applyEntry(state, rules);

        applyEntry(state, createOrder(1).orderType(OrderType.MARKET).price(0));

        assertThat(state.getAppliedSequence()).isEqualTo(3);
    }

    @Test
    void shouldNotAccumulateEmptyLevels() {
        assertThat(measureBytesAfterEmptyLevels(50_000))
                .isLessThanOrEqualTo(400 << 10)
                .isEqualTo(measureBytesAfterEmptyLevels(200_000));
    }

    @Test
    void shouldKeepABookOfOneOrderSmall() {
        assertThat(measureBytesAfterEmptyLevels(0)).isLessThanOrEqualTo(4 << 10);
        assertThat(measureBytesAfterEmptyLevels(50_000)).isLessThanOrEqualTo(4 << 10);
    }

    @Test
    void shouldKeepALoadedBookOfOneOrderSmall() throws SnapshotException {
        PairState state = createConfiguredState();
        applyEntry(state, createOrder(1));
        PageAllocator loadAllocator = new PageAllocator();

        PairState loaded = Snapshots.loadState(1, loadAllocator, Snapshots.encodeState(state));

        assertThat(loadAllocator.getUsedBytes())
                .isEqualTo(loaded.getSizeBytes())
                .isEqualTo(state.getSizeBytes());
    }

    @Test
    void shouldBoundTheHeapOfManySmallBooks() {
        List<PairState> states = new ArrayList<>();
        long initialBytes = measureLiveHeapBytes();
        for (int index = 0; index < 10_000; index++) {
            states.add(createConfiguredState());
            applyEntry(states.get(index), createOrder(1));
        }

        assertThat((measureLiveHeapBytes() - initialBytes) / states.size()).isLessThan(7 << 10);
    }

    @Test
    void shouldReuseThePagesOfClosedSmallBooksForALargeOne() {
        allocator.reserveBytes(4 << 20);
        List<PairState> states = new ArrayList<>();
        for (int index = 0; index < 1_000; index++) {
            states.add(createConfiguredState());
            applyEntry(states.get(index), createOrder(1));
        }
        states.forEach(PairState::close);

        PairState large = createConfiguredState();
        for (int number = 1; number <= 45_000; number++) {
            applyEntry(large, createOrder(number));
        }

        assertThat(allocator.getUsedBytes() + allocator.getFreeBytes()).isEqualTo(4 << 20);
    }

    private long measureBytesAfterEmptyLevels(int levelCount) {
        PairState state = createConfiguredState();
        applyEntry(state, createOrder(1).price(1_000_000));
        for (int number = 2; number < 2 * levelCount; number += 2) {
            applyEntry(state, createOrder(number).price(number / 2));
            applyEntry(
                    state, createOrder(number + 1).entryType(EntryType.CANCEL).clientOrderId(number));
        }
        assertThat(state.getRestingOrderCount()).isEqualTo(1);
        return state.getSizeBytes();
    }

    @Test
    void shouldAllocateNoHeapPerEntry() {
        int entryCount = 400_000;
        DirectBuffer journal = new EntryGenerator(new SplittableRandom(3), new Profile(50, 20, 30, 100, 1_000))
                .createEntries(entryCount);
        // A rare entry type can first occur in the second half, and loading its classes allocates.
        Journals.applyUntil(new PairState(1, allocator), journal, entryCount);
        PairState state = new PairState(1, allocator);
        Journals.applyUntil(state, journal, entryCount / 2);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

        long startBytes = threads.getCurrentThreadAllocatedBytes();
        Journals.applyUntil(state, journal, entryCount);

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(entryCount / 20);
    }

    @Test
    void shouldHashEveryFieldOfOrderAndSession() {
        List<UnaryOperator<EntryEncoder>> changes = List.of(
                order -> order,
                order -> order.price(101),
                order -> order.quantity(2),
                order -> order.side(Side.SELL),
                order -> order.orderType(OrderType.POST_ONLY),
                order -> order.clientOrderId(2),
                order -> order.sessionId(2),
                order -> order.accountId(2),
                order -> order.gatewayId(2),
                order -> order.requestSequence(2));

        assertThat(changes.stream().map(change -> computeHash(change.apply(createOrder(1)))))
                .doesNotHaveDuplicates();
    }

    @Test
    void shouldHashPriority() {
        // Both end with equal orders at one price, in opposite order.
        long firstHash = computeHash(createOrder(1), createOrder(2), createIncrease(3, 1), createIncrease(4, 2));
        long secondHash = computeHash(createOrder(1), createOrder(2), createIncrease(3, 2), createIncrease(4, 1));

        assertThat(firstHash).isNotEqualTo(secondHash);
    }

    @Test
    void shouldRejectMisalignedOutcomeQueue() {
        RecordQueue outcomes = new RecordQueue(new RecordQueue.ChunkPool(Records.OUTCOME_LENGTH, 1), 1);

        assertThatThrownBy(() ->
                        createConfiguredState().applyEntries(createOrder(1).buffer(), 0, 1, 1, outcomes))
                .hasMessageContaining("expectedNextSequence=2, actualNextSequence=1");
    }

    @Test
    void shouldTakePagesFromReservedMemory() {
        allocator.reserveBytes(1 << 20);
        PairState state = createConfiguredState();
        applyEntry(state, createOrder(1));

        assertThat(allocator.getFreeBytes()).isEqualTo((1 << 20) - state.getSizeBytes());
    }

    private long computeHash(EntryEncoder... entries) {
        try (PairState state = createConfiguredState()) {
            for (EntryEncoder entry : entries) {
                applyEntry(state, entry);
            }
            return state.getStateHash();
        }
    }

    private PairState createConfiguredState() {
        PairState state = new PairState(1, allocator);
        applyEntry(state, Entries.createUnlimitedConfiguration());
        return state;
    }

    private static EntryEncoder createOrder(int number) {
        return Entries.createEntry(EntryType.NEW_ORDER)
                .side(Side.BUY)
                .orderType(OrderType.GOOD_TILL_CANCELLED)
                .requestSequence(number)
                .clientOrderId(number)
                .price(100)
                .quantity(1);
    }

    private static EntryEncoder createIncrease(int number, long clientOrderId) {
        return createOrder(number)
                .entryType(EntryType.REPLACE)
                .clientOrderId(clientOrderId)
                .quantity(2);
    }

    private static void applyEntry(PairState state, EntryEncoder entry) {
        RecordQueue outcomes = Journals.createOutcomeQueue(state);
        state.applyEntries(entry.buffer(), 0, 1, Integer.MAX_VALUE, outcomes);
        outcomes.reset(1);
    }

    private static long measureLiveHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
