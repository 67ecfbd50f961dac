package io.beacon.partition.publisher;

import io.beacon.partition.admission.ShardDemand;
import io.beacon.protocol.OutcomeCodec;
import io.beacon.runtime.Connection;

/** A gateway's or feed's subscription, and for a gateway the position in its command stream. */
public final class Subscription {
    final Connection connection;
    final int subscriptionId;
    final int gatewayId;
    private final ShardDemand demand = new ShardDemand();
    private long nextCommandNumber;
    long sentCursor;
    long scannedCursor;
    boolean answered;

    /** Whether the {@link FeedEncoder} holds a batch for this feed. */
    boolean encoding;

    /** During a pass over the outcomes: the ones that have been selected for this gateway and not sent. */
    OutcomeCodec.Encoder frame;

    int frameOutcomeCount;

    Subscription(Connection connection, int subscriptionId, int gatewayId, long cursor, OutcomeCodec.Encoder frame) {
        this.frame = frame;
        this.connection = connection;
        this.subscriptionId = subscriptionId;
        this.gatewayId = gatewayId;
        sentCursor = cursor;
        scannedCursor = cursor;
    }

    public ShardDemand getDemand() {
        return demand;
    }

    public int getSubscriptionId() {
        return subscriptionId;
    }

    public long getNextCommandNumber() {
        return nextCommandNumber;
    }

    public void recordCommands(int commandCount) {
        nextCommandNumber += commandCount;
    }
}
