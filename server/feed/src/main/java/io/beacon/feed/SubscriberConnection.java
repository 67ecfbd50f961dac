package io.beacon.feed;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.DisconnectEncoder;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.FeedLoginDecoder;
import io.beacon.protocol.codec.HeartbeatDecoder;
import io.beacon.protocol.codec.HeartbeatEncoder;
import io.beacon.protocol.codec.ListPairsDecoder;
import io.beacon.protocol.codec.MessageHeaderDecoder;
import io.beacon.protocol.codec.StreamOutcomesEncoder;
import io.beacon.protocol.codec.SubscribeDropCopyDecoder;
import io.beacon.protocol.codec.SubscribeOutcomesDecoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One subscriber, whose input is untrusted. It holds only a position per pair, and sends while the connection accepts
 * data, so a slow subscriber falls behind in the store and costs no memory.
 */
final class SubscriberConnection implements ConnectionHandler {
    static final long WAIT_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final int SEND_LIMIT_BYTES = 256 << 10;
    /** Only responses to requests can take the queue this far past SEND_LIMIT_BYTES. */
    private static final int MAX_QUEUED_BYTES = 1 << 20;

    private static final int MAX_SUBSCRIPTION_COUNT = Catalog.MAX_PAIR_COUNT;
    private static final int MAX_PENDING_LIST_COUNT = 100;
    private static final int MAX_API_KEY_LENGTH = 256;
    private static final int LOGIN_TIMEOUT_SECONDS = 5;
    private static final int SILENCE_TIMEOUT_SECONDS = 30;

    /** A pair that this feed does not know may be in a catalog that has not arrived yet. */
    private static final int UNKNOWN_PAIR_TIMEOUT_SECONDS = 2;

    static final class Subscription {
        private final int pairId;
        private long nextSequence;
        private @Nullable PairStream stream;
        private int unknownSeconds;
        private boolean absenceConfirmed;

        private final PreviousOutcome previous;

        /** The last position that a drop copy was sent. */
        private long reportedSequence;

        private long reportedTimestampNanos;

        /** For how long the subscriber may have lacked an outcome through no fault of its own. */
        private long waitNanos;

        /** Set until a drop copy from sequence 0 has its start. */
        private @Nullable DropCopyStart start;

        /** Whether the last attempt to send found the next outcome missing from memory. */
        private boolean awaitingBlock;

        private Subscription(int pairId, long previousTimestampNanos) {
            this.pairId = pairId;
            previous = new PreviousOutcome(previousTimestampNanos);
        }

        private long getReadSequence() {
            return previous.needsComparison() ? nextSequence - 1 : nextSequence;
        }
    }

    private final SubscriberServer server;
    private final MessageBuffer message;
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final StreamOutcomesEncoder outcomesEncoder = new StreamOutcomesEncoder();
    private final List<Subscription> subscriptions = new ArrayList<>();
    private @Nullable Connection openConnection;
    private ApiKeys.@Nullable Identity identity;
    private int nextSubscriptionIndex;
    private int pendingListCount;

    /** One pair list may be queued in addition to MAX_QUEUED_BYTES, which it can almost fill. */
    private int pairListBytes;

    /** A client measures ageMillis after it has received this heartbeat, so no delay of its request makes the start late. */
    private OptionalLong lastHeartbeatNanos = OptionalLong.empty();

    private int ageSeconds;
    private int silentSeconds;
    private boolean hasMoreOutcomes;

    SubscriberConnection(SubscriberServer server) {
        this.server = server;
        message = server.message;
    }

    @Override
    public void onOpen(Connection connection) {
        openConnection = connection;
        connection.limitSocketQueue();
        if (!server.tryAddConnection(this)) {
            disconnectAtLimit();
        }
    }

    @Override
    public void onClose(Connection connection) {
        server.removeConnection(this);
        removeSubscriptions();
    }

    @Override
    public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
        silentSeconds = 0;
        if (length < Messages.HEADER_LENGTH
                || header.wrap(buffer, offset).schemaId() != HeartbeatDecoder.SCHEMA_ID
                || header.blockLength() > length - Messages.HEADER_LENGTH) {
            disconnect(DisconnectReason.PROTOCOL_ERROR, false, "invalid message header: frameLength=" + length);
        } else if (isOutputAboveLimit()) {
            disconnectSlowConsumer();
        } else if (header.templateId() == HeartbeatDecoder.TEMPLATE_ID) {
            lastHeartbeatNanos = OptionalLong.of(server.environment.getMonotonicNanos());
            message.beginMessage(new HeartbeatEncoder());
            connection.send(message.getBuffer(), message.getLength());
        } else if (header.templateId() == FeedLoginDecoder.TEMPLATE_ID && identity == null) {
            authenticateKey(buffer, Messages.getPayloadOffset(buffer, offset), offset + length);
        } else if (header.templateId() == SubscribeOutcomesDecoder.TEMPLATE_ID
                && header.blockLength() >= SubscribeOutcomesDecoder.previousTimestampNanosEncodingOffset()
                && identity != null
                && !isDropCopy()) {
            SubscribeOutcomesDecoder request = Messages.wrapMessage(new SubscribeOutcomesDecoder(), buffer, offset);
            long timestampNanos =
                    header.blockLength() < SubscribeOutcomesDecoder.BLOCK_LENGTH ? 0 : request.previousTimestampNanos();
            addSubscription(request.pairId(), request.firstSequence(), 0, timestampNanos);
        } else if (header.templateId() == SubscribeDropCopyDecoder.TEMPLATE_ID
                && header.blockLength() >= SubscribeDropCopyDecoder.ageMillisEncodingOffset()
                && isDropCopy()) {
            SubscribeDropCopyDecoder request = Messages.wrapMessage(new SubscribeDropCopyDecoder(), buffer, offset);
            int ageMillis = header.blockLength() < SubscribeDropCopyDecoder.previousTimestampNanosEncodingOffset()
                    ? 0
                    : request.ageMillis();
            long timestampNanos =
                    header.blockLength() < SubscribeDropCopyDecoder.BLOCK_LENGTH ? 0 : request.previousTimestampNanos();
            addSubscription(request.pairId(), request.firstSequence(), ageMillis, timestampNanos);
        } else if (header.templateId() == ListPairsDecoder.TEMPLATE_ID && identity != null) {
            requestPairList();
        } else {
            disconnect(
                    DisconnectReason.PROTOCOL_ERROR,
                    false,
                    "unexpected message: templateId=" + header.templateId() + ", blockLength=" + header.blockLength()
                            + ", loggedIn=" + (identity != null) + ", readOnlyKey=" + isDropCopy());
        }
    }

    /** Sends at most one block per subscription, and returns the number of bytes. */
    int sendOutcomes() {
        hasMoreOutcomes = false;
        int sentBytes = 0;
        for (int i = 0; i < subscriptions.size(); i++) {
            Subscription subscription = subscriptions.get(nextSubscriptionIndex);
            PairStream stream = subscription.stream;
            if (stream != null && canReadOutcome(subscription, stream)) {
                if (pollSendableBytes() <= 0 || sentBytes >= SEND_LIMIT_BYTES) {
                    // The next poll starts with this subscription, so that a busy pair cannot starve it.
                    hasMoreOutcomes = sentBytes > 0;
                    break;
                }
                sentBytes += sendBlock(subscription, stream);
                if (subscriptions.isEmpty()) {
                    break; // The subscriber was disconnected.
                }
            }
            nextSubscriptionIndex = (nextSubscriptionIndex + 1) % subscriptions.size();
        }
        return sentBytes;
    }

    /** Continues a subscription of the server's read queue without read-ahead, and returns the number of sent bytes. */
    int continueRead(Subscription subscription) {
        PairStream stream = Objects.requireNonNull(subscription.stream);
        boolean readable = canReadOutcome(subscription, stream)
                && !stream.isMissing(subscription.getReadSequence())
                && pollSendableBytes() > 0;
        if (readable && stream.requestChainBlock(subscription.getReadSequence()) == null) {
            return 0;
        }
        server.readQueue.remove(subscription);
        return readable ? sendBlock(subscription, stream) : 0;
    }

    /** Returns whether the last sendOutcomes made progress and left outcomes unsent. */
    boolean hasMoreOutcomes() {
        return hasMoreOutcomes;
    }

    boolean isAnonymous() {
        return identity == null;
    }

    void disconnectAtLimit() {
        disconnect(DisconnectReason.UNAVAILABLE, true, "the feed has maxSubscriberCount connections");
    }

    boolean isDropCopy() {
        return identity != null && identity.readOnly();
    }

    void onSecond() {
        subscriptions.forEach(this::reportPosition);
        if (identity == null && ++ageSeconds > LOGIN_TIMEOUT_SECONDS) {
            disconnect(DisconnectReason.LOGIN_TIMEOUT, true, "no login within timeoutSeconds=" + LOGIN_TIMEOUT_SECONDS);
        } else if (++silentSeconds > SILENCE_TIMEOUT_SECONDS) {
            disconnect(
                    DisconnectReason.SLOW_CONSUMER,
                    true,
                    "neither read nor sent a message within timeoutSeconds=" + SILENCE_TIMEOUT_SECONDS);
        }
        for (int i = 0; i < subscriptions.size(); i++) {
            if (subscriptions.get(i).stream == null) {
                resolveStream(subscriptions.get(i));
            }
        }
    }

    /** Silence means an idle pair, and another feed may have the outcomes. A regeneration continues without its reader. */
    void checkWaits() {
        for (int i = 0; i < subscriptions.size(); i++) {
            Subscription subscription = subscriptions.get(i);
            PairStream stream = subscription.stream;
            if (stream == null) {
                continue;
            }
            String cause = findWaitCause(subscription, stream);
            if (cause != null) {
                subscription.waitNanos += WAIT_CHECK_NANOS;
            } else {
                subscription.waitNanos = canReadOutcome(subscription, stream) ? 0 : stream.getStalenessNanos();
            }
            boolean timedOut = subscription.waitNanos > LiveSource.MAX_STALENESS_NANOS;
            if (subscription.previous.pollAbsence(stream, server.streams.getLinks(), subscription.nextSequence - 1)
                    && timedOut) {
                disconnectAfterLoss(subscription.pairId);
            } else if (timedOut) {
                disconnect(
                        DisconnectReason.UNAVAILABLE,
                        true,
                        "the feed " + Objects.requireNonNullElse(cause, "hears no owner, so its stream may be stale")
                                + ": pairId=" + subscription.pairId + ", sequence=" + subscription.nextSequence);
            }
        }
    }

    /** Returns null if the subscription waits only for its own connection, or for the pair's next outcome. */
    private @Nullable String findWaitCause(Subscription subscription, PairStream stream) {
        if (!stream.isVerified()) {
            return "is comparing its stream with the journal";
        }
        if (server.streams.getLinks().findConfirmedAccessLists() == null) {
            return "has not reached a partition yet";
        }
        if (subscription.nextSequence == 0) {
            return "has not found the start of the drop copy yet";
        }
        if (subscription.nextSequence > stream.getLastSequence() + 1) {
            return "has no outcome after lastSequence=" + stream.getLastSequence();
        }
        return subscription.awaitingBlock && pollSendableBytes() > 0 ? "is reading or regenerating outcomes" : null;
    }

    /** The pair will reuse sequence numbers, so a subscriber must not continue from its position. */
    void disconnectAfterLoss(int pairId) {
        if (subscriptions.stream().anyMatch(subscription -> subscription.pairId == pairId)) {
            disconnect(
                    DisconnectReason.UNAVAILABLE,
                    false,
                    "the journal has lost entries whose outcomes were published: pairId=" + pairId);
        }
    }

    void disconnectAfterCatalogChange() {
        disconnect(DisconnectReason.UNAVAILABLE, true, "a restore or an upgrade has changed the catalog");
    }

    void disconnectIfRevoked() {
        if (identity != null && server.streams.getLinks().getAccessLists().isRevoked(identity.sessionId())) {
            disconnect(DisconnectReason.KEY_REVOKED, false, "the key is revoked: sessionId=" + identity.sessionId());
        }
    }

    /** A feed that has just started may have missed the revocation of this key. */
    private boolean canReadOutcome(Subscription subscription, PairStream stream) {
        return stream.isVerified()
                && subscription.getReadSequence() <= stream.getLastSequence()
                && server.streams.getLinks().findConfirmedAccessLists() != null;
    }

    private void reportPosition(Subscription subscription) {
        if (!isDropCopy()) {
            return;
        }
        if (subscription.stream != null) {
            subscription.previous.loadIfUnknown(subscription.stream, subscription.nextSequence - 1);
        }
        long timestampNanos = subscription.previous.getTimestampNanos();
        if (subscription.nextSequence > subscription.reportedSequence
                || timestampNanos != subscription.reportedTimestampNanos) {
            subscription.reportedSequence = subscription.nextSequence;
            subscription.reportedTimestampNanos = timestampNanos;
            server.dropCopy.sendPosition(
                    getConnection(), subscription.pairId, subscription.nextSequence, timestampNanos);
        }
    }

    private void requestPairList() {
        if (++pendingListCount > MAX_PENDING_LIST_COUNT) {
            disconnect(
                    DisconnectReason.SLOW_CONSUMER,
                    true,
                    "unanswered ListPairs exceed maxCount=" + MAX_PENDING_LIST_COUNT);
            return;
        }
        server.streams.getLinks().confirmPairs(server.streams.getCatalog(), confirmed -> {
            pendingListCount--;
            if (!confirmed) {
                disconnect(DisconnectReason.UNAVAILABLE, true, "the feed's list of pairs may be old");
            } else if (isOutputAboveLimit()) {
                disconnectSlowConsumer();
            } else {
                server.pairList.sendPairList(getConnection(), server.streams.getCatalog());
                pairListBytes = server.pairList.getLength();
            }
        });
    }

    private void authenticateKey(DirectBuffer buffer, int fieldOffset, int endOffset) {
        int keyOffset = fieldOffset + Integer.BYTES;
        int keyLength = keyOffset <= endOffset ? buffer.getInt(fieldOffset, LITTLE_ENDIAN) : -1;
        if (keyLength < 0 || keyLength > Math.min(endOffset - keyOffset, MAX_API_KEY_LENGTH)) {
            disconnect(DisconnectReason.PROTOCOL_ERROR, false, "invalid FeedLogin: apiKeyLength=" + keyLength);
            return;
        }
        ApiKeys.Identity claimed =
                server.apiKeys.authenticateKey(buffer.getStringWithoutLengthUtf8(keyOffset, keyLength));
        if (claimed == null && server.apiKeys.lacksSigningSecret()) {
            disconnect(DisconnectReason.UNAVAILABLE, true, "the feed lacks the staged secret");
            return;
        }
        if (claimed == null || !(claimed.privileged() || claimed.readOnly())) {
            disconnect(
                    DisconnectReason.AUTHENTICATION_FAILED,
                    false,
                    "apiKey is not a privileged or read-only key of this cluster");
            return;
        }
        if ((claimed.readOnly() && !server.hasDropCopyCapacity())
                || !getConnection().tryAdmit(FeedResources.computeOutputBudgetBytes(server.environment))) {
            disconnect(DisconnectReason.UNAVAILABLE, true, "the feed has its maximum number of connections");
            return;
        }
        identity = claimed;
        disconnectIfRevoked();
    }

    /** A second subscription to a pair replaces the first. */
    private void addSubscription(int pairId, long firstSequence, int ageMillis, long previousTimestampNanos) {
        for (int index = 0; index < subscriptions.size(); index++) {
            if (subscriptions.get(index).pairId == pairId) {
                releaseSubscription(subscriptions.remove(index));
                break;
            }
        }
        if (firstSequence < (isDropCopy() ? 0 : 1) || subscriptions.size() >= MAX_SUBSCRIPTION_COUNT) {
            disconnect(
                    DisconnectReason.PROTOCOL_ERROR,
                    false,
                    "a subscription needs firstSequence >= 1 and subscriptionCount < " + MAX_SUBSCRIPTION_COUNT
                            + ": firstSequence=" + firstSequence + ", subscriptionCount="
                            + subscriptions.size());
            return;
        }
        Subscription subscription = new Subscription(pairId, firstSequence > 1 ? previousTimestampNanos : 0);
        subscription.nextSequence = firstSequence;
        if (firstSequence == 0) {
            long nowNanos = server.environment.getMonotonicNanos();
            long requestNanos = ageMillis <= 0
                    ? nowNanos
                    : lastHeartbeatNanos.orElse(nowNanos) - TimeUnit.MILLISECONDS.toNanos(ageMillis);
            subscription.start = new DropCopyStart(server.environment, server.streams.getLinks(), requestNanos);
        }
        if (server.subscriptionCount == SubscriberServer.MAX_TOTAL_SUBSCRIPTION_COUNT) {
            disconnect(
                    DisconnectReason.UNAVAILABLE,
                    true,
                    "the feed has its maximum of subscriptionCount=" + server.subscriptionCount);
            return;
        }
        server.subscriptionCount++;
        subscriptions.add(subscription);
        resolveStream(subscription);
    }

    private void resolveStream(Subscription subscription) {
        int pairId = subscription.pairId;
        subscription.stream = server.streams.findStream(pairId);
        if (subscription.stream != null) {
            if (subscription.start != null) {
                subscription.start.beginSearch(subscription.stream);
            }
            return;
        }
        if (server.streams.getCatalog().findPair(pairId) != null) {
            disconnect(DisconnectReason.UNKNOWN_PAIR, true, "another feed stores pairId=" + pairId);
        } else if (++subscription.unknownSeconds > UNKNOWN_PAIR_TIMEOUT_SECONDS) {
            boolean mayExist = pairId > 0 && !subscription.absenceConfirmed;
            disconnect(
                    DisconnectReason.UNKNOWN_PAIR,
                    mayExist,
                    (mayExist ? "the feed's catalog may be old, and" : "the cluster") + " has no pairId=" + pairId);
        } else {
            server.streams
                    .getLinks()
                    .confirmPairs(server.streams.getCatalog(), confirmed -> subscription.absenceConfirmed = confirmed);
        }
    }

    private int sendBlock(Subscription subscription, PairStream stream) {
        if (subscription.start != null) {
            subscription.nextSequence = subscription.start.continueSearch(stream);
            hasMoreOutcomes |= subscription.start.hasWork() || subscription.nextSequence > 0;
            if (subscription.nextSequence > 0) {
                subscription.start = null;
                reportPosition(subscription);
            }
            return 0;
        }
        Block block = stream.requestBlock(subscription.getReadSequence(), ReadPattern.SUBSCRIPTION);
        subscription.awaitingBlock = block == null;
        if (block == null) {
            if (!stream.isMissing(subscription.getReadSequence())) {
                server.readQueue.putIfAbsent(subscription, this);
            }
            return 0;
        }
        server.readQueue.remove(subscription);
        subscription.waitNanos = 0;
        if (subscription.previous.needsComparison()) {
            compareHistory(subscription, block);
            return 0;
        }
        int sentBytes = 0;
        do {
            sentBytes += sendBlockPart(subscription, block);
        } while (subscription.nextSequence < block.getEndSequence() && pollSendableBytes() > 0);
        hasMoreOutcomes |= subscription.nextSequence <= stream.getLastSequence();
        return sentBytes;
    }

    private int sendBlockPart(Subscription subscription, Block block) {
        int outcomeCount = (int)
                Math.min(block.getEndSequence() - subscription.nextSequence, pollSendableBytes() / OUTCOME_LENGTH + 1);
        long endSequence = subscription.nextSequence + outcomeCount;
        int length = outcomeCount * OUTCOME_LENGTH;
        if (identity != null && identity.readOnly()) {
            server.dropCopy.sendOutcomes(
                    getConnection(), identity.accountId(), block, subscription.nextSequence, endSequence);
        } else {
            // The elements of the group are the outcome records themselves, so they follow as the payload.
            message.beginMessage(outcomesEncoder)
                    .pairId(block.pairId)
                    .partitionId(block.partitionId)
                    .epoch(block.epoch)
                    .outcomesCount(outcomeCount);
            int offset = block.getOffset(subscription.nextSequence);
            getConnection().send(message.getBuffer(), message.getLength(), block.outcomes, offset, length);
        }
        silentSeconds = 0;
        subscription.nextSequence = endSequence;
        subscription.previous.recordOutcome(block, endSequence - 1);
        return length;
    }

    private void compareHistory(Subscription subscription, Block block) {
        if (subscription.previous.tryMatchOutcome(block, subscription.getReadSequence())) {
            hasMoreOutcomes = true;
        } else {
            disconnectAfterLoss(subscription.pairId);
        }
    }

    private void disconnect(DisconnectReason reason, boolean retryable, String text) {
        removeSubscriptions();
        message.beginMessage(new DisconnectEncoder())
                .reason(reason)
                .retryable(retryable ? BooleanType.TRUE : BooleanType.FALSE)
                .text(text);
        getConnection().send(message.getBuffer(), message.getLength());
        getConnection().close();
    }

    private long pollSendableBytes() {
        return getConnection().pollSendableBytes(SEND_LIMIT_BYTES);
    }

    private boolean isOutputAboveLimit() {
        return getConnection().getQueuedBytes() > MAX_QUEUED_BYTES + pairListBytes;
    }

    private void disconnectSlowConsumer() {
        disconnect(DisconnectReason.SLOW_CONSUMER, true, "unread output exceeds maxBytes=" + MAX_QUEUED_BYTES);
    }

    private void releaseSubscription(Subscription subscription) {
        server.subscriptionCount--;
        server.readQueue.remove(subscription);
    }

    private void removeSubscriptions() {
        subscriptions.forEach(this::releaseSubscription);
        subscriptions.clear();
        nextSubscriptionIndex = 0;
    }

    private Connection getConnection() {
        return Objects.requireNonNull(openConnection);
    }
}
