package io.beacon.matching;

import static io.beacon.matching.RecordPool.NO_RECORD;
import static io.beacon.matching.SessionExtensions.NEXT_QUEUED_ACCOUNT;
import static io.beacon.matching.SessionExtensions.SCAN_QUEUED_FLAG;

import java.nio.ByteBuffer;

/** The accounts whose scan continues in later entries, by their indexes. Each is in the queue at most once. */
final class ScanQueue {
    private final SessionExtensions extensions;
    private int firstAccount;
    private int lastAccount;

    ScanQueue(SessionExtensions extensions) {
        this.extensions = extensions;
    }

    boolean isEmpty() {
        return firstAccount == NO_RECORD;
    }

    int getFirstAccount() {
        return firstAccount;
    }

    void addAccount(int accountIndex) {
        if (extensions.getField(accountIndex, SCAN_QUEUED_FLAG) != 0) {
            return;
        }
        extensions.setField(accountIndex, SCAN_QUEUED_FLAG, 1);
        extensions.setField(accountIndex, NEXT_QUEUED_ACCOUNT, NO_RECORD);
        if (isEmpty()) {
            firstAccount = accountIndex;
        } else {
            extensions.setField(lastAccount, NEXT_QUEUED_ACCOUNT, accountIndex);
        }
        lastAccount = accountIndex;
    }

    int removeFirstAccount() {
        int accountIndex = firstAccount;
        extensions.setField(accountIndex, SCAN_QUEUED_FLAG, 0);
        firstAccount = extensions.getField(accountIndex, NEXT_QUEUED_ACCOUNT);
        return accountIndex;
    }

    void writeFields(ByteBuffer fields) {
        fields.putInt(firstAccount).putInt(lastAccount);
    }

    void readFields(ByteBuffer fields) {
        firstAccount = fields.getInt();
        lastAccount = fields.getInt();
    }
}
