package io.beacon.matching;

import io.beacon.protocol.Records;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import io.beacon.protocol.codec.TradingStatus;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A seeded journal of valid, invalid, duplicate and superseded entries of every type. */
final class EntryGenerator {
    /**
     * The distribution of a journal.
     *
     * @param disruptionPerMillion the frequency of entries that cancel many orders or change the pair's settings
     */
    record Profile(
            int sessionCount, int accountCount, int clientOrderIdCount, long levelCount, int disruptionPerMillion) {
        static Profile createRandom(SplittableRandom random) {
            long[] levelCounts = {1, 3, 40, 3_000, 1L << 40};
            return new Profile(
                    1 + random.nextInt(1 << random.nextInt(10)),
                    1 + random.nextInt(1 << random.nextInt(6)),
                    2 << random.nextInt(10),
                    levelCounts[random.nextInt(levelCounts.length)],
                    200_000 >> random.nextInt(9));
        }
    }

    private static final long[] EXTREME_VALUES = {
        0,
        1,
        -1,
        2,
        Long.MAX_VALUE,
        Long.MAX_VALUE - 1,
        Long.MIN_VALUE,
        1L << 31,
        1L << 32,
        1L << 62,
        3_037_000_499L,
        3_037_000_500L
    };
    private static final int GATEWAY_COUNT = 4;
    private static final int UNKNOWN_STATUS = 5;

    private final SplittableRandom random;
    private final Profile profile;
    private final long[] requestSequences;
    private final int[] gatewayIds;
    /** A trader whose key is revoked continues with another sessionId. */
    private final int[] sessionIds;
    /** Spreads client order identifiers over the bits of a long. */
    private final int clientOrderIdShift;

    /** By sessionId: the last NEW_ORDER, with its entry sequence as relatedId. */
    private final Map<Integer, EntryDecoder> lastOrders = new HashMap<>();

    private long entrySequence;
    private int entryCount;

    EntryGenerator(SplittableRandom random, Profile profile) {
        this.random = random;
        this.profile = profile;
        requestSequences = new long[profile.sessionCount()];
        gatewayIds = random.ints(profile.sessionCount(), 0, GATEWAY_COUNT).toArray();
        sessionIds = IntStream.range(0, profile.sessionCount()).toArray();
        clientOrderIdShift = random.nextInt(44);
    }

    DirectBuffer createEntries(int count) {
        return createEntriesWithRefills(count, 0, count);
    }

    /** Has a narrow price band, an operator who sets its reference, and a clock that mostly advances. */
    DirectBuffer createEntriesWithBand(int count) {
        UnsafeBuffer entries = new UnsafeBuffer(createEntries(count));
        long maxIntervalNanos = 1L << random.nextInt(26, 33);
        long timestampNanos = 0;
        for (int index = 0; index < count; index++) {
            int offset = index * Records.ENTRY_LENGTH;
            int revision = 1 + index / 300;
            if (index % 300 == 20) {
                EntryEncoder rules = Entries.createBandRules(
                        random.nextInt(2 << random.nextInt(12)),
                        revision,
                        random.nextInt(10) == 0 ? createExtremeValue() : random.nextLong(2 * profile.levelCount() + 2),
                        revision - random.nextInt(3));
                entries.putBytes(offset, rules.buffer(), 0, Records.ENTRY_LENGTH);
            } else if (index % 300 == 100) {
                entries.putBytes(offset, Entries.createUnlimitedConfiguration().buffer(), 0, Records.ENTRY_LENGTH);
            }
            timestampNanos += random.nextLong(maxIntervalNanos) * (random.nextInt(200) == 0 ? -50 : 1);
            new EntryEncoder().wrap(entries, offset).timestampNanos(timestampNanos);
        }
        return entries;
    }

    /** Alternates between refillCount entries that only add orders, and mixedCount entries of every type. */
    DirectBuffer createEntriesWithRefills(int count, int refillCount, int mixedCount) {
        UnsafeBuffer entries = new UnsafeBuffer(new byte[count * Records.ENTRY_LENGTH]);
        // A delisting is final, so it is near the end.
        int delistingIndex = count - random.nextInt(1 + count / 30);
        for (int index = 0; index < count; index++) {
            int phaseIndex = index % (refillCount + mixedCount);
            EntryEncoder entry = phaseIndex < refillCount ? createRefillEntry(phaseIndex) : createEntry();
            if (index == delistingIndex) {
                entry = Entries.createStatus(TradingStatus.DELISTED);
            }
            addScopeFields(entry);
            entries.putBytes(index * Records.ENTRY_LENGTH, entry.buffer(), 0, Records.ENTRY_LENGTH);
        }
        return entries;
    }

    /** Lets half of the scoped entries name their session's last order, and a few replaces rename into a reserved range. */
    private void addScopeFields(EntryEncoder entry) {
        UnsafeBuffer copy = new UnsafeBuffer(new byte[Records.ENTRY_LENGTH]);
        copy.putBytes(0, entry.buffer(), 0, Records.ENTRY_LENGTH);
        EntryDecoder fields = new EntryDecoder().wrap(copy, 0);
        EntryDecoder order = lastOrders.get(fields.sessionId());
        boolean isReplace = fields.entryTypeRaw() == EntryType.REPLACE.value();
        entrySequence++;
        if (fields.entryTypeRaw() == EntryType.NEW_ORDER.value()) {
            new EntryEncoder().wrap(copy, 0).relatedId(entrySequence);
            lastOrders.put(fields.sessionId(), fields);
        } else if ((isReplace || fields.entryTypeRaw() == EntryType.CANCEL.value())
                && fields.sideRaw() != 0
                && order != null
                && entrySequence % 2 == 0) {
            entry.clientOrderId(order.clientOrderId()).relatedId(order.relatedId());
        } else if (isReplace && entrySequence % 61 == 0) {
            entry.relatedId(Records.createReservedClientOrderId(fields.sessionId(), entrySequence));
        }
    }

    private EntryEncoder createRefillEntry(int phaseIndex) {
        return switch (phaseIndex) {
            case 0 -> Entries.createUnlimitedConfiguration();
            case 1 -> Entries.createEntry(EntryType.TRADING_STATUS);
            default ->
                createCommand(random.nextInt(profile.sessionCount()))
                        .entryType(EntryType.NEW_ORDER)
                        .orderType(OrderType.POST_ONLY)
                        .quantity(1 + random.nextInt(20));
        };
    }

    private EntryEncoder createEntry() {
        // Some commands precede the configuration.
        if (++entryCount == 8) {
            return Entries.createUnlimitedConfiguration(1 + random.nextInt(Records.RULES_VERSION));
        }
        if (random.nextInt(300) == 0) {
            return Entries.createEntry(EntryType.CONTINUE_SCANS);
        }
        int session = random.nextInt(profile.sessionCount());
        EntryEncoder entry = createCommand(session);
        if (random.nextInt(1_000_000) < profile.disruptionPerMillion()) {
            return convertToDisruption(entry, session);
        }
        if ((entry.buffer().getByte(0) == EntryType.CANCEL.value()
                        || entry.buffer().getByte(0) == EntryType.REPLACE.value())
                && entryCount % 8 != 0) {
            entry.side(Side.NONE); // With a side, it would reach only its own session's orders.
        }
        if (random.nextInt(20) == 0) {
            invalidateField(entry, session);
        }
        return entry;
    }

    private EntryEncoder createCommand(int session) {
        int percentile = random.nextInt(100);
        EntryType type = percentile < 60
                ? EntryType.NEW_ORDER
                : percentile < 78 ? EntryType.CANCEL : percentile < 98 ? EntryType.REPLACE : EntryType.LIST_ORDERS;
        boolean isBuy = random.nextBoolean();
        OrderType orderType =
                random.nextInt(5) > 0 ? OrderType.GOOD_TILL_CANCELLED : OrderType.get((short) random.nextInt(2, 6));
        int maxQuantity = orderType == OrderType.FILL_OR_KILL && type == EntryType.NEW_ORDER ? 40_000 : 400;
        long distance = random.nextLong(profile.levelCount() + 1) * (random.nextInt(10) == 0 ? -1 : 1);
        long price = profile.levelCount() + 1 + (isBuy ? -distance : distance);
        return Entries.createEntry(type)
                .side(isBuy ? Side.BUY : Side.SELL)
                .orderType(orderType)
                .selfTradePrevention(SelfTradePrevention.get((short) random.nextInt(3)))
                .cancelOnDisconnect(session % 3 == 0 ? BooleanType.FALSE : BooleanType.TRUE)
                .gatewayId(gatewayIds[session])
                .sessionId(sessionIds[session])
                .accountId(session % profile.accountCount())
                .requestSequence(++requestSequences[session])
                .clientOrderId(createClientOrderId())
                .price(orderType == OrderType.MARKET ? 0 : price)
                .quantity(1 + random.nextInt(random.nextInt(30) == 0 ? maxQuantity : 20))
                .relatedId(random.nextBoolean() ? 0 : createClientOrderId())
                .timestampNanos(random.nextLong() >> 2);
    }

    private long createClientOrderId() {
        return (1L + random.nextInt(profile.clientOrderIdCount())) << clientOrderIdShift;
    }

    private long createExtremeValue() {
        return EXTREME_VALUES[random.nextInt(EXTREME_VALUES.length)];
    }

    private void invalidateField(EntryEncoder entry, int session) {
        switch (random.nextInt(10)) {
            case 0 -> entry.price(createExtremeValue());
            case 1 -> entry.quantity(createExtremeValue());
            case 2 -> entry.price(createExtremeValue()).quantity(createExtremeValue());
            case 3 -> entry.clientOrderId(createExtremeValue());
            case 4 -> entry.relatedId(createExtremeValue());
            case 5 -> entry.accountId(random.nextInt(-1, profile.accountCount()));
            case 6 -> entry.requestSequence(requestSequences[session] - random.nextInt(4));
            case 7 -> entry.requestSequence(requestSequences[session] - RequestSequences.MAX_COUNTER);
            case 8 -> entry.sessionId(Math.max(session, sessionIds[session] - profile.sessionCount()));
            default -> entry.buffer().putByte(random.nextInt(1, 8), (byte) random.nextInt(-2, 7));
        }
    }

    private EntryEncoder convertToDisruption(EntryEncoder entry, int session) {
        return switch (random.nextInt(17)) {
            case 0 -> entry.entryType(EntryType.MASS_CANCEL).side(Side.get((short) random.nextInt(4)));
            case 1 -> entry.entryType(EntryType.LIST_ORDERS).clientOrderId(0);
            case 2 -> entry.entryType(EntryType.SESSION_FENCE).requestSequence(startLogin(session));
            case 3 -> entry.entryType(EntryType.SESSION_END);
            case 4 ->
                entry.entryType(
                        requestSequences[session] % 3 == 0 ? EntryType.SESSION_TIMEOUT : EntryType.GATEWAY_LOST);
            case 5 -> entry.entryType(EntryType.CANCEL_ACCOUNT).accountId(random.nextInt(profile.accountCount() + 1));
            case 6 -> {
                startLogin(session);
                entry.accountId(random.nextInt(4) == 0 ? -1 : session % profile.accountCount());
                // Each combination of an instance from -1 to 2, three attempts, and a relatedId from -1 to 3.
                int combination = random.nextInt(60);
                long nonce = ((combination % 4 - 1L) << Integer.SIZE) | (combination % 3);
                yield entry.entryType(EntryType.SESSION_LOGIN)
                        .side(Side.NONE)
                        .clientOrderId(nonce)
                        .relatedId(combination % 5 - 1L)
                        .price(combination % 7 == 0 ? 0 : 1L << (3 * (combination % 7)))
                        .quantity(combination % 11);
            }
            case 7 -> entry.entryType(random.nextBoolean() ? EntryType.EPOCH_START : EntryType.SEAL);
            case 8, 9 -> {
                int status = Math.max(0, random.nextInt(-10, 4));
                entry.buffer().putByte(1, (byte) (status <= TradingStatus.HALTED.value() ? status : UNKNOWN_STATUS));
                yield entry.entryType(EntryType.TRADING_STATUS);
            }
            case 10 ->
                random.nextInt(3) > 0
                        ? Entries.createUnlimitedConfiguration(1 + random.nextInt(Records.RULES_VERSION))
                        : Entries.createConfiguration(
                                random.nextInt(8) == 0 ? createExtremeValue() : profile.levelCount() + 20,
                                random.nextInt(-1, 4),
                                random.nextInt(-1, 30),
                                random.nextInt(-1, 100));
            case 11 -> {
                sessionIds[session] += profile.sessionCount();
                yield entry.entryType(EntryType.REVOKE_SESSION);
            }
            case 12 ->
                Entries.createRules(
                        random.nextInt(-6, 4), random.nextInt(-6, 4), random.nextInt(-1, 2 << random.nextInt(14)));
            case 13 -> entry.entryType(random.nextInt(3) == 0 ? EntryType.DISABLE_SESSION : EntryType.ACCESS_REVISION);
            case 14, 15 -> entry.entryType(EntryType.ENABLE_SESSION);
            default -> randomizeBytes(entry);
        };
    }

    private long startLogin(int session) {
        gatewayIds[session] = random.nextInt(GATEWAY_COUNT);
        int generation = RequestSequences.getGeneration(requestSequences[session]) + 1;
        requestSequences[session] = RequestSequences.createRequestSequence(generation, 0);
        return requestSequences[session];
    }

    private EntryEncoder randomizeBytes(EntryEncoder entry) {
        MutableDirectBuffer buffer = entry.buffer();
        random.nextBytes(buffer.byteArray());
        int type = random.nextInt(-1, 19);
        if (type == EntryType.TRADING_STATUS.value() && buffer.getByte(1) == TradingStatus.DELISTED.value()) {
            buffer.putByte(1, (byte) 0);
        }
        buffer.putByte(0, (byte) (type == EntryType.PAIR_CONFIGURATION.value() ? 0 : type));
        return entry;
    }
}
