package io.beacon.history;

import io.beacon.protocol.Records;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.reference.Outcomes;
import org.agrona.DirectBuffer;

/** Classifies, hashes and compares decoded outcomes. */
final class OutcomeTraits {
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private OutcomeTraits() {}

    static boolean isAck(OutcomeDecoder outcome) {
        OutcomeType type = outcome.outcomeType();
        return type == OutcomeType.ACCEPTED || type == OutcomeType.REJECTED;
    }

    static boolean isOrderReport(OutcomeDecoder outcome) {
        return switch (outcome.outcomeType()) {
            case FILL, CANCELLED, RESTED, REPLACED, OPEN_ORDER -> true;
            default -> false;
        };
    }

    /** Returns whether outcome can be a pending report of an earlier entry's scan. */
    static boolean canPrecedeHead(OutcomeDecoder outcome) {
        boolean isScanReport =
                switch (outcome.reason()) {
                    case MASS_CANCEL, DISCONNECTED, OPERATOR, KEY_REVOKED, CANCEL_ALL_AFTER -> true;
                    default -> outcome.outcomeType() == OutcomeType.OPEN_ORDER;
                };
        return isScanReport && outcome.orderId() < outcome.entrySequence();
    }

    static boolean isInChain(OutcomeDecoder outcome) {
        return isAck(outcome) || isOrderReport(outcome);
    }

    /** Returns a 64-bit hash of every byte. Each step is a bijection, so a change within one word always changes it. */
    static long computeHash(OutcomeDecoder outcome) {
        DirectBuffer buffer = outcome.buffer();
        long hash = buffer.getInt(outcome.offset()) * HASH_MULTIPLIER;
        for (int index = Integer.BYTES; index < Records.OUTCOME_LENGTH; index += Long.BYTES) {
            hash = (hash ^ buffer.getLong(outcome.offset() + index)) * HASH_MULTIPLIER;
            hash ^= hash >>> 29;
        }
        return hash;
    }

    static boolean areEqual(OutcomeDecoder first, OutcomeDecoder second) {
        return Outcomes.areEqual(first.buffer(), first.offset(), second.buffer(), second.offset());
    }

    static String describeDifference(OutcomeDecoder expected, OutcomeDecoder actual) {
        return Outcomes.describeDifference(expected.buffer(), expected.offset(), actual.buffer(), actual.offset());
    }
}
