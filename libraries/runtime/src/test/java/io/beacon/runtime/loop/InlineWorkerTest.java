package io.beacon.runtime.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Link;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.Worker;
import io.beacon.runtime.network.FreePorts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class InlineWorkerTest {
    private final NettyEnvironment environment = NettyEnvironment.start("inline");
    private final Worker worker =
            environment.call(() -> environment.createInlineWorker("test")).join();
    private final CompletableFuture<Boolean> stallEnd = new CompletableFuture<>();

    @AfterEach
    void closeEnvironment() {
        stallEnd.complete(true);
        environment.close();
    }

    @Test
    void shouldServeSocketsAndTimersWhileTaskIsStalled() {
        CompletableFuture<Boolean> completed = startStalledTask();
        CompletableFuture<Integer> receivedLength = new CompletableFuture<>();
        Address address = new Address(FreePorts.LOOPBACK_HOST, FreePorts.findRange(1));
        ConnectionHandler sender = new ConnectionHandler() {
            @Override
            public void onOpen(Connection connection) {
                environment.schedule(1_000_000, () -> connection.send(new UnsafeBuffer(new byte[24]), 24));
            }

            @Override
            public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {}
        };

        environment.execute(() -> {
            environment.listen(
                    address,
                    ConnectionKind.INTERNAL,
                    () -> (connection, buffer, offset, length) -> receivedLength.complete(length));
            var unused = new Link(environment, address, sender);
        });

        assertThat(receivedLength.join()).isEqualTo(24);
        assertThat(completed).isNotDone();
        stallEnd.complete(true);
        assertThat(completed.join()).isTrue();
    }

    @Test
    void shouldRunOneCallbackAtATimeWhenTasksEndNearStallTimeout() {
        AtomicInteger activeCount = new AtomicInteger();
        Runnable checkExclusion = () -> {
            assertThat(activeCount.incrementAndGet()).isOne();
            LockSupport.parkNanos(20_000);
            assertThat(activeCount.decrementAndGet()).isZero();
        };
        List<String> failureMessages = new ArrayList<>();
        List<String> expectedMessages = new ArrayList<>();
        environment.execute(() -> {
            environment.scheduleRepeating(10_000, checkExclusion);
            for (int index = 0; index < 300; index++) {
                long durationNanos = 2_800_000 + 2_000L * index;
                expectedMessages.add("durationNanos=" + durationNanos);
                Worker.Task task = () -> {
                    LockSupport.parkNanos(durationNanos);
                    throw new IOException("durationNanos=" + durationNanos);
                };
                worker.submit(task, failure -> {
                    checkExclusion.run();
                    failureMessages.add(failure.getMessage());
                });
            }
            worker.submit(() -> {}, failure -> environment.close());
        });

        environment.getTermination().join();

        assertThat(failureMessages).isEqualTo(expectedMessages);
    }

    @Test
    void shouldRunATaskOfACompletionBeforeItReadsInput() {
        List<String> events = new ArrayList<>();
        Worker.Completion submitSecondTask = failure -> {
            environment.execute(() -> {
                events.add("input");
                environment.close();
            });
            worker.submit(() -> events.add("task"), secondFailure -> {});
        };

        environment.execute(() -> worker.submit(() -> {}, submitSecondTask));
        environment.getTermination().join();

        assertThat(events).containsExactly("task", "input");
    }

    @Test
    void shouldStopWithoutCompletionAfterCallbackFailsDuringStall() {
        CompletableFuture<Boolean> completed = startStalledTask();

        environment.execute(() -> {
            stallEnd.complete(true);
            throw new IllegalStateException("expected failure");
        });

        assertThatThrownBy(environment.getTermination()::join).hasRootCauseMessage("expected failure");
        assertThat(completed).isNotDone();
    }

    private CompletableFuture<Boolean> startStalledTask() {
        CompletableFuture<Boolean> started = new CompletableFuture<>();
        CompletableFuture<Boolean> completed = new CompletableFuture<>();
        Worker.Task task = () -> {
            started.complete(true);
            stallEnd.join();
        };
        environment.execute(() -> worker.submit(task, failure -> completed.complete(failure == null)));
        started.join();
        return completed;
    }
}
