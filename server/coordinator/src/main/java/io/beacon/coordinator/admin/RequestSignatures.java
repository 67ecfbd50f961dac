package io.beacon.coordinator.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.beacon.runtime.Address;
import io.beacon.runtime.security.Hmac;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HexFormat;

/**
 * Proves the admin token without sending it. A signature is valid for one request, one address and one coordinator process. Whoever
 * has bound the port of a stopped coordinator can therefore use it neither at another coordinator, nor after the restart.
 */
public final class RequestSignatures {
    /** Every response has the coordinator process's random value in this header. */
    public static final String NONCE_HEADER = "Beacon-Nonce";

    /** An Authorization header of only this value asks for the nonce. */
    public static final String SCHEME = "Beacon-HMAC-SHA256";

    private RequestSignatures() {}

    /** Returns the Authorization header. */
    public static String signRequest(
            String token, String nonce, Address server, String method, String path, String body) {
        // Two cluster files can have different names for one loopback address.
        InetAddress resolved = new InetSocketAddress(server.host(), server.port()).getAddress();
        String host = resolved == null ? server.host() : resolved.getHostAddress();
        String content = String.join("\n", nonce, host, Integer.toString(server.port()), method, path, body);
        return SCHEME + " " + HexFormat.of().formatHex(Hmac.deriveKey(token.getBytes(UTF_8), content));
    }
}
