package io.beacon.client;

import io.beacon.protocol.codec.RefusalReason;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The bounded queue of commands from the application's threads to the I/O thread. Thread safe. */
final class CommandQueue {
    record Command(Consumer<ClientSession> sender, long deadlineNanos, CompletableFuture<Report> result) {
        void refuse(RefusalReason reason, boolean retryable, String cause) {
            result.completeExceptionally(new CommandRefusedException(reason, retryable, cause));
        }
    }

    private final ClientOptions options;
    private final Runnable wakeConsumer;
    private final ArrayDeque<Command> commands = new ArrayDeque<>();
    private @Nullable String closeCause;

    CommandQueue(ClientOptions options, Runnable wakeConsumer) {
        this.options = options;
        this.wakeConsumer = wakeConsumer;
    }

    /** Never blocks, so a callback on the I/O thread may call it. */
    synchronized CompletableFuture<Report> addCommand(Consumer<ClientSession> sender) {
        Command command =
                new Command(sender, System.nanoTime() + options.sendTimeout().toNanos(), new CompletableFuture<>());
        if (closeCause != null) {
            command.refuse(RefusalReason.NOT_SEQUENCED, false, closeCause);
        } else if (commands.size() >= options.maxQueuedCount()) {
            command.refuse(
                    RefusalReason.OVERLOADED, true, "the client has maxQueuedCount=" + commands.size() + " commands");
        } else {
            commands.add(command);
            if (commands.size() == 1) {
                wakeConsumer.run();
            }
        }
        return command.result();
    }

    synchronized @Nullable Command pollCommand() {
        return commands.poll();
    }

    void refuseExpiredCommands() {
        long nowNanos = System.nanoTime();
        for (Command command = pollExpired(nowNanos); command != null; command = pollExpired(nowNanos)) {
            command.refuse(RefusalReason.NOT_SEQUENCED, true, "not sent within sendTimeout=" + options.sendTimeout());
        }
    }

    /** Refuses the queued commands and all later ones. */
    void close(String cause) {
        synchronized (this) {
            closeCause = cause;
        }
        for (Command command = pollCommand(); command != null; command = pollCommand()) {
            command.refuse(RefusalReason.NOT_SEQUENCED, false, cause);
        }
    }

    private synchronized @Nullable Command pollExpired(long nowNanos) {
        return !commands.isEmpty() && commands.getFirst().deadlineNanos() - nowNanos < 0 ? commands.poll() : null;
    }
}
