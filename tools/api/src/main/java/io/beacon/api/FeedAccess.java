package io.beacon.api;

import io.beacon.client.FeedClient;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.runtime.Address;
import io.beacon.runtime.ClientTls;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The feeds' client addresses, a privileged key, and the trusted CAs or null for plaintext. */
public record FeedAccess(
        List<Address> addresses, String apiKey, @Nullable ClientTls tls) {
    public FeedClient createClient() {
        return new FeedClient(addresses, apiKey, tls);
    }

    List<URI> listMarketDataUris() {
        return addresses.stream()
                .map(address -> URI.create((tls != null && tls.appliesTo(address) ? "wss://" : "ws://")
                        + new Member(Role.FEED, 0, address.host(), address.port() - 1, false).getWebSocketAddress()))
                .toList();
    }

    @Override
    public String toString() {
        return addresses.toString();
    }
}
