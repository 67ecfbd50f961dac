package io.beacon.coordinator.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.beacon.runtime.CoordinatorStore;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.framework.api.transaction.CuratorOp;
import org.apache.curator.framework.recipes.leader.LeaderLatch;
import org.apache.curator.framework.recipes.leader.LeaderLatchListener;
import org.apache.curator.framework.recipes.leader.Participant;
import org.apache.curator.framework.state.SessionConnectionStateErrorPolicy;
import org.apache.curator.retry.RetryNTimes;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Watcher.Event.KeeperState;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store on ZooKeeper. ROOT/election holds the candidates, ROOT/status-NAME the status of one, and each child of ROOT/records is one gzip-compressed
 * record. A new leader increments the version of ROOT/records before it reads, and each write checks that version,
 * which fences the previous leader. After any failed access to a record the coordinator leaves the election and joins again.
 */
public final class ZooKeeperStore implements CoordinatorStore, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ZooKeeperStore.class);
    private static final long REJOIN_DELAY_MILLIS = 200;
    private static final long PROBE_INTERVAL_MILLIS = 1_000;

    private final Executor environmentThread;
    private final String coordinatorName;
    private final RootOwnership ownership;
    private final String electionPath;
    private final String recordsPath;
    private final String statusPathPrefix;
    private final CuratorFramework client;
    /** Runs the blocking ZooKeeper calls, and owns every Candidacy. */
    private final ScheduledThreadPoolExecutor storeThread;

    private final AtomicBoolean readingCandidates = new AtomicBoolean();

    /** Read only while this coordinator leads. */
    private volatile Map<String, String> statusesByCandidateName = Map.of();

    /** False until the root is known to be this cluster's, and while a status is being written. */
    private final AtomicBoolean statusWritable = new AtomicBoolean();

    /** The candidacy that the listener was last told it leads with. Used on the environment's thread only. */
    private @Nullable Candidacy announced;

    public ZooKeeperStore(
            Executor environmentThread,
            String coordinatorName,
            String connectString,
            ZooKeeperCredentials credentials,
            RootOwnership ownership,
            int sessionTimeoutMillis) {
        this.environmentThread = environmentThread;
        this.coordinatorName = coordinatorName;
        this.ownership = ownership;
        String rootPath = ownership.rootPath();
        electionPath = rootPath + "/election";
        recordsPath = rootPath + "/records";
        statusPathPrefix = rootPath + "/status-";
        client = credentials
                .configureClient(CuratorFrameworkFactory.builder(), rootPath)
                .connectString(connectString)
                .ensembleTracker(false)
                .sessionTimeoutMs(sessionTimeoutMillis)
                .connectionTimeoutMs(sessionTimeoutMillis)
                .retryPolicy(new RetryNTimes(2, 50))
                // A leader that reconnects to another server within its session stays the leader.
                .connectionStateErrorPolicy(new SessionConnectionStateErrorPolicy())
                .defaultData(new byte[0])
                .build();
        storeThread = new ScheduledThreadPoolExecutor(
                1, new DefaultThreadFactory("coordinator-store", true), new ThreadPoolExecutor.DiscardPolicy());
    }

    @Override
    public void start(Listener listener) {
        storeThread.execute(() -> {
            client.getCuratorListenable().addListener((source, event) -> {
                if (event.getWatchedEvent() != null && event.getWatchedEvent().getState() == KeeperState.AuthFailed) {
                    LOG.warn(
                            "ZooKeeper authentication failed; it may have a different cluster secret: coordinator={}",
                            coordinatorName);
                    CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS).execute(this::replaceSession);
                }
            });
            client.start();
            new Candidacy(listener).joinElection();
        });
    }

    @Override
    public void writeRecord(String key, String value, Runnable onWritten) {
        Candidacy candidacy = announced;
        if (candidacy != null) {
            storeThread.execute(() -> candidacy.writeRecord(key, value, onWritten));
        }
    }

    @Override
    public void publishCandidateStatus(String status) {
        if (statusWritable.compareAndSet(true, false)) {
            storeThread.execute(() -> writeStatus(status));
        }
    }

    @Override
    public @Nullable String findCandidateStatus(String candidateName) {
        Candidacy candidacy = announced;
        if (candidacy != null && readingCandidates.compareAndSet(false, true)) {
            storeThread.execute(candidacy::readCandidates);
        }
        return statusesByCandidateName.get(candidateName);
    }

    @Override
    public void resignLeadership() {
        Candidacy candidacy = announced;
        if (candidacy != null) {
            storeThread.execute(() -> candidacy.leaveElection("the coordinator resigned"));
        }
    }

    /** Ends the session, so that another coordinator becomes the leader without waiting for the timeout. */
    @Override
    public void close() {
        storeThread.shutdownNow();
        client.close();
    }

    /** Does not block, so that it cannot delay the end of a term. */
    private void writeStatus(String status) {
        try {
            client.create()
                    .orSetData()
                    .withMode(CreateMode.EPHEMERAL)
                    .inBackground((source, event) -> statusWritable.set(true))
                    .forPath(statusPathPrefix + coordinatorName, status.getBytes(UTF_8));
        } catch (Exception e) {
            LOG.debug("cannot write the status: coordinator={}", coordinatorName, e);
            statusWritable.set(true);
        }
    }

    private String readStatus(String candidateName) throws Exception {
        try {
            return new String(client.getData().forPath(statusPathPrefix + candidateName), UTF_8);
        } catch (KeeperException.NoNodeException e) {
            return "";
        }
    }

    /** A ZooKeeper handle never reconnects after a failed authentication, even if a lost connection caused that. */
    private void replaceSession() {
        try {
            if (!storeThread.isShutdown()) {
                client.getZookeeperClient().reset();
            }
        } catch (Exception e) {
            LOG.warn("cannot start a new ZooKeeper session: coordinator={}", coordinatorName, e);
        }
    }

    private static byte[] compressValue(String value) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(bytes)) {
            output.write(value.getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }

    private static String decompressValue(byte[] bytes) throws IOException {
        try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
            return new String(input.readAllBytes(), UTF_8);
        }
    }

    /** One participation in the election, which leads at most once. */
    private final class Candidacy implements LeaderLatchListener {
        private final Listener listener;
        private final LeaderLatch latch;
        private final Set<String> existingKeys = new HashSet<>();
        private int fenceVersion;
        private boolean ended;

        Candidacy(Listener listener) {
            this.listener = listener;
            latch = new LeaderLatch(client, electionPath, listener.getCandidateName());
        }

        void joinElection() {
            try {
                client.blockUntilConnected();
                ownership.claimRoot(client);
                statusWritable.set(true);
                latch.addListener(this, storeThread);
                latch.start();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            } catch (RootOwnership.ForeignRootException e) {
                environmentThread.execute(() -> {
                    throw e;
                });
            } catch (Exception e) {
                leaveElection("cannot join the election: " + e);
            }
        }

        @Override
        public void isLeader() {
            if (ended) {
                return;
            }
            try {
                if (client.checkExists().forPath(recordsPath) == null) {
                    client.create().creatingParentsIfNeeded().forPath(recordsPath);
                }
                fenceVersion = client.setData().forPath(recordsPath).getVersion();
                Map<String, String> records = new TreeMap<>();
                for (String key : client.getChildren().forPath(recordsPath)) {
                    records.put(key, decompressValue(client.getData().forPath(recordsPath + "/" + key)));
                }
                existingKeys.addAll(records.keySet());
                environmentThread.execute(() -> {
                    announced = this;
                    listener.onLeadershipAcquired(records);
                });
                scheduleProbe();
            } catch (Exception e) {
                leaveElection("cannot read " + recordsPath + ": " + e);
            }
        }

        @Override
        public void notLeader() {
            leaveElection("the ZooKeeper session has ended");
        }

        void writeRecord(String key, String value, Runnable onWritten) {
            if (ended) {
                return;
            }
            String path = recordsPath + "/" + key;
            try {
                CuratorOp fence =
                        client.transactionOp().check().withVersion(fenceVersion).forPath(recordsPath);
                CuratorOp write = existingKeys.add(key)
                        ? client.transactionOp().create().forPath(path, compressValue(value))
                        : client.transactionOp().setData().forPath(path, compressValue(value));
                client.transaction().forOperations(fence, write);
                environmentThread.execute(onWritten);
            } catch (Exception e) {
                leaveElection("cannot write " + path + ": " + e);
            }
        }

        private void scheduleProbe() {
            var unused = storeThread.schedule(this::writeProbe, PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }

        /**
         * A ZooKeeper follower whose disk hangs leaves the quorum only after it has failed to acknowledge a transaction. This
         * one stores no data, so its failure does not end the term.
         */
        private void writeProbe() {
            if (ended) {
                return;
            }
            try {
                client.setData()
                        .inBackground((source, event) -> scheduleProbe())
                        .forPath(electionPath);
            } catch (Exception e) {
                LOG.debug("cannot write the probe: path={}", electionPath, e);
                scheduleProbe();
            }
        }

        void readCandidates() {
            try {
                Map<String, String> statuses = new TreeMap<>();
                for (Participant candidate : latch.getParticipants()) {
                    statuses.put(candidate.getId(), readStatus(candidate.getId()));
                }
                statusesByCandidateName = statuses;
            } catch (Exception e) {
                LOG.debug("cannot read the candidates: coordinator={}", coordinatorName, e);
            } finally {
                readingCandidates.set(false);
            }
        }

        private void leaveElection(String cause) {
            if (ended || storeThread.isShutdown()) {
                return;
            }
            ended = true;
            LOG.warn("leaving the election: coordinator={}, cause={}", coordinatorName, cause);
            environmentThread.execute(() -> {
                if (announced == this) {
                    announced = null;
                    listener.onLeadershipLost();
                }
            });
            try {
                if (latch.getState() == LeaderLatch.State.STARTED) {
                    latch.close();
                }
            } catch (IOException e) {
                LOG.warn("cannot delete the election node: coordinator={}", coordinatorName, e);
            }
            var unused = storeThread.schedule(
                    () -> new Candidacy(listener).joinElection(), REJOIN_DELAY_MILLIS, TimeUnit.MILLISECONDS);
        }
    }
}
