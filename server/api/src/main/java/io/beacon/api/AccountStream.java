package io.beacon.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.beacon.api.StreamServices.Position;
import io.beacon.client.OutcomeSubscriber;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.DecimalPair;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.runtime.Address;
import io.beacon.websocketprotocol.ErrorCode;
import io.beacon.websocketprotocol.Field;
import io.beacon.websocketprotocol.JsonInput;
import io.beacon.websocketprotocol.JsonOutput;
import io.beacon.websocketprotocol.Labels;
import io.beacon.websocketprotocol.MessageException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.websocket.api.Callback;
import org.eclipse.jetty.websocket.api.Session;
import org.jspecify.annotations.Nullable;

/**
 * One WebSocket with the reports of an account. It reads a drop copy of each pair that the account has used, with the client's own key, so
 * the feeds enforce its access. Jetty needs the class to be public.
 */
public final class AccountStream implements Session.Listener {
    private record Login(int accountId, List<Position> positions) {}

    private static final long LOGIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long REFRESH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int MAX_QUEUED_BYTES = 256 << 10;

    private final StreamServices services;
    private final Map<Integer, OutcomeSubscriber> subscribersByPairId = new HashMap<>();
    private final Set<Address> usedFeeds = new HashSet<>();

    /** The pairs whose drop copy no feed has accepted yet. */
    private final Set<PairListener> unservedPairs = new HashSet<>();

    /** login_accepted and the later messages, until a feed has accepted the drop copy of each pair. Null from then on. */
    private @Nullable List<byte[]> heldMessages = new ArrayList<>();

    private boolean pairsListed;
    private @Nullable Session session;
    private @Nullable String apiKey;
    private long queuedBytes;
    private boolean paused;
    private boolean sinkCurrent = true;
    private boolean closed;

    AccountStream(StreamServices services) {
        this.services = services;
    }

    @Override
    public void onWebSocketOpen(Session opened) {
        services.environment.execute(() -> {
            session = opened;
            services.environment.schedule(LOGIN_TIMEOUT_NANOS, () -> {
                if (apiKey == null) {
                    disconnect(new ApiException(503, "login_timeout", "no login within 10 seconds"));
                }
            });
            opened.demand();
        });
    }

    /** The next message is read only after this one, which bounds the environment's queue. */
    @Override
    public void onWebSocketText(String text) {
        services.environment.execute(() -> {
            try {
                handleMessage(text.getBytes(UTF_8));
            } catch (MessageException e) {
                disconnect(new ApiException(400, Labels.formatLabel(e.code), e.getDescription()));
            }
            Objects.requireNonNull(session).demand();
        });
    }

    @Override
    public void onWebSocketClose(int statusCode, String reason, Callback callback) {
        services.environment.execute(this::closeSubscribers);
        callback.succeed();
    }

    @Override
    public void onWebSocketError(Throwable cause) {
        services.environment.execute(this::closeSubscribers);
    }

    private void handleMessage(byte[] bytes) throws MessageException {
        JsonInput input = services.input;
        input.parseMessage(bytes, 0, bytes.length);
        if (input.getString(Field.TYPE).equals("heartbeat")) {
            return;
        }
        if (apiKey != null || !input.getString(Field.TYPE).equals("login")) {
            throw MessageException.createForField(
                    ErrorCode.PROTOCOL_ERROR, Field.TYPE, "must be login, once, or heartbeat");
        }
        input.requireOnlyFields(EnumSet.of(Field.TYPE, Field.API_KEY, Field.CURSORS, Field.CURSOR_TIMESTAMPS));
        String key = input.getString(Field.API_KEY);
        boolean resumes = input.hasField(Field.CURSORS);
        Map<String, Long> cursors = Map.copyOf(input.getCursors());
        Map<String, Long> timestamps = Map.copyOf(input.getCursorTimestamps());
        if (cursors.entrySet().stream()
                .anyMatch(cursor -> cursor.getValue() > 0 && timestamps.getOrDefault(cursor.getKey(), 0L) == 0)) {
            throw MessageException.createForField(
                    ErrorCode.INVALID_FIELD, Field.CURSOR_TIMESTAMPS, "must have the timestamp of each cursor above 0");
        }
        apiKey = key;
        services.runBlocking(
                () -> {
                    int accountId = services.access.authenticateKey(key);
                    if (!ApiKeys.isReadOnly(key)) {
                        throw new ApiException(401, "authentication_failed", "api_key must be a read-only key");
                    }
                    CompletableFuture<List<Position>> positions = resumes
                            ? CompletableFuture.completedFuture(cursors.entrySet().stream()
                                    .map(cursor -> services.createPosition(
                                            cursor.getKey(),
                                            cursor.getValue(),
                                            timestamps.getOrDefault(cursor.getKey(), 0L)))
                                    .toList())
                            : services.listPositions(accountId, new int[0], false);
                    return positions.thenApply(listed -> new Login(accountId, listed));
                },
                this::acceptLogin,
                this::disconnect);
    }

    private void acceptLogin(Login login) {
        JsonOutput output = services.output
                .beginMessage("login_accepted")
                .writeInteger(Field.ACCOUNT_ID, login.accountId)
                .beginObject(Field.CURSORS);
        login.positions.forEach(position -> output.writeCursor(position.pair().getSymbol(), position.sequence()));
        output.endObject().beginObject(Field.CURSOR_TIMESTAMPS);
        login.positions.forEach(
                position -> output.writeCursorTimestamp(position.pair().getSymbol(), position.timestampNanos()));
        sendMessage(output.endObject());
        login.positions.forEach(this::subscribeToPair);
        refreshPairs();
        services.environment.schedule(LOGIN_TIMEOUT_NANOS, () -> {
            if (heldMessages != null) {
                unservedPairs.stream().findAny().ifPresent(PairListener::disconnectUnserved);
            }
        });
    }

    private void releaseMessagesIfServed() {
        List<byte[]> messages = heldMessages;
        if (messages != null && pairsListed && unservedPairs.isEmpty() && !closed) {
            heldMessages = null;
            messages.forEach(this::sendText);
        }
    }

    /** A pair without a cursor was first used after the first login, so all of its reports are due. */
    private void refreshPairs() {
        if (closed) {
            return;
        }
        if (!services.prepareFeedAddresses().containsAll(usedFeeds)) {
            disconnect(ApiException.createUnavailable("a feed has been removed from the cluster"));
            return;
        }
        String key = Objects.requireNonNull(apiKey);
        int[] knownPairIds = subscribersByPairId.keySet().stream()
                .mapToInt(Integer::intValue)
                .toArray();
        services.runBlocking(
                () -> services.listPositions(services.access.authenticateKey(key), knownPairIds, true),
                positions -> {
                    positions.forEach(this::subscribeToPair);
                    pairsListed = true;
                    releaseMessagesIfServed();
                    services.checkSink(this::finishRefresh);
                },
                this::disconnect);
    }

    /** Only the sink's tables name a new pair of the account. The other pairs need no sink, so the stream continues. */
    private void finishRefresh(boolean current) {
        if (current != sinkCurrent) {
            sinkCurrent = current;
            sendMessage(services.output.beginMessage(sinkCurrent ? "new_pairs_resumed" : "new_pairs_delayed"));
        }
        if (queuedBytes == 0) {
            sendMessage(services.output.beginMessage("heartbeat"));
        }
        services.environment.schedule(REFRESH_INTERVAL_NANOS, this::refreshPairs);
    }

    private void subscribeToPair(Position position) {
        if (closed) {
            return;
        }
        int pairId = position.pair().getPairId();
        List<Address> feeds = services.prepareFeedAddresses();
        usedFeeds.addAll(feeds);
        var listener = new PairListener(position.pair(), feeds.size());
        unservedPairs.add(listener);
        var subscriber = new OutcomeSubscriber(
                services.context,
                feeds,
                Objects.requireNonNull(apiKey),
                pairId,
                position.sequence() + 1,
                true,
                listener);
        subscriber.enableConfirmations();
        subscriber.setPreviousTimestampNanos(position.timestampNanos());
        subscribersByPairId.put(pairId, subscriber);
        subscriber.start();
    }

    private void sendMessage(JsonOutput message) {
        byte[] bytes = message.copyMessage();
        if (!closed) {
            queuedBytes += bytes.length;
            if (heldMessages == null) {
                sendText(bytes);
            } else {
                heldMessages.add(bytes);
            }
        }
    }

    private void sendText(byte[] bytes) {
        int length = bytes.length;
        Objects.requireNonNull(session)
                .sendText(
                        new String(bytes, UTF_8),
                        Callback.from(
                                () -> services.environment.execute(() -> onSent(length)), this::onWebSocketError));
    }

    private void onSent(int length) {
        queuedBytes -= length;
        if (paused && queuedBytes == 0) {
            paused = false;
            subscribersByPairId.values().forEach(subscriber -> subscriber.setReadPaused(false));
        }
    }

    private void disconnect(ApiException error) {
        if (!closed) {
            closeSubscribers();
            Session open = Objects.requireNonNull(session);
            open.sendText(
                    error.createBody().put("type", "disconnect").toString(),
                    Callback.from(open::close, failure -> open.disconnect()));
        }
    }

    private void closeSubscribers() {
        closed = true;
        subscribersByPairId.values().forEach(OutcomeSubscriber::close);
        subscribersByPairId.clear();
    }

    private final class PairListener implements OutcomeSubscriber.Listener {
        private final DecimalPair pair;
        private final int feedCount;
        private int refusalCount;

        /** Why a feed that stores the pair has last refused it, since one has served it. */
        private @Nullable String refusalText;

        PairListener(DecimalPair pair, int feedCount) {
            this.pair = pair;
            this.feedCount = feedCount;
        }

        @Override
        public void onServed() {
            refusalText = null;
            if (unservedPairs.remove(this)) {
                releaseMessagesIfServed();
            }
        }

        /** A stream that waited for one pair would keep the connections of the others from streams that can be complete. */
        @Override
        public void onRefused(DisconnectReason reason, String text) {
            if (reason != DisconnectReason.UNKNOWN_PAIR) {
                refusalText = text;
            }
            if (unservedPairs.contains(this) && ++refusalCount > feedCount && refusalText != null) {
                disconnectUnserved();
            }
        }

        void disconnectUnserved() {
            disconnect(ApiException.createUnavailable(
                    refusalText == null
                            ? "no feed serves " + pair.getSymbol()
                            : "the feeds refuse the drop copy of " + pair.getSymbol() + ": " + refusalText));
        }

        @Override
        public void onOutcome(int pairId, int partitionId, long epoch, OutcomeDecoder outcome) {
            onServed();
            sendMessage(services.encoder.writeReport(pair, partitionId, epoch, outcome.buffer(), outcome.offset()));
            if (queuedBytes > MAX_QUEUED_BYTES) {
                paused = true;
                Objects.requireNonNull(subscribersByPairId.get(pairId)).setReadPaused(true);
            }
        }

        @Override
        public void onPosition(long sequence, long timestampNanos) {
            if (timestampNanos != 0) {
                sendMessage(services.output
                        .beginMessage("position")
                        .writeString(Field.SYMBOL, pair.getSymbol())
                        .writeInteger(Field.SEQUENCE, sequence)
                        .writeIdentifier(Field.TIMESTAMP_NANOS, timestampNanos));
            }
        }

        @Override
        public void onUnserved(String cause) {
            disconnectUnserved();
        }

        @Override
        public void onTerminated(DisconnectReason reason, String text) {
            disconnect(
                    reason == DisconnectReason.UNAVAILABLE
                            ? new ApiException(
                                    409,
                                    "history_discarded",
                                    "the cursor of " + pair.getSymbol() + " is not of the pair's current history")
                            : new ApiException(
                                    401,
                                    reason == DisconnectReason.KEY_REVOKED
                                            ? "authentication_failed"
                                            : Labels.formatLabel(reason),
                                    text));
        }
    }
}
