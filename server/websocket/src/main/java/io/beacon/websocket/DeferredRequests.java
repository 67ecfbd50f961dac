package io.beacon.websocket;

import java.util.ArrayDeque;

/**
 * Limits the books that market data requests open per round, so that the open books are confirmed in between. Later requests
 * wait in the order of their arrival.
 */
final class DeferredRequests {
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Request(SubscriberConnection connection, byte[] bytes) {}

    private static final int MAX_OPENED_BOOKS_PER_ROUND = 16;

    /** Beyond this, the oldest requests are handled at once. */
    private static final int MAX_QUEUED_BYTES = 2 << 20;

    private static final int REQUEST_OVERHEAD_BYTES = 64;

    private final ArrayDeque<Request> requests = new ArrayDeque<>();
    private int queuedBytes;
    private int openedBookCount;

    void recordOpenedBook() {
        openedBookCount++;
    }

    boolean isDeferring() {
        return openedBookCount >= MAX_OPENED_BOOKS_PER_ROUND || !requests.isEmpty();
    }

    void addRequest(SubscriberConnection connection, byte[] bytes) {
        requests.add(new Request(connection, bytes));
        queuedBytes += bytes.length + REQUEST_OVERHEAD_BYTES;
        while (queuedBytes > MAX_QUEUED_BYTES) {
            handleOldestRequest();
        }
    }

    /** Call once per round. Returns true if requests remain. */
    boolean handleRequests() {
        while (!requests.isEmpty() && openedBookCount < MAX_OPENED_BOOKS_PER_ROUND) {
            handleOldestRequest();
        }
        openedBookCount = 0;
        return !requests.isEmpty();
    }

    private void handleOldestRequest() {
        Request request = requests.remove();
        queuedBytes -= request.bytes.length + REQUEST_OVERHEAD_BYTES;
        request.connection.handleDeferredRequest(request.bytes);
    }
}
