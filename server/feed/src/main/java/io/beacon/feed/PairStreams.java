package io.beacon.feed;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.CommittedEntryEncoder;
import io.beacon.routing.PartitionLinks;
import io.beacon.runtime.Environment;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** The streams of the pairs that the catalog assigns to this feed. */
final class PairStreams {
    private final Member member;
    private final StreamServices services;
    private final PartitionLinks links;
    private final Consumer<PairStream> changeListener;

    private final MessageBuffer message = new MessageBuffer();
    private final Int2ObjectHashMap<PairStream> streamsByPairId = new Int2ObjectHashMap<>();
    private final Map<Integer, VerificationQueue> verificationsByGroup = new LinkedHashMap<>();
    private final Map<Member, PeerFeed> peersByFeed = new LinkedHashMap<>();
    private Catalog catalog;

    PairStreams(
            Environment environment,
            Catalog catalog,
            Member member,
            StreamServices services,
            Consumer<PairStream> changeListener) {
        this.changeListener = changeListener;
        this.catalog = catalog;
        this.member = member;
        this.services = services;
        links = PartitionLinks.createFeedLinks(environment, catalog, member.index());
        links.setOwnerHeartbeatListener(this::onOwnerHeartbeat);
        links.updateCatalog(catalog);
        environment.scheduleRepeating(LiveSource.TICK_NANOS, links::pingAllPartitions);
        assignStreams();
    }

    PartitionLinks getLinks() {
        return links;
    }

    /** Names the stream with the greatest lag among those that hear no owner, or returns null. */
    @Nullable
    String getDegradedReason() {
        List<LiveSource> lagging = services.monitor().getUncoveredSources().stream()
                .filter(LiveSource::isOwnerSilent)
                .toList();
        if (lagging.isEmpty()) {
            return null;
        }
        LiveSource slowest = Collections.max(lagging, Comparator.comparingLong(LiveSource::getStalenessNanos));
        return "hears no owner of " + slowest.getPair().symbol()
                + (lagging.size() > 1 ? " and " + (lagging.size() - 1) + " more" : "")
                + ", and replays the journal instead: lagMillis="
                + TimeUnit.NANOSECONDS.toMillis(slowest.getStalenessNanos());
    }

    long computeMaxDelayNanos() {
        return services.monitor().getUncoveredSources().stream()
                .filter(LiveSource::isOwnerSilent)
                .mapToLong(LiveSource::getStalenessNanos)
                .reduce(services.monitor().getMaxDeliveryNanos(), Math::max);
    }

    Catalog getCatalog() {
        return catalog;
    }

    void updateCatalog(Catalog newCatalog) {
        boolean assignmentChanged = !newCatalog.hasSamePairsAndFeeds(catalog);
        catalog = newCatalog;
        links.updateCatalog(catalog);
        if (assignmentChanged) {
            assignStreams();
        }
    }

    /** Lets other feeds return to this one's relay, also for pairs without a new outcome. */
    void announceStreams() {
        streamsByPairId.values().forEach(PairStream::announceEnd);
    }

    void onPause() {
        verificationsByGroup.values().forEach(VerificationQueue::onPause);
    }

    private void assignStreams() {
        Set<Member> usedFeeds = new HashSet<>();
        for (PairDefinition pair : catalog.pairs()) {
            List<Member> feeds = catalog.getFeeds(pair.pairId());
            PairStream stream = streamsByPairId.get(pair.pairId());
            if (feeds.stream().anyMatch(feed -> feed.index() == member.index())) {
                connectStream(pair, feeds);
                usedFeeds.addAll(feeds);
            } else if (stream != null) {
                stream.setPeers(List.of(), false);
            }
        }
        for (Member feed : List.copyOf(peersByFeed.keySet())) {
            if (!usedFeeds.contains(feed)) {
                peersByFeed.remove(feed).close();
            }
        }
    }

    /** The pair's first feed relays to the others. */
    private void connectStream(PairDefinition pair, List<Member> feeds) {
        PairStream stream = streamsByPairId.computeIfAbsent(
                pair.pairId(),
                (int pairId) -> new PairStream(pair, services, links, getVerifications(pair), changeListener));
        List<PeerFeed> peers = feeds.stream()
                .filter(feed -> feed.index() != member.index())
                .map(this::getPeer)
                .toList();
        stream.setPeers(peers, feeds.get(0).index() == member.index());
    }

    private PeerFeed getPeer(Member feed) {
        return peersByFeed.computeIfAbsent(
                feed,
                peer -> new PeerFeed(services.environment(), services.clock(), member, peer, streamsByPairId::get));
    }

    private VerificationQueue getVerifications(PairDefinition pair) {
        return verificationsByGroup.computeIfAbsent(pair.journalGroup(), group -> {
            VerificationQueue queue = new VerificationQueue(services.environment());
            services.resources().getJournal(pair).addReconnectListener(queue::onReconnect);
            return queue;
        });
    }

    private void onOwnerHeartbeat(
            int partitionId, long maxAgeNanos, IntHashSet stalledGroups, IntHashSet stalledPairIds) {
        stalledPairIds.forEachInt(pairId -> {
            PairStream stream = streamsByPairId.get(pairId);
            if (stream != null) {
                stream.onOwnerStalled(partitionId);
            }
        });
        services.monitor().onOwnerHeartbeat(partitionId, maxAgeNanos, stalledGroups, stalledPairIds);
    }

    private Stream<PairStream> listUnreadyStreams() {
        return verificationsByGroup.values().stream()
                .flatMap(queue -> queue.unreadyPairIds.stream())
                .map(streamsByPairId::get);
    }

    @Nullable
    PairStream findStream(int pairId) {
        return streamsByPairId.get(pairId);
    }

    @Nullable
    String findNotReadyReason(Predicate<PairDefinition> pairFilter) {
        return listUnreadyStreams()
                .filter(stream -> pairFilter.test(stream.getPair()))
                .map(stream -> stream.getVerifier().getNotReadyReason())
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** Lets the first takeover after a restart refuse a log that is too short, before this feed can compare it. */
    void broadcastUnverifiedEntries(CoordinatorClient coordinators) {
        listUnreadyStreams().forEach(stream -> {
            EntryMark entry = stream.getVerifier().getUnverifiedEntry();
            if (entry.sequence() > 0) {
                message.beginMessage(new CommittedEntryEncoder())
                        .pairId(stream.getPair().pairId())
                        .sequence(entry.sequence())
                        .timestampNanos(entry.timestampNanos());
                coordinators.broadcast(message.getBuffer(), message.getLength());
            }
        });
    }
}
