package io.beacon.cli;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.cluster.SecretFiles;
import io.beacon.cluster.SecretRotation;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.coordinator.catalog.CatalogDecoder;
import io.beacon.coordinator.catalog.CatalogLog;
import io.beacon.journal.archive.ArchiveDirectories;
import io.beacon.journal.backup.JournalBackup;
import io.beacon.journal.backup.JournalRestore;
import io.beacon.node.DataOwner;
import io.beacon.node.MachineIdentity;
import io.beacon.node.MemberLookup;
import io.beacon.runtime.Address;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.network.FreePorts;
import io.beacon.runtime.security.ClusterIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of `beacon journal` that copy or move archive files. */
@SuppressWarnings("NullAway.Init") // Injected by picocli.
final class JournalArchiveCommands {
    private static final Logger LOG = LoggerFactory.getLogger(JournalArchiveCommands.class);
    private static final int DEFAULT_KEPT_FILE_COUNT = 1000;
    private static final long AUDIT_MEBIBYTES = 256;
    private static final int COMPLETENESS_TIMEOUT_SECONDS = 30;
    private static final String KEEP_FILES_DESCRIPTION =
            "The newest files that are not offloaded. Default: " + DEFAULT_KEPT_FILE_COUNT + ".";

    private JournalArchiveCommands() {}

    private static <T> String formatLines(Map<String, T> resultsByMemberName, Function<T, String> formatResult) {
        return resultsByMemberName.entrySet().stream()
                .map(entry -> entry.getKey() + ": " + formatResult.apply(entry.getValue()))
                .collect(Collectors.joining("\n"));
    }

    private static String formatManifest(JournalBackup.Manifest manifest) {
        return "every entry committed before " + manifest.startTime() + ", file_count=" + manifest.lastFileId()
                + ", checkpointed_pair_count=" + manifest.checkpointedPairCount();
    }

    private static Catalog readBackupCatalog(JournalBackup backup, List<Member> group, JournalBackup.Manifest manifest)
            throws IOException {
        CatalogDecoder decoder = new CatalogDecoder();
        backup.readLog(group, manifest, CatalogLog.LOG_ID, decoder);
        return decoder.getCatalog();
    }

    static final class OffloadOptions {
        @Option(
                names = "--offload",
                required = true,
                paramLabel = "TARGET",
                description = "Write the old archive files to TARGET, and keep offloading there.")
        Path directory;

        @Option(names = "--keep-files", paramLabel = "N", description = KEEP_FILES_DESCRIPTION)
        int keptFileCount = DEFAULT_KEPT_FILE_COUNT;
    }

    abstract static class LocalReplicaCommand implements Callable<Integer> {
        @Parameters(index = "1..*", paramLabel = "MEMBER", description = "Default: every replica on this machine.")
        List<String> memberNames = new ArrayList<>();

        @Mixin
        ClusterFileOption cluster;

        ClusterFile readFile() {
            return MemberLookup.resolveMembers(cluster.readFile(), memberNames);
        }

        List<Member> selectMembers(ClusterFile file) {
            if (!memberNames.isEmpty()) {
                return memberNames.stream()
                        .map(name -> JournalCommand.getJournalMember(file, name))
                        .toList();
            }
            List<Member> members = file.getCatalog().getMembers(Role.JOURNAL).stream()
                    .filter(member -> FreePorts.isFree(new Address(member.host(), 0)))
                    .toList();
            if (members.isEmpty()) {
                throw new IllegalArgumentException("no journal replica has an address of this machine");
            }
            return members;
        }
    }

    @Command(
            name = "backup",
            description =
                    "Copy every journal group of a running cluster to DIR. A later backup to DIR adds only new files.")
    static final class Backup implements Callable<Integer> {
        @Parameters(paramLabel = "DIR", description = "A directory on this machine.")
        Path directory;

        @Option(
                names = "--verify-all",
                description = "Read all earlier files of DIR again. Default: the next " + AUDIT_MEBIBYTES
                        + " MiB of each group.")
        boolean verifiesAll;

        @Mixin
        ClusterFileOption cluster;

        @Mixin
        JsonOption json;

        @Override
        public Integer call() throws IOException {
            ClusterFile file = cluster.readFile();
            Catalog catalog = PairLookup.readCatalog(file);
            JournalBackup backup = new JournalBackup(directory, verifiesAll ? Long.MAX_VALUE : AUDIT_MEBIBYTES << 20);
            // Replicas on old disks agree with each other. The check is repeated before any manifest is replaced.
            CompletenessCheck completeness = new CompletenessCheck(file, catalog, COMPLETENESS_TIMEOUT_SECONDS);
            completeness.confirmPairs(catalog.pairs());
            JournalBackup.CatalogReader catalogReader = manifest -> {
                completeness.confirmPairs(catalog.pairs());
                return readBackupCatalog(backup, catalog.getJournalGroup(CatalogLog.JOURNAL_GROUP), manifest);
            };
            Map<String, JournalBackup.Manifest> manifests = new LinkedHashMap<>();
            try (NettyEnvironment environment = NettyEnvironment.start("backup")) {
                environment.setSecurity(file.createClientSecurity(catalog));
                for (JournalBackup.Manifest manifest : backup.updateBackup(environment, catalog, catalogReader)) {
                    manifests.put(manifest.member(), manifest);
                }
            }
            json.printResult(manifests, results -> formatLines(results, result -> "copied " + formatManifest(result)));
            return ExitCode.OK;
        }
    }

    @Command(
            name = "restore",
            description = "Create the journals of stopped, empty replicas on this machine from a backup.")
    static final class Restore extends LocalReplicaCommand {
        @Parameters(index = "0", paramLabel = "DIR", description = "The backup.")
        Path directory;

        @ArgGroup(exclusive = false)
        @Nullable
        OffloadOptions offload;

        @Option(
                names = "--revoke-unregistered-keys",
                description = "Restore although the backup's secret is lost, which revokes the keys of release 0.1.0.")
        boolean revokesUnregisteredKeys;

        @Option(
                names = "--as-copy",
                description = "Create a separate copy of the backup's cluster, with another cluster identifier.")
        boolean copyRequested;

        @Mixin
        JsonOption json;

        @Override
        public Integer call() throws IOException {
            ClusterFile file = readFile();
            JournalBackup backup = new JournalBackup(directory);
            // A group that the file omits would start empty.
            List<String> replicaNames = file.getCatalog().getMembers(Role.JOURNAL).stream()
                    .map(Member::getName)
                    .toList();
            for (String name : backup.listMemberNames()) {
                if (!replicaNames.contains(name)) {
                    throw new IllegalArgumentException(
                            "the backup has a journal group that the cluster file omits; add its replicas to journals: member="
                                    + name);
                }
            }
            Catalog stored = readVerifiedCatalog(backup, file);
            String clusterId = RestoredIdentity.selectClusterId(
                    file, backup.verifyClusterId(ClusterIdentity.NONE), stored, copyRequested);
            Map<String, JournalBackup.Manifest> manifests = new LinkedHashMap<>();
            Catalog restoredCatalog = file.getCatalog().withClusterId(clusterId);
            JournalRestore restore = new JournalRestore(
                    backup,
                    restoredCatalog,
                    offload == null ? null : new JournalRestore.Offload(offload.directory, offload.keptFileCount));
            List<Member> restorableMembers = new ArrayList<>();
            List<Member> emptyMembers = new ArrayList<>();
            for (Member member : selectMembers(file)) {
                int group = member.index() / Catalog.JOURNAL_GROUP_SIZE;
                if (stored.isCommitted()
                        && !stored.hasLogs(group)
                        && !backup.hasManifest(file.getCatalog().getJournalGroup(group))) {
                    JournalRestore.requireEmptyJournal(member, file.getDataDirectory(member));
                    emptyMembers.add(member);
                    LOG.warn(
                            "the replica starts empty, because its group has no pair in the backup: member={}",
                            member.getName());
                } else {
                    var unused = restore.readVerifiedManifest(member);
                    restorableMembers.add(member);
                }
            }
            if (file.listHosts().size() > 1 && !clusterId.equals(file.getConfiguredClusterId())) {
                LOG.warn(
                        "a machine with an empty data directory needs this line in its cluster file: cluster_id: \"{}\"",
                        clusterId);
            }
            List<Path> directories = new ArrayList<>(listOffloadDirectories(file));
            selectMembers(file).forEach(member -> directories.add(file.getDataDirectory(member)));
            try {
                DataOwner.prepareDirectories(file.getDataDirectory(), directories);
                new MachineIdentity(file).assignTo(clusterId);
                for (Member member : emptyMembers) {
                    restore.restoreEmptyReplica(member, file.getDataDirectory(member));
                }
                for (Member member : restorableMembers) {
                    manifests.put(member.getName(), restore.restoreReplica(member, file.getDataDirectory(member)));
                    RestoredCatalogCopy.storeCopy(stored, restoredCatalog, member, file.getDataDirectory(member));
                }
            } finally {
                // The members' user can then repeat a command that has failed.
                DataOwner.transferFiles(file.getDataDirectory(), listOffloadDirectories(file));
            }
            boolean catalogRestored = restorableMembers.stream()
                    .anyMatch(member -> member.index() / Catalog.JOURNAL_GROUP_SIZE == CatalogLog.JOURNAL_GROUP);
            json.printResult(
                    manifests,
                    results -> formatLines(results, result -> "restored " + formatManifest(result))
                            + (catalogRestored ? "\nAfter the start, " + ClusterStatus.SUSPENDED_LOGINS_PROBLEM : ""));
            return ExitCode.OK;
        }

        private List<Path> listOffloadDirectories(ClusterFile file) {
            OffloadOptions options = offload;
            return options == null
                    ? List.of()
                    : selectMembers(file).stream()
                            .map(member -> options.directory.resolve(member.getName()))
                            .toList();
        }

        /** Returns {@link Catalog#EMPTY} on a machine that has only another group's part of the backup. */
        private Catalog readVerifiedCatalog(JournalBackup backup, ClusterFile file) throws IOException {
            List<Member> group = file.getCatalog().getJournalGroup(CatalogLog.JOURNAL_GROUP);
            if (!backup.hasManifest(group)) {
                return Catalog.EMPTY;
            }
            Catalog stored = readBackupCatalog(backup, group, backup.readManifest(group));
            RestoredMembers.verifyMembers(stored, file);
            if (!revokesUnregisteredKeys
                    && !stored.keys().unregisteredRanges().isEmpty()
                    && (!Files.exists(file.getSecretFile())
                            || SecretRotation.isRangeSecretLost(stored.keys(), file.readSecrets()))) {
                throw new IllegalArgumentException(
                        "the backup's unregistered keys need the secret from the time of the backup,"
                                + " and would be revoked with their orders; put that secret in " + file.getSecretFile()
                                + " and any newer one in " + SecretFiles.getStagedFile(file.getSecretFile())
                                + " on every machine, or add --revoke-unregistered-keys");
            }
            return stored;
        }
    }

    @Command(
            name = "offload",
            description = "Make replicas on this machine move their old archive files to DIR, from now on.")
    static final class Offload extends LocalReplicaCommand {
        @Parameters(index = "0", paramLabel = "DIR", description = "Receives one subdirectory per replica.")
        Path directory;

        @Option(names = "--keep-files", paramLabel = "N", description = KEEP_FILES_DESCRIPTION)
        int keptFileCount = DEFAULT_KEPT_FILE_COUNT;

        @Mixin
        JsonOption json;

        @Override
        public Integer call() throws IOException {
            ClusterFile file = readFile();
            Map<String, String> targets = new LinkedHashMap<>();
            for (Member member : selectMembers(file)) {
                Path dataDirectory = file.getDataDirectory(member);
                if (!Files.isDirectory(dataDirectory.resolve("journal"))) {
                    throw new IllegalArgumentException(
                            "the replica has not run on this machine: directory=" + dataDirectory);
                }
                Path target = directory.toAbsolutePath().resolve(member.getName());
                ArchiveDirectories.configureOffload(dataDirectory, target, keptFileCount);
                targets.put(member.getName(), target.toString());
            }
            json.printResult(
                    targets,
                    results -> formatLines(
                            results,
                            target -> "moves all but its newest " + keptFileCount + " archive files to " + target));
            return ExitCode.OK;
        }
    }
}
