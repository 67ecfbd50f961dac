package io.beacon.systemtests;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.client.BeaconClient;
import io.beacon.client.CommandRefusedException;
import io.beacon.client.Order;
import io.beacon.client.Pair;
import io.beacon.client.Report;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.RefusalReason;
import io.beacon.protocol.codec.Side;
import io.beacon.runtime.Address;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Places resting orders on PAIR-1, one at a time, until it is closed. Closing fails if any order was not accepted. */
final class BackgroundTrader implements AutoCloseable {
    private final AtomicLong acceptedCount = new AtomicLong();
    private final AtomicBoolean disconnectExpected = new AtomicBoolean();
    private final BeaconClient client;
    private final CompletableFuture<Void> completion;
    private volatile boolean closed;

    BackgroundTrader(List<Address> gateways, String apiKey) {
        client = BeaconClient.connect(gateways, apiKey, report -> {});
        completion = CompletableFuture.runAsync(this::placeOrders, task -> new Thread(task).start());
    }

    long getAcceptedCount() {
        return acceptedCount.get();
    }

    /** Permits one NOT_SEQUENCED, the result of an order that a stopping gateway had not forwarded. */
    void expectDisconnect() {
        disconnectExpected.set(true);
    }

    /** Returns once an order that was submitted after this call has been accepted. */
    void awaitProgress() {
        long expectedCount = acceptedCount.get() + 2;
        while (acceptedCount.get() < expectedCount) {
            assertThat(completion).isNotDone();
            LockSupport.parkNanos(MILLISECONDS.toNanos(5));
        }
    }

    @Override
    public void close() {
        closed = true;
        try (client) {
            completion.join();
        }
    }

    private void placeOrders() {
        for (long clientOrderId = 1; !closed; clientOrderId++) {
            Order order = Order.createLimitOrder(clientOrderId, Side.BUY, 100, 1);
            Pair pair = client.getPair("PAIR-1");
            Report ack = client.placeOrder(pair, order)
                    .exceptionallyCompose(failure -> isExpectedRefusal(failure)
                            ? CompletableFuture.completedFuture(null)
                            : CompletableFuture.failedFuture(failure))
                    .orTimeout(30, SECONDS)
                    .join();
            if (ack == null) {
                assertThat(client.cancelOrder(pair, clientOrderId)
                                .orTimeout(30, SECONDS)
                                .join()
                                .reason())
                        .as("the cancel of a refused order")
                        .isEqualTo(OutcomeReason.UNKNOWN_ORDER);
                continue;
            }
            assertThat(ack.outcomeType()).isEqualTo(OutcomeType.ACCEPTED);
            acceptedCount.incrementAndGet();
            LockSupport.parkNanos(MILLISECONDS.toNanos(1));
        }
    }

    private boolean isExpectedRefusal(Throwable failure) {
        return failure instanceof CommandRefusedException refusal
                && refusal.getReason() == RefusalReason.NOT_SEQUENCED
                && disconnectExpected.getAndSet(false);
    }
}
