package io.beacon.cli;

import io.beacon.cluster.CertificateAuthority;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.ClusterTls;
import io.beacon.node.MemberLookup;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "tls", description = "Create TLS certificates.", subcommands = TlsCommand.Create.class)
final class TlsCommand {
    @Command(
            name = "create",
            description = "Create a key and a certificate for the cluster's hosts, and a private CA unless it exists.")
    static final class Create implements Callable<Integer> {
        private static final int MAX_VALIDITY_DAYS = 3650;

        @Spec
        CommandSpec spec = CommandSpec.create();

        @Mixin
        ClusterFileOption cluster = new ClusterFileOption();

        @Option(
                names = "--host",
                paramLabel = "HOST",
                description = "Another name or IP address under which clients reach the cluster. Repeatable.")
        List<String> extraHosts = new ArrayList<>();

        @Option(names = "--validity-days", paramLabel = "DAYS", description = "Default: ${DEFAULT-VALUE}.")
        int validityDays = 365;

        @Option(names = "--replace", description = "Replace an existing certificate and key. The CA stays.")
        boolean replace;

        @Override
        public Integer call() throws IOException {
            if (validityDays < 1 || validityDays > MAX_VALIDITY_DAYS) {
                throw new IllegalArgumentException(
                        "--validity-days must be from 1 to " + MAX_VALIDITY_DAYS + ": validityDays=" + validityDays);
            }
            for (String host : extraHosts) {
                if (!host.matches("(\\*\\.)?[A-Za-z0-9.-]+")) {
                    throw new IllegalArgumentException("--host must be a name or an IPv4 address: host=" + host);
                }
            }
            ClusterFile file = cluster.readFile();
            ClusterTls tls = file.getTls();
            for (Path output : List.of(tls.getCertificateFile(), tls.getKeyFile())) {
                if (!replace && Files.exists(output)) {
                    throw new IllegalStateException(output + " exists; use --replace to replace it");
                }
            }
            List<String> hosts = Stream.of(
                            file.listHosts(), resolveMembers(file).listHosts(), extraHosts)
                    .flatMap(List::stream)
                    .distinct()
                    .toList();
            Path caFile = tls.createCertificate(hosts, Duration.ofDays(validityDays));

            PrintWriter out = spec.commandLine().getOut();
            out.println(
                    "Created a certificate for " + String.join(", ", hosts) + ", valid for " + validityDays + " days.");
            out.println("For clients and nodes: " + caFile);
            out.println("For nodes:             " + tls.getCertificateFile() + ", " + tls.getKeyFile());
            out.println("For renewal only:      " + CertificateAuthority.getKeyFile(caFile));
            if (!tls.isEnabled()) {
                out.println("Add 'tls: {enabled: true}' to " + file.getPath() + " to use it.");
            }
            out.flush();
            return ExitCode.OK;
        }

        /** Adds the members of `member add` and `member replace`. Only an existing cluster's credentials reach a coordinator. */
        private static ClusterFile resolveMembers(ClusterFile file) {
            Path caFile = file.getTls().getCaFile();
            return caFile != null && Files.isReadable(caFile) && Files.isReadable(file.getSecretFile())
                    ? MemberLookup.resolveAllMembers(file)
                    : MemberLookup.resolveMembers(file, List.of());
        }
    }
}
