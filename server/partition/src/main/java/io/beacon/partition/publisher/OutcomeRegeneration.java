package io.beacon.partition.publisher;

import io.beacon.matching.PairState;
import io.beacon.partition.context.PartitionContext;
import io.beacon.partition.matcher.MatcherStage;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.codec.ReadGatewayOutcomesDecoder;
import io.beacon.replay.LogReader;
import io.beacon.runtime.Connection;
import io.beacon.runtime.Environment;
import java.util.LinkedHashMap;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recomputes outcomes that the owner no longer retains, for gateways that no feed answers. It replays the journal into a
 * second copy of the book, from a checkpoint before the oldest cursor. See journal/review.md.
 */
public final class OutcomeRegeneration implements LogReader.Listener {
    private record Request(int requestId, int gatewayId, long cursor) {}

    private static final Logger LOG = LoggerFactory.getLogger(OutcomeRegeneration.class);

    /** The copy outlives its last request, because a gateway's next subscription can be rejected again. */
    private static final int MAX_IDLE_TICK_COUNT = 40;

    private final PartitionContext context;
    private final MatcherStage matcher;
    private final PublisherResources resources;
    private final PairReplica owner;
    private final long epoch;
    private final Map<Connection, Request> requests = new LinkedHashMap<>();
    private Environment.@Nullable Cancellable checkpointLoad;
    private @Nullable PairReplica replica;
    private @Nullable Publisher publisher;
    private @Nullable LogReader reader;
    private long loadingCursor;
    private int idleTickCount;

    public OutcomeRegeneration(
            PartitionContext context,
            MatcherStage matcher,
            PublisherResources resources,
            PairReplica owner,
            long epoch) {
        this.context = context;
        this.matcher = matcher;
        this.resources = resources;
        this.owner = owner;
        this.epoch = epoch;
    }

    public boolean isRunning() {
        return replica != null || checkpointLoad != null;
    }

    /** Ignores a repeated request, whose cursor trails the batches that are in flight. */
    public void addRequest(Connection connection, ReadGatewayOutcomesDecoder message) {
        Request request = new Request(message.requestId(), message.gatewayId(), message.cursor());
        if (requests.putIfAbsent(connection, request) != null) {
            return;
        }
        if (replica != null && request.cursor() + 1 >= replica.getOutcomes().getFirstSequence()) {
            subscribeRequest(connection, request);
        } else if (checkpointLoad == null || request.cursor() < loadingCursor) {
            loadCheckpoint();
        }
    }

    public void removeRequest(Connection connection) {
        if (requests.remove(connection) != null && publisher != null) {
            publisher.removeSubscription(connection);
        }
    }

    /** Replays and publishes for one round. Returns true if work remains that needs no further event. */
    public boolean advance() {
        if (replica == null || publisher == null || reader == null) {
            return false;
        }
        boolean hasWork = publisher.publishOutcomes(true);
        // Later entries may belong to a later epoch, which this owner must not publish.
        long lastSequence = Math.min(replica.getEntries().getNextSequence() - 1, owner.getCommittedSequence());
        if (canApply(replica, publisher)) {
            replica.advanceCommittedSequence(Math.min(
                    lastSequence,
                    replica.getAppliedSequence() + context.getSettings().roundWorkUnits()));
            replica.submitCommittedEntries();
        }

        replica.getEntries().removeBefore(replica.getAppliedSequence() + 1);
        // A gateway whose next subscription is rejected again continues from an outcome that was already sent.
        long firstKeptSequence = replica.getOutcomes().getNextSequence() - replica.getMaxOutcomeCount() / 2;
        replica.getOutcomes().removeBefore(Math.min(firstKeptSequence, publisher.getRequiredSequence()));
        reader.setPaused(!replica.canQueueEntries(context.getSettings().maxUnappliedEntryCount()));
        return hasWork;
    }

    public void onTick() {
        idleTickCount = requests.isEmpty() && isRunning() ? idleTickCount + 1 : 0;
        if (idleTickCount > MAX_IDLE_TICK_COUNT) {
            dropState();
        }
    }

    public void close() {
        requests.clear();
        dropState();
    }

    @Override
    public void onEntries(long firstSequence, DirectBuffer buffer, int offset, int entryCount) {
        if (replica != null) {
            replica.getEntries().appendRecords(buffer, offset, entryCount);
        }
    }

    /** The report ends this owner's epoch, unless the loss is already accepted. */
    @Override
    public void onEntryLost(EntryMark entry) {
        context.getLosses().reportLoss(owner.getDefinition().pairId(), entry, "a book or checkpoint", () -> {
            context.getCheckpoints().deleteCheckpoint(owner.getDefinition(), entry.sequence());
            close();
        });
    }

    private boolean canApply(PairReplica copy, Publisher copyPublisher) {
        long unsentCount = copy.getOutcomes().getNextSequence() - copyPublisher.getRequiredSequence();
        return !requests.isEmpty() && unsentCount < copy.getMaxOutcomeCount();
    }

    private void loadCheckpoint() {
        dropState();
        loadingCursor =
                requests.values().stream().mapToLong(Request::cursor).min().orElseThrow();
        LOG.warn(
                "regenerating outcomes for a gateway that no feed answers: pairId={}, cursor={}",
                owner.getDefinition().pairId(),
                loadingCursor);
        checkpointLoad =
                context.getCheckpoints().loadCheckpoint(owner.getDefinition(), loadingCursor, this::startReplay);
    }

    private void startReplay(PairState state) {
        checkpointLoad = null;
        EntryMark lastEntry = state.getLastEntryMark();
        replica = new PairReplica(context, matcher, owner.getDefinition(), state);
        publisher = new Publisher(context, resources, replica, epoch);
        reader = context.getJournal(owner.getDefinition())
                .read(owner.getDefinition().pairId(), lastEntry, this);
        requests.forEach(this::subscribeRequest);
    }

    private void subscribeRequest(Connection connection, Request request) {
        if (publisher != null) {
            publisher.addSubscription(connection, request.requestId(), request.gatewayId(), request.cursor());
        }
    }

    private void dropState() {
        if (checkpointLoad != null) {
            checkpointLoad.cancel();
        }
        if (reader != null) {
            reader.close();
        }
        if (replica != null) {
            replica.release();
        }
        checkpointLoad = null;
        reader = null;
        replica = null;
        publisher = null;
    }
}
