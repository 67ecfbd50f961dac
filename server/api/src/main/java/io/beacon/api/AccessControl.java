package io.beacon.api;

import io.beacon.client.FeedClient;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.HostPort;

/** Limits each client's requests, and checks keys. Thread safe. */
final class AccessControl {
    private final Supplier<FeedClient> client;
    private final ApiServer.Settings settings;
    private final Map<String, Integer> requestCountsByAddress = new ConcurrentHashMap<>();

    AccessControl(Supplier<FeedClient> client, ApiServer.Settings settings) {
        this.client = client;
        this.settings = settings;
    }

    void admitRequest(Request request) {
        List<String> forwardedAddresses =
                settings.behindProxy() ? request.getHeaders().getValuesList(HttpHeader.X_FORWARDED_FOR) : List.of();
        String address = forwardedAddresses.isEmpty()
                ? Request.getRemoteAddr(request)
                : parseForwardedAddress(forwardedAddresses);
        if (requestCountsByAddress.merge(address, 1, Integer::sum) > settings.maxRequestsPerSecond()) {
            throw new ApiException(
                    429,
                    "rate_limit",
                    "the address has sent more than " + settings.maxRequestsPerSecond() + " requests in this second");
        }
    }

    /** Only the last address comes from the proxy, which may append the client's port. The client can invent the others. */
    static String parseForwardedAddress(List<String> headerValues) {
        String addresses = String.join(",", headerValues);
        return HostPort.unsafe(
                        addresses.substring(addresses.lastIndexOf(',') + 1).strip())
                .getHost();
    }

    /** Call it once a second. */
    void resetRequestCounts() {
        requestCountsByAddress.clear();
    }

    /** Returns the key's account. No result is cached, so a revocation applies to the next request. */
    int authenticateKey(String apiKey) {
        return ApiException.awaitFeedResponse(client.get().checkKey(apiKey))
                .orElseThrow(() -> new ApiException(
                        401, "authentication_failed", "the key is not a key of this venue, or is revoked"));
    }
}
