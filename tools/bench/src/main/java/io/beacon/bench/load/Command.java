package io.beacon.bench.load;

import io.beacon.bench.scenario.CommandKind;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;

/**
 * A pooled command, from its intended send time until its result. It refers to its trader and its successor by index,
 * so that reusing it causes no work for the garbage collector.
 */
final class Command {
    static final int NO_INDEX = -1;

    /** The index in the pool, which is also the tag given to the session. */
    final int index;

    int traderIndex;
    int nextIndex = NO_INDEX;
    CommandKind kind = CommandKind.LIMIT;
    Side side = Side.NONE;
    SelfTradePrevention selfTradePrevention = SelfTradePrevention.CANCEL_TAKER;
    long clientOrderId;
    long price;
    long quantity;

    /** On the environment's monotonic clock, like retryNanos. */
    long intendedNanos;

    long retryNanos;
    int refusalCount;
    long firstRefusalNanos;

    /** A preload order is retried without limit, because the book must reach its size. */
    boolean preload;

    /** How long after intendedNanos the generator created the command. */
    long sendLagNanos;

    Command(int index) {
        this.index = index;
    }

    /** Clears the message's fields, because the history requires 0 in those that a message lacks. */
    void resetFields(int newTraderIndex, long newIntendedNanos) {
        traderIndex = newTraderIndex;
        intendedNanos = newIntendedNanos;
        side = Side.NONE;
        selfTradePrevention = SelfTradePrevention.CANCEL_TAKER;
        clientOrderId = 0;
        price = 0;
        quantity = 0;
        refusalCount = 0;
        preload = false;
    }
}
