package io.beacon.client;

import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.DropCopyPositionDecoder;
import io.beacon.protocol.codec.FeedLoginEncoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.StreamEndDecoder;
import io.beacon.protocol.codec.StreamOutcomesDecoder;
import io.beacon.protocol.codec.SubscribeDropCopyEncoder;
import io.beacon.protocol.codec.SubscribeOutcomesEncoder;
import io.beacon.runtime.Address;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one pair's outcome stream from any sequence, without gaps or duplicates, and continues on the next feed after a
 * failure. Used only on the environment's thread; receiving allocates nothing.
 */
public final class OutcomeSubscriber {
    public interface Listener {
        /** Receives the next outcome with the partition and epoch that emitted it. outcome is valid during the call. */
        void onOutcome(int pairId, int partitionId, long epoch, OutcomeDecoder outcome);

        /** A drop copy has delivered every report up to the outcome with this sequence. timestampNanos is 0 if unknown. */
        default void onPosition(long sequence, long timestampNanos) {}

        /** After {@link #enableConfirmations}: a feed has accepted the subscription. It is repeated about once a second. */
        default void onServed() {}

        /** After {@link #enableConfirmations}, except in a drop copy: every outcome from before monotonicNanos has been delivered. */
        default void onComplete(long monotonicNanos) {}

        /** A feed has refused or ended the subscription. The subscriber continues on the next feed. */
        default void onRefused(DisconnectReason reason, String text) {}

        /** The connection has ended. The subscriber continues by itself. */
        default void onConnectionLost(String cause) {}

        /** The feeds have ended each connection for about 10 s. The subscriber keeps trying, and repeats this call. */
        default void onUnserved(String cause) {}

        /** The feed skipped or repeated an outcome. The subscriber continues on the next feed. */
        default void onProtocolViolation(String description) {}

        /** The feed ended the subscription permanently. */
        default void onTerminated(DisconnectReason reason, String text) {}
    }

    /** Unlike a session, a subscriber does not know that a message is due, so only a heartbeat reveals a failed feed. */
    static final int MAX_HEARTBEAT_MILLIS = 1000;

    static final long UNSERVED_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final ClientContext context;
    private final String apiKey;
    private final int pairId;
    private final Listener listener;
    private final FailoverLink link;
    private final StreamOutcomesDecoder batch = new StreamOutcomesDecoder();
    private final boolean dropCopy;
    private long nextSequence;
    /** The timestampNanos of the outcome before nextSequence, or 0. A feed detects a reused sequence number by it. */
    private long previousTimestampNanos;

    private long requiredSequence;
    /** The time of the application's call, which may be long before the environment's thread runs {@link #start}. */
    private final long startNanos;

    /** A paused feed cannot tell how long a request has waited in its socket, so a request for "now" follows a heartbeat. */
    private boolean awaitingHeartbeat;

    /** Whether the current feed has responded to a heartbeat, and has not refused the subscription. An idle pair has no other evidence. */
    private boolean served;

    private @Nullable StreamEndProbe endProbe;
    private boolean failing;
    private long firstFailureNanos;
    private long lastFailureNanos;

    /**
     * @param feeds client addresses of the feeds that store the pair, tried in order and cyclically
     * @param apiKey a privileged key
     */
    public OutcomeSubscriber(
            ClientContext context,
            List<Address> feeds,
            String apiKey,
            int pairId,
            long firstSequence,
            Listener listener) {
        this(context, feeds, apiKey, pairId, firstSequence, false, listener);
    }

    /** A drop copy has only the outcomes of the read-only key's account, and can start at the stream's end with 0. */
    public OutcomeSubscriber(
            ClientContext context,
            List<Address> feeds,
            String apiKey,
            int pairId,
            long firstSequence,
            boolean dropCopy,
            Listener listener) {
        long minSequence = dropCopy ? 0 : 1;
        if (firstSequence < minSequence) {
            throw new IllegalArgumentException(
                    "firstSequence must be at least " + minSequence + ": firstSequence=" + firstSequence);
        }
        startNanos = context.environment.getMonotonicNanos();
        this.dropCopy = dropCopy;
        this.context = context;
        this.apiKey = apiKey;
        this.pairId = pairId;
        this.nextSequence = firstSequence;
        this.listener = listener;
        int heartbeatMillis = Math.min(context.settings.idleHeartbeatMillis(), MAX_HEARTBEAT_MILLIS);
        this.link = new FailoverLink(context, feeds, heartbeatMillis, new LinkEvents());
    }

    /** Identifies the history of firstSequence by the timestampNanos of the outcome before it. Call it before start. */
    public void setPreviousTimestampNanos(long timestampNanos) {
        previousTimestampNanos = timestampNanos;
    }

    /** Makes the subscriber call onServed and onComplete. Call it before start. */
    public void enableConfirmations() {
        endProbe = new StreamEndProbe(listener::onComplete);
    }

    public void start() {
        link.start();
    }

    public long getNextSequence() {
        return nextSequence;
    }

    /**
     * Declares that the stream reaches at least sequence. A feed that stalls before it is left after the progress
     * timeout; otherwise a stalled feed cannot be told from an idle pair.
     */
    public void requireSequence(long sequence) {
        requiredSequence = Math.max(requiredSequence, sequence);
    }

    /**
     * Stops or resumes reading from the current connection; a later connection starts unpaused. Outcomes that were
     * already read are still delivered. Timeouts do not run while reading is paused.
     */
    public void setReadPaused(boolean paused) {
        link.setReadPaused(paused);
    }

    /** Ends the subscription. The listener receives no further event. */
    public void close() {
        link.close();
    }

    private void sendDropCopyRequest() {
        long ageMillis = 1 + TimeUnit.NANOSECONDS.toMillis(context.environment.getMonotonicNanos() - startNanos);
        context.message
                .beginMessage(new SubscribeDropCopyEncoder())
                .pairId(pairId)
                .firstSequence(nextSequence)
                .ageMillis((int) Math.min(ageMillis, Integer.MAX_VALUE))
                .previousTimestampNanos(previousTimestampNanos);
        link.sendMessage();
    }

    private void deliverBatch() {
        int partitionId = batch.partitionId();
        long epoch = batch.epoch();
        StreamOutcomesDecoder.OutcomesDecoder outcomes = batch.outcomes();
        while (outcomes.hasNext() && !link.isClosed()) {
            OutcomeDecoder outcome = outcomes.next().outcome();
            if (batch.pairId() != pairId
                    || (dropCopy ? outcome.sequence() < nextSequence : outcome.sequence() != nextSequence)) {
                String description = "unexpected outcome: expectedPairId=" + pairId + ", pairId=" + batch.pairId()
                        + ", expectedSequence=" + nextSequence + ", sequence=" + outcome.sequence();
                served = false;
                listener.onProtocolViolation(description);
                link.failOver(description);
                return;
            }
            nextSequence = outcome.sequence() + 1;
            previousTimestampNanos = outcome.timestampNanos();
            link.recordProgress();
            failing = false;
            listener.onOutcome(pairId, partitionId, epoch, outcome);
        }
    }

    private final class LinkEvents implements FailoverLink.Owner {
        @Override
        public void onConnected() {
            context.message.beginMessage(new FeedLoginEncoder()).apiKey(apiKey);
            link.sendMessage();
            awaitingHeartbeat = false;
            if (endProbe != null) {
                endProbe.onConnected();
            }
            if (nextSequence == 0) {
                link.measureRoundTrip();
                awaitingHeartbeat = true;
                return;
            }
            if (dropCopy) {
                sendDropCopyRequest();
            } else {
                context.message
                        .beginMessage(new SubscribeOutcomesEncoder())
                        .pairId(pairId)
                        .firstSequence(nextSequence)
                        .previousTimestampNanos(previousTimestampNanos)
                        .reportsEnd((short) (endProbe == null ? 0 : 1));
                link.sendMessage();
            }
            if (endProbe != null) {
                link.measureRoundTrip();
            }
        }

        @Override
        public void onHeartbeatSent() {
            if (endProbe != null) {
                endProbe.onHeartbeatSent(context.environment.getMonotonicNanos());
            }
        }

        /** The feed subtracts ageMillis from its last heartbeat, so another one in flight would make the start late. */
        @Override
        public boolean allowsHeartbeat() {
            return !awaitingHeartbeat;
        }

        @Override
        public void onHeartbeat() {
            served = true;
            if (endProbe != null) {
                endProbe.onHeartbeatAnswered();
            }
            if (awaitingHeartbeat) {
                awaitingHeartbeat = false;
                sendDropCopyRequest();
            } else if (endProbe != null) {
                listener.onServed();
            }
        }

        @Override
        public void onFrame(int templateId, DirectBuffer buffer, int offset, int length) {
            if (templateId == StreamOutcomesDecoder.TEMPLATE_ID) {
                Messages.wrapMessage(batch, buffer, offset);
                deliverBatch();
            } else if (dropCopy && templateId == DropCopyPositionDecoder.TEMPLATE_ID) {
                DropCopyPositionDecoder position = Messages.wrapMessage(new DropCopyPositionDecoder(), buffer, offset);
                nextSequence = position.nextSequence();
                previousTimestampNanos = position.previousTimestampNanos();
                listener.onPosition(nextSequence - 1, previousTimestampNanos);
            } else if (endProbe != null && templateId == StreamEndDecoder.TEMPLATE_ID) {
                StreamEndDecoder end = Messages.wrapMessage(new StreamEndDecoder(), buffer, offset);
                endProbe.onStreamEnd(end.lastSequence(), TimeUnit.MILLISECONDS.toNanos(end.ageMillis()));
            }
            if (endProbe != null && !link.isClosed()) {
                endProbe.onDelivered(nextSequence - 1);
            }
        }

        @Override
        public void onDisconnectMessage(DisconnectReason reason, boolean retryable, String text) {
            served = false;
            if (retryable) {
                listener.onRefused(reason, text);
            } else {
                close();
                listener.onTerminated(reason, text);
            }
        }

        /** The link tries the feeds in turn. Failures that follow each other closely mean that none serves the pair. */
        @Override
        public void onConnectionLost(String cause) {
            listener.onConnectionLost(cause);
            long nowNanos = context.environment.getMonotonicNanos();
            if (!failing || (served && !isWaiting()) || nowNanos - lastFailureNanos > UNSERVED_TIMEOUT_NANOS) {
                firstFailureNanos = nowNanos;
            }
            served = false;
            failing = true;
            lastFailureNanos = nowNanos;
            if (nowNanos - firstFailureNanos > UNSERVED_TIMEOUT_NANOS && !link.isClosed()) {
                firstFailureNanos = nowNanos;
                listener.onUnserved(cause);
            }
        }

        @Override
        public boolean isWaiting() {
            return nextSequence <= requiredSequence;
        }
    }
}
