package io.beacon.protocol;

import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeDecoder;

/** Constants of the entry and outcome records, which docs/matching-rules.md specifies. */
public final class Records {
    public static final int ENTRY_LENGTH = EntryDecoder.ENCODED_LENGTH;
    public static final int OUTCOME_LENGTH = OutcomeDecoder.ENCODED_LENGTH;

    /** The newest matching rules version. The matcher also replays every lower version. */
    public static final short RULES_VERSION = 6;

    /** The log that assigns login generations. It is owned, moved and recovered like a trading pair. */
    public static final int SESSION_REGISTRY_PAIR_ID = 0;

    public static final int MAX_CANCEL_GRACE_MILLIS = 60_000;

    public static final int MAX_CANCEL_ALL_AFTER_MILLIS = 3_600_000;

    /** The gatewayId of a subscription that selects every outcome, and of an outcome that no gateway receives. */
    public static final int NO_GATEWAY_ID = 0;

    /** The cursor of a subscription that starts at the newest outcome. */
    public static final long NEWEST_CURSOR = -1;

    /** The orders, and likewise the cancels, that a gateway shard may have forwarded to a pair that is not saturated. */
    public static final int MAX_CREDIT_LIMIT = 8192;

    /** The account that receives a pair's fees. */
    public static final int FEE_ACCOUNT_ID = 0;

    /** A pair can answer a repeat of this many of each issuer's last transfers. */
    public static final int RETAINED_TRANSFER_COUNT = 4_096;

    private Records() {}

    /** Returns whether the raw entryType is one of the four client commands of docs/funds.md. */
    public static boolean isFundsCommand(int entryType) {
        CommandType type = CommandType.findForEntry(EntryType.get((short) entryType));
        return type != null && type.isFundsCommand();
    }

    /** Returns the client order identifier in the session's reserved range that has the lower 32 bits of orderNumber. */
    public static long createReservedClientOrderId(int sessionId, long orderNumber) {
        return (1L << 62) | ((long) sessionId << Integer.SIZE) | (orderNumber & 0xFFFF_FFFFL);
    }
}
