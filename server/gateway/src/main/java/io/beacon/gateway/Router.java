package io.beacon.gateway;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Feature;
import io.beacon.cluster.PairDefinition;
import io.beacon.protocol.Records;
import io.beacon.routing.OwnerConfirmations;
import io.beacon.routing.PartitionLinks;
import io.beacon.runtime.Connector;
import io.beacon.runtime.RunClock;
import io.beacon.runtime.network.TransportTimeouts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The channels of all pairs. A round visits only the channels that have work. */
final class Router {
    static final long EXPIRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private final ShardResources resources;
    private final PartitionLinks partitionLinks;
    private final RunClock tickClock;
    private final boolean monitorsEveryPair;
    private final PairChannel registryChannel;
    private final AddedPairGate addedPairGate;
    private final List<PairChannel> tradingChannels = new ArrayList<>();
    private final Int2ObjectHashMap<PairChannel> tradingChannelsByPairId = new Int2ObjectHashMap<>();
    private final ArrayDeque<PairChannel> channelsToFlush = new ArrayDeque<>();
    private final ArrayDeque<PairChannel> channelsToExpire = new ArrayDeque<>();
    private final ChannelSet outstandingChannels = new ChannelSet();

    /** Contains every trading channel that is not {@link PairChannel#isHealthy}. */
    private final ChannelSet watchedChannels = new ChannelSet();

    private final ExpandableArrayBuffer batchBuffer = new ExpandableArrayBuffer();
    private Catalog appliedCatalog = Catalog.EMPTY;
    private boolean expiryTimerRunning;
    private boolean expiryDue;
    private int channelCount;
    private long lastTickNanos;

    Router(ShardResources resources, Connector connector, Catalog catalog, boolean monitorsEveryPair) {
        this.monitorsEveryPair = monitorsEveryPair;
        this.resources = resources;
        lastTickNanos = resources.environment().getMonotonicNanos();
        tickClock =
                new RunClock(resources.environment(), TimeUnit.MILLISECONDS.toNanos(2L * SessionManager.TICK_MILLIS));
        partitionLinks = new PartitionLinks(resources.environment(), connector, catalog, resources.gatewayId());
        registryChannel = new PairChannel(this, resources, partitionLinks, Records.SESSION_REGISTRY_PAIR_ID, 0);
        addedPairGate = new AddedPairGate(getRegistryConfirmations(), registryChannel);
        updateCatalog(catalog);
    }

    void updateCatalog(Catalog catalog) {
        appliedCatalog = catalog;
        partitionLinks.updateCatalog(catalog);
        for (PairDefinition pair : catalog.getTradingPairs()) {
            if (!tradingChannelsByPairId.containsKey(pair.pairId())) {
                PairChannel channel =
                        new PairChannel(this, resources, partitionLinks, pair.pairId(), pair.journalGroup());
                tradingChannels.add(channel);
                watchChannel(channel);
                addedPairGate.addChannel(channel);
                tradingChannelsByPairId.put(pair.pairId(), channel);
            }
        }
    }

    /** Returns false while a partition has announced a pair that has no channel yet. */
    boolean hasEveryPair() {
        return partitionLinks.getAnnouncements().hasEveryPair(appliedCatalog);
    }

    /** Returns whether the catalog may be from before a restore. {@link #hasEveryPair} is then false. */
    boolean isCatalogOutdated() {
        return partitionLinks.getAnnouncements().predatesConnection(appliedCatalog);
    }

    /** One shard of a gateway subscribes to unused pairs too. Its readiness and its responses to other gateways need that. */
    boolean monitorsEveryPair() {
        return monitorsEveryPair;
    }

    boolean isEnabled(Feature feature) {
        return appliedCatalog.isEnabled(feature);
    }

    void confirmPairs(Consumer<Boolean> listener) {
        partitionLinks.confirmPairs(appliedCatalog, listener);
    }

    OwnerConfirmations getRegistryConfirmations() {
        return partitionLinks.getConfirmations(Records.SESSION_REGISTRY_PAIR_ID);
    }

    AddedPairGate getAddedPairGate() {
        return addedPairGate;
    }

    PartitionLinks getPartitionLinks() {
        return partitionLinks;
    }

    /** Returns the clock of the timeouts that are checked every {@link SessionManager#TICK_MILLIS}. */
    RunClock getTickClock() {
        return tickClock;
    }

    PairChannel getRegistryChannel() {
        return registryChannel;
    }

    List<PairDefinition> getTradingPairs() {
        return appliedCatalog.getTradingPairs();
    }

    boolean hasTradingPair(int pairId) {
        return pairId != Records.SESSION_REGISTRY_PAIR_ID && appliedCatalog.findPair(pairId) != null;
    }

    List<PairChannel> getTradingChannels() {
        return tradingChannels;
    }

    @Nullable
    PairChannel findTradingChannel(int pairId) {
        return tradingChannelsByPairId.get(pairId);
    }

    PairChannel getTradingChannel(int pairId) {
        return Objects.requireNonNull(findTradingChannel(pairId));
    }

    @Nullable
    String getNotReadyReason() {
        return findMissingRoute(watchedChannels.getChannels());
    }

    /**
     * Returns why a resume might have to wait, or null. A client asks this before it gives up a working login.
     *
     * @param pairIds the session's pairs, or null for every pair
     */
    @Nullable
    String findResumeObstacle(@Nullable List<Integer> pairIds) {
        if (pairIds == null) {
            String reason = getNotReadyReason();
            return reason != null || !partitionLinks.hasCommitStall() ? reason : findCommitStall(tradingChannels);
        }
        if (!pairIds.stream().allMatch(tradingChannelsByPairId::containsKey)) {
            return "the gateway's catalog lacks a named pair";
        }
        List<PairChannel> channels =
                pairIds.stream().map(this::getTradingChannel).toList();
        String reason = findMissingRoute(channels);
        return reason != null ? reason : findCommitStall(channels);
    }

    private @Nullable String findMissingRoute(Iterable<PairChannel> channels) {
        if (!registryChannel.hasOwner()) {
            return "no route to the session registry";
        }
        if (isCatalogOutdated()) {
            return "waiting for a newer catalog than version=" + appliedCatalog.version();
        }
        for (PairChannel channel : channels) {
            if (!channel.hasOwner()) {
                return "no route to pairId=" + channel.getPairId();
            }
            if (channel.isBlocked()) {
                return "the session registry has not confirmed pairId=" + channel.getPairId();
            }
        }
        return null;
    }

    private @Nullable String findCommitStall(List<PairChannel> channels) {
        return Stream.concat(Stream.of(registryChannel), channels.stream())
                .filter(channel -> !channel.canCommit())
                .map(channel -> "the owner of pairId=" + channel.getPairId() + " cannot commit")
                .findFirst()
                .orElse(null);
    }

    void reportOfferedCommands() {
        listOutstandingChannels().forEach(channel -> channel.reportOfferedCommands(batchBuffer));
    }

    /** Runs at each tick. Returns the channels that have lost contact with their owners. */
    List<PairChannel> checkOwnerContacts() {
        long nowNanos = resources.clock().getNanos();
        if (nowNanos - lastTickNanos >= TransportTimeouts.SILENCE_TIMEOUT_NANOS) {
            watchAllChannels(); // Any owner may have closed its connection during this pause.
        }
        tickClock.getNanos(); // It must be read in every tick.
        List<PairChannel> lostChannels = new ArrayList<>();
        for (PairChannel channel : watchedChannels.getChannels()) {
            channel.ownerContact.onTick(nowNanos);
            if (channel.ownerContact.isLost()) {
                lostChannels.add(channel);
            }
        }
        lastTickNanos = nowNanos;
        return lostChannels;
    }

    int allocateChannelIndex() {
        return channelCount++;
    }

    void watchChannel(PairChannel channel) {
        if (channel != registryChannel && watchedChannels.addChannel(channel)) {
            channel.ownerContact.resumeTicks(lastTickNanos);
        }
    }

    void watchAllChannels() {
        tradingChannels.forEach(this::watchChannel);
    }

    ChannelSet getWatchedChannels() {
        return watchedChannels;
    }

    void addOutstandingChannel(PairChannel channel) {
        if (channel != registryChannel) {
            outstandingChannels.addChannel(channel);
        }
    }

    /** Returns the trading channels that have {@link PairChannel#hasOutstandingCommands}. */
    List<PairChannel> listOutstandingChannels() {
        return outstandingChannels.retainChannels(PairChannel::hasOutstandingCommands);
    }

    void scheduleFlush(PairChannel channel) {
        if (!channel.flushScheduled) {
            channel.flushScheduled = true;
            channelsToFlush.addLast(channel);
        }
    }

    void scheduleExpiry(PairChannel channel) {
        if (!channel.expiryScheduled) {
            channel.expiryScheduled = true;
            channelsToExpire.addLast(channel);
        }
    }

    /** Ends a round. Credits are used before orders expire, so a pause of this thread alone refuses little. */
    void pollChannels() {
        addedPairGate.unblockChannels();
        flushChannels();
        if (expiryDue) {
            expiryDue = false;
            expireOrders();
            flushChannels(); // A refusal can overflow a session, whose close submits SESSION_END entries.
        }
        partitionLinks.sendCommandFrames();
        if (!expiryTimerRunning && !channelsToExpire.isEmpty()) {
            expiryTimerRunning = true;
            resources.environment().schedule(EXPIRY_INTERVAL_NANOS, this::onExpiryTimer);
        }
    }

    private void onExpiryTimer() {
        expiryTimerRunning = false;
        expiryDue = true;
    }

    private void flushChannels() {
        while (!channelsToFlush.isEmpty()) {
            PairChannel channel = channelsToFlush.removeFirst();
            channel.flushScheduled = false;
            channel.flushEntries(batchBuffer);
        }
    }

    private void expireOrders() {
        for (int remainingCount = channelsToExpire.size(); remainingCount > 0; remainingCount--) {
            PairChannel channel = channelsToExpire.removeFirst();
            channel.expiryScheduled = false;
            channel.expireOrders();
            if (channel.hasWaitingSessions()) {
                scheduleExpiry(channel);
            }
        }
    }
}
