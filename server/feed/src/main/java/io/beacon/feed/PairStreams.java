package io.beacon.feed;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.PartitionLinks;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.CommittedEntryEncoder;
import io.beacon.runtime.Environment;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The streams of the pairs that the catalog assigns to this feed. */
final class PairStreams {
    private final Member member;
    private final OutcomeStore store;
    private final Regenerator regenerator;
    private final PartitionLinks links;
    private final ReplayResources resources;
    private final IntConsumer lossListener;
    private final MessageBuffer message = new MessageBuffer();
    private final Int2ObjectHashMap<PairStream> streamsByPairId = new Int2ObjectHashMap<>();
    private Catalog catalog;

    PairStreams(
            Environment environment,
            Catalog catalog,
            Member member,
            OutcomeStore store,
            Regenerator regenerator,
            ReplayResources resources,
            IntConsumer lossListener) {
        this.resources = resources;
        this.lossListener = lossListener;
        this.catalog = catalog;
        this.member = member;
        this.store = store;
        this.regenerator = regenerator;
        links = new PartitionLinks(environment, catalog, Records.NO_GATEWAY_ID);
        updateCatalog(catalog);
    }

    PartitionLinks getLinks() {
        return links;
    }

    void onSecond() {
        streamsByPairId.values().forEach(PairStream::onSecond);
    }

    Catalog getCatalog() {
        return catalog;
    }

    void updateCatalog(Catalog newCatalog) {
        catalog = newCatalog;
        links.updateCatalog(catalog);
        for (PairDefinition pair : catalog.pairs()) {
            if (!streamsByPairId.containsKey(pair.pairId())
                    && catalog.getFeeds(pair.pairId()).stream().anyMatch(feed -> feed.index() == member.index())) {
                streamsByPairId.put(
                        pair.pairId(), new PairStream(pair, store, regenerator, links, resources, lossListener));
            }
        }
    }

    @Nullable
    PairStream findStream(int pairId) {
        return streamsByPairId.get(pairId);
    }

    void flushBlocks() {
        streamsByPairId.values().forEach(PairStream::flushBlock);
    }

    @Nullable
    String getNotReadyReason() {
        return streamsByPairId.values().stream()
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
