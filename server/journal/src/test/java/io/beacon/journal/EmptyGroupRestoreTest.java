package io.beacon.journal;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.journal.backup.JournalBackup;
import io.beacon.journal.backup.JournalRestore;
import io.beacon.journal.client.JournalClient;
import io.beacon.runtime.NettyEnvironment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Restores a group that the backup lacks, with real sockets and files. */
@Timeout(120)
class EmptyGroupRestoreTest {
    @TempDir
    Path directory;

    @Test
    void shouldStartANewHistoryAfterARepeatedRestore() throws IOException {
        ClusterFile file = ClusterFile.createTemporary("{pairs: 1}", directory);
        JournalRestore restore =
                new JournalRestore(new JournalBackup(directory.resolve("backup")), file.getCatalog(), null);
        List<NettyEnvironment> environments = new ArrayList<>();
        try (NettyEnvironment client = NettyEnvironment.start("client")) {
            for (Member member : file.getCatalog().getJournalGroup(0)) {
                Path dataDirectory = file.getDataDirectory(member);
                for (int count = 0; count < 2; count++) {
                    JournalRestore.requireEmptyJournal(member, dataDirectory);
                    restore.restoreEmptyReplica(member, dataDirectory);
                }
                NettyEnvironment environment = NettyEnvironment.start(member.getName(), dataDirectory);
                environments.add(environment);
                environment.setSecurity(file.createNodeSecurity(member));
                environment.execute(
                        new JournalNode(environment, file.getCatalog(), member, JournalSettings.createSmall())::start);
            }
            client.setSecurity(file.createClientSecurity());
            CompletableFuture<Long> generation = new CompletableFuture<>();

            client.execute(
                    () -> new JournalClient(client, file.getCatalog(), 0).readHistoryGeneration(generation::complete));

            assertThat(generation.join()).isPositive();
        } finally {
            environments.forEach(NettyEnvironment::close);
        }
    }
}
