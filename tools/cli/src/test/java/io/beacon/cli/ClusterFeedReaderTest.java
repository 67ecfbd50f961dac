package io.beacon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cli.ClusterFeedReader.ProbeResult;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.KeyState;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.runtime.Address;
import io.beacon.sink.FeedAccess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The key of the sink and the REST API. */
class ClusterFeedReaderTest {
    private static final String ORIGINAL_ID = "0123456789abcdef";
    private static final String COPY_ID = "c0c0c0c0c0c0c0c0";

    /** The cluster whose named key each feed accepts, or null for a stopped feed. */
    private final @Nullable String[] clusterIdsByFeedIndex = {ORIGINAL_ID, ORIGINAL_ID};

    private AdminException.@Nullable Kind coordinatorFailure;
    private ClusterFile file;
    private ClusterFeedReader reader;

    @BeforeEach
    void createReader(@TempDir Path directory) throws IOException {
        Files.writeString(directory.resolve("secret"), "a".repeat(64));
        file = ClusterFile.readFile(
                Files.writeString(directory.resolve("cluster.yaml"), "pairs: 1\nfeeds: 2\nsecret_file: secret\n"));
        Catalog catalog = file.getCatalog().withClusterId(ORIGINAL_ID);
        reader = new ClusterFeedReader(
                file,
                catalog,
                () -> {
                    if (coordinatorFailure != null) {
                        throw new AdminException(coordinatorFailure, "the coordinator has no catalog of this cluster");
                    }
                    return catalog;
                },
                this::probeFeed);
    }

    @ParameterizedTest
    @EnumSource(names = {"UNAVAILABLE", "UNAUTHORIZED"})
    void shouldNeverHoldAKeyThatACopyAtTheSameAddressesAccepts(AdminException.Kind failure) throws IOException {
        FeedAccess firstAccess = reader.createAccess();
        assertThat(isAccepted(firstAccess, ORIGINAL_ID)).isTrue();
        assertThat(isAccepted(firstAccess, COPY_ID)).isFalse();

        Arrays.fill(clusterIdsByFeedIndex, null);
        assertThat(reader.readAccess().apiKey()).isEqualTo(firstAccess.apiKey());

        Arrays.fill(clusterIdsByFeedIndex, COPY_ID);
        coordinatorFailure = failure;
        assertThat(reader.readAccess().apiKey()).isEqualTo(firstAccess.apiKey());
    }

    private ProbeResult probeFeed(Address feed, FeedAccess access) {
        String clusterId = clusterIdsByFeedIndex[access.addresses().indexOf(feed)];
        if (clusterId == null) {
            return ProbeResult.UNANSWERED;
        }
        return isAccepted(access, clusterId) ? ProbeResult.ACCEPTED : ProbeResult.REFUSED;
    }

    private boolean isAccepted(FeedAccess access, String clusterId) {
        return new ApiKeys(file.readSecrets(), () -> KeyState.EMPTY, clusterId).authenticateKey(access.apiKey())
                != null;
    }
}
