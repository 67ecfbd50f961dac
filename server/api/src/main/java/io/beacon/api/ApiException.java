package io.beacon.api;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.beacon.client.ClientException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** A request that gets an error response. It has no stack trace, because clients cause it. */
final class ApiException extends RuntimeException {
    private static final long serialVersionUID = 1;
    static final int TIMEOUT_SECONDS = 5;

    final int status;
    final String code;

    ApiException(int status, String code, String message) {
        super(message, null, false, false);
        this.status = status;
        this.code = code;
    }

    static ApiException createInvalidField(String message) {
        return new ApiException(400, "invalid_field", message);
    }

    static ApiException createUnavailable(String message) {
        return new ApiException(503, "unavailable", message);
    }

    static <T> T awaitFeedResponse(Future<T> response) {
        try {
            return response.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw createUnavailable("the server is stopping");
        } catch (ExecutionException | TimeoutException e) {
            response.cancel(false);
            throw convertFeedFailure(e);
        }
    }

    /** failure is the exception of a future, which wraps its cause. */
    static ApiException convertFeedFailure(Throwable failure) {
        if (failure.getCause() instanceof ApiException cause) {
            return cause;
        }
        return createUnavailable(
                failure.getCause() instanceof ClientException refusal && refusal.isHistoryDiscarded()
                        ? "the database has a discarded history"
                        : "no feed has responded");
    }

    ObjectNode createBody() {
        return JsonNodeFactory.instance
                .objectNode()
                .put("code", code)
                .put("retryable", status == 429 || status == 503)
                .put("message", getMessage());
    }
}
