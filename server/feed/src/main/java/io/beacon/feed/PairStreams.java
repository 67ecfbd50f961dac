package io.beacon.feed;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.PartitionLinks;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.CommittedEntryEncoder;
import io.beacon.runtime.Environment;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The streams of the pairs that the catalog assigns to this feed. */
final class PairStreams {
    private final Member member;
    private final StreamServices services;
    private final PartitionLinks links;

    private final MessageBuffer message = new MessageBuffer();
    private final Int2ObjectHashMap<PairStream> streamsByPairId = new Int2ObjectHashMap<>();
    private final Map<Member, RelayReceiver> receiversByFeed = new LinkedHashMap<>();
    private Catalog catalog;

    PairStreams(Environment environment, Catalog catalog, Member member, StreamServices services) {
        this.catalog = catalog;
        this.member = member;
        this.services = services;
        environment.scheduleRepeating(
                LiveSource.TICK_NANOS, () -> streamsByPairId.values().forEach(PairStream::onTick));
        links = PartitionLinks.createFeedLinks(environment, catalog, member.index());
        updateCatalog(catalog);
    }

    PartitionLinks getLinks() {
        return links;
    }

    /** Names the stream with the greatest lag among those that hear no owner, or returns null. */
    @Nullable
    String getDegradedReason() {
        List<PairStream> lagging = streamsByPairId.values().stream()
                .filter(stream -> stream.getLagNanos() >= 0)
                .toList();
        if (lagging.isEmpty()) {
            return null;
        }
        PairStream slowest = Collections.max(lagging, Comparator.comparingLong(PairStream::getLagNanos));
        return "hears no owner of " + slowest.getPair().symbol()
                + (lagging.size() > 1 ? " and " + (lagging.size() - 1) + " more" : "")
                + ", and replays the journal instead: lagMillis="
                + TimeUnit.NANOSECONDS.toMillis(slowest.getLagNanos());
    }

    long computeMaxDelayNanos() {
        return streamsByPairId.values().stream()
                .mapToLong(PairStream::getDelayNanos)
                .max()
                .orElse(0);
    }

    Catalog getCatalog() {
        return catalog;
    }

    void updateCatalog(Catalog newCatalog) {
        catalog = newCatalog;
        links.updateCatalog(catalog);
        receiversByFeed.values().forEach(RelayReceiver::removeStreams);
        for (PairDefinition pair : catalog.pairs()) {
            List<Member> feeds = catalog.getFeeds(pair.pairId());
            if (feeds.stream().anyMatch(feed -> feed.index() == member.index())) {
                connectStream(pair, feeds);
            }
        }
        receiversByFeed.values().removeIf(RelayReceiver::closeIfUnused);
    }

    /** The pair's first feed relays to the others. */
    private void connectStream(PairDefinition pair, List<Member> feeds) {
        PairStream stream =
                streamsByPairId.computeIfAbsent(pair.pairId(), (int pairId) -> new PairStream(pair, services, links));
        boolean first = feeds.get(0).index() == member.index();
        stream.setRelayedFeeds(first ? feeds.subList(1, feeds.size()) : List.of());
        if (!first) {
            receiversByFeed
                    .computeIfAbsent(
                            feeds.get(0),
                            sender -> new RelayReceiver(services.environment(), services.clock(), member, sender))
                    .addStream(stream);
        }
    }

    @Nullable
    PairStream findStream(int pairId) {
        return streamsByPairId.get(pairId);
    }

    @Nullable
    String findNotReadyReason(Predicate<PairDefinition> pairFilter) {
        return streamsByPairId.values().stream()
                .filter(stream -> pairFilter.test(stream.getPair()))
                .map(stream -> stream.getVerifier().getNotReadyReason())
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** Lets the first takeover after a restart refuse a log that is too short, before this feed can compare it. */
    void broadcastUnverifiedEntries(CoordinatorClient coordinators) {
        streamsByPairId.forEachInt((pairId, stream) -> {
            EntryMark entry = stream.getVerifier().getUnverifiedEntry();
            if (entry.sequence() > 0) {
                message.beginMessage(new CommittedEntryEncoder())
                        .pairId(pairId)
                        .sequence(entry.sequence())
                        .timestampNanos(entry.timestampNanos());
                coordinators.broadcast(message.getBuffer(), message.getLength());
            }
        });
    }
}
