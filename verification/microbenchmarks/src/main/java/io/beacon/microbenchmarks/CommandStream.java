package io.beacon.microbenchmarks;

import static io.beacon.protocol.Records.ENTRY_LENGTH;

import io.beacon.matching.PageAllocator;
import io.beacon.matching.PairState;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.ConfigurationEntryEncoder;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.FundsRulesEntryEncoder;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Placement;
import io.beacon.protocol.codec.Side;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A journal generated in advance: a configuration, the orders that fill the book, then commands that keep its size
 * constant. They are 45% resting orders, 40% cancels, 10% price changes and 5% immediate-or-cancel orders. Each cancel
 * and price change names a uniformly random resting order. Takers have their own account, because exchange-core does
 * not prevent self-trades. With the system property funds, the pair has the funds check and fees, and every account gets a grant.
 */
public final class CommandStream {
    static final int PAIR_ID = 1;

    private final int fundsEntryCount;
    private final BookShape shape;
    private final SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
    private final UnsafeBuffer entries;
    private final EntryEncoder encoder = new EntryEncoder();
    private final OutcomeDecoder outcome = new OutcomeDecoder();
    /** An order's clientOrderId is the sequence of the entry that placed it. */
    private final int[] restingIds;

    private final int[] restingIndexById;
    private final long[] pricesById;
    private final long[] tradeChecksums;
    private int restingCount;

    public CommandStream(BookShape shape, int commandCount) {
        this.shape = shape;
        fundsEntryCount = Boolean.getBoolean("funds") ? shape.accountCount + 2 : 0;
        int entryCount = getSetupEntryCount() + commandCount;
        entries = new UnsafeBuffer(ByteBuffer.allocateDirect(Math.multiplyExact(entryCount, ENTRY_LENGTH)));
        restingIds = new int[entryCount];
        restingIndexById = new int[entryCount + 1];
        pricesById = new long[entryCount + 1];
        tradeChecksums = new long[entryCount + 1];
        encodeConfiguration(entries);
        RecordQueue outcomes = createOutcomeQueue();
        try (PairState state = new PairState(PAIR_ID, new PageAllocator())) {
            for (int sequence = 1; sequence <= entryCount; sequence++) {
                if (sequence > getSettingsEntryCount()) {
                    encodeCommand(sequence);
                } else if (sequence > 1) {
                    encodeFundsEntry(sequence);
                }
                state.applyEntries(entries, getOffset(sequence), 1, Integer.MAX_VALUE, outcomes);
                readOutcomes(sequence, outcomes);
            }
        }
    }

    static RecordQueue createOutcomeQueue() {
        return new RecordQueue(new RecordQueue.ChunkPool(Records.OUTCOME_LENGTH, 10), 1);
    }

    static int getOffset(int sequence) {
        return (sequence - 1) * ENTRY_LENGTH;
    }

    /** Folds one trade into a checksum that depends on the order of the trades. */
    static long addTrade(long checksum, long makerClientOrderId, long price, long quantity) {
        return ((checksum * 31 + makerClientOrderId) * 31 + price) * 31 + quantity;
    }

    /** Returns the number of entries after which the book has its full size. */
    int getSetupEntryCount() {
        return getSettingsEntryCount() + shape.restingOrderCount;
    }

    /** Returns the number of entries before the first order. exchange-core has no equivalent for them. */
    int getSettingsEntryCount() {
        return 1 + fundsEntryCount;
    }

    DirectBuffer getEntries() {
        return entries;
    }

    /** Throws unless checksum is that of the trades of the entries up to lastSequence. */
    void verifyTrades(int lastSequence, long checksum) {
        if (checksum != tradeChecksums[lastSequence]) {
            throw new IllegalStateException("trades differ: lastSequence=" + lastSequence + ", expectedChecksum="
                    + tradeChecksums[lastSequence] + ", actualChecksum=" + checksum);
        }
    }

    static void encodeConfiguration(MutableDirectBuffer entries) {
        new ConfigurationEntryEncoder()
                .wrap(entries, 0)
                .entryType(EntryType.PAIR_CONFIGURATION)
                .rulesVersion(Records.RULES_VERSION)
                .maxPrice(Long.MAX_VALUE)
                .maxQuantity(Long.MAX_VALUE)
                .maxAccountOrderCount(Integer.MAX_VALUE)
                .maxRestingOrderCount(Integer.MAX_VALUE);
    }

    private void encodeFundsEntry(int sequence) {
        int accountId = sequence - 2;
        if (accountId == 0) {
            new FundsRulesEntryEncoder()
                    .wrap(entries, getOffset(sequence))
                    .entryType(EntryType.FUNDS_RULES)
                    .fundsCheck(BooleanType.TRUE)
                    .makerFeePpm(1_000)
                    .takerFeePpm(2_000);
            return;
        }
        long amount = Long.MAX_VALUE / fundsEntryCount;
        encoder.wrap(entries, getOffset(sequence))
                .entryType(EntryType.GRANT_FUNDS)
                .requestSequence(sequence)
                .clientOrderId(accountId)
                .relatedId(accountId)
                .quantity(amount)
                .price(amount);
    }

    private void encodeCommand(int sequence) {
        int percentile = sequence <= getSetupEntryCount() || restingCount == 0 ? 0 : random.nextInt(100);
        encoder.wrap(entries, getOffset(sequence));
        if (percentile < 45) {
            encodeNewOrder(sequence, OrderType.GOOD_TILL_CANCELLED, 1 + random.nextInt(shape.accountCount), 100);
        } else if (percentile < 95) {
            encodeOrderChange(percentile < 85 ? EntryType.CANCEL : EntryType.REPLACE);
        } else {
            encodeNewOrder(
                    sequence,
                    OrderType.IMMEDIATE_OR_CANCEL,
                    shape.accountCount + 1,
                    restingCount > shape.restingOrderCount ? 200 : 40);
        }
        encoder.requestSequence(RequestSequences.createRequestSequence(1, sequence))
                .timestampNanos(sequence);
    }

    private void encodeNewOrder(int sequence, OrderType type, int accountId, int maxQuantity) {
        Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
        long price = type == OrderType.GOOD_TILL_CANCELLED
                ? createPassivePrice(side)
                : getPrice(side, -shape.priceCountPerSide);
        encoder.entryType(EntryType.NEW_ORDER).side(side).orderType(type).gatewayId(1);
        encoder.sessionId(accountId).accountId(accountId).clientOrderId(sequence);
        encoder.price(price).quantity(1L + random.nextInt(maxQuantity));
        pricesById[sequence] = price;
    }

    /** At an unchanged price Beacon keeps an order's priority and exchange-core does not, so that becomes a cancel. */
    private void encodeOrderChange(EntryType type) {
        int clientOrderId = restingIds[random.nextInt(restingCount)];
        entries.putBytes(encoder.offset(), entries, getOffset(clientOrderId), ENTRY_LENGTH);
        long price = createPassivePrice(outcome.wrap(entries, encoder.offset()).side());
        if (type == EntryType.CANCEL || price == pricesById[clientOrderId]) {
            encoder.entryType(EntryType.CANCEL).price(0);
        } else {
            encoder.entryType(EntryType.REPLACE).price(price);
        }
        pricesById[clientOrderId] = price;
    }

    private long createPassivePrice(Side side) {
        long offset = shape == BookShape.LOGNORMAL || shape == BookShape.DEEP_LOGNORMAL
                ? (long) (200 * Math.exp(1.5 * random.nextGaussian()))
                : random.nextLong(shape.priceCountPerSide);
        return getPrice(side, Math.min(1 + offset, shape.priceCountPerSide));
    }

    private long getPrice(Side side, long distanceFromMiddle) {
        return 1_000_000 + shape.priceCountPerSide + (side == Side.BUY ? -distanceFromMiddle : distanceFromMiddle);
    }

    private void readOutcomes(int entrySequence, RecordQueue outcomes) {
        long checksum = tradeChecksums[entrySequence - 1];
        for (long sequence = outcomes.getFirstSequence(); sequence < outcomes.getNextSequence(); sequence++) {
            outcome.wrap(outcomes.getBuffer(sequence), outcomes.getOffset(sequence));
            if (outcome.outcomeType() == OutcomeType.REJECTED) {
                throw new IllegalStateException("generated command was rejected: " + outcome);
            }
            if (outcome.placement() == Placement.RESTING) {
                if (outcome.outcomeType() == OutcomeType.FILL) {
                    checksum = addTrade(checksum, outcome.clientOrderId(), outcome.price(), outcome.quantity());
                }
                updateRestingIds(entrySequence, (int) outcome.clientOrderId());
            }
        }
        tradeChecksums[entrySequence] = checksum;
        outcomes.removeBefore(outcomes.getNextSequence());
    }

    private void updateRestingIds(int entrySequence, int clientOrderId) {
        if (clientOrderId == entrySequence) {
            restingIndexById[clientOrderId] = restingCount;
            restingIds[restingCount++] = clientOrderId;
        } else if (outcome.remainingQuantity() == 0) {
            int lastId = restingIds[--restingCount];
            restingIds[restingIndexById[clientOrderId]] = lastId;
            restingIndexById[lastId] = restingIndexById[clientOrderId];
        }
    }
}
