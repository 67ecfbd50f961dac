package io.beacon.websocket;

import com.fasterxml.jackson.core.io.SerializedString;
import java.util.Locale;

/** The field names of all messages. There are at most 64, so that a set of them is one long. */
enum Field {
    TYPE,
    API_KEY,
    CANCEL_ON_DISCONNECT,
    PREVIOUS_GENERATION,
    FIRST_UNRESOLVED_REQUEST_ID,
    UNRESOLVED_COUNT,
    CURSORS,
    SESSION_ID,
    ACCOUNT_ID,
    GENERATION,
    MAX_UNRESOLVED_COUNT,
    REQUEST_ID,
    SYMBOL,
    SIDE,
    ORDER_TYPE,
    SELF_TRADE_PREVENTION,
    CLIENT_ORDER_ID,
    NEW_CLIENT_ORDER_ID,
    PREVIOUS_CLIENT_ORDER_ID,
    ORDER_ID,
    COUNTER_ORDER_ID,
    PRICE,
    QUANTITY,
    REMAINING_QUANTITY,
    FILLED_QUANTITY,
    ORDER_COUNT,
    RESTING,
    COMMAND,
    REASON,
    SEQUENCE,
    PREVIOUS_SEQUENCE,
    ENTRY_SEQUENCE,
    TIMESTAMP_NANOS,
    PARTITION_ID,
    EPOCH,
    GATEWAY_ID,
    CODE,
    RETRYABLE,
    FIELD,
    MESSAGE,
    PAIRS,
    TICK_SIZE,
    LOT_SIZE,
    MAX_PRICE,
    MIN_QUANTITY,
    MAX_QUANTITY,
    CHANNEL,
    AFTER_SEQUENCE,
    RESUMED,
    LAST,
    BIDS,
    ASKS,
    TRADES,
    TAKER_SIDE;

    final String label = name().toLowerCase(Locale.ROOT);

    @SuppressWarnings("ImmutableEnumChecker") // It only caches its encoded bytes.
    final SerializedString encodedLabel = new SerializedString(label);

    @SuppressWarnings("EnumOrdinal") // The index never leaves the process.
    final int index = ordinal();

    final long bit = 1L << index;

    static long createSet(Field... fields) {
        long set = 0;
        for (Field field : fields) {
            set |= field.bit;
        }
        return set;
    }
}
