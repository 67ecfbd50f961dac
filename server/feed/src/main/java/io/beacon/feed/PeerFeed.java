package io.beacon.feed;

import io.beacon.cluster.Member;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.OutcomeCodec;
import io.beacon.protocol.codec.OutcomeBatchDecoder;
import io.beacon.protocol.codec.PingEncoder;
import io.beacon.protocol.codec.ReadStoredOutcomesEncoder;
import io.beacon.protocol.codec.RelayHelloEncoder;
import io.beacon.protocol.codec.RelayStoppedDecoder;
import io.beacon.routing.FrameAge;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Link;
import io.beacon.runtime.RunClock;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The link to a feed that shares pairs with this one. It carries that feed's relay, and reads of its stored outcomes. Used on the environment's thread. */
final class PeerFeed implements ConnectionHandler {
    /** Shorter than the owner's outcome retention, so that a stream continues without a gap. */
    private static final long RELAY_TIMEOUT_NANOS = 3 * RelaySender.HEARTBEAT_NANOS;

    /** Longer, because the alternative to a read is a replay. */
    private static final long READ_TIMEOUT_NANOS = 2 * RELAY_TIMEOUT_NANOS;

    /** A relay that has timed out is used again after 3 s without a timeout, because each change costs the owners a message per pair. */
    private static final int MIN_STABLE_TICK_COUNT = 75;

    /** A relay whose link has a longer backlog counts as timed out. */
    private static final long MAX_FRAME_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final int ownFeedIndex;
    private final int feedIndex;
    private final IntFunction<@Nullable PairStream> streams;
    private final Link link;
    private final FrameAge frameAge;
    private final Environment.Cancellable timer;
    private final HeartbeatGroup relayedSources;
    private final Int2ObjectHashMap<Consumer<StreamBatch>> readListenersByRequestId = new Int2ObjectHashMap<>();
    private final MessageBuffer message = new MessageBuffer();
    private final OutcomeBatchDecoder batch = new OutcomeBatchDecoder();
    private final OutcomeCodec.Decoder payload = new OutcomeCodec.Decoder();
    private int lastRequestId;
    private boolean timedOut;
    private int stableTickCount;

    PeerFeed(
            Environment environment,
            RunClock clock,
            Member self,
            Member peer,
            IntFunction<@Nullable PairStream> streams) {
        this.streams = streams;
        ownFeedIndex = self.index();
        feedIndex = peer.index();
        relayedSources = new HeartbeatGroup(clock, LiveSource.HEARTBEAT_TIMEOUT_NANOS + LiveSource.TICK_NANOS);
        frameAge = new FrameAge(environment);
        link = new Link(environment, peer.getInternalAddress(), this);
        timer = environment.scheduleRepeating(RelaySender.HEARTBEAT_NANOS, () -> {
            if (frameAge.tryStartPing()) {
                message.beginMessage(new PingEncoder());
                link.send(message.getBuffer(), message.getLength());
            }
            if (relayedSources.getSilenceNanos() >= RELAY_TIMEOUT_NANOS
                    || frameAge.getMaxNanos() > MAX_FRAME_AGE_NANOS) {
                timedOut = true;
                stableTickCount = 0;
                relayedSources.releaseSources();
            } else if (timedOut && ++stableTickCount == MIN_STABLE_TICK_COUNT) {
                sendHello();
            }
        });
    }

    int getFeedIndex() {
        return feedIndex;
    }

    HeartbeatGroup getRelayedSources() {
        return relayedSources;
    }

    boolean isResponsive() {
        return link.getConnection() != null && relayedSources.getSilenceNanos() < READ_TIMEOUT_NANOS;
    }

    /** Sends ReadStoredOutcomes once. The batch for listener is valid only during the call. */
    Environment.Cancellable readOutcomes(int pairId, long cursor, long lastSequence, Consumer<StreamBatch> listener) {
        int requestId = lastRequestId % Integer.MAX_VALUE + 1;
        lastRequestId = requestId;
        readListenersByRequestId.put(requestId, listener);
        message.beginMessage(new ReadStoredOutcomesEncoder())
                .pairId(pairId)
                .requestId(requestId)
                .cursor(cursor)
                .lastSequence(lastSequence);
        link.send(message.getBuffer(), message.getLength());
        return () -> readListenersByRequestId.remove(requestId);
    }

    void close() {
        link.close();
        timer.cancel();
        relayedSources.releaseSources();
    }

    @Override
    public void onOpen(Connection connection) {
        relayedSources.releaseSources();
        frameAge.recordOpen();
        relayedSources.recordHeartbeat(0);
        sendHello();
    }

    private void sendHello() {
        timedOut = false;
        message.beginMessage(new RelayHelloEncoder()).feedIndex(ownFeedIndex);
        link.send(message.getBuffer(), message.getLength());
    }

    @Override
    public void onClose(Connection connection) {
        relayedSources.releaseSources();
    }

    @Override
    public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
        int templateId = Messages.getTemplateId(buffer, offset);
        if (templateId == PingEncoder.TEMPLATE_ID) {
            frameAge.recordPingResponse();
            return; // Only the relay's own frames cover its pairs.
        }
        if (templateId == RelayStoppedDecoder.TEMPLATE_ID) {
            PairStream stream = streams.apply(Messages.wrapMessage(new RelayStoppedDecoder(), buffer, offset)
                    .pairId());
            if (stream != null) {
                stream.onRelayStopped(this);
            }
        }
        relayedSources.recordHeartbeat(frameAge.getMaxNanos());
        if (templateId == OutcomeBatchDecoder.TEMPLATE_ID) {
            onBatch(buffer, offset, length);
        }
    }

    private void onBatch(DirectBuffer buffer, int offset, int length) {
        int requestId = Messages.wrapMessage(batch, buffer, offset).subscriptionId();
        if (requestId == 0) {
            PairStream stream = streams.apply(batch.pairId());
            if (stream != null && !timedOut) {
                stream.onRelayBatch(this, decodeBatch(buffer, offset, length));
            }
            return;
        }
        Consumer<StreamBatch> listener = readListenersByRequestId.remove(requestId);
        if (listener != null) {
            listener.accept(decodeBatch(buffer, offset, length));
        }
    }

    private StreamBatch decodeBatch(DirectBuffer buffer, int offset, int length) {
        int outcomeCount = payload.decodeFrame(buffer, offset, length);
        return new StreamBatch(
                batch.pairId(),
                batch.partitionId(),
                batch.epoch(),
                batch.previousCursor(),
                batch.cursor(),
                new EntryMark(batch.entrySequence(), batch.entryTimestampNanos()),
                payload.getOutcomes(),
                0,
                outcomeCount,
                batch.entryIncomplete() != 0,
                batch.firstAmbiguousSequence());
    }
}
