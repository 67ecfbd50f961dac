package io.beacon.client;

import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.DropCopyPositionDecoder;
import io.beacon.protocol.codec.FeedLoginEncoder;
import io.beacon.protocol.codec.WatchPositionEncoder;
import io.beacon.runtime.Address;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.agrona.DirectBuffer;

/** Has a feed confirm that outcomes are in a pair's history, and holds the connection that the feed closes if that may change. */
public final class PositionWatch {
    private record Request(long sequence, long timestampNanos, CompletableFuture<Void> confirmation) {}

    private final CompletableFuture<Void> firstConfirmation = new CompletableFuture<>();
    private final Executor executor;
    private final ClientContext context;
    private final String apiKey;
    private final int pairId;
    private final FailoverLink link;

    /** Only the first has been sent, because a feed keeps one position of a pair for each connection. */
    private final ArrayDeque<Request> requests = new ArrayDeque<>();

    private volatile boolean closed;

    PositionWatch(
            Executor executor,
            ClientContext context,
            List<Address> feeds,
            String apiKey,
            int pairId,
            long sequence,
            long timestampNanos) {
        this.executor = executor;
        this.context = context;
        this.apiKey = apiKey;
        this.pairId = pairId;
        requests.add(new Request(sequence, timestampNanos, firstConfirmation));
        link = new FailoverLink(context, feeds, OutcomeSubscriber.MAX_HEARTBEAT_MILLIS, new LinkEvents());
        executor.execute(link::start);
    }

    /** Waits for as long as no feed can tell. It fails with ClientException if the history or the key is refused. */
    public CompletableFuture<Void> getConfirmation() {
        return firstConfirmation.copy();
    }

    /**
     * As {@link #getConfirmation}, for another outcome of the pair. From then on, {@link #isClosed} refers to that outcome. A timeout of
     * the result abandons the request.
     */
    public CompletableFuture<Void> confirmPosition(long sequence, long timestampNanos) {
        Request request = new Request(sequence, timestampNanos, new CompletableFuture<>());
        executor.execute(() -> {
            Request sent = requests.peekFirst();
            requests.removeIf(waiting -> waiting.confirmation.isDone());
            requests.addLast(request);
            if (closed) {
                failRequests(new ClientException("the watch is closed"));
            } else if (!requests.getFirst().equals(sent)) {
                sendFirstRequest();
            }
        });
        return request.confirmation;
    }

    /** Returns whether the confirmation no longer holds, so that a new watch is needed. Thread safe. */
    public boolean isClosed() {
        return closed;
    }

    public void close() {
        closed = true;
        executor.execute(link::close);
    }

    private void sendFirstRequest() {
        Request request = requests.peekFirst();
        if (request != null) {
            context.message
                    .beginMessage(new WatchPositionEncoder())
                    .pairId(pairId)
                    .sequence(request.sequence)
                    .timestampNanos(request.timestampNanos);
            link.sendMessage();
        }
    }

    private void failRequests(ClientException failure) {
        requests.forEach(request -> request.confirmation.completeExceptionally(failure));
        requests.clear();
    }

    private final class LinkEvents implements FailoverLink.Owner {
        @Override
        public void onConnected() {
            context.message.beginMessage(new FeedLoginEncoder()).apiKey(apiKey);
            link.sendMessage();
            sendFirstRequest();
        }

        @Override
        public void onFrame(int templateId, DirectBuffer buffer, int offset, int length) {
            Request request = requests.peekFirst();
            if (templateId != DropCopyPositionDecoder.TEMPLATE_ID || request == null) {
                return;
            }
            DropCopyPositionDecoder position = Messages.wrapMessage(new DropCopyPositionDecoder(), buffer, offset);
            if (position.nextSequence() == request.sequence + 1
                    && position.previousTimestampNanos() == request.timestampNanos) {
                requests.removeFirst();
                link.recordProgress();
                sendFirstRequest();
                request.confirmation.complete(null);
            }
        }

        @Override
        public void onDisconnectMessage(DisconnectReason reason, boolean retryable, String text) {
            if (!retryable) {
                close();
                // A pair that has had an outcome disappears only with its history.
                failRequests(new ClientException(
                        "the feed refused the position: reason=" + reason + ": " + text,
                        reason == DisconnectReason.UNKNOWN_PAIR ? DisconnectReason.UNAVAILABLE : reason));
            }
        }

        @Override
        public void onConnectionLost(String cause) {
            if (requests.isEmpty()) {
                close();
            }
        }

        @Override
        public boolean isWaiting() {
            return !requests.isEmpty();
        }
    }
}
