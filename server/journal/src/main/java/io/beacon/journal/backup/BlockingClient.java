package io.beacon.journal.backup;

import io.beacon.runtime.Environment;
import io.beacon.runtime.NettyEnvironment;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** How blocking code uses an {@link Environment} that belongs to another thread, or to a simulation. */
public interface BlockingClient {
    /** Runs task on the environment's thread. */
    void executeTask(Consumer<Environment> task);

    /** Returns once result is done, or after timeoutNanos. */
    void awaitCompletion(CompletableFuture<?> result, long timeoutNanos);

    static BlockingClient createFor(NettyEnvironment environment) {
        return new BlockingClient() {
            @Override
            public void executeTask(Consumer<Environment> task) {
                environment.execute(() -> task.accept(environment));
            }

            @Override
            public void awaitCompletion(CompletableFuture<?> result, long timeoutNanos) {
                result.handle((value, failure) -> true)
                        .completeOnTimeout(false, timeoutNanos, TimeUnit.NANOSECONDS)
                        .join();
            }
        };
    }
}
