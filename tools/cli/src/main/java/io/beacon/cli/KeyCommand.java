package io.beacon.cli;

import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.KeyState;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.coordinator.admin.AdminMessages.CreateKeyRequest;
import io.beacon.coordinator.admin.AdminMessages.CreatedKey;
import io.beacon.coordinator.admin.AdminMessages.KeyPage;
import io.beacon.coordinator.admin.AdminTokens;
import io.beacon.monitoring.ReadAccess;
import io.beacon.runtime.security.ClusterSecrets;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "key", description = "Create, list and revoke API keys.")
final class KeyCommand {
    @Command(
            name = "create",
            description = "Print a new key, which is one session. Its second field is the session's identifier.")
    int createKey(
            @Mixin AdminOptions options,
            @Parameters(paramLabel = "ACCOUNT", description = "The account's identifier, from 1 to 999999999.")
                    int accountId,
            @Option(names = "--privileged", description = "Allow reading the complete outcome stream.")
                    boolean privileged,
            @Option(names = "--read-only", description = "Allow only reading the account's drop copy.")
                    boolean readOnly,
            @Option(
                            names = "--transfer",
                            description =
                                    "Allow only funds commands, for every account. ACCOUNT numbers the transfers.")
                    boolean transfer) {
        return options.runCommand(client -> {
            CreatedKey key = client.createKey(new CreateKeyRequest(accountId, privileged, readOnly, transfer));
            options.printResult(key, CreatedKey::key);
            try {
                StandardOutput.flushOutput(options.spec.commandLine().getOut());
            } catch (UncheckedIOException e) {
                throw new IllegalStateException(
                        e.getMessage() + "; the key was created, so run 'beacon key revoke " + key.sessionId() + "'",
                        e);
            }
            return ExitCode.OK;
        });
    }

    @Command(name = "list", description = "List the session, account, privilege and state of each key.")
    int listKeys(
            @Mixin AdminOptions options,
            @Parameters(paramLabel = "ACCOUNT", arity = "0..1", description = "Default: all accounts.") @Nullable
                    Integer accountId) {
        return options.runRequest(
                client -> client.listKeys(key -> accountId == null || key.accountId() == accountId),
                KeyCommand::formatKeys);
    }

    @Command(
            name = "revoke",
            description = "Disconnect a key's session, cancel its orders and refuse its logins, permanently.")
    int revokeKey(
            @Mixin AdminOptions options,
            @Parameters(paramLabel = "SESSION", description = "The session's identifier: the key's second field.")
                    int sessionId) {
        return options.runRequest(client -> client.revokeKey(sessionId));
    }

    @Command(name = "revoke-after", description = "Revoke every key that was created after a key, permanently.")
    int revokeKeysAfter(
            @Mixin AdminOptions options,
            @Parameters(
                            paramLabel = "SESSION",
                            description = "The session of the last key that stays valid, or 0 for none.")
                    int sessionId) {
        return options.runRequest(client -> client.revokeKeysAfter(sessionId));
    }

    @Command(
            name = "revoke-unregistered",
            description = "Revoke the keys that list omits, such as those of release 0.1.0.")
    int revokeUnregisteredKeys(@Mixin AdminOptions options) {
        return options.runRequest(AdminClient::revokeUnregisteredKeys);
    }

    @Command(name = "monitoring-token", description = "Print the read-only bearer token for metrics and the console.")
    int printMonitoringToken(@Mixin AdminOptions options) {
        return printToken(options, ReadAccess.TOKEN_LABEL);
    }

    @Command(name = "admin-token", description = "Print the bearer token of the admin API.")
    int printAdminToken(@Mixin AdminOptions options) {
        return printToken(options, AdminTokens.LABEL);
    }

    /** A restored copy has the original's secret, so the token names the cluster once the machine belongs to one. */
    private static int printToken(AdminOptions options, String label) {
        ClusterFile file = options.cluster.readFile();
        String token = ClusterSecrets.createBearerToken(file.readSecret(), label, file.resolveClusterId());
        options.printResult(Map.of("token", token), result -> token);
        return ExitCode.OK;
    }

    private static String formatKeys(KeyPage page) {
        StringBuilder text = new StringBuilder(AdminText.formatTable(
                "SESSION ACCOUNT ACCESS STATE",
                page.keys(),
                key -> List.of(
                        key.sessionId(),
                        key.accountId(),
                        key.transfer()
                                ? "transfer"
                                : key.readOnly() ? "read-only" : key.privileged() ? "privileged" : "trading",
                        key.revoked() ? "revoked" : "valid")));
        for (KeyState.SessionIdRange range : page.unregisteredRanges()) {
            text.append("\nNot listed: the unregistered keys, such as those of release 0.1.0, with sessions from ")
                    .append(range.first())
                    .append(" to ")
                    .append(range.limit() - 1)
                    .append('.');
        }
        return text.toString();
    }
}
