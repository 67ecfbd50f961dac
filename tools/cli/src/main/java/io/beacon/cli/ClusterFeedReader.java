package io.beacon.cli;

import io.beacon.client.FeedClient;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.runtime.Address;
import io.beacon.runtime.ClientTls;
import io.beacon.runtime.security.ListenerOwners;
import io.beacon.sink.FeedAccess;
import io.beacon.sink.FeedAccessMonitor;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Derives the access to the feeds from the cluster's catalog and this machine's secrets. */
final class ClusterFeedReader implements FeedAccessMonitor.Reader {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterFeedReader.class);
    private static final int PROBE_TIMEOUT_SECONDS = 2;

    enum ProbeResult {
        ACCEPTED,
        REFUSED,
        UNANSWERED
    }

    private final ClusterFile file;
    private final Supplier<Catalog> catalogSource;
    private final BiFunction<Address, FeedAccess, ProbeResult> feedProbe;
    private Catalog catalog;

    ClusterFeedReader(ClusterFile file) throws IOException {
        this(
                file,
                PairLookup.readCatalog(file),
                () -> new AdminClient(file).getCatalog(),
                ClusterFeedReader::probeFeed);
    }

    /** catalogSource returns the leader's catalog, or throws AdminException. */
    ClusterFeedReader(
            ClusterFile file,
            Catalog firstCatalog,
            Supplier<Catalog> catalogSource,
            BiFunction<Address, FeedAccess, ProbeResult> feedProbe) {
        this.file = file;
        this.catalogSource = catalogSource;
        this.feedProbe = feedProbe;
        catalog = firstCatalog;
    }

    @Override
    public FeedAccess readAccess() throws IOException {
        try {
            catalog = catalogSource.get().withMembersOf(file.getCatalog());
        } catch (AdminException e) {
            LOG.warn("cannot read the cluster's feeds, keeping the last list: {}", e.getMessage());
        }
        return createAccess();
    }

    /** A staged secret is used once a feed refuses the old one. Its machine has then committed, so every feed has the new one. */
    FeedAccess createAccess() throws IOException {
        List<byte[]> secrets = file.readSecrets().listAccepted();
        FeedAccess access = createAccess(secrets.get(secrets.size() - 1));
        return secrets.size() > 1 && probeFeeds(access).anyMatch(ProbeResult.REFUSED::equals)
                ? createAccess(secrets.get(0))
                : access;
    }

    private FeedAccess createAccess(byte[] secret) throws IOException {
        List<Address> feeds = catalog.getMembers(Role.FEED).stream()
                .map(Member::getClientAddress)
                .toList();
        ApiKeys keys = ApiKeys.createForTool(secret, catalog);
        ListenerOwners owners = file.getPlaintextOwners();
        ClientTls tls =
                owners == null ? file.createClientSecurity(catalog).clientTls() : ClientTls.createDefault(owners);
        return new FeedAccess(feeds, keys.createKey(ReplayCommand.REPLAY_IDENTITY), tls);
    }

    private Stream<ProbeResult> probeFeeds(FeedAccess access) {
        return access.addresses().stream().map(feed -> feedProbe.apply(feed, access));
    }

    private static ProbeResult probeFeed(Address feed, FeedAccess access) {
        try (FeedClient client = new FeedClient(List.of(feed), access.apiKey(), access.tls())) {
            return client.listPairs()
                    .handle((pairs, failure) -> failure == null ? ProbeResult.ACCEPTED : ProbeResult.REFUSED)
                    .completeOnTimeout(ProbeResult.UNANSWERED, PROBE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .join();
        }
    }
}
