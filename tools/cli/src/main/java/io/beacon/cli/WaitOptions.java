package io.beacon.cli;

import io.beacon.coordinator.admin.AdminException;
import java.time.Duration;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** The options of a command that starts an operation and waits for its end. */
final class WaitOptions {
    @Option(names = "--no-wait", description = "Return once the operation has started.")
    boolean noWait;

    @Option(
            names = "--timeout-seconds",
            paramLabel = "N",
            defaultValue = "300",
            description = "Stop waiting after this time; the operation continues. Default: ${DEFAULT-VALUE}.")
    int timeoutSeconds;

    /** Runs the steps that follow a stored request. UNAVAILABLE would mean that nothing has changed, so it becomes TIMEOUT. */
    static <T> T completeOperation(Supplier<T> steps) {
        try {
            return steps.get();
        } catch (AdminException e) {
            if (e.getKind() != AdminException.Kind.UNAVAILABLE) {
                throw e;
            }
            throw new AdminException(AdminException.Kind.TIMEOUT, "the operation has started, but " + e.getMessage());
        }
    }

    Duration getTimeout() {
        return Duration.ofSeconds(timeoutSeconds);
    }
}
