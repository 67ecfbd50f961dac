package io.beacon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.KeyState;
import io.beacon.cluster.KeyState.LostRange;
import io.beacon.cluster.KeyState.SessionIdRange;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.node.LiveCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cluster has two journal groups, and the backup's catalog has recorded a restore. */
class RestoredCatalogCopyTest {
    private static final String CLUSTER_ID = "0000000000000001";
    private static final KeyState KEYS = KeyState.EMPTY
            .withLostRange(new LostRange(new SessionIdRange(100, 200), 1))
            .withSessionIdLimit(300);

    @TempDir
    Path directory;

    private ClusterFile file;
    private Catalog restored;
    private Catalog stored;

    @BeforeEach
    void createCatalogs() throws IOException {
        file = ClusterFile.readFile(Files.writeString(
                directory.resolve("cluster.yaml"),
                "{journals: 6, cluster_id: '" + CLUSTER_ID + "', data_directory: '" + directory.resolve("data")
                        + "'}"));
        restored = file.getCatalog().withClusterId(CLUSTER_ID);
        stored = restored.withKeys(KEYS).withVersion(Catalog.MIN_COMMITTED_VERSION);
    }

    @Test
    void shouldGiveAReplicaOfAnotherGroupTheKeysOfItsBackup() throws IOException {
        storeCopy(stored, "journal-3");

        assertThat(LiveCatalog.findStoredCatalog(file))
                .extracting(Catalog::keys)
                .isEqualTo(KEYS);
    }

    @Test
    void shouldKeepAnExistingCopy() throws IOException {
        storeCopy(stored, "journal-3");
        storeCopy(stored.withKeys(KEYS.withSessionIdLimit(250)), "journal-3");

        assertThat(LiveCatalog.findStoredCatalog(file))
                .extracting(Catalog::keys)
                .isEqualTo(KEYS);
    }

    @Test
    void shouldStoreNoCopyInGroup0() throws IOException {
        assertThat(storeCopy(stored, "journal-0")).doesNotExist();
    }

    @Test
    void shouldStoreNoCatalogWithoutARecordedRestore() throws IOException {
        assertThat(storeCopy(stored.withKeys(KeyState.EMPTY), "journal-3")).doesNotExist();
        assertThat(storeCopy(Catalog.EMPTY, "journal-3")).doesNotExist();
    }

    @Test
    void shouldStoreNoCatalogOfAnotherCluster() throws IOException {
        assertThat(storeCopy(stored.withClusterId("0000000000000002"), "journal-3"))
                .doesNotExist();
    }

    @Test
    void shouldStoreNoCatalogWithOtherAddresses() throws IOException {
        Catalog moved = stored.changeMembers(
                List.of(file.getMember("journal-0")), List.of(new Member(Role.JOURNAL, 0, "127.0.0.2", 7400, false)));

        assertThat(storeCopy(moved, "journal-3")).doesNotExist();
    }

    /** Returns the path of the replica's copy. */
    private Path storeCopy(Catalog backupCatalog, String replicaName) throws IOException {
        Member replica = file.getMember(replicaName);
        Path dataDirectory = Files.createDirectories(file.getDataDirectory(replica));
        RestoredCatalogCopy.storeCopy(backupCatalog, restored, replica, dataDirectory);
        return dataDirectory.resolve(".catalog");
    }
}
