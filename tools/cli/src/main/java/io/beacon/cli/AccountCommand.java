package io.beacon.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "account", description = "Disable and enable accounts.")
final class AccountCommand {
    private static final String ACCOUNT_HELP = "The account's identifier.";

    @Command(
            name = "disable",
            description = "Refuse the account's new orders and replaces, and cancel its orders on every pair.")
    int disableAccount(
            @Mixin AdminOptions options,
            @Parameters(paramLabel = "ACCOUNT", description = ACCOUNT_HELP) int accountId) {
        return options.runRequest(client -> client.setAccountDisabled(accountId, true));
    }

    @Command(name = "enable", description = "Accept the account's orders again.")
    int enableAccount(
            @Mixin AdminOptions options,
            @Parameters(paramLabel = "ACCOUNT", description = ACCOUNT_HELP) int accountId) {
        return options.runRequest(client -> client.setAccountDisabled(accountId, false));
    }
}
