package io.beacon.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "policy", description = "Turn automatic migration on or off.")
final class PolicyCommand {
    @Command(name = "on", description = "Move hot pairs to spares, and cool pairs home.")
    int enablePolicy(@Mixin AdminOptions options) {
        return options.runRequest(client -> client.setPolicyEnabled(true));
    }

    @Command(name = "off", description = "Move pairs only on request, for a drain, or after a failure.")
    int disablePolicy(@Mixin AdminOptions options) {
        return options.runRequest(client -> client.setPolicyEnabled(false));
    }
}
