package io.beacon.partition.publisher;

import io.beacon.partition.context.PartitionContext;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.codec.ReadGatewayOutcomesDecoder;
import io.beacon.protocol.codec.SubscriptionRejection;
import io.beacon.replay.CheckpointReplay;
import io.beacon.replay.JournalReplayer;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recomputes outcomes that the owner no longer retains, for gateways that no feed answers. It replays the journal into a
 * second copy of the book on a worker, from a checkpoint before the oldest cursor. See journal/review.md.
 */
public final class OutcomeRegeneration {
    private record Request(int requestId, int gatewayId, long cursor) {}

    private static final Logger LOG = LoggerFactory.getLogger(OutcomeRegeneration.class);

    /** The copy outlives its last request, because a gateway's next subscription can be rejected again. */
    private static final int MAX_IDLE_TICK_COUNT = 40;

    private final PartitionContext context;

    private final PublisherResources resources;
    private final PairReplica owner;
    private final long epoch;
    private final Map<ConsumerLink, Request> requests = new LinkedHashMap<>();
    private final RecordQueue outcomes;
    private @Nullable CheckpointReplay replay;
    private @Nullable JournalReplayer replayer;
    private @Nullable Publisher publisher;
    private long loadingCursor;
    private int idleTickCount;

    public OutcomeRegeneration(PartitionContext context, PublisherResources resources, PairReplica owner, long epoch) {

        this.context = context;
        outcomes = new RecordQueue(context.getOutcomePool(), 1);
        this.resources = resources;
        this.owner = owner;
        this.epoch = epoch;
    }

    public boolean isRunning() {
        return replay != null;
    }

    /** Ignores a repeated request, whose cursor trails the batches that are in flight. */
    public void addRequest(ConsumerLink connection, ReadGatewayOutcomesDecoder message) {
        Request request = new Request(message.requestId(), message.gatewayId(), message.cursor());
        if (requests.putIfAbsent(connection, request) != null) {
            return;
        }
        if (replayer != null && request.cursor() + 1 >= outcomes.getFirstSequence()) {
            subscribeRequest(connection, request);
        } else if (replay == null || replayer != null || request.cursor() < loadingCursor) {
            loadCheckpoint();
        }
    }

    public void removeRequest(ConsumerLink connection) {
        if (requests.remove(connection) != null && publisher != null) {
            publisher.removeSubscription(connection);
        }
    }

    /** Replays and publishes for one round. Returns true if work remains that needs no further event. */
    public boolean advance() {
        if (replay != null && replay.getFailure() != null) {
            close(); // The gateways repeat their requests.
        }
        if (replayer == null || publisher == null) {
            return false;
        }
        replayer.emitOutcomes((partitionId, outcomeEpoch, sequence, buffer, offset, count) ->
                outcomes.appendRecords(buffer, offset, count));
        boolean hasWork = publisher.publishOutcomes(true);
        long maxOutcomeCount = owner.getMaxOutcomeCount(outcomes);
        if (!requests.isEmpty() && outcomes.getNextSequence() - publisher.getRequiredSequence() < maxOutcomeCount) {
            // Later entries may belong to a later epoch, which this owner must not publish.
            replayer.submitEntries(
                    owner.getCommittedSequence(), (int) Math.min(maxOutcomeCount, JournalReplayer.MAX_WORK_BUDGET));
        }
        // A gateway whose next subscription is rejected again continues from an outcome that was already sent.
        outcomes.removeBefore(
                Math.min(outcomes.getNextSequence() - maxOutcomeCount / 2, publisher.getRequiredSequence()));
        return hasWork;
    }

    public void onTick() {
        idleTickCount = requests.isEmpty() && isRunning() ? idleTickCount + 1 : 0;
        if (idleTickCount > MAX_IDLE_TICK_COUNT) {
            dropState();
        }
    }

    /** Ends the regeneration for lack of memory, and tells the gateways not to wait for it. */
    public void rejectRequests() {
        requests.forEach((connection, request) -> resources
                .getRoutes()
                .rejectSubscription(
                        connection,
                        owner.getPairId(),
                        request.requestId(),
                        SubscriptionRejection.CURSOR_NOT_RETAINED,
                        0));
        close();
    }

    public void close() {
        requests.clear();
        dropState();
    }

    private void loadCheckpoint() {
        dropState();
        loadingCursor =
                requests.values().stream().mapToLong(Request::cursor).min().orElseThrow();
        LOG.warn(
                "regenerating outcomes for a gateway that no feed answers: pairId={}, cursor={}",
                owner.getDefinition().pairId(),
                loadingCursor);
        replay = resources.getReplays().startWorkerReplay(owner.getDefinition(), loadingCursor, this::startPublisher);
    }

    private void startPublisher(JournalReplayer loaded) {
        replayer = loaded;
        outcomes.reset(loaded.getOutcomeSequence() + 1);
        publisher = new Publisher(context, resources, owner.getDefinition().pairId(), outcomes, epoch);
        requests.forEach(this::subscribeRequest);
    }

    private void subscribeRequest(ConsumerLink connection, Request request) {
        if (publisher != null) {
            publisher.addSubscription(connection, request.requestId(), request.gatewayId(), request.cursor());
        }
    }

    private void dropState() {
        if (replay != null) {
            replay.close();
        }
        outcomes.reset(1);
        replay = null;
        replayer = null;
        publisher = null;
    }
}
