package io.beacon.partition.publisher;

import io.beacon.partition.admission.ShardDemand;
import io.beacon.protocol.OutcomeCodec;
import io.beacon.protocol.Records;
import io.beacon.runtime.Connection;
import org.jspecify.annotations.Nullable;

/** A gateway's or feed's subscription, and for a gateway the position in its command stream. */
public final class Subscription {
    final Connection connection;
    final int subscriptionId;
    final int gatewayId;
    private final ShardDemand demand = new ShardDemand();
    private long nextCommandNumber;
    long sentCursor;

    /** The last applied entry at the time of the last batch. */
    long sentAppliedSequence;

    /** Null while the subscription waits for its connection to drain. */
    @Nullable
    SubscriberGroup group;

    /** The selected outcomes up to here have been sent or are in the frame. The group's cursor may be further. */
    long scannedCursor;

    /** Whether the subscriber has been sent the current credits. */
    boolean answered;

    /** Whether the frame has the result of a command. */
    boolean frameHasResult;

    /** Whether the current pass of its group ends with a batch for it. */
    boolean selected;

    /** The outcomes that have been selected and not sent. */
    OutcomeCodec.@Nullable Encoder frame;

    int frameOutcomeCount;

    Subscription(Connection connection, int subscriptionId, int gatewayId, long cursor) {
        this.connection = connection;
        this.subscriptionId = subscriptionId;
        this.gatewayId = gatewayId;
        sentCursor = cursor;
        scannedCursor = cursor;
    }

    boolean isFeed() {
        return gatewayId == Records.NO_GATEWAY_ID;
    }

    public Connection getConnection() {
        return connection;
    }

    public ShardDemand getDemand() {
        return demand;
    }

    public int getGatewayId() {
        return gatewayId;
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
