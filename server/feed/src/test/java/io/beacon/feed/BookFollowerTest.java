package io.beacon.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.matching.BookReader;
import io.beacon.protocol.ClientOrderTexts;
import io.beacon.protocol.CommandType;
import io.beacon.protocol.OptionalFields;
import io.beacon.protocol.Records;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.ContinuationType;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.FundsRulesEntryEncoder;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import io.beacon.protocol.codec.StatusEntryEncoder;
import io.beacon.protocol.codec.TradingStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The test's owner appends CONTINUE_SCANS only at random, so many reports stay pending. */
class BookFollowerTest {
    private static final List<EntryType> COMMAND_TYPES =
            List.of(EntryType.NEW_ORDER, EntryType.CANCEL, EntryType.REPLACE);
    private static final List<EntryType> SCAN_TYPES = List.of(
            EntryType.MASS_CANCEL,
            EntryType.LIST_ORDERS,
            EntryType.SESSION_FENCE,
            EntryType.SESSION_END,
            EntryType.GATEWAY_LOST,
            EntryType.CANCEL_ACCOUNT,
            EntryType.CONTINUE_SCANS);

    /** The totals of the levels by price, which is negative for an ask. */
    private record Levels(Map<Long, Long> totals) implements BookFollower.Listener {
        @Override
        public void onQuantityChange(boolean buy, long price, long quantityChange) {
            long key = buy ? price : -price;
            assertThat(totals.merge(key, quantityChange, Long::sum)).isNotNegative();
            totals.remove(key, 0L);
        }

        @Override
        public void onTrade(long sequence, long timestampNanos, boolean takerBuys, long price, long quantity) {}
    }

    private final FeedFixture fixture = new FeedFixture(1);
    private final Map<BookFollower, Levels> levelsByFollower = new HashMap<>();
    private SplittableRandom random;
    private int commandCount;
    private boolean usesTexts;

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, true"})
    void shouldRemoveOrdersWithTheEntryThatCancelsThem(long seed, boolean withTexts) {
        usesTexts = withTexts;
        random = new SplittableRandom(seed);
        fixture.addEntries(1);
        startFollower();
        int pendingRoundCount = 0;
        for (int round = 0; round < 8; round++) {
            applyEntries(6000, entry -> encodeCommand(entry, EntryType.NEW_ORDER, 1));
            for (int count = 0; count < 4; count++) {
                applyEntries(200, entry -> encodeCommand(entry, selectType(COMMAND_TYPES), -2));
                applyEntries(
                        4,
                        entry -> encodeCommand(
                                entry, selectType(random.nextInt(4) == 0 ? SCAN_TYPES : COMMAND_TYPES), 1));
                pendingRoundCount += fixture.partition.getState().hasQueuedScans() ? 1 : 0;
                Levels expected = new Levels(new HashMap<>());
                new BookReader(fixture.partition.getState())
                        .visitNextOrders(Integer.MAX_VALUE, expected::onQuantityChange);
                verifyLevels(expected.totals());
            }
            if (round % 3 == 1) {
                fixture.storeCheckpoint();
                startFollower();
            }
        }
        assertThat(pendingRoundCount).isGreaterThan(10);

        applyStatus(TradingStatus.DELISTED);
        verifyLevels(Map.of());
        fixture.storeCheckpoint();
        startFollower();
        applyEntries(50, entry -> encodeCommand(entry, selectType(SCAN_TYPES), 1));
        verifyLevels(Map.of());
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, true"})
    void shouldFollowAnUncrossFromACheckpointInItsMiddle(long seed, boolean withTexts) {
        usesTexts = withTexts;
        random = new SplittableRandom(seed);
        fixture.addEntries(1);
        startFollower();
        applyStatus(TradingStatus.AUCTION);
        applyEntries(12_000, entry -> encodeCommand(entry, EntryType.NEW_ORDER, -30));
        applyEntries(1, entry -> encodeCommand(entry, EntryType.SESSION_END, 1));
        applyStatus(TradingStatus.OPEN);
        fixture.storeCheckpoint();
        startFollower();
        assertThat(fixture.partition.getState().isUncrossing()).isTrue();

        while (fixture.partition.getState().isUncrossing()) {
            applyEntries(1, entry -> entry.entryType(EntryType.UNCROSS));
            Levels expected = new Levels(new HashMap<>());
            new BookReader(fixture.partition.getState()).visitNextOrders(Integer.MAX_VALUE, expected::onQuantityChange);
            verifyLevels(expected.totals());
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void shouldRemoveUnfundedOrdersAtOnceAndFollowTheFundedOnes(long seed) {
        random = new SplittableRandom(seed);
        fixture.addEntries(1);
        startFollower();
        applyEntries(6000, entry -> encodeCommand(entry, EntryType.NEW_ORDER, 1));
        applyEntries(1, entry -> new FundsRulesEntryEncoder()
                .wrap(entry.buffer(), entry.offset())
                .entryType(EntryType.FUNDS_RULES)
                .fundsCheck(BooleanType.TRUE));
        verifyLevels(Map.of());
        fixture.storeCheckpoint();
        startFollower();
        verifyLevels(Map.of());

        for (int number = 1; number <= 2; number++) {
            int accountId = number;
            applyEntries(1, entry -> entry.entryType(EntryType.GRANT_FUNDS)
                    .gatewayId(1)
                    .sessionId(9)
                    .accountId(9)
                    .requestSequence(RequestSequences.createRequestSequence(1, accountId))
                    .clientOrderId(accountId)
                    .relatedId(accountId)
                    .quantity(1L << 40)
                    .price(1L << 40));
        }
        applyEntries(10, entry -> entry.entryType(EntryType.CONTINUE_SCANS));
        for (int round = 0; round < 3; round++) {
            applyEntries(1, entry -> encodeCommand(entry, EntryType.MASS_CANCEL, 1));
            applyEntries(6000, entry -> encodeCommand(entry, EntryType.NEW_ORDER, 1));
            Levels expected = new Levels(new HashMap<>());
            new BookReader(fixture.partition.getState()).visitNextOrders(Integer.MAX_VALUE, expected::onQuantityChange);
            assertThat(expected.totals()).isNotEmpty();
            verifyLevels(expected.totals());
        }
        applyStatus(TradingStatus.DELISTED);
        verifyLevels(Map.of());
    }

    /** Some commands have the deadline as their timestamp. The account has over 1,024 orders in every other round. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void shouldRemoveTheOrdersThatExpireBeforeACommand(long seed) {
        random = new SplittableRandom(seed);
        fixture.addEntries(1);
        startFollower();
        for (int round = 0; round < 12; round++) {
            applyEntries(round % 2 == 0 ? 4000 : 100, entry -> encodeCommand(entry, EntryType.NEW_ORDER, 1));
            applyEntries(1, entry -> {
                encodeCommand(entry, EntryType.CANCEL_ALL_AFTER, 1);
                entry.quantity(1);
            });
            applyEntries(50, entry -> {
                encodeCommand(entry, selectType(COMMAND_TYPES), -2);
                entry.timestampNanos(random.nextInt(5) == 0 ? 1_000_000 : 0);
            });
            assertThat(fixture.partition.getState().findNextSessionDeadline()).isNull();
            Levels expected = new Levels(new HashMap<>());
            new BookReader(fixture.partition.getState()).visitNextOrders(Integer.MAX_VALUE, expected::onQuantityChange);
            verifyLevels(expected.totals());
            applyEntries(round % 3, entry -> entry.entryType(EntryType.CONTINUE_SCANS));
        }
    }

    private void applyStatus(TradingStatus status) {
        applyEntries(1, entry -> new StatusEntryEncoder()
                .wrap(entry.buffer(), entry.offset())
                .entryType(EntryType.TRADING_STATUS)
                .tradingStatus(status));
    }

    private void startFollower() {
        fixture.world.startProcess("follower", environment -> {
            Levels levels = new Levels(new HashMap<>());
            BookFollower follower = new BookFollower(levels);
            follower.startLoad(
                    new FeedResources(environment, () -> FeedFixture.CATALOG, FeedFixture.FEED), FeedFixture.PAIR);
            environment.addPoller(follower::applySlice);
            levelsByFollower.put(follower, levels);
        });
    }

    private void verifyLevels(Map<Long, Long> expected) {
        fixture.waitUntil(() -> levelsByFollower.keySet().stream()
                .allMatch(follower -> follower.isLoaded()
                        && !follower.isCancelling()
                        && follower.getSequence() == fixture.partition.outcomes.size()));
        assertThat(levelsByFollower.values()).isNotEmpty().allSatisfy(levels -> assertThat(levels.totals())
                .isEqualTo(expected));
    }

    private void applyEntries(int entryCount, Consumer<EntryEncoder> encoder) {
        for (int remainingCount = entryCount; remainingCount > 0; remainingCount -= 100) {
            int count = Math.min(100, remainingCount);
            UnsafeBuffer entries = new UnsafeBuffer(new byte[2 * count * Records.ENTRY_LENGTH]);
            int offset = 0;
            for (int index = 0; index < count; index++, offset += Records.ENTRY_LENGTH) {
                UnsafeBuffer entry = new UnsafeBuffer(new byte[Records.ENTRY_LENGTH]);
                encoder.accept(new EntryEncoder().wrap(entry, 0));
                if (usesTexts && tryAddText(entry, new UnsafeBuffer(entries, offset, Records.ENTRY_LENGTH))) {
                    offset += Records.ENTRY_LENGTH;
                }
                entries.putBytes(offset, entry, 0, Records.ENTRY_LENGTH);
            }
            fixture.applyEntries(entries, 0, offset / Records.ENTRY_LENGTH);
        }
    }

    /** Writes a continuation for a command whose clientOrderId is odd. */
    private static boolean tryAddText(UnsafeBuffer entry, UnsafeBuffer continuation) {
        EntryDecoder command = new EntryDecoder().wrap(entry, 0);
        CommandType type = CommandType.findForEntry(command.entryType());
        if (type == null || !type.namesOrder() || command.clientOrderId() % 2 == 0) {
            return false;
        }
        OptionalFields fields = new OptionalFields();
        ClientOrderTexts.encodeText("order" + command.clientOrderId(), ContinuationType.CLIENT_ORDER_TEXT, fields);
        fields.writeContinuation(ContinuationType.CLIENT_ORDER_TEXT.value(), entry, continuation);
        new EntryEncoder().wrap(entry, 0).continuationCount((short) 1);
        return true;
    }

    private EntryType selectType(List<EntryType> types) {
        return types.get(random.nextInt(types.size()));
    }

    /** Six sessions share two accounts. Each command has a new generation, so that no login stays ended. */
    private void encodeCommand(EntryEncoder entry, EntryType type, int minPriceDistance) {
        int sessionId = random.nextInt(1, 7);
        boolean buy = random.nextBoolean();
        entry.entryType(type)
                .gatewayId(1 + sessionId / 5)
                .sessionId(sessionId)
                .accountId(1 + sessionId % 2)
                .cancelOnDisconnect(BooleanType.TRUE)
                .requestSequence(RequestSequences.createRequestSequence(++commandCount, 1))
                .clientOrderId(type == EntryType.NEW_ORDER ? commandCount : commandCount - random.nextLong(5000))
                .orderType(OrderType.GOOD_TILL_CANCELLED)
                .selfTradePrevention(SelfTradePrevention.get((short) random.nextInt(3)))
                .price(1000 + (buy ? -1 : 1) * random.nextLong(minPriceDistance, 30))
                .quantity(random.nextLong(1, 10));
        if (type == EntryType.NEW_ORDER || type == EntryType.MASS_CANCEL) {
            entry.side(buy ? Side.BUY : Side.SELL);
        } else if (type == EntryType.REPLACE) {
            entry.price(random.nextLong(998, 1003));
        }
    }
}
