package io.beacon.api;

import java.time.Duration;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.QoSHandler;
import org.eclipse.jetty.util.Callback;

/** A request holds a thread while it waits for a feed or the database. This keeps the others out of Jetty's queue, which has no timeout. */
final class RequestLimiter extends QoSHandler {
    /** Jetty has 200 threads, and needs some for its connections. */
    static final int MAX_ACTIVE_REQUEST_COUNT = 150;

    RequestLimiter(Handler handler) {
        super(handler);
        setMaxRequestCount(MAX_ACTIVE_REQUEST_COUNT);
        setMaxSuspendedRequestCount(-1); // The limit of connections bounds them.
        setMaxSuspend(Duration.ofSeconds(2));
        excludePath("/v1/openapi.yaml");
    }

    @Override
    protected void expireSuspended(Request request, Response response, Callback callback) {
        RestHandler.addCommonHeaders(response);
        RestHandler.sendError(
                response,
                ApiException.createUnavailable(
                        MAX_ACTIVE_REQUEST_COUNT + " other requests are waiting for a feed or the database"),
                callback);
    }
}
