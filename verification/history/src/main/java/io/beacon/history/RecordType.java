package io.beacon.history;

import io.beacon.protocol.Records;

/** The kinds of history record. The code is a record's first byte; every length is a multiple of 4. */
enum RecordType {
    LOGIN(0, 20),
    LOGIN_CURSOR(1, 32),
    LOGIN_ACCEPTED(2, 40),
    COMMAND(3, 72),
    REPORT(4, HistoryRecord.OUTCOME_OFFSET + Records.OUTCOME_LENGTH),
    REFUSAL(5, 32),
    DISCONNECT(6, 20),
    LOGOUT(7, 16),
    STATE_LOSS(8, 16),
    STREAM_OUTCOME(9, HistoryRecord.OUTCOME_OFFSET + Records.OUTCOME_LENGTH),
    PROTOCOL_VIOLATION(10, HistoryRecord.TEXT_OFFSET + Integer.BYTES + HistoryRecord.MAX_TEXT_LENGTH),
    JOURNAL_END(11, 32);

    private static final RecordType[] TYPES_BY_CODE = values();

    final byte code;
    final int length;

    RecordType(int code, int length) {
        this.code = (byte) code;
        this.length = length;
    }

    static RecordType getByCode(byte code) {
        return TYPES_BY_CODE[code];
    }
}
