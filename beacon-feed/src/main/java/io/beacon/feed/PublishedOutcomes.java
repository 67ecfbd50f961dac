package io.beacon.feed;

import io.beacon.client.ClientContext;
import io.beacon.client.ClientSettings;
import io.beacon.client.OutcomeSubscriber;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.runtime.Address;
import io.beacon.runtime.Environment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Buffers a pair's published outcomes from sequence 1. It unsubscribes while its queue is full. */
final class PublishedOutcomes implements OutcomeSubscriber.Listener {
    private static final int MAX_OUTCOME_COUNT = 512 << 10;

    private final ClientContext context;
    private final List<Address> feeds;
    private final int pairId;
    private final String apiKey;
    private final RecordQueue queue;
    private @Nullable OutcomeSubscriber subscriber;
    private @Nullable String failure;

    PublishedOutcomes(Environment environment, Catalog catalog, int pairId, String apiKey, RecordQueue.ChunkPool pool) {
        this.pairId = pairId;
        this.apiKey = apiKey;
        context = new ClientContext(environment, ClientSettings.createDefault());
        feeds = catalog.getFeeds(pairId).stream().map(Member::getClientAddress).toList();
        queue = new RecordQueue(pool, 1);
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

    /** Subscribes if the queue has space. A feed that stalls before requiredSequence is left for the next one. */
    void updateSubscription(long requiredSequence) {
        if (subscriber == null && queue.getRecordCount() < MAX_OUTCOME_COUNT / 2) {
            subscriber = new OutcomeSubscriber(context, feeds, apiKey, pairId, queue.getNextSequence(), this);
            subscriber.start();
        }
        if (subscriber != null) {
            subscriber.requireSequence(requiredSequence);
        }
    }

    void close() {
        if (subscriber != null) {
            subscriber.close();
            subscriber = null;
        }
    }

    @Override
    public void onOutcome(int outcomePairId, int partitionId, long epoch, OutcomeDecoder outcome) {
        queue.appendRecords(outcome.buffer(), outcome.offset(), 1);
        if (queue.getRecordCount() >= MAX_OUTCOME_COUNT) {
            close();
        }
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
