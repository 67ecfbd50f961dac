package io.beacon.fix;

import java.util.List;

/** The records of a session log. The codes are stored, so they never change. */
enum RecordType {
    /** The {@link LogHistory}, and the next sender and target sequence numbers; the last record of a transaction. */
    SEQUENCE_NUMBERS(1),
    SEQUENCE_RESET(2),
    SENT_MESSAGE(3),
    MESSAGE_INDEX_CHECKPOINT(4),
    /** The new cursors, the next request sequence and, except up to release 0.4.0, the timestamps of the cursors. */
    CORE_LOGIN(5),
    REQUEST(6),
    /** The pairId, the outcome and, from format version 6 on, a nonzero {@link Order#historyTag}. */
    OUTCOME(7),
    REFUSAL(8),
    /** Format version 1, which stored each retired ClOrdID like an active one. */
    TRADING_CHECKPOINT_V1(9),
    /** Format versions 2 and 3, without the timestamps of cursors, the first ClOrdIDs of open orders, the log ranges of chunks and the mass cancels. */
    TRADING_CHECKPOINT_V2(10),
    TRADING_CHECKPOINT(11),
    /** The state of an order after its pair has lost entries. */
    ORDER_CORRECTION(12),
    /** Follows a pair's corrections: pairId, the sequence and timestamp of the last remaining outcome, the last orderId and, except up to release 0.4.0, the digest of its unstored orders. */
    CURSOR_CORRECTION(13),
    /** A full chunk of retired ClOrdIDs with their details, to which later checkpoints refer. */
    RETIRED_ID_CHUNK(14),
    /** A request, and the closed order that it names, which a replay may not have in memory. */
    REQUEST_FOR_CLOSED_ORDER(15),
    /** Only releases 0.4.0 and 0.5.0 wrote it, after a TRADING_CHECKPOINT: the digests of {@link UnstoredOrders}. */
    UNSTORED_ORDERS(16);

    private static final List<RecordType> TYPES = List.of(values());

    final int code;

    RecordType(int code) {
        this.code = code;
    }

    /** Returns whether this type is the first record of a checkpoint's transaction. */
    boolean startsCheckpoint() {
        return this == TRADING_CHECKPOINT || this == TRADING_CHECKPOINT_V2 || this == TRADING_CHECKPOINT_V1;
    }

    static RecordType fromCode(int code) {
        for (RecordType type : TYPES) {
            if (type.code == code) {
                return type;
            }
        }
        throw new IllegalStateException("session log has an unknown record type: code=" + code);
    }
}
