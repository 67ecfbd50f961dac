package io.beacon.runtime.network;

import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;

/** Creates the URIs of requests to members. */
public final class HttpUris {
    private HttpUris() {}

    /** The JDK's HTTP client refuses some valid host names, such as one with an underscore. Those are replaced by their address. */
    public static URI createUri(String url) throws IOException {
        URI uri = URI.create(url);
        if (uri.getHost() != null) {
            return uri;
        }
        String host = uri.getAuthority().replaceFirst(":[0-9]+$", "");
        return URI.create(
                url.replace("//" + host, "//" + InetAddress.getByName(host).getHostAddress()));
    }
}
