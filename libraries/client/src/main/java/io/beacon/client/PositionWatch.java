package io.beacon.client;

import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.DropCopyPositionDecoder;
import io.beacon.protocol.codec.FeedLoginEncoder;
import io.beacon.protocol.codec.WatchPositionEncoder;
import io.beacon.runtime.Address;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.agrona.DirectBuffer;

/** Has a feed confirm that an outcome is in a pair's history, and holds the connection that the feed closes if that may change. */
public final class PositionWatch {
    private final CompletableFuture<Void> confirmation = new CompletableFuture<>();
    private final Executor executor;
    private final FailoverLink link;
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
        link = new FailoverLink(context, feeds, OutcomeSubscriber.MAX_HEARTBEAT_MILLIS, new FailoverLink.Owner() {
            @Override
            public void onConnected() {
                context.message.beginMessage(new FeedLoginEncoder()).apiKey(apiKey);
                link.sendMessage();
                context.message
                        .beginMessage(new WatchPositionEncoder())
                        .pairId(pairId)
                        .sequence(sequence)
                        .timestampNanos(timestampNanos);
                link.sendMessage();
            }

            @Override
            public void onFrame(int templateId, DirectBuffer buffer, int offset, int length) {
                if (templateId == DropCopyPositionDecoder.TEMPLATE_ID) {
                    confirmation.complete(null);
                }
            }

            @Override
            public void onDisconnectMessage(DisconnectReason reason, boolean retryable, String text) {
                if (!retryable) {
                    // A pair that has had an outcome disappears only with its history.
                    confirmation.completeExceptionally(new ClientException(
                            "the feed refused the position: reason=" + reason + ": " + text,
                            reason == DisconnectReason.UNKNOWN_PAIR ? DisconnectReason.UNAVAILABLE : reason));
                }
                onConnectionLost(text);
            }

            @Override
            public void onConnectionLost(String cause) {
                if (confirmation.isDone()) {
                    close();
                }
            }

            @Override
            public boolean isWaiting() {
                return !confirmation.isDone();
            }
        });
        executor.execute(link::start);
    }

    /** Waits for as long as no feed can tell. It fails with ClientException if the history or the key is refused. */
    public CompletableFuture<Void> getConfirmation() {
        return confirmation.copy();
    }

    /** Returns whether the confirmation no longer holds, so that a new watch is needed. Thread safe. */
    public boolean isClosed() {
        return closed;
    }

    public void close() {
        closed = true;
        executor.execute(link::close);
    }
}
