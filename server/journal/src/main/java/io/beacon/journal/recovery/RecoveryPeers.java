package io.beacon.journal.recovery;

import io.beacon.cluster.Member;
import io.beacon.journal.ReplicaLinks;
import io.beacon.journal.replica.DurableReplies;
import io.beacon.journal.replica.GroupMembers;
import io.beacon.journal.replica.PeerRoutes;
import io.beacon.journal.storage.ReplicaState;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.JournalRecoverEncoder;
import io.beacon.runtime.Connection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Requests one page of logs at a time from the two peers of a learner, and holds their answers. */
final class RecoveryPeers {
    static final class Peer {
        final Member member;
        boolean lost;
        /** Whether the replica recovers without this peer, because of its restart mark. */
        boolean omitted;

        private boolean requestOutstanding;

        /** Repetitions keep it, and only the first answer counts, so a relay can neither replay nor reorder answers. */
        private long requestId;

        /** The newest answer in the current phase. */
        @Nullable
        RecoveryPage answer;

        Peer(Member member) {
            this.member = member;
        }

        boolean isAwaited() {
            return answer == null && !lost && !omitted;
        }
    }

    private final GroupMembers group;
    private final ReplicaState state;
    private final DurableReplies replies;
    private final ReplicaLinks links;
    private final PeerRoutes routes;
    private final DiskHistory history;
    private final List<Peer> peers;
    private final MessageBuffer message = new MessageBuffer();
    private int firstPairId = Integer.MIN_VALUE;

    RecoveryPeers(
            GroupMembers group,
            ReplicaState state,
            DurableReplies replies,
            ReplicaLinks links,
            PeerRoutes routes,
            DiskHistory history) {
        this.group = group;
        this.state = state;
        this.replies = replies;
        this.links = links;
        this.routes = routes;
        this.history = history;
        peers = group.listPeers().stream().map(Peer::new).toList();
    }

    Peer getPeer(int peerIndex) {
        return peers.get(peerIndex);
    }

    /** Returns -1 if the member is not a peer. */
    int findPeerIndex(int memberIndex) {
        return peers.stream().map(peer -> peer.member.index()).toList().indexOf(memberIndex);
    }

    int findRequestedPeer(long requestId) {
        for (int peerIndex = 0; peerIndex < peers.size(); peerIndex++) {
            if (peers.get(peerIndex).requestOutstanding && peers.get(peerIndex).requestId == requestId) {
                return peerIndex;
            }
        }
        return -1;
    }

    /** Returns the first log of the current page. */
    int getFirstPairId() {
        return firstPairId;
    }

    void startPage(int pairId) {
        firstPairId = pairId;
        peers.forEach(peer -> peer.answer = null);
    }

    /** With includeAnswered, it also asks a peer that has answered for this page. */
    void sendRequests(boolean includeAnswered) {
        for (int peerIndex = 0; peerIndex < peers.size(); peerIndex++) {
            Peer peer = peers.get(peerIndex);
            if (!peer.requestOutstanding && (peer.answer == null || includeAnswered)) {
                peer.requestOutstanding = true;
                peer.requestId = routes.createRequestId(peerIndex);
                sendRequest(peerIndex, false);
            }
        }
    }

    void repeatRelayedRequests() {
        for (int peerIndex = 0; peerIndex < peers.size(); peerIndex++) {
            if (peers.get(peerIndex).requestOutstanding && !links.isConnected(peerIndex)) {
                sendRequest(peerIndex, true);
            }
        }
    }

    void endRequest(int peerIndex) {
        peers.get(peerIndex).requestOutstanding = false;
    }

    /** The answers to the outstanding requests will be ignored. */
    void endRequests() {
        peers.forEach(peer -> peer.requestOutstanding = false);
    }

    void discardOutdatedAnswers() {
        for (Peer peer : peers) {
            // The peer has to store a raised generation, and to check its own disk against it.
            if (peer.answer != null && !peer.answer.generations().equals(history.getGenerations())) {
                peer.answer = null;
            }
        }
    }

    List<RecoveryPage> listAnswers() {
        return peers.stream().map(peer -> peer.answer).filter(Objects::nonNull).toList();
    }

    List<Integer> listAnsweredIndexes() {
        return peers.stream()
                .filter(peer -> peer.answer != null)
                .map(peers::indexOf)
                .toList();
    }

    List<String> listAwaitedNames() {
        return peers.stream()
                .filter(Peer::isAwaited)
                .map(peer -> peer.member.getName())
                .toList();
    }

    /** Returns a peer whose disk was empty or damaged, or null unless both peers have answered and neither is declared lost. */
    @Nullable
    Peer findIncompletePeer() {
        Peer incompletePeer = null;
        for (Peer peer : peers) {
            if (peer.answer == null || peer.lost) {
                return null;
            }
            incompletePeer = peer.answer.incomplete() ? peer : incompletePeer;
        }
        return incompletePeer;
    }

    List<Member> listLostPeers() {
        return peers.stream().filter(peer -> peer.lost).map(peer -> peer.member).toList();
    }

    void clearLosses() {
        peers.forEach(peer -> peer.lost = false);
    }

    boolean hasOmittedPeer() {
        return peers.stream().anyMatch(peer -> peer.omitted);
    }

    void clearOmissions() {
        peers.forEach(peer -> peer.omitted = false);
    }

    private void sendRequest(int peerIndex, boolean repeated) {
        long requestId = peers.get(peerIndex).requestId;
        long vector = state.getIncarnationVector();
        DiskGenerations generations = history.getGenerations();
        replies.runWhenDurable(() -> {
            boolean relayed = !links.isConnected(peerIndex);
            Connection connection =
                    relayed ? routes.selectRecoveryRelay(peerIndex, repeated) : links.getConnection(peerIndex);
            if (connection != null) {
                JournalRecoverEncoder request = message.beginMessage(new JournalRecoverEncoder())
                        .incarnationVector(vector)
                        .configurationId(group.computeConfigurationId())
                        .firstPairId(firstPairId)
                        .requestId(requestId)
                        .relayed(relayed ? BooleanType.TRUE : BooleanType.FALSE);
                generations.encodeTo(request::putDiskGenerations);
                connection.send(message.getBuffer(), message.getLength());
            }
        });
    }
}
