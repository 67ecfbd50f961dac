package io.beacon.partition.publisher;

import io.beacon.partition.admission.ShardDemand;
import io.beacon.protocol.OutcomeCodec;
import io.beacon.protocol.Records;
import org.jspecify.annotations.Nullable;

/** A gateway's or feed's subscription, and for a gateway the position in its command stream. */
public final class Subscription {
    final ConsumerLink connection;
    final int subscriptionId;
    final int gatewayId;
    private final ShardDemand demand = new ShardDemand();
    private long nextRecordNumber;

    /** The last entry that the shard's rows have queued in this epoch, also under an earlier subscription. */
    long lastEntrySequence;

    private boolean commandGap;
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

    /** Whether an OutcomeBatch has named the epoch, which rows omit. */
    boolean epochSent;

    /** The {@link BatchWriter}'s stateVersion at the time of the last batch. */
    int sentStateVersion;

    /** Whether the frame has the result of a command. */
    boolean frameHasResult;

    /** Whether the current pass of its group ends with a batch for it. */
    boolean selected;

    /** The outcomes that have been selected and not sent. */
    OutcomeCodec.@Nullable Encoder frame;

    int frameOutcomeCount;

    Subscription(ConsumerLink connection, int subscriptionId, int gatewayId, long cursor) {
        this.connection = connection;
        this.subscriptionId = subscriptionId;
        this.gatewayId = gatewayId;
        sentCursor = cursor;
        scannedCursor = cursor;
    }

    boolean isFeed() {
        return gatewayId == Records.NO_GATEWAY_ID;
    }

    public ConsumerLink getConnection() {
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

    /** Compares the 16 bits that a row has. */
    public boolean isNextRecord(long recordNumber) {
        return (short) recordNumber == (short) nextRecordNumber;
    }

    public void recordCommands(int recordCount, long lastSequence) {
        nextRecordNumber += recordCount;
        lastEntrySequence = lastSequence;
    }

    public long getLastEntrySequence() {
        return lastEntrySequence;
    }

    /** Returns whether the owner has dropped a row. It then drops all later ones. */
    public boolean hasCommandGap() {
        return commandGap;
    }

    public void recordCommandGap() {
        commandGap = true;
    }
}
