package io.beacon.protocol;

import io.beacon.protocol.codec.ContinuationType;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import org.agrona.DirectBuffer;

/**
 * The records that give a command or an outcome its {@link OptionalFields}. They precede the record that they extend, and have no
 * effect without it, so a log or an outcome stream may be cut between any two records. See journal/continuation-records.md.
 */
public final class Continuations {
    /** The most CONTINUATION entries of one command. */
    public static final int MAX_COUNT = 254;

    /** The first matching rules version that has them. */
    public static final int FIRST_RULES_VERSION = 6;

    /** The position, in an outcome's first 8 bytes, of the distance to its last continuation outcome. */
    public static final int DISTANCE_SHIFT = OutcomeDecoder.cancelOnDisconnectEncodingOffset() * Byte.SIZE + 1;

    private Continuations() {}

    /** Returns whether command may have a continuation of type. The result is a matching rule. */
    public static boolean isPermitted(ContinuationType type, CommandType command) {
        return switch (type) {
            case CLIENT_ORDER_TEXT -> command.namesOrder();
            case NEW_CLIENT_ORDER_TEXT -> command == CommandType.REPLACE;
            case SBE_UNKNOWN, NULL_VAL -> false;
        };
    }

    /** Returns whether an order keeps the field of its NEW_ORDER, and repeats it in each outcome. The result is a matching rule. */
    public static boolean isOrderField(ContinuationType type) {
        return switch (type) {
            case CLIENT_ORDER_TEXT -> true;
            case NEW_CLIENT_ORDER_TEXT, SBE_UNKNOWN, NULL_VAL -> false;
        };
    }

    /** Returns whether the outcome at offset extends a later one. It is a CONTROL outcome, but no head outcome. */
    public static boolean isContinuationOutcome(DirectBuffer outcomes, int offset) {
        return outcomes.getByte(offset + OutcomeDecoder.entryTypeEncodingOffset()) == EntryType.CONTINUATION.value()
                && outcomes.getByte(offset + OutcomeDecoder.outcomeTypeEncodingOffset()) == OutcomeType.CONTROL.value()
                && outcomes.getByte(offset + OutcomeDecoder.reasonEncodingOffset()) == OutcomeReason.NONE.value();
    }

    public static boolean isContinuationOutcome(OutcomeDecoder outcome) {
        return isContinuationOutcome(outcome.buffer(), outcome.offset());
    }

    /** Returns how far the last continuation of the ack or report at offset precedes it, or 0 if it has none. */
    public static int readDistance(DirectBuffer outcomes, int offset) {
        return Byte.toUnsignedInt(outcomes.getByte(offset + OutcomeDecoder.cancelOnDisconnectEncodingOffset())) >>> 1;
    }

    /** Reads an outcome's flag, whose byte also holds that distance. */
    public static boolean hasCancelOnDisconnect(OutcomeDecoder outcome) {
        return (outcome.cancelOnDisconnectRaw() & 1) != 0;
    }

    /** Returns the predecessor of outcome in its session's chain, including the continuations, which previousSessionSequence skips. */
    public static long getPreviousChainSequence(OutcomeDecoder outcome) {
        int distance = readDistance(outcome.buffer(), outcome.offset());
        return distance == 0 ? outcome.previousSessionSequence() : outcome.sequence() - distance;
    }
}
