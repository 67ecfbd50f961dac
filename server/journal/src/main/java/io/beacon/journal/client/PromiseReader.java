package io.beacon.journal.client;

import io.beacon.cluster.Catalog;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.codec.JournalFenceEncoder;
import io.beacon.runtime.Environment;

/**
 * Reads a log's highest promise from a quorum, without any effect on its writer. It sends a fence for an epoch that no replica
 * can promise, which every release refuses with the promise that it holds.
 */
public final class PromiseReader implements WriterChannel.Endpoint, Environment.Cancellable {
    public interface Listener {
        /** No writer with a higher epoch had started when the read began. epoch is NONE for a log without a promise. */
        void onPromise(long epoch, int partitionId);
    }

    private static final long REFUSED_EPOCH = Epochs.NONE - 1;

    /** A replica ignores the fence while it has its maximum of logs. */
    private static final int REPEAT_INTERVAL_TICKS = 8;

    private final WriterChannel channel;
    private final int logId;
    private final int partitionId;
    private final long ownerId;
    private final Listener listener;
    private final boolean[] answered = new boolean[Catalog.JOURNAL_GROUP_SIZE];
    private long highestEpoch = REFUSED_EPOCH;
    private int highestPartitionId;
    private int tickCount;
    private boolean closed;

    PromiseReader(WriterChannel channel, int logId, int partitionId, long incarnation, Listener listener) {
        this.channel = channel;
        this.logId = logId;
        this.partitionId = partitionId;
        this.listener = listener;
        ownerId = channel.createPromise(REFUSED_EPOCH, partitionId, incarnation).ownerId();
    }

    void startRead() {
        channel.addEndpoint(ownerId, this);
        channel.requestTimer(this);
        sendFences();
    }

    @Override
    public void cancel() {
        closed = true;
        channel.removeEndpoint(ownerId);
    }

    @Override
    public void onLinkChange(int replicaIndex) {
        answered[replicaIndex] = false;
        sendFences();
    }

    @Override
    public void onTimer() {
        if (!closed) {
            channel.requestTimer(this);
            if (++tickCount % REPEAT_INTERVAL_TICKS == 0) {
                sendFences();
            }
        }
    }

    /** A learner also responds, but may have lost its promises. */
    @Override
    public void onConflict(int replicaIndex, long promisedEpoch, int promisedPartitionId) {
        answered[replicaIndex] |= channel.isVoting(replicaIndex);
        if (promisedEpoch > highestEpoch) {
            highestEpoch = promisedEpoch;
            highestPartitionId = promisedPartitionId;
        }
        int answerCount = 0;
        for (boolean replicaAnswered : answered) {
            answerCount += replicaAnswered ? 1 : 0;
        }
        if (answerCount > Catalog.JOURNAL_GROUP_SIZE / 2) {
            cancel();
            listener.onPromise(highestEpoch, highestPartitionId);
        }
    }

    private void sendFences() {
        channel.getMessage()
                .beginMessage(new JournalFenceEncoder())
                .pairId(logId)
                .partitionId(partitionId)
                .epoch(REFUSED_EPOCH)
                .ownerId(ownerId)
                .requiredLogId(logId);
        channel.getLinks().broadcastMessage(channel.getMessage());
    }
}
