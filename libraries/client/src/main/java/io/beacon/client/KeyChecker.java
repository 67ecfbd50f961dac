package io.beacon.client;

import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.CheckKeyEncoder;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.FeedLoginEncoder;
import io.beacon.protocol.codec.KeyStatusDecoder;
import io.beacon.runtime.Address;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;

/** Asks a feed whether API keys are valid, over one connection. Used only on the environment's thread. */
final class KeyChecker implements FailoverLink.Owner {
    private record Request(String checkedKey, CompletableFuture<OptionalInt> accountId) {}

    private final ClientContext context;
    private final String apiKey;
    private final FailoverLink link;
    private final Map<Long, Request> requestsById = new LinkedHashMap<>();
    private long lastRequestId;
    private boolean connected;

    KeyChecker(ClientContext context, List<Address> feeds, String apiKey) {
        this.context = context;
        this.apiKey = apiKey;
        link = new FailoverLink(context, feeds, context.settings.idleHeartbeatMillis(), this);
    }

    void checkKey(String checkedKey, CompletableFuture<OptionalInt> accountId) {
        if (lastRequestId == 0) {
            link.start();
        }
        Request request = new Request(checkedKey, accountId);
        requestsById.put(++lastRequestId, request);
        if (connected) {
            sendRequest(lastRequestId, request);
        }
    }

    @Override
    public void onConnected() {
        connected = true;
        context.message.beginMessage(new FeedLoginEncoder()).apiKey(apiKey);
        link.sendMessage();
        requestsById.forEach(this::sendRequest);
    }

    @Override
    public void onFrame(int templateId, DirectBuffer buffer, int offset, int length) {
        if (templateId == KeyStatusDecoder.TEMPLATE_ID) {
            KeyStatusDecoder status = Messages.wrapMessage(new KeyStatusDecoder(), buffer, offset);
            Request request = requestsById.remove(status.requestId());
            link.recordProgress();
            if (request != null) {
                request.accountId.complete(
                        status.accountId() == 0 ? OptionalInt.empty() : OptionalInt.of(status.accountId()));
            }
        }
    }

    @Override
    public void onDisconnectMessage(DisconnectReason reason, boolean retryable, String text) {
        if (!retryable) {
            var failure = new ClientException("the feed refused the request: reason=" + reason + ": " + text, reason);
            requestsById.values().forEach(request -> request.accountId.completeExceptionally(failure));
        }
    }

    @Override
    public void onConnectionLost(String cause) {
        connected = false;
    }

    @Override
    public void onTick() {
        requestsById.values().removeIf(request -> request.accountId.isDone());
    }

    @Override
    public boolean isWaiting() {
        return !requestsById.isEmpty();
    }

    private void sendRequest(long requestId, Request request) {
        context.message.beginMessage(new CheckKeyEncoder()).requestId(requestId).apiKey(request.checkedKey);
        link.sendMessage();
    }
}
