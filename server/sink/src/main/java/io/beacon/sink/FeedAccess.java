package io.beacon.sink;

import io.beacon.client.FeedClient;
import io.beacon.runtime.Address;
import io.beacon.runtime.ClientTls;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The feeds' client addresses, a privileged key, and the trusted CAs or null for plaintext. */
public record FeedAccess(
        List<Address> addresses, String apiKey, @Nullable ClientTls tls) {
    public FeedClient createClient() {
        return new FeedClient(addresses, apiKey, tls);
    }

    /** Ignores tls, which has no equality. */
    boolean hasSameFeedsAndKey(FeedAccess other) {
        return addresses.equals(other.addresses) && apiKey.equals(other.apiKey);
    }

    @Override
    public String toString() {
        return addresses.toString();
    }
}
