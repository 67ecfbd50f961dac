package io.beacon.routing.rows;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Consecutive whole commands of one subscription. cluster.xml defines the fields. An instance is reused for the next row. */
public final class CommandRow {
    public int pairId;
    public int subscriptionId;

    /** Only the low 16 bits reach the partition. */
    public long firstRecordNumber;

    public int orderCount;
    public int cancelCount;
    public int offeredCount;

    /** Holds recordCount entries from recordOffset on. */
    public DirectBuffer records = new UnsafeBuffer();

    public int recordOffset;
    public int recordCount;

    @Override
    public String toString() {
        return "pairId=" + pairId + ", subscriptionId=" + subscriptionId + ", firstRecordNumber=" + firstRecordNumber
                + ", recordCount=" + recordCount + ", orderCount=" + orderCount + ", cancelCount=" + cancelCount
                + ", offeredCount=" + offeredCount;
    }
}
