package io.beacon.fix;

import java.util.List;

/** The records of a session log. The codes are stored, so they never change. */
enum RecordType {
    /** The next sender and target sequence numbers; the last record of a transaction. */
    SEQUENCE_NUMBERS(1),
    SEQUENCE_RESET(2),
    SENT_MESSAGE(3),
    MESSAGE_INDEX_CHECKPOINT(4),
    CORE_LOGIN(5),
    REQUEST(6),
    OUTCOME(7),
    REFUSAL(8),
    /** Format version 1, which stored each retired ClOrdID like an active one. */
    TRADING_CHECKPOINT_V1(9),
    TRADING_CHECKPOINT(10);

    private static final List<RecordType> TYPES = List.of(values());

    final int code;

    RecordType(int code) {
        this.code = code;
    }

    /** Returns whether this type is the first record of a checkpoint's transaction. */
    boolean startsCheckpoint() {
        return this == TRADING_CHECKPOINT || this == TRADING_CHECKPOINT_V1;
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
