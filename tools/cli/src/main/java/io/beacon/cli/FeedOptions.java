package io.beacon.cli;

import io.beacon.runtime.Address;
import io.beacon.runtime.ClientTls;
import io.beacon.sink.FeedAccess;
import io.beacon.sink.FeedAccessMonitor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How a command reaches the outcome streams: by the feeds' addresses and a key, or by the cluster file and its secret. */
final class FeedOptions {
    @Mixin
    ClusterFileOption cluster = new ClusterFileOption();

    @Option(
            names = "--feed",
            paramLabel = "HOST:PORT",
            split = "\\s*,\\s*",
            splitSynopsisLabel = ",",
            converter = AddressConverter.class,
            description = "Every feed's address, instead of a cluster file. BEACON_API_KEY must hold a privileged key.")
    List<Address> addresses = new ArrayList<>();

    @Option(names = "--ca-file", paramLabel = "FILE", description = "With --feed, the trusted CAs. Default: the JDK's.")
    @Nullable
    Path caFile;

    FeedAccessMonitor startMonitor() throws IOException {
        if (addresses.isEmpty()) {
            return startClusterMonitor();
        }
        String apiKey =
                Objects.requireNonNullElse(System.getenv("BEACON_API_KEY"), "").strip();
        if (apiKey.isEmpty()) {
            throw new IllegalArgumentException(
                    "--feed needs a privileged key in the environment variable BEACON_API_KEY");
        }
        ClientTls tls = caFile == null ? ClientTls.createDefault() : ClientTls.trustAuthorities(caFile);
        FeedAccess access = new FeedAccess(addresses, apiKey, tls);
        return new FeedAccessMonitor(access, () -> access);
    }

    private FeedAccessMonitor startClusterMonitor() throws IOException {
        if (caFile != null) {
            throw new IllegalArgumentException("--ca-file needs --feed");
        }
        ClusterFeedReader reader = new ClusterFeedReader(cluster.readFile());
        return new FeedAccessMonitor(reader.createAccess(), reader);
    }
}
