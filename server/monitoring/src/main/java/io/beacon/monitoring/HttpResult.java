package io.beacon.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;

/** A response that is independent of the HTTP server. */
@SuppressWarnings("ArrayRecordComponent") // body is neither compared nor changed.
public record HttpResult(int status, String contentType, byte[] body) {
    static HttpResult createText(int status, String line) {
        return new HttpResult(status, "text/plain; charset=utf-8", (line + "\n").getBytes(UTF_8));
    }
}
