package io.beacon.feed;

import io.beacon.client.ClientContext;
import io.beacon.client.ClientSettings;
import io.beacon.client.OutcomeSubscriber;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.runtime.Address;
import io.beacon.runtime.Environment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Buffers a pair's published outcomes from sequence 1. It stops reading while its queue is full. */
final class PublishedOutcomes implements OutcomeSubscriber.Listener {
    private static final int MAX_OUTCOME_COUNT = 16 << 10;
    private static final int CHUNK_SHIFT = 9;

    private final OutcomeSubscriber subscriber;
    private final RecordQueue queue;
    private @Nullable String failure;
    private boolean paused;

    PublishedOutcomes(Environment environment, Catalog catalog, int pairId, String apiKey) {
        ClientContext context = new ClientContext(environment, ClientSettings.createDefault());
        List<Address> feeds =
                catalog.getFeeds(pairId).stream().map(Member::getClientAddress).toList();
        subscriber = new OutcomeSubscriber(context, feeds, apiKey, pairId, 1, this);
        queue = new RecordQueue(new RecordQueue.ChunkPool(Records.OUTCOME_LENGTH, CHUNK_SHIFT), 1);
    }

    /** The caller removes the outcomes that it has used. */
    RecordQueue getQueue() {
        return queue;
    }

    /** Returns why the published stream is unusable, or null. */
    @Nullable
    String getFailure() {
        return failure;
    }

    void start() {
        subscriber.start();
    }

    /** Resumes reading if the queue has space. A feed that stalls before requiredSequence is left for the next one. */
    void updateSubscription(long requiredSequence) {
        if (paused && queue.getRecordCount() < MAX_OUTCOME_COUNT / 2) {
            paused = false;
            subscriber.setReadPaused(false);
        }
        subscriber.requireSequence(requiredSequence);
    }

    void close() {
        subscriber.close();
    }

    @Override
    public void onOutcome(int outcomePairId, int partitionId, long epoch, OutcomeDecoder outcome) {
        queue.appendRecords(outcome.buffer(), outcome.offset(), 1);
        if (!paused && queue.getRecordCount() >= MAX_OUTCOME_COUNT) {
            paused = true;
            subscriber.setReadPaused(true);
        }
    }

    @Override
    public void onConnectionLost(String cause) {
        paused = false;
    }

    @Override
    public void onProtocolViolation(String description) {
        failure = description;
    }

    @Override
    public void onTerminated(DisconnectReason reason, String text) {
        failure = "the feed ended the subscription: reason=" + reason + ": " + text;
    }
}
