package io.beacon.coordinator.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketAddress;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A ZooKeeper member that resigns as the ensemble's leader when {@link LeaderHealth} finds a fault. It only closes its
 * followers' connections and delays its next vote, as a network fault could, so ZooKeeper's safety is unaffected.
 * After a failed write it delays its vote too, and if the write was to its transaction log, it reloads its data as at a start.
 */
final class ResigningQuorumPeer extends QuorumPeer {
    private static final Logger LOG = LoggerFactory.getLogger(ResigningQuorumPeer.class);
    private static final long CHECK_INTERVAL_MILLIS = 100;
    /** The others elect a leader meanwhile. This member has the newest transaction, so it would win again. */
    private static final long VOTE_DELAY_MILLIS = 3_000;
    /** With packet loss, a follower notices the end of the term late, and may spend seconds reconnecting to this member. */
    private static final long SLOW_LINKS_VOTE_DELAY_MILLIS = 10_000;

    private final AtomicBoolean epochWriteFailed = new AtomicBoolean();
    private final LeaderHealth.Resignation lastResignation = new LeaderHealth.Resignation();
    private volatile @Nullable MonitoredLeader currentLeader;

    ResigningQuorumPeer() throws SaslException {}

    @Override
    public void run() {
        ScheduledExecutorService timer =
                Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("zookeeper-leader-health", true));
        var unused = timer.scheduleWithFixedDelay(this::checkLeader, 0, CHECK_INTERVAL_MILLIS, MILLISECONDS);
        try {
            super.run();
        } finally {
            timer.shutdownNow();
        }
    }

    @Override
    protected Leader makeLeader(FileTxnSnapLog log) throws IOException {
        MonitoredLeader created = new MonitoredLeader(new LeaderZooKeeperServer(log, this, getZkDb()));
        currentLeader = created;
        return created;
    }

    /** ZooKeeper calls this before each election. */
    @Override
    protected Election makeLEStrategy() {
        MonitoredLeader previous = currentLeader;
        currentLeader = null;
        delayVote(Math.max(
                epochWriteFailed.getAndSet(false) ? VOTE_DELAY_MILLIS : 0,
                previous == null ? 0 : previous.voteDelayMillis));
        if (getTxnFactory() instanceof FailStopTransactionLog log && log.hasFailed()) {
            delayVote(VOTE_DELAY_MILLIS);
            // The tree in memory may have transactions that the log lacks. The vote loads the new database from the
            // disk.
            setTxnFactory(log);
            setZKDatabase(new ZKDatabase(getTxnFactory()));
            initConfigInZKDatabase();
        }
        return super.makeLEStrategy();
    }

    /** The term ends up to a tick after a resignation. A follower that read LEADING meanwhile would follow this member again. */
    @Override
    public synchronized ServerState getPeerState() {
        MonitoredLeader monitored = currentLeader;
        ServerState peerState = super.getPeerState();
        return peerState == ServerState.LEADING && monitored != null && monitored.hasResigned()
                ? ServerState.LOOKING
                : peerState;
    }

    @Override
    public void setTxnFactory(FileTxnSnapLog template) {
        try {
            super.setTxnFactory(new FailStopTransactionLog(template));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void setAcceptedEpoch(long epoch) throws IOException {
        try {
            super.setAcceptedEpoch(epoch);
        } catch (IOException e) {
            epochWriteFailed.set(true);
            throw e;
        }
    }

    @Override
    public void setCurrentEpoch(long epoch) throws IOException {
        try {
            super.setCurrentEpoch(epoch);
        } catch (IOException e) {
            epochWriteFailed.set(true);
            throw e;
        }
    }

    private void delayVote(long delayMillis) {
        try {
            for (long elapsedMillis = 0;
                    elapsedMillis < delayMillis && isRunning();
                    elapsedMillis += CHECK_INTERVAL_MILLIS) {
                Thread.sleep(CHECK_INTERVAL_MILLIS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void checkLeader() {
        MonitoredLeader monitored = currentLeader;
        if (monitored != null) {
            monitored.resignIfFaulty();
        }
    }

    /** Probes the quorum ports, on which followers do not listen, so that no member has to handle a connection. */
    private boolean areLinksImpaired() {
        long healthyLinkCount = getVotingView().values().stream()
                .filter(server -> server.id != getMyId())
                .filter(server -> !LinkProbe.isImpaired(server.addr.getOne(), LeaderHealth.SLOW_COMMIT_MILLIS))
                .count();
        return 2 * (healthyLinkCount + 1) <= getQuorumSize();
    }

    private final class MonitoredLeader extends Leader {
        private final LeaderHealth health = new LeaderHealth(
                MILLISECONDS.toNanos((long) getTickTime() * getSyncLimit()),
                getQuorumSize(),
                lastResignation,
                // The term may end or a follower may fail during the measurement.
                () -> areLinksImpaired()
                        && currentLeader == this
                        && 2 * getForwardingFollowers().size() > getQuorumSize(),
                System::nanoTime);
        /** Zero until the resignation. */
        private volatile long voteDelayMillis;

        MonitoredLeader(LeaderZooKeeperServer server) throws IOException {
            super(ResigningQuorumPeer.this, server);
        }

        @Override
        public Proposal propose(Request request) throws XidRolloverException {
            health.recordProposal(request.zxid, request.type == OpCode.closeSession);
            return super.propose(request);
        }

        @Override
        public synchronized void processAck(long serverId, long zxid, SocketAddress followerAddress) {
            if (serverId == getMyId()) {
                health.recordLocalSync(zxid);
            }
            super.processAck(serverId, zxid, followerAddress);
        }

        @Override
        public synchronized boolean tryToCommit(Proposal proposal, long zxid, SocketAddress followerAddress) {
            boolean committed = super.tryToCommit(proposal, zxid, followerAddress);
            if (committed) {
                health.recordCommit(zxid);
            }
            return committed;
        }

        boolean hasResigned() {
            return voteDelayMillis > 0;
        }

        /** Without followers, ZooKeeper ends the term within one tick, and stops serving before it waits for the disk. */
        void resignIfFaulty() {
            String fault = hasResigned()
                    ? null
                    : health.findFault(getForwardingFollowers().size());
            if (fault != null) {
                voteDelayMillis = health.isSyncOverdue() ? VOTE_DELAY_MILLIS : SLOW_LINKS_VOTE_DELAY_MILLIS;
            }
            if (hasResigned()) {
                getLearners().forEach(LearnerHandler::shutdown);
            }
            if (fault != null) {
                LOG.warn("resigning as ZooKeeper's leader: server_id={}, cause={}", getMyId(), fault);
            }
        }
    }
}
