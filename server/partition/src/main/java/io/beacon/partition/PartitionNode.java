package io.beacon.partition;

import io.beacon.cluster.AccessLists;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.Member;
import io.beacon.journal.JournalClientSettings;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import io.beacon.runtime.MetricSink;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A partition: one thread that sequences, matches and publishes its pairs.
 *
 * <p>A command passes {@link PeerHandler}, {@link Sequencer}, the journal, {@link PairReplica} and {@link Publisher}. A
 * migration runs between a {@link SourceMigration} and a {@link TargetMigration}; a takeover is in {@link
 * FollowedPair}.
 */
public final class PartitionNode {
    static final long TICK_NANOS = 25_000_000;

    private final Member member;
    private final PartitionContext context;
    private final CoordinatorRequests requests;
    private final LoadReporter loadReporter;
    private boolean ready;

    public PartitionNode(Environment environment, Catalog catalog, Member member, PartitionSettings settings) {
        this(environment, catalog, member, settings, MigrationObserver.NONE);
    }

    public PartitionNode(
            Environment environment,
            Catalog catalog,
            Member member,
            PartitionSettings settings,
            MigrationObserver observer) {
        this(environment, catalog, member, settings, JournalClientSettings.createDefault(), observer);
    }

    public PartitionNode(
            Environment environment,
            Catalog catalog,
            Member member,
            PartitionSettings settings,
            JournalClientSettings journalSettings,
            MigrationObserver observer) {
        this.member = member;
        context = new PartitionContext(
                environment, catalog, member, settings, journalSettings, observer, new CoordinatorEvents());
        requests = new CoordinatorRequests(context);
        loadReporter = new LoadReporter(context);
    }

    public void start() {
        Environment environment = context.environment;
        environment.listen(member.getInternalAddress(), ConnectionKind.INTERNAL, () -> new PeerHandler(context));
        environment.addPoller(this::runRound);
        environment.scheduleRepeating(TICK_NANOS, this::onTick);
        onTick();
    }

    /** Returns the entries in memory, which is 0 when every pair is idle. */
    public long getQueuedEntryCount() {
        long entryCount = 0;
        for (HostedPair pair : context.pairs.getPairs()) {
            PairReplica replica = pair.getReplica();
            entryCount += replica == null ? 0 : replica.entries.getRecordCount();
        }
        return entryCount;
    }

    /** Returns the memory in use that belongs to no loaded pair, which is 0 outside snapshots and loads. */
    public long getTransientBytes() {
        long byteCount = context.allocator.getUsedBytes();
        for (HostedPair pair : context.pairs.getPairs()) {
            PairReplica replica = pair.getReplica();
            byteCount -= replica == null ? 0 : replica.state.getSizeBytes();
        }
        return byteCount;
    }

    private boolean runRound() {
        boolean hasWork = context.pairs.runRound();
        context.pages.enforceBudgetIfUsageChanged();
        if (context.pairs.takeChanged()) {
            reportToCoordinators();
        }
        return hasWork;
    }

    private void onTick() {
        for (HostedPair pair : context.pairs.getPairs()) {
            pair.onTick();
        }
        context.journalProbes.forEach(JournalProbe::onTick);
        context.pages.enforceBudget();
        context.memory.refill();
        ready |= context.memory.isFilled();
    }

    private void reportToCoordinators() {
        requests.broadcastResults();
        loadReporter.broadcastLoad();
    }

    private final class CoordinatorEvents implements CoordinatorClient.Listener {
        @Override
        public void onCatalog(Catalog catalog) {
            AccessLists accessLists = AccessLists.copyFromCatalog(catalog);
            context.revocations = accessLists.createRevocationPredicate();
            context.routes.announceAccessLists(accessLists);
        }

        @Override
        public void onMessage(DirectBuffer buffer, int offset, int length) {
            requests.onMessage(buffer, offset);
        }

        @Override
        public void collectMetrics(MetricSink sink) {
            PartitionMetrics.collectMetrics(context, sink);
        }

        @Override
        public void onHeartbeat() {
            reportToCoordinators();
        }

        @Override
        public @Nullable String getNotReadyReason() {
            return ready ? null : "touching its memory reserve";
        }
    }
}
