package io.beacon.fix;

import io.beacon.gateway.PairCursor;
import io.beacon.protocol.Cursors;
import java.util.ArrayList;
import java.util.List;

/** The fields of {@link RecordType#CORE_LOGIN}. cursors are the chain ends of the pairs for which the session had no cursor. */
record LoginRecord(long firstRequestSequence, List<PairCursor> cursors) {
    static LoginRecord decodeLogin(RecordBuffer record) {
        List<PairCursor> cursors = new ArrayList<>();
        for (int count = record.readInt(); count > 0; count--) {
            cursors.add(new PairCursor(record.readInt(), record.readLong(), Cursors.NO_TIMESTAMP));
        }
        long firstRequestSequence = record.readLong();
        if (record.hasUnreadFields()) {
            cursors.replaceAll(cursor -> new PairCursor(cursor.pairId(), cursor.sequence(), record.readLong()));
        }
        return new LoginRecord(firstRequestSequence, cursors);
    }

    void encodeLogin(RecordBuffer record) {
        record.writeInt(cursors.size());
        cursors.forEach(cursor -> record.writeInt(cursor.pairId()).writeLong(cursor.sequence()));
        record.writeLong(firstRequestSequence);
        cursors.forEach(cursor -> record.writeLong(cursor.timestampNanos()));
    }
}
