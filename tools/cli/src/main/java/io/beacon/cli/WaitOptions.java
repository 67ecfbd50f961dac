package io.beacon.cli;

import java.time.Duration;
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

    Duration getTimeout() {
        return Duration.ofSeconds(timeoutSeconds);
    }
}
