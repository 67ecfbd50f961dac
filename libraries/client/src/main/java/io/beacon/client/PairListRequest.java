package io.beacon.client;

import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.FeedLoginEncoder;
import io.beacon.protocol.codec.ListPairsEncoder;
import io.beacon.protocol.codec.PairListDecoder;
import io.beacon.runtime.Address;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;

/** Reads the pair list from the first feed that responds. Used only on the environment's thread. */
final class PairListRequest implements FailoverLink.Owner {
    final CompletableFuture<List<Pair>> result = new CompletableFuture<>();

    private final ClientContext context;
    private final String apiKey;
    private final FailoverLink link;

    PairListRequest(ClientContext context, List<Address> feeds, String apiKey) {
        this.context = context;
        this.apiKey = apiKey;
        link = new FailoverLink(context, feeds, context.settings.idleHeartbeatMillis(), this);
    }

    void start() {
        link.start();
    }

    void close() {
        link.close();
    }

    @Override
    public void onConnected() {
        context.message.beginMessage(new FeedLoginEncoder()).apiKey(apiKey);
        link.sendMessage();
        context.message.beginMessage(new ListPairsEncoder());
        link.sendMessage();
    }

    @Override
    public void onFrame(int templateId, DirectBuffer buffer, int offset, int length) {
        if (templateId == PairListDecoder.TEMPLATE_ID) {
            result.complete(Pair.decodePairs(Pair.wrapPairList(buffer, offset, length)));
        }
    }

    @Override
    public void onDisconnectMessage(DisconnectReason reason, boolean retryable, String text) {
        if (!retryable) {
            result.completeExceptionally(
                    new ClientException("the feed refused the request: reason=" + reason + ": " + text));
        }
    }

    @Override
    public void onConnectionLost(String cause) {}

    @Override
    public boolean isWaiting() {
        return true;
    }
}
