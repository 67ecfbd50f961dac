package io.beacon.feed;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.beacon.cluster.AccessLists;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.CheckKeyDecoder;
import io.beacon.protocol.codec.DisconnectEncoder;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.FeedLoginDecoder;
import io.beacon.protocol.codec.HeartbeatDecoder;
import io.beacon.protocol.codec.HeartbeatEncoder;
import io.beacon.protocol.codec.KeyStatusEncoder;
import io.beacon.protocol.codec.ListPairsDecoder;
import io.beacon.protocol.codec.MessageHeaderDecoder;
import io.beacon.protocol.codec.StreamEndEncoder;
import io.beacon.protocol.codec.StreamOutcomesEncoder;
import io.beacon.protocol.codec.SubscribeDropCopyDecoder;
import io.beacon.protocol.codec.SubscribeOutcomesDecoder;
import io.beacon.protocol.codec.WatchPositionDecoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Decodes the untrusted messages of one subscriber, authenticates it, and encodes what its subscriptions send. */
final class SubscriberConnection implements ConnectionHandler {
    static final int SEND_LIMIT_BYTES = 256 << 10;
    /** Only responses to requests can take the queue this far past SEND_LIMIT_BYTES. */
    private static final int MAX_QUEUED_BYTES = 1 << 20;

    private static final int MAX_SUBSCRIPTION_COUNT = Catalog.MAX_PAIR_COUNT;
    private static final int MAX_PENDING_LIST_COUNT = 100;
    private static final int MAX_PENDING_CHECK_COUNT = 10_000;
    private static final int MAX_API_KEY_LENGTH = 256;
    private static final int LOGIN_TIMEOUT_SECONDS = 5;
    private static final int SILENCE_TIMEOUT_SECONDS = 30;

    /** The longest delay of a drop copy's request that its start covers without ageMillis. */
    private static final long MAX_REQUEST_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

    final SubscriptionSet subscriptions;

    private final SubscriberServer server;
    private final MessageBuffer message;
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final StreamOutcomesEncoder outcomesEncoder = new StreamOutcomesEncoder();

    private @Nullable Connection openConnection;
    private ApiKeys.@Nullable Identity identity;

    private int pendingListCount;
    private int pendingCheckCount;

    /** One pair list may be queued in addition to MAX_QUEUED_BYTES, which it can almost fill. */
    private int pairListBytes;

    /** A client measures ageMillis after it has received this heartbeat, so no delay of its request makes the start late. */
    private OptionalLong lastHeartbeatNanos = OptionalLong.empty();

    /** The earliest time at which the connection can have reached the feed's machine. */
    private long openNanos;

    private boolean reportsEnds;
    private int ageSeconds;
    private int silentSeconds;

    SubscriberConnection(SubscriberServer server) {
        this.server = server;
        message = server.message;
        subscriptions = new SubscriptionSet(server, this);
    }

    @Override
    public void onOpen(Connection connection) {
        openConnection = connection;
        openNanos = server.stalls.getEarliestArrivalNanos();
        connection.limitSocketQueue();
        if (!server.tryAddConnection(this)) {
            disconnectAtLimit();
        }
    }

    @Override
    public void onClose(Connection connection) {
        server.removeConnection(this);
        subscriptions.removeAllSubscriptions();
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
            if (reportsEnds) {
                subscriptions.reportEnds();
            }
            message.beginMessage(new HeartbeatEncoder());
            connection.send(message.getBuffer(), message.getLength());
        } else if (header.templateId() == FeedLoginDecoder.TEMPLATE_ID && identity == null) {
            readKey(buffer, offset, length, this::authenticateKey);
        } else if (header.templateId() == SubscribeOutcomesDecoder.TEMPLATE_ID
                && header.blockLength() >= SubscribeOutcomesDecoder.previousTimestampNanosEncodingOffset()
                && identity != null
                && !isDropCopy()) {
            SubscribeOutcomesDecoder request = Messages.wrapMessage(new SubscribeOutcomesDecoder(), buffer, offset);
            long timestampNanos = header.blockLength() < SubscribeOutcomesDecoder.reportsEndEncodingOffset()
                    ? 0
                    : request.previousTimestampNanos();
            reportsEnds |= header.blockLength() > SubscribeOutcomesDecoder.reportsEndEncodingOffset()
                    && request.reportsEnd() == 1;
            addSubscription(request.pairId(), request.firstSequence(), 0, timestampNanos, false);
        } else if (header.templateId() == SubscribeDropCopyDecoder.TEMPLATE_ID
                && header.blockLength() >= SubscribeDropCopyDecoder.ageMillisEncodingOffset()
                && isDropCopy()) {
            SubscribeDropCopyDecoder request = Messages.wrapMessage(new SubscribeDropCopyDecoder(), buffer, offset);
            int ageMillis = header.blockLength() < SubscribeDropCopyDecoder.previousTimestampNanosEncodingOffset()
                    ? 0
                    : request.ageMillis();
            long timestampNanos =
                    header.blockLength() < SubscribeDropCopyDecoder.BLOCK_LENGTH ? 0 : request.previousTimestampNanos();
            addSubscription(request.pairId(), request.firstSequence(), ageMillis, timestampNanos, false);
        } else if (header.templateId() == ListPairsDecoder.TEMPLATE_ID && identity != null) {
            requestPairList();
        } else if (header.templateId() == CheckKeyDecoder.TEMPLATE_ID
                && header.blockLength() >= CheckKeyDecoder.BLOCK_LENGTH
                && identity != null
                && identity.privileged()) {
            long requestId =
                    Messages.wrapMessage(new CheckKeyDecoder(), buffer, offset).requestId();
            readKey(buffer, offset, length, apiKey -> checkKey(requestId, apiKey));
        } else if (header.templateId() == WatchPositionDecoder.TEMPLATE_ID
                && header.blockLength() >= WatchPositionDecoder.BLOCK_LENGTH
                && identity != null
                && identity.privileged()) {
            watchPosition(Messages.wrapMessage(new WatchPositionDecoder(), buffer, offset));
        } else {
            disconnect(
                    DisconnectReason.PROTOCOL_ERROR,
                    false,
                    "unexpected message: templateId=" + header.templateId() + ", blockLength=" + header.blockLength()
                            + ", loggedIn=" + (identity != null) + ", readOnlyKey=" + isDropCopy());
        }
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

        if (identity == null && ++ageSeconds > LOGIN_TIMEOUT_SECONDS) {
            disconnect(DisconnectReason.LOGIN_TIMEOUT, true, "no login within timeoutSeconds=" + LOGIN_TIMEOUT_SECONDS);
        } else if (++silentSeconds > SILENCE_TIMEOUT_SECONDS) {
            disconnect(
                    DisconnectReason.SLOW_CONSUMER,
                    true,
                    "neither read nor sent a message within timeoutSeconds=" + SILENCE_TIMEOUT_SECONDS);
        }
    }

    /** The pair will reuse sequence numbers, so a subscriber must not continue from its position. */
    void disconnectAfterLoss(int pairId) {
        if (subscriptions.containsPair(pairId)) {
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
        AccessLists lists = server.streams.getLinks().getAccessLists();
        if (identity != null && lists.isRevoked(identity.sessionId())) {
            disconnect(DisconnectReason.KEY_REVOKED, false, "the key is revoked: sessionId=" + identity.sessionId());
        } else if (identity != null && lists.loginsSuspended()) {
            disconnect(DisconnectReason.UNAVAILABLE, true, AccessLists.SUSPENSION_REASON);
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

    /** The registry's owner sends its revoked keys before its confirmation, so the response reflects every earlier revocation. */
    private void checkKey(long requestId, String apiKey) {
        if (++pendingCheckCount > MAX_PENDING_CHECK_COUNT) {
            disconnect(
                    DisconnectReason.SLOW_CONSUMER,
                    true,
                    "unanswered CheckKey requests exceed maxCount=" + MAX_PENDING_CHECK_COUNT);
            return;
        }
        server.streams.getLinks().confirmPairs(server.streams.getCatalog(), confirmed -> {
            pendingCheckCount--;
            AccessLists lists = server.streams.getLinks().getAccessLists();
            ApiKeys.Identity checked = server.apiKeys.authenticateKey(apiKey);
            Catalog catalog = server.streams.getCatalog();
            // Every check of a client shares this connection, so a key alone must not close it.
            boolean mayLackRestore =
                    catalog.version() < lists.catalogVersion() && server.apiKeys.followsUnknownRestore(apiKey);
            if (!confirmed
                    || lists.loginsSuspended()
                    || (checked == null && (mayLackRestore || !server.apiKeys.matchesSecret(catalog.keys())))) {
                disconnect(DisconnectReason.UNAVAILABLE, true, "the feed cannot confirm which keys are valid");
                return;
            }
            message.beginMessage(new KeyStatusEncoder())
                    .requestId(requestId)
                    .accountId(checked == null || lists.isRevoked(checked.sessionId()) ? 0 : checked.accountId());
            getConnection().send(message.getBuffer(), message.getLength());
        });
    }

    private void readKey(DirectBuffer buffer, int offset, int length, Consumer<String> keyHandler) {
        int fieldOffset = Messages.getPayloadOffset(buffer, offset);
        int endOffset = offset + length;
        int keyOffset = fieldOffset + Integer.BYTES;
        int keyLength = keyOffset <= endOffset ? buffer.getInt(fieldOffset, LITTLE_ENDIAN) : -1;
        if (keyLength < 0 || keyLength > Math.min(endOffset - keyOffset, MAX_API_KEY_LENGTH)) {
            disconnect(DisconnectReason.PROTOCOL_ERROR, false, "invalid key field: apiKeyLength=" + keyLength);
            return;
        }
        keyHandler.accept(buffer.getStringWithoutLengthUtf8(keyOffset, keyLength));
    }

    private void authenticateKey(String apiKey) {
        ApiKeys.Identity claimed = server.apiKeys.authenticateKey(apiKey);
        String retryReason = claimed == null ? server.apiKeys.findRetryReason(apiKey) : null;
        if (retryReason != null) {
            disconnect(DisconnectReason.UNAVAILABLE, true, retryReason);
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

    private void watchPosition(WatchPositionDecoder request) {
        if (request.sequence() < 1 || request.timestampNanos() == 0) {
            disconnect(
                    DisconnectReason.PROTOCOL_ERROR,
                    false,
                    "WatchPosition needs the sequence and timestampNanos of an outcome");
        } else {
            addSubscription(request.pairId(), request.sequence() + 1, 0, request.timestampNanos(), true);
        }
    }

    /** A second subscription to a pair replaces the first. */
    private void addSubscription(
            int pairId, long firstSequence, int ageMillis, long previousTimestampNanos, boolean watchOnly) {
        subscriptions.removeSubscription(pairId);
        if (firstSequence < (isDropCopy() ? 0 : 1) || subscriptions.getSubscriptionCount() >= MAX_SUBSCRIPTION_COUNT) {
            disconnect(
                    DisconnectReason.PROTOCOL_ERROR,
                    false,
                    "a subscription needs firstSequence >= 1 and subscriptionCount < " + MAX_SUBSCRIPTION_COUNT
                            + ": firstSequence=" + firstSequence + ", subscriptionCount="
                            + subscriptions.getSubscriptionCount());
            return;
        }
        if (server.subscriptionCount == SubscriberServer.MAX_TOTAL_SUBSCRIPTION_COUNT) {
            disconnect(
                    DisconnectReason.UNAVAILABLE,
                    true,
                    "the feed has its maximum of subscriptionCount=" + server.subscriptionCount);
            return;
        }
        DropCopyStart start = firstSequence > 0
                ? null
                : new DropCopyStart(server.environment, server.streams.getLinks(), computeRequestNanos(ageMillis));
        subscriptions.addSubscription(
                new OutcomeSubscription(server, this, pairId, firstSequence, previousTimestampNanos, start, watchOnly));
    }

    /** Returns the monotonic time from which a drop copy from sequence 0 starts. A request without an age can be as old as its connection. */
    private long computeRequestNanos(int ageMillis) {
        long arrivalNanos = server.stalls.getEarliestArrivalNanos();
        return ageMillis <= 0
                ? Math.max(openNanos, arrivalNanos - MAX_REQUEST_DELAY_NANOS)
                : lastHeartbeatNanos.orElse(arrivalNanos) - TimeUnit.MILLISECONDS.toNanos(ageMillis);
    }

    /** Sends outcomeCount outcomes of block, or those among them that belong to a drop copy. Returns the length of all in bytes. */
    int sendOutcomes(Block block, long firstSequence, int outcomeCount) {
        int length = outcomeCount * OUTCOME_LENGTH;
        if (identity != null && identity.readOnly()) {
            server.dropCopy.sendOutcomes(
                    getConnection(), identity.accountId(), block, firstSequence, firstSequence + outcomeCount);
        } else {
            // The elements of the group are the outcome records themselves, so they follow as the payload.
            message.beginMessage(outcomesEncoder)
                    .pairId(block.pairId)
                    .partitionId(block.partitionId)
                    .epoch(block.epoch)
                    .outcomesCount(outcomeCount);
            getConnection()
                    .send(
                            message.getBuffer(),
                            message.getLength(),
                            block.outcomes,
                            block.getOffset(firstSequence),
                            length);
        }
        silentSeconds = 0;
        return length;
    }

    void sendStreamEnd(int pairId, long lastSequence, long ageNanos) {
        message.beginMessage(new StreamEndEncoder())
                .pairId(pairId)
                .lastSequence(lastSequence)
                .ageMillis((int) TimeUnit.NANOSECONDS.toMillis(ageNanos) + 1);
        getConnection().send(message.getBuffer(), message.getLength());
    }

    void disconnect(DisconnectReason reason, boolean retryable, String text) {
        subscriptions.removeAllSubscriptions();
        message.beginMessage(new DisconnectEncoder())
                .reason(reason)
                .retryable(retryable ? BooleanType.TRUE : BooleanType.FALSE)
                .text(text);
        getConnection().send(message.getBuffer(), message.getLength());
        getConnection().close();
    }

    long pollSendableBytes() {
        return getConnection().pollSendableBytes(SEND_LIMIT_BYTES);
    }

    private boolean isOutputAboveLimit() {
        return getConnection().getQueuedBytes() > MAX_QUEUED_BYTES + pairListBytes;
    }

    private void disconnectSlowConsumer() {
        disconnect(DisconnectReason.SLOW_CONSUMER, true, "unread output exceeds maxBytes=" + MAX_QUEUED_BYTES);
    }

    Connection getConnection() {
        return Objects.requireNonNull(openConnection);
    }
}
