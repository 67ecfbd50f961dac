package io.beacon.websocketprotocol;

import io.beacon.protocol.codec.OutcomeType;
import java.nio.charset.StandardCharsets;
import java.util.Locale;

/** The field names of all messages. */
public enum Field {
    TYPE,
    API_KEY,
    CANCEL_ON_DISCONNECT,
    CANCEL_GRACE_MILLIS,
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
    PRICE_INCREMENT,
    QUANTITY_INCREMENT,
    PRICE_BAND_BASIS_POINTS,
    CHANNEL,
    AFTER_SEQUENCE,
    RESUMED,
    LAST,
    BIDS,
    ASKS,
    TRADES,
    TAKER_SIDE,
    DEPTH,
    INTERVAL,
    CANDLES,
    TICKERS,
    LAST_TRADE,
    DAY,
    BID,
    ASK,
    START_NANOS,
    OPEN,
    HIGH,
    LOW,
    CLOSE,
    VOLUME,
    QUOTE_VOLUME,
    TRADE_COUNT,
    UNAVAILABLE,
    FEEDS,
    NAME,
    HOST,
    PORT,
    TRADING_STATUS,
    PAIR_COUNT,
    REPLAY_SINCE_NANOS,
    INSTANCE_ID,
    ATTEMPT_NUMBER,
    CURSOR_TIMESTAMPS,
    HISTORY_ID,
    COMPLETE_CURSORS,
    TRANSFER_NUMBER,
    BASE_AMOUNT,
    QUOTE_AMOUNT,
    REPEATED,
    FREE_BASE,
    FREE_QUOTE,
    RESERVED_BASE,
    RESERVED_QUOTE,
    LAST_TRANSFER_NUMBER,
    HISTORY_GENERATION,
    FEE,
    PHASE,
    END_NANOS,
    TIMEOUT_MILLIS,
    FUNDS_CHECK,
    MAKER_FEE_PPM,
    TAKER_FEE_PPM,
    MIN_NOTIONAL,
    STATISTICS_SEQUENCE;

    public final String label = name().toLowerCase(Locale.ROOT);

    /** The label in quotes, with the colon that follows it. */
    @SuppressWarnings("ImmutableEnumChecker") // Nothing writes to it.
    final byte[] encodedName = ('"' + label + "\":").getBytes(StandardCharsets.UTF_8);

    @SuppressWarnings("EnumOrdinal") // The index never leaves the process.
    public final int index = ordinal();

    /** Returns the name that the outcome's relatedId has in a message of this type. */
    public static Field getRelatedIdField(OutcomeType type) {
        return switch (type) {
            case FILL -> COUNTER_ORDER_ID;
            case REPLACED -> PREVIOUS_CLIENT_ORDER_ID;
            default -> NEW_CLIENT_ORDER_ID;
        };
    }
}
