package io.beacon.websocket;

import io.beacon.websocketprotocol.Field;
import io.beacon.websocketprotocol.JsonOutput;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The best levels of a book after outcome sequence, whose entry has timestampNanos. */
record BookTop(long sequence, long timestampNanos, List<Level> bids, List<Level> asks) {
    record Level(long price, BigInteger quantity) {}

    boolean hasSameLevels(@Nullable BookTop other) {
        return other != null && bids.equals(other.bids) && asks.equals(other.asks);
    }

    boolean hasSameSequence(@Nullable BookTop other) {
        return other != null && sequence == other.sequence;
    }

    void writePosition(JsonOutput output) {
        output.writeInteger(Field.SEQUENCE, sequence).writeIdentifier(Field.TIMESTAMP_NANOS, timestampNanos);
    }
}
