package io.beacon.cli;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.journal.recovery.LostReplicaDeclaration;
import io.beacon.journal.storage.JournalChecker;
import io.beacon.node.MemberLookup;
import io.beacon.protocol.Epochs;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.disk.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Operates on journal replicas directly, without the coordinator. */
@Command(
        name = "journal",
        description = "Back up, restore, offload, check or recover the journal.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            JournalCommand.Check.class,
            JournalCommand.DeclareLost.class,
            JournalArchiveCommands.Backup.class,
            JournalArchiveCommands.Restore.class,
            JournalArchiveCommands.Offload.class
        })
final class JournalCommand {
    @Command(
            name = "accept-loss",
            description =
                    "Let the pairs that `status` shows with lost entries continue without them. Orders and trades of those entries are gone for good.")
    int acceptLoss(@Mixin AdminOptions options) {
        return options.runRequest(AdminClient::acceptJournalLoss);
    }

    static Member getJournalMember(ClusterFile file, String memberName) {
        Member member = file.getMember(memberName);
        if (member.role() != Role.JOURNAL) {
            throw new IllegalArgumentException("expected a journal member such as journal-0: member=" + memberName);
        }
        return member;
    }

    @Command(
            name = "check",
            description = "Verify every checksum of a stopped replica on this machine. Exits with 1 on damage.")
    @SuppressWarnings("NullAway.Init") // Injected by picocli.
    static final class Check implements Callable<Integer> {
        @Parameters(paramLabel = "MEMBER", description = "The replica, such as journal-0.")
        String memberName;

        @Mixin
        ClusterFileOption cluster;

        @Mixin
        JsonOption json;

        @Override
        public Integer call() throws IOException {
            ClusterFile file = MemberLookup.resolveMembers(cluster.readFile(), List.of());
            Member member = getJournalMember(file, memberName);
            Path directory = file.getDataDirectory(member);
            if (!Files.isDirectory(directory)) {
                throw new IllegalArgumentException("data directory does not exist: directory=" + directory);
            }
            JournalChecker.Report report;
            try (FileDisk disk = FileDisk.open(directory)) {
                report = JournalChecker.checkFiles(disk, member.index());
            }
            json.printResult(report, this::formatReport);
            return report.problems().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
        }

        private String formatReport(JournalChecker.Report report) {
            StringJoiner lines = new StringJoiner("\n");
            for (JournalChecker.PairSummary pair : report.pairs()) {
                lines.add("pair_id=" + pair.pairId() + " last_sequence=" + pair.lastSequence()
                        + " committed_sequence=" + pair.committedSequence() + " last_epoch="
                        + Epochs.formatEpoch(pair.lastEpoch()) + " promised_epoch="
                        + Epochs.formatEpoch(pair.promisedEpoch()));
            }
            report.problems().forEach(problem -> lines.add("problem: " + problem));
            lines.add(memberName + ": archive_file_count=" + report.archiveFileCount() + " segment_count="
                    + report.segmentCount() + " problem_count="
                    + report.problems().size());
            return lines.toString();
        }
    }

    @Command(
            name = "declare-lost",
            description = "Let the other replicas of a group finish their current recovery without MEMBER. Each of"
                    + " them must prove that its disk is current, unless you accept the loss of data.")
    @SuppressWarnings("NullAway.Init") // Injected by picocli.
    static final class DeclareLost implements Callable<Integer> {
        @Parameters(paramLabel = "MEMBER", description = "The replica that cannot return, such as journal-2.")
        String memberName;

        @Option(
                names = "--accept-data-loss",
                description =
                        "Proceed without that proof, as after a reboot. Committed entries that only MEMBER has are lost.")
        boolean acceptDataLoss;

        @Mixin
        ClusterFileOption cluster;

        @Mixin
        JsonOption json;

        @Override
        public Integer call() {
            ClusterFile file = MemberLookup.resolveAllMembers(cluster.readFile());
            Member lostMember = getJournalMember(file, memberName);
            LostReplicaDeclaration declaration = new LostReplicaDeclaration(lostMember, acceptDataLoss);
            Map<String, LostReplicaDeclaration.Result> resultsByMemberName = new TreeMap<>();
            try (NettyEnvironment environment = NettyEnvironment.start("declare-lost")) {
                environment.setSecurity(file.createClientSecurity());
                for (Member member :
                        file.getCatalog().getJournalGroup(lostMember.index() / Catalog.JOURNAL_GROUP_SIZE)) {
                    if (!member.equals(lostMember)) {
                        CompletableFuture<LostReplicaDeclaration.Result> future = new CompletableFuture<>();
                        environment.execute(() -> declaration.sendTo(environment, member, future::complete));
                        resultsByMemberName.put(member.getName(), future.join());
                    }
                }
            }
            json.printResult(resultsByMemberName, DeclareLost::formatResults);
            boolean accepted = resultsByMemberName.values().stream().allMatch(LostReplicaDeclaration.Result::accepted);
            return accepted ? ExitCode.OK : ExitCode.SOFTWARE;
        }

        private static String formatResults(Map<String, LostReplicaDeclaration.Result> resultsByMemberName) {
            StringJoiner lines = new StringJoiner("\n");
            resultsByMemberName.forEach(
                    (name, result) -> lines.add(name + (result.accepted() ? ": " : ": failed: ") + result.detail()));
            return lines.toString();
        }
    }
}
