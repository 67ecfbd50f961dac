package io.beacon.gateway;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.ActivePairsDecoder;
import io.beacon.protocol.codec.ActivePairsEncoder;
import io.beacon.protocol.codec.ListActivePairsDecoder;
import io.beacon.protocol.codec.ListActivePairsEncoder;
import io.beacon.routing.OwnerConfirmations;
import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Link;
import io.beacon.runtime.network.TransportTimeouts;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2LongHashMap;

/**
 * Ends the sessions that need a pair which only another gateway can serve. A shard cannot tell a failed link from a pair
 * without an owner, so it asks the other gateways. If they lack the owner too, the sessions stay: a resume would wait for that
 * pair, and they could no longer trade on the others.
 */
final class PeerGateways {
    /** A shard asks after this long without a subscription, and an answer is valid for as long. */
    private static final int TIMEOUT_TICK_COUNT = 1000 / SessionManager.TICK_MILLIS;

    private static final long TIMEOUT_NANOS =
            TIMEOUT_TICK_COUNT * TimeUnit.MILLISECONDS.toNanos(SessionManager.TICK_MILLIS);

    /** How long the answers must agree. The time contains one whole connection attempt, whenever the last one began. */
    private static final long CONFIRMATION_TICK_COUNT =
            2 * TimeUnit.NANOSECONDS.toMillis(TransportTimeouts.CONNECT_TIMEOUT_NANOS) / SessionManager.TICK_MILLIS;

    private static final int REQUEST_INTERVAL_TICK_COUNT = TIMEOUT_TICK_COUNT / 2;

    private final Environment environment;
    private final Router router;
    private final SessionTable sessionTable;
    private final Member self;
    private final MessageBuffer message = new MessageBuffer();
    /** Empty while no channel is overdue. */
    private final List<Peer> peers = new ArrayList<>();

    private List<Address> peerAddresses = List.of();
    private long tickCount;
    private long quorumExpiryTickCount;

    /** The successive ticks at which some partition was not connected. */
    private long missingLinkTickCount;

    private long nextIdleCheckTickCount;
    private volatile boolean hasCutOffChannel;

    PeerGateways(Environment environment, Router router, SessionTable sessionTable, Member self, Catalog catalog) {
        this.environment = environment;
        this.router = router;
        this.sessionTable = sessionTable;
        this.self = self;
        updateCatalog(catalog);
    }

    void updateCatalog(Catalog catalog) {
        List<Address> addresses = catalog.getMembers(Role.GATEWAY).stream()
                .filter(member -> member.index() != self.index())
                .map(Member::getInternalAddress)
                .toList();
        if (!addresses.equals(peerAddresses)) {
            peerAddresses = addresses;
            closeLinks();
        }
    }

    /** Any thread may call it. */
    boolean hasCutOffChannel() {
        return hasCutOffChannel;
    }

    /** One shard answers for its gateway. */
    void startServer() {
        environment.listen(
                self.getInternalAddress(), ConnectionKind.INTERNAL, () -> (connection, buffer, offset, length) -> {
                    if (Messages.getTemplateId(buffer, offset) == ListActivePairsDecoder.TEMPLATE_ID) {
                        sendActivePairs(
                                connection,
                                Messages.wrapMessage(new ListActivePairsDecoder(), buffer, offset)
                                        .activeEpochsHash());
                    }
                });
    }

    /** Runs every {@link SessionManager#TICK_MILLIS}. */
    void onTick() {
        tickCount++;
        missingLinkTickCount = router.getPartitionLinks().isEveryPartitionConnected() ? 0 : missingLinkTickCount + 1;
        boolean needsAnswers = checkChannel(router.getRegistryChannel());
        router.listOutstandingChannels().forEach(router::watchChannel);
        boolean linkMissing = missingLinkTickCount >= TIMEOUT_TICK_COUNT;
        if (linkMissing || router.getPartitionLinks().hasCommitStall()) {
            needsAnswers = true;
            if (isInMinority()) {
                router.watchAllChannels();
            }
        }
        List<PairChannel> channels = router.getWatchedChannels().getChannels();
        for (int index = 0; index < channels.size(); index++) {
            needsAnswers |= checkChannel(channels.get(index));
        }
        router.getWatchedChannels().retainChannels(channel -> !channel.isHealthy() || hasNewerOwner(channel));
        hasCutOffChannel = router.getRegistryChannel().isCutOff()
                || router.getWatchedChannels().getChannels().stream().anyMatch(PairChannel::isCutOff);
        checkLogins();
        checkIdleSessions();
        if (!needsAnswers) {
            closeLinks();
        } else if (peers.isEmpty()) {
            peerAddresses.forEach(address -> peers.add(new Peer(address)));
        } else if (tickCount % REQUEST_INTERVAL_TICK_COUNT == 0) {
            peers.forEach(Peer::sendRequest);
            if (!reachesMajority()) {
                probeOwners();
            }
        }
    }

    /** Returns whether the channel has been without a subscription, or an entry without an outcome, for the timeout, cannot commit, or may have another owner. */
    private boolean checkChannel(PairChannel channel) {
        OwnerContact contact = channel.ownerContact;
        contact.detachedTickCount = contact.isDetached() ? contact.detachedTickCount + 1 : 0;
        boolean detached = contact.detachedTickCount >= TIMEOUT_TICK_COUNT;
        boolean linkMissing = missingLinkTickCount >= TIMEOUT_TICK_COUNT;
        // An idle pair looks like one that a partition without a link has taken over.
        boolean mayHaveMoved = linkMissing && contact.getIdleNanos(environment.getMonotonicNanos()) >= TIMEOUT_NANOS;
        boolean overdue = detached
                || (contact.isActive()
                        && (mayHaveMoved || channel.getWaitingNanos() >= TIMEOUT_NANOS || !channel.canCommit()));
        boolean localFault = overdue
                && (isActiveOnPeer(channel.getPairId(), detached ? Epochs.NONE : contact.getEpoch()) || isInMinority());
        contact.localFaultTickCount = localFault ? contact.localFaultTickCount + 1 : 0;
        boolean cutOff = contact.localFaultTickCount >= CONFIRMATION_TICK_COUNT;
        channel.setCutOff(
                cutOff || (channel.isBlocked() && router.getRegistryChannel().isCutOff()));
        contact.missingOutcomes = cutOff && (detached || linkMissing);
        return overdue;
    }

    private void checkIdleSessions() {
        if (tickCount >= nextIdleCheckTickCount
                && router.getWatchedChannels().getChannels().stream()
                        .anyMatch(channel -> channel.ownerContact.missingOutcomes)) {
            nextIdleCheckTickCount = tickCount + TIMEOUT_TICK_COUNT;
            peers.forEach(Peer::updateReachablePairs);
            sessionTable.copySessions().forEach(this::checkIdleSession);
        }
    }

    /** Ends a session that may be missing outcomes, unless its resume would only make its other pairs unavailable too. */
    private void checkIdleSession(Session session) {
        List<SessionPair> pairs = session.getPairs().copyPairs();
        for (SessionPair pair : pairs) {
            if (pair.channel.ownerContact.missingOutcomes && pair.expectsOutcomes()) {
                // The owner has ended a login with cancel-on-disconnect, which its client must learn.
                if (session.hasCancelOnDisconnect()
                        || isInMinority()
                        || peers.stream().anyMatch(peer -> peer.canResume(pairs))) {
                    pair.channel.disconnectSession(session);
                }
                return;
            }
        }
    }

    private boolean isInMinority() {
        return !reachesMajority() && tickCount >= quorumExpiryTickCount;
    }

    /** A pending login loses nothing by trying another gateway, so it does not need evidence of a split. */
    private void checkLogins() {
        PairChannel registry = router.getRegistryChannel();
        OwnerContact contact = registry.ownerContact;
        if (contact.detachedTickCount >= TIMEOUT_TICK_COUNT + CONFIRMATION_TICK_COUNT
                && !contact.isConnected()
                && !reachesMajority()) {
            registry.disconnectWaitingSessions();
        }
    }

    /** An owner with a journal quorum shows that this side of a possible split can trade, whether or not the peers run. */
    private void probeOwners() {
        Set<List<Integer>> probedPaths = new HashSet<>();
        for (PairChannel channel : listActiveChannels()) {
            if (!probedPaths.add(List.of(channel.getOwnerPartitionId(), channel.journalGroup))) {
                continue;
            }
            OwnerConfirmations owner = router.getPartitionLinks().getConfirmations(channel.getPairId());
            long requestId = owner.requestConfirmation();
            owner.awaitResponse(() -> {
                if (owner.isConfirmed(requestId)) {
                    quorumExpiryTickCount = tickCount + TIMEOUT_TICK_COUNT;
                }
            });
        }
    }

    private boolean isActiveOnPeer(int pairId, long excludedEpoch) {
        return peers.stream().anyMatch(peer -> peer.isResponding() && peer.epochsByPairId.get(pairId) > excludedEpoch);
    }

    private boolean hasNewerOwner(PairChannel channel) {
        return !peers.isEmpty() && isActiveOnPeer(channel.getPairId(), channel.ownerContact.getEpoch());
    }

    private List<PairChannel> listActiveChannels() {
        return Stream.concat(Stream.of(router.getRegistryChannel()), router.getTradingChannels().stream())
                .filter(channel -> channel.ownerContact.isActive())
                .toList();
    }

    private boolean reachesMajority() {
        return 2 * (1 + peers.stream().filter(Peer::isResponding).count()) > 1 + peerAddresses.size();
    }

    private void closeLinks() {
        peers.forEach(peer -> peer.link.close());
        peers.clear();
    }

    private void sendActivePairs(Connection connection, long requesterHash) {
        // With equal subscriptions, this gateway serves no pair that the requester lacks.
        List<PairChannel> channels =
                requesterHash == router.getPartitionLinks().getActiveEpochsHash() ? List.of() : listActiveChannels();
        ActivePairsEncoder.PairsEncoder pairs =
                message.beginMessage(new ActivePairsEncoder()).pairsCount(channels.size());
        channels.forEach(channel -> pairs.next().pairId(channel.getPairId()).epoch(channel.ownerContact.getEpoch()));
        connection.send(message.getBuffer(), message.getLength());
    }

    private final class Peer implements ConnectionHandler {
        final Long2LongHashMap epochsByPairId = new Long2LongHashMap(Epochs.NONE);
        final Link link;
        /** The trading pairs that a login on this peer can fence. */
        private final IntHashSet reachablePairIds = new IntHashSet();

        private long expiryTickCount;

        Peer(Address address) {
            link = new Link(environment, address, this);
        }

        boolean isResponding() {
            return tickCount < expiryTickCount;
        }

        boolean canResume(List<SessionPair> pairs) {
            return pairs.stream().allMatch(pair -> reachablePairIds.contains(pair.channel.getPairId()));
        }

        void updateReachablePairs() {
            reachablePairIds.clear();
            if (isResponding() && reachesOwner(router.getRegistryChannel())) {
                router.getTradingChannels().stream()
                        .filter(this::reachesOwner)
                        .forEach(channel -> reachablePairIds.add(channel.getPairId()));
            }
        }

        private boolean reachesOwner(PairChannel channel) {
            long epoch = epochsByPairId.get(channel.getPairId());
            return epoch > Epochs.NONE
                    && epoch >= channel.ownerContact.getEpoch()
                    && !isActiveOnPeer(channel.getPairId(), epoch);
        }

        void sendRequest() {
            Connection connection = link.getConnection();
            if (connection != null) {
                message.beginMessage(new ListActivePairsEncoder())
                        .activeEpochsHash(router.getPartitionLinks().getActiveEpochsHash());
                connection.send(message.getBuffer(), message.getLength());
            }
        }

        @Override
        public void onOpen(Connection connection) {
            sendRequest();
        }

        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
            if (Messages.getTemplateId(buffer, offset) == ActivePairsDecoder.TEMPLATE_ID) {
                expiryTickCount = tickCount + TIMEOUT_TICK_COUNT;
                epochsByPairId.clear();
                Messages.wrapMessage(new ActivePairsDecoder(), buffer, offset)
                        .pairs()
                        .forEach(pair -> recordEpoch(pair.pairId(), pair.epoch()));
            }
        }

        private void recordEpoch(int pairId, long epoch) {
            epochsByPairId.put(pairId, epoch);
            PairChannel channel = router.findTradingChannel(pairId);
            if (channel != null && epoch > channel.ownerContact.getEpoch()) {
                router.watchChannel(channel);
            }
        }
    }
}
