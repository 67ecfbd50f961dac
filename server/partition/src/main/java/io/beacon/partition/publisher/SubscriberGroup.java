package io.beacon.partition.publisher;

import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The subscribers of a pair that have the same cursor, which normally are all. One pass over the outcomes serves them, and
 * does no work for a gateway that has no outcome.
 */
final class SubscriberGroup {
    private final RecordQueue outcomes;
    private final BatchWriter writer;
    private final Consumer<Subscription> onBlocked;
    private final List<Subscription> members = new ArrayList<>();
    private final List<Subscription> feeds = new ArrayList<>();

    /** The gateways of all groups of the pair. */
    private final Int2ObjectHashMap<Subscription> gatewaysById;

    private final List<Subscription> selectedMembers = new ArrayList<>();
    private final GatewayRuns.Handler runHandler = this::appendToGateway;
    private long cursor;
    private boolean hasUnansweredMembers;

    /** onBlocked receives a subscription that has left the group because its connection's queue is full. */
    SubscriberGroup(
            RecordQueue outcomes,
            BatchWriter writer,
            Int2ObjectHashMap<Subscription> gatewaysById,
            long cursor,
            Consumer<Subscription> onBlocked) {
        this.outcomes = outcomes;
        this.writer = writer;
        this.gatewaysById = gatewaysById;
        this.cursor = cursor;
        this.onBlocked = onBlocked;
    }

    long getCursor() {
        return cursor;
    }

    boolean isEmpty() {
        return members.isEmpty();
    }

    /** The subscription must have scanned up to the cursor. */
    void addMember(Subscription subscription) {
        subscription.group = this;
        members.add(subscription);
        hasUnansweredMembers |= !subscription.answered;
        if (subscription.isFeed()) {
            feeds.add(subscription);
        }
    }

    void removeMember(Subscription subscription) {
        subscription.group = null;
        subscription.scannedCursor = cursor;
        members.remove(subscription);
        feeds.remove(subscription);
    }

    void removeAllMembers(Consumer<Subscription> receiver) {
        while (!members.isEmpty()) {
            Subscription subscription = members.get(0);
            removeMember(subscription);
            receiver.accept(subscription);
        }
    }

    void requestBatches() {
        hasUnansweredMembers = true;
    }

    /** Publishes the outcomes up to lastSequence, which may equal the cursor. A feed's incomplete frame waits for a flush. */
    void publishOutcomes(long lastSequence, boolean flush) {
        if (flush || hasUnansweredMembers) {
            hasUnansweredMembers = false;
            for (int index = members.size() - 1; index >= 0; index--) {
                Subscription member = members.get(index);
                if (!member.answered || (flush && member.sentCursor < lastSequence)) {
                    trySelect(member);
                }
            }
        }
        while (cursor < lastSequence) {
            long chunkEnd = cursor + outcomes.getContiguousCount(cursor + 1, lastSequence);
            GatewayRuns.forEachRun(
                    outcomes.getBuffer(cursor + 1), outcomes.getOffset(cursor + 1), cursor + 1, chunkEnd, runHandler);
            for (int index = feeds.size() - 1; index >= 0; index--) {
                Subscription feed = feeds.get(index);
                if (trySelect(feed)) {
                    writer.appendOutcomes(feed, cursor + 1, chunkEnd);
                }
            }
            cursor = chunkEnd;
        }
        for (int index = 0; index < selectedMembers.size(); index++) {
            Subscription member = selectedMembers.get(index);
            member.selected = false;
            member.scannedCursor = cursor;
            if (!member.answered
                    || (flush ? member.sentCursor < cursor : member.frameOutcomeCount > 0 && !member.isFeed())) {
                writer.sendBatch(member);
            }
        }
        selectedMembers.clear();
    }

    /** Publishes the stage's finished batch, which must follow the cursor. */
    void publishBatch(PublisherStage stage) {
        for (PublisherStage.Frame frame : stage.getFrames()) {
            if (frame.gatewayId == Records.NO_GATEWAY_ID) {
                for (int index = feeds.size() - 1; index >= 0; index--) {
                    sendStageFrame(feeds.get(index), frame);
                }
            } else {
                sendStageFrame(gatewaysById.get(frame.gatewayId), frame);
            }
        }
        cursor = stage.getLastSequence();
        publishOutcomes(cursor, false);
    }

    boolean hasFeeds() {
        return !feeds.isEmpty();
    }

    /** Sends the incomplete frames of feeds. */
    void flushFeeds() {
        for (int index = 0; index < feeds.size(); index++) {
            if (feeds.get(index).frameOutcomeCount > 0) {
                writer.sendBatch(feeds.get(index));
            }
        }
    }

    private void appendToGateway(int gatewayId, long firstSequence, long lastSequence) {
        Subscription gateway = gatewaysById.get(gatewayId);
        if (gateway != null && gateway.group == this && trySelect(gateway)) {
            writer.appendOutcomes(gateway, firstSequence, lastSequence);
        }
    }

    private void sendStageFrame(@Nullable Subscription member, PublisherStage.Frame frame) {
        if (member != null && member.group == this && trySelect(member)) {
            writer.sendStageFrame(member, frame);
        }
    }

    /** Checks the member's connection once in each pass. If it is full, the member leaves at the current cursor. */
    private boolean trySelect(Subscription member) {
        if (!member.selected && writer.canSend(member)) {
            member.selected = true;
            selectedMembers.add(member);
        } else if (!member.selected) {
            if (member.frameOutcomeCount > 0) {
                writer.sendBatch(member); // Returns its encoder to the pool.
            }
            removeMember(member);
            onBlocked.accept(member);
        }
        return member.selected;
    }
}
