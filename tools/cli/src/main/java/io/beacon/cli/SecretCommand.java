package io.beacon.cli;

import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.KeyState;
import io.beacon.cluster.SecretFiles;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.AdminMessages.Acknowledgement;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "secret", description = "Rotate the cluster secret while the cluster trades.")
final class SecretCommand {
    @Command(name = "stage", description = "Create the next secret. This machine's nodes then accept both.")
    int stageSecret(@Mixin AdminOptions options) throws IOException {
        Path file = options.cluster.readFile().getSecretFile();
        SecretFiles.stageSecret(file);
        String message = "staged " + SecretFiles.getStagedFile(file)
                + "; copy it to every other machine, then run on each: beacon secret commit";
        options.printResult(new Acknowledgement(message), Acknowledgement::message);
        return ExitCode.OK;
    }

    @Command(
            name = "commit",
            description = "Wait until every member has the staged secret, then delete this machine's old one.")
    int commitSecret(
            @Mixin AdminOptions options,
            @Option(
                            names = "--timeout-seconds",
                            paramLabel = "N",
                            defaultValue = "60",
                            description = "Fail after this long. Default: ${DEFAULT-VALUE}.")
                    int timeoutSeconds,
            @Option(
                            names = "--keep-unregistered-keys",
                            description =
                                    "Keep unregistered keys, such as those of release 0.1.0, valid, although the old secret can create them.")
                    boolean keepsUnregisteredKeys) {
        ClusterFile file = options.cluster.readFile();
        return options.runRequest(unusedClient -> {
            List<byte[]> secrets = file.readSecrets().listAccepted();
            if (secrets.size() == 1) {
                throw new AdminException(
                        AdminException.Kind.CONFLICT,
                        "no secret is staged: file=" + SecretFiles.getStagedFile(file.getSecretFile()));
            }
            // A coordinator on another machine may have committed already, and then refuses the old admin token.
            byte[] staged = secrets.get(0);
            Duration timeout = Duration.ofSeconds(timeoutSeconds);
            AdminClient client = new AdminClient(file, staged, timeout);
            client.waitUntilSecretAccepted(staged, file.getTls(), timeout);
            if (!keepsUnregisteredKeys) {
                requireNoUnregisteredKeys(client.listKeys(key -> false).unregisteredRanges());
            }
            try {
                SecretFiles.commitSecret(file.getSecretFile());
            } catch (IOException e) {
                throw new UncheckedIOException("cannot replace " + file.getSecretFile() + ": " + e, e);
            }
            return new Acknowledgement(
                    "replaced " + file.getSecretFile() + "; the admin and monitoring tokens have changed");
        });
    }

    private static void requireNoUnregisteredKeys(List<KeyState.SessionIdRange> ranges) {
        if (!ranges.isEmpty()) {
            throw new AdminException(
                    AdminException.Kind.CONFLICT,
                    "the old secret could still create the unregistered keys, such as those of release 0.1.0: sessionIdRanges="
                            + ranges
                            + "; give their users new keys and run `beacon key revoke-unregistered`, or add --keep-unregistered-keys if it has not leaked");
        }
    }
}
