package io.beacon.cli;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Before the backup, member replace has moved journal-0 from 127.0.0.1:7100 to port 7400 of some host. */
class RestoredMembersTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldRefuseAFormerAddress(boolean restored) throws IOException {
        Catalog stored = createStoredCatalog("127.0.0.2");
        ClusterFile file = writeFile(7100, restored);

        assertThatThrownBy(() -> RestoredMembers.verifyMembers(stored, file))
                .hasMessageContaining("has retired journal-0 at 127.0.0.1:7100");
    }

    @Test
    void shouldAcceptAnUnusedPortOfAFormerHost() throws IOException {
        Catalog stored = createStoredCatalog("127.0.0.2");
        ClusterFile file = writeFile(7500, true);

        assertThatCode(() -> RestoredMembers.verifyMembers(stored, file)).doesNotThrowAnyException();
    }

    @Test
    void shouldAcceptTheStoredAddressAndAFormerPortOfItsHost() throws IOException {
        Catalog stored = createStoredCatalog("127.0.0.1");

        for (ClusterFile file : List.of(writeFile(7400, false), writeFile(7100, false))) {
            assertThatCode(() -> RestoredMembers.verifyMembers(stored, file)).doesNotThrowAnyException();
        }
    }

    @Test
    void shouldRefuseAnotherOrderOfTheReplicas() throws IOException {
        Catalog stored = writeFile(7100, false).getCatalog().withVersion(Catalog.MIN_COMMITTED_VERSION);
        ClusterFile file = ClusterFile.readFile(Files.writeString(
                directory.resolve("cluster.yaml"), "journals: ['127.0.0.1:7100', '127.0.0.1:7300', '127.0.0.1:7200']"));

        assertThatThrownBy(() -> RestoredMembers.verifyMembers(stored, file))
                .hasMessageContaining("journal-1 at 127.0.0.1:7200, journal-2 at 127.0.0.1:7300");
    }

    private Catalog createStoredCatalog(String host) throws IOException {
        ClusterFile original = writeFile(7100, false);
        return original.getCatalog()
                .changeMembers(
                        List.of(original.getMember("journal-0")),
                        List.of(new Member(Role.JOURNAL, 0, host, 7400, false)))
                .withVersion(Catalog.MIN_COMMITTED_VERSION);
    }

    private ClusterFile writeFile(int port, boolean restored) throws IOException {
        String address = "'127.0.0.1:" + port + "'";
        String yaml = "journals: [" + address + ", '127.0.0.1:7200', '127.0.0.1:7300']\n"
                + (restored ? "restored_journals: [" + address + "]\n" : "");
        return ClusterFile.readFile(Files.writeString(directory.resolve("cluster.yaml"), yaml));
    }
}
