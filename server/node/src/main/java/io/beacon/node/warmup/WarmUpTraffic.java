package io.beacon.node.warmup;

import io.beacon.protocol.Records;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import io.beacon.routing.PairSubscription;
import io.beacon.routing.PartitionLinks;
import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Plays one gateway on one pair during warm-up: keeps a window of random commands of every kind outstanding. */
final class WarmUpTraffic implements PairSubscription.Listener {
    private static final int MAX_BATCH_COUNT = 600;
    private static final int SESSION_COUNT = 500;
    private static final long MID_PRICE = 100_000;
    private static final OrderType[] ORDER_TYPES = {
        OrderType.GOOD_TILL_CANCELLED,
        OrderType.POST_ONLY,
        OrderType.IMMEDIATE_OR_CANCEL,
        OrderType.FILL_OR_KILL,
        OrderType.MARKET
    };

    private final RandomGenerator random;
    private final int gatewayId;
    private final PairSubscription subscription;
    private final UnsafeBuffer batch =
            new UnsafeBuffer(ByteBuffer.allocateDirect(MAX_BATCH_COUNT * Records.ENTRY_LENGTH));
    private final EntryEncoder entry = new EntryEncoder();
    private final OutcomeDecoder outcome = new OutcomeDecoder();
    private long lastCounter;
    private long orderCount = 1;
    private int batchCount;

    private WarmUpTraffic(RandomGenerator random, PartitionLinks links, int gatewayId, int pairId) {
        this.random = random;
        this.gatewayId = gatewayId;
        subscription = links.subscribe(pairId, Records.NEWEST_CURSOR, this);
    }

    static WarmUpTraffic startTraffic(RandomGenerator random, PartitionLinks links, int gatewayId, int pairId) {
        return new WarmUpTraffic(random, links, gatewayId, pairId);
    }

    @Override
    public void onCommandStreamStart() {
        if (batchCount > 0) {
            subscription.sendCommands(batch, batchCount, batchCount, 0, batchCount);
        } else {
            sendBatch();
        }
    }

    @Override
    public void onOutcomes(int partitionId, long epoch, DirectBuffer buffer, int offset, int outcomeCount) {
        for (int index = 0; index < outcomeCount; index++) {
            outcome.wrap(buffer, offset + index * Records.OUTCOME_LENGTH);
            boolean isAck =
                    outcome.outcomeType() == OutcomeType.ACCEPTED || outcome.outcomeType() == OutcomeType.REJECTED;
            if (isAck && RequestSequences.getCounter(outcome.requestSequence()) == lastCounter) {
                batchCount = 0;
            }
        }
        if (batchCount == 0 && subscription.canSendCommands()) {
            sendBatch();
        }
    }

    @Override
    public void onCursorNotRetained(long firstRetainedSequence) {
        batchCount = 0;
        subscription.advanceCursor(firstRetainedSequence);
    }

    private void sendBatch() {
        if (gatewayId == Records.NO_GATEWAY_ID) {
            return;
        }
        batchCount = 1 + random.nextInt(random.nextInt(100) == 0 ? MAX_BATCH_COUNT : 12);
        batch.setMemory(0, batchCount * Records.ENTRY_LENGTH, (byte) 0);
        for (int index = 0; index < batchCount; index++) {
            entry.wrap(batch, index * Records.ENTRY_LENGTH);
            encodeCommand(index == batchCount - 1);
        }
        subscription.sendCommands(batch, batchCount, batchCount, 0, batchCount);
    }

    /** An order's identifier determines its session and side, so cancels and replaces can find it. */
    private void encodeCommand(boolean needsAck) {
        int permille = random.nextInt(1000);
        long clientOrderId = permille < 550 ? ++orderCount : 1 + random.nextLong(orderCount);
        int sessionId = gatewayId * SESSION_COUNT + (int) (clientOrderId % SESSION_COUNT);
        boolean buy = clientOrderId / SESSION_COUNT % 2 == 0;
        boolean crossing = random.nextInt(12) == 0;
        long distance = crossing ? -random.nextInt(200) : 1 + random.nextInt(3000);
        OrderType orderType = ORDER_TYPES[random.nextInt(crossing ? ORDER_TYPES.length : 2)];
        EntryType entryType = chooseEntryType(permille);
        entry.entryType(entryType == EntryType.SESSION_FENCE && needsAck ? EntryType.CANCEL : entryType)
                .side(buy ? Side.BUY : Side.SELL)
                .orderType(orderType)
                .selfTradePrevention(SelfTradePrevention.get((short) random.nextInt(3)))
                .cancelOnDisconnect(BooleanType.FALSE)
                .gatewayId(gatewayId)
                .sessionId(sessionId)
                .accountId(1 + sessionId / 2)
                .requestSequence(RequestSequences.createRequestSequence(1, ++lastCounter))
                .clientOrderId(clientOrderId)
                .price(orderType == OrderType.MARKET ? 0 : MID_PRICE + (buy ? -distance : distance))
                .quantity(random.nextInt(200));
    }

    private static EntryType chooseEntryType(int permille) {
        if (permille < 550) {
            return EntryType.NEW_ORDER;
        }
        if (permille < 880) {
            return EntryType.CANCEL;
        }
        if (permille < 997) {
            return EntryType.REPLACE;
        }
        return switch (permille) {
            case 997 -> EntryType.MASS_CANCEL;
            case 998 -> EntryType.LIST_ORDERS;
            default -> EntryType.SESSION_FENCE;
        };
    }
}
