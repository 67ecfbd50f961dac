package io.beacon.journal;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.LossReporter;
import io.beacon.cluster.Member;
import io.beacon.cluster.PeerStatuses;
import io.beacon.cluster.Role;
import io.beacon.journal.recovery.CommitWitness;
import io.beacon.journal.recovery.KnownCommits;
import io.beacon.journal.replica.GroupMembers;
import io.beacon.journal.replica.Replica;
import io.beacon.journal.storage.BackgroundJobs;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.StorageLoader;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.CommittedEntryDecoder;
import io.beacon.protocol.codec.LossAcceptedDecoder;
import io.beacon.protocol.codec.PeerStatus;
import io.beacon.runtime.Environment;
import io.beacon.runtime.disk.BootRecord;
import io.beacon.runtime.disk.Disk;
import io.beacon.runtime.metrics.MetricSink;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** One replica of a journal group. docs/journal.md describes the protocol. */
public final class JournalNode {
    /** After this many failed attempts to load the files, an unreadable one counts as damaged. */
    private static final int TRANSIENT_ERROR_ATTEMPT_COUNT = 20;

    private final Environment environment;
    private final Catalog catalog;
    private final Member member;
    private final JournalSettings settings;
    private final PeerStatuses peers = new PeerStatuses();
    private Consumer<Catalog> catalogListener = received -> {};
    private @Nullable CoordinatorClient coordinatorClient;
    private @Nullable BackgroundJobs loadJobs;
    private @Nullable Replica replica;
    private @Nullable CommitWitness witness;
    private @Nullable CheckpointService checkpoints;
    private BootRecord markRecord = BootRecord.NONE;

    public JournalNode(Environment environment, Catalog catalog, Member member, JournalSettings settings) {
        settings.requireDirectMemory(environment.getDirectMemoryLimitBytes());
        this.environment = environment;
        this.catalog = catalog;
        this.member = member;
        this.settings = settings;
    }

    /** Sets the receiver of each catalog that a coordinator sends. */
    public void setCatalogListener(Consumer<Catalog> listener) {
        catalogListener = listener;
    }

    /** Sets where the replica keeps its {@link CommitWitness}. Call it before {@link #start}. */
    public void setWitness(Disk disk, BootRecord record) {
        witness = new CommitWitness(environment, disk, record);
    }

    /** Sets where the replica keeps its restart mark. Call it before {@link #start}. */
    public void setMarkRecord(BootRecord record) {
        markRecord = record;
    }

    /** Makes the checkpoints of service a part of this replica's redundancy. Call it before the first heartbeat. */
    public void setCheckpointService(CheckpointService service) {
        checkpoints = service;
    }

    /** Loads the files in the background, then listens and recovers from the peers. */
    public void start() {
        KnownCommits commits = new KnownCommits(environment, witness);
        CoordinatorClient.Listener listener = new CoordinatorClient.Listener() {
            @Override
            public void onCatalog(Catalog received) {
                catalogListener.accept(received);
                shareCatalog();
            }

            @Override
            public void onMessage(DirectBuffer buffer, int offset, int length) {
                if (replica != null && Messages.getTemplateId(buffer, offset) == LossAcceptedDecoder.TEMPLATE_ID) {
                    replica.onLossAccepted(Messages.wrapMessage(new LossAcceptedDecoder(), buffer, offset)
                            .generation());
                } else if (Messages.getTemplateId(buffer, offset) == CommittedEntryDecoder.TEMPLATE_ID) {
                    CommittedEntryDecoder entry = Messages.wrapMessage(new CommittedEntryDecoder(), buffer, offset);
                    commits.onCoordinatorReport(entry.pairId(), entry.sequence());
                }
            }

            @Override
            public @Nullable String getNotReadyReason() {
                return JournalNode.this.getNotReadyReason();
            }

            @Override
            public @Nullable String getDegradedReason() {
                return JournalNode.this.getDegradedReason();
            }

            @Override
            public void onHeartbeat() {
                reportPairWriters();
                shareCatalog();
            }

            @Override
            public void collectMetrics(MetricSink sink) {
                if (replica != null) {
                    replica.collectMetrics(sink);
                }
                if (checkpoints != null) {
                    checkpoints.collectMetrics(sink);
                }
            }
        };
        CoordinatorClient coordinators =
                new CoordinatorClient(environment, catalog, member, environment.getEpochNanos(), listener);
        coordinatorClient = coordinators;
        GroupMembers group = new GroupMembers(coordinators::getCatalog, member);
        JournalFiles files =
                new JournalFiles(environment.getDisk(), member.index(), new AtomicLong(), catalog.clusterId());
        long startTime = environment.getEpochNanos();
        AtomicReference<StorageLoader.Result> loaded = new AtomicReference<>();
        AtomicReference<@Nullable StorageLoader> previousLoader = new AtomicReference<>();
        AtomicLong attemptCount = new AtomicLong();
        BackgroundJobs.Job loadJob = stepBytes -> {
            boolean readErrorIsDamage = attemptCount.incrementAndGet() > TRANSIENT_ERROR_ATTEMPT_COUNT;
            StorageLoader loader = previousLoader.get();
            if (loader == null || !loader.hasReplayedSegments()) {
                loader = new StorageLoader(files, settings, startTime);
                previousLoader.set(loader);
            }
            StorageLoader.Result result = loader.loadState(readErrorIsDamage);
            if (witness != null) {
                witness.loadEntry(result);
            }
            loaded.set(result);
            return true;
        };
        loadJobs = new BackgroundJobs(environment, "journal-load", settings, () -> true);
        loadJobs.startJob(loadJob, () -> true, () -> {
            LossReporter reporter = new LossReporter(environment, coordinators.getCatalog(), member);
            replica = new Replica(
                    environment,
                    group,
                    settings,
                    files,
                    Objects.requireNonNull(loaded.get()),
                    commits,
                    reporter,
                    markRecord);
        });
    }

    /** After a restore, the replicas' addresses can change without a new catalog. */
    private void shareCatalog() {
        if (checkpoints != null && coordinatorClient != null) {
            checkpoints.setCatalog(coordinatorClient.getCatalog());
        }
    }

    /** A restarted coordinator learns from this that the group is in use, even if every owner of its pairs has failed. */
    private void reportPairWriters() {
        if (coordinatorClient != null) {
            peers.setStatus(
                    Role.PARTITION,
                    PeerStatuses.ANY_WRITER_INDEX,
                    replica == null ? PeerStatus.UNREACHABLE : replica.getPairWriterStatus());
            peers.broadcastReport(coordinatorClient::broadcast);
        }
    }

    /** Returns why this replica, even if it votes, could not stand in for a peer, or null if it could. */
    public @Nullable String getDegradedReason() {
        String reason = replica == null ? null : replica.getDegradedReason();
        return reason == null && checkpoints != null ? checkpoints.getDegradedReason() : reason;
    }

    /** Returns why this replica does not acknowledge appends, or null if it does. */
    public @Nullable String getNotReadyReason() {
        if (replica != null) {
            return replica.getNotReadyReason();
        }
        String failure = loadJobs == null ? null : loadJobs.getFailureMessage();
        return failure == null ? "loading the journal" : "cannot load the journal: " + failure;
    }
}
