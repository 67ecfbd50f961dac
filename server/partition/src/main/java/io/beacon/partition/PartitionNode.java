package io.beacon.partition;

import io.beacon.cluster.AccessLists;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.Member;
import io.beacon.cluster.ProbeResponder;
import io.beacon.journal.client.JournalClientSettings;
import io.beacon.partition.context.PartitionContext;
import io.beacon.partition.lifecycle.PageAccounting;
import io.beacon.partition.lifecycle.PairLifecycle;
import io.beacon.partition.lifecycle.PairTable;
import io.beacon.partition.matcher.MatcherStage;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.partition.memory.FeedMemoryFile;
import io.beacon.partition.publisher.ConsumerLinks;
import io.beacon.partition.publisher.RouteAnnouncer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.CompleteLoadRequestDecoder;
import io.beacon.routing.link.StreamAcceptor;
import io.beacon.routing.rows.CommandRowReader;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import io.beacon.runtime.metrics.MetricSink;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A partition. Its event loop admits, sequences and publishes the commands of its pairs, and one thread matches them.
 *
 * <p>A command passes {@link PeerHandler} and the packages ingress, sequencer, matcher and publisher. Migrations and
 * takeovers change a pair's state in the package lifecycle.
 */
public final class PartitionNode {
    private final Member member;
    private final PartitionContext context;
    private final MatcherStage matcher;
    private final RouteAnnouncer routes;
    private final ConsumerLinks links;
    private final PairTable pairs;
    private final PageAccounting pages;
    private final CoordinatorRequests requests;
    private final LoadReporter loadReporter;
    private Consumer<Catalog> catalogListener = catalog -> {};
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
        context =
                new PartitionContext(environment, catalog, member, settings, journalSettings, new CoordinatorEvents());
        matcher = new MatcherStage(environment, settings, context.getBudget(), context.getAllocator());
        routes = new RouteAnnouncer(settings.gatewayLossMillis());
        if (catalog.isCommitted()) {
            routes.announceAccessLists(AccessLists.copyFromCatalog(catalog));
        }
        links = new ConsumerLinks(settings);
        pairs = new PairTable(context, matcher, routes, member.spare());
        pages = new PageAccounting(context.getBudget(), environment.getHeapLimitBytes(), context.getAllocator(), pairs);
        requests = new CoordinatorRequests(context, pairs, pages, observer);
        loadReporter = new LoadReporter(context, pairs, pages, matcher);
    }

    /** Sets the catalog from this node's disk, which it only offers to the coordinators, and the receiver of each later one. */
    public void setStoredCatalog(Catalog stored, Consumer<Catalog> listener) {
        context.setStoredCatalog(stored);
        catalogListener = listener;
    }

    /**
     * Limits books to what their feeds can replay before those connect. Call it before {@link #start}.
     *
     * @param configuredBytes the feeds' direct memory in the cluster file, or 0 if it sets none
     */
    public void restoreFeedLimits(long configuredBytes) {
        context.getFeedLimits().restoreLimits(new FeedMemoryFile(context.getEnvironment()), configuredBytes);
    }

    public void start() {
        Environment environment = context.getEnvironment();
        CommandRowReader commandRows = new CommandRowReader();
        environment.listen(
                member.getInternalAddress(),
                ConnectionKind.INTERNAL,
                () -> new StreamAcceptor(
                        environment, () -> new PeerHandler(context, pairs, pages, routes, links, commandRows)));
        environment.addPoller(this::runRound);
        environment.scheduleRepeating(PartitionContext.TICK_NANOS, this::onTick);
        onTick();
    }

    /** Call on a second environment of this process. */
    public void startProbeResponder(Environment environment, Catalog fileCatalog) {
        new ProbeResponder(environment, member, context.getIncarnation()).start(fileCatalog);
    }

    public int getHostedPairCount() {
        return pairs.getPairs().size();
    }

    /** Returns the number of pairs that the next tick visits. */
    public int getActivePairCount() {
        return pairs.getActivePairs().size();
    }

    /** Returns the entries in memory, which is 0 when every pair is idle. */
    public long getQueuedEntryCount() {
        long entryCount = 0;
        for (PairLifecycle pair : pairs.getPairs()) {
            PairReplica replica = pair.getState().getReplica();
            entryCount += replica == null ? 0 : replica.getEntries().getRecordCount();
        }
        return entryCount;
    }

    /** Returns the memory in use that belongs to no loaded pair, which is 0 outside snapshots and loads. */
    public long getTransientBytes() {
        long byteCount = context.getAllocator().getUsedBytes();
        for (PairLifecycle pair : pairs.getPairs()) {
            PairReplica replica = pair.getState().getReplica();
            byteCount -= replica == null ? 0 : replica.getSizeBytes();
        }
        return byteCount;
    }

    /** Returns the direct memory of the pools of pages, entries and outcomes, which never shrink. */
    public long getPoolBytes() {
        return context.getAllocator().getSlabBytes()
                + context.getEntryPool().getAllocatedBytes()
                + context.getOutcomePool().getAllocatedBytes()
                + matcher.getResultPoolBytes();
    }

    private boolean runRound() {
        boolean hasWork = pairs.runRound();
        links.finishRound();
        routes.finishRound();
        pages.enforceBudgetIfUsageChanged();
        if (pairs.takeChanged()) {
            reportToCoordinators();
        } else {
            loadReporter.broadcastIfLoadGrows();
        }
        return hasWork;
    }

    private void onTick() {
        pairs.onTick();
        context.probeJournals();
        pages.enforceBudget();

        ready |= pairs.getMemoryReserve().isFilled();
    }

    private void reportToCoordinators() {
        requests.broadcastResults();
        loadReporter.broadcastLoad();
    }

    private final class CoordinatorEvents implements CoordinatorClient.Listener {
        @Override
        public void onCatalog(Catalog catalog) {
            context.applyCatalog(catalog);
            pairs.applyCatalog(catalog);
            catalogListener.accept(catalog);
            routes.announceCatalog(catalog);
            routes.announceAccessLists(AccessLists.copyFromCatalog(catalog));
        }

        @Override
        public void onMessage(DirectBuffer buffer, int offset, int length) {
            if (Messages.getTemplateId(buffer, offset) == CompleteLoadRequestDecoder.TEMPLATE_ID) {
                loadReporter.resetSentVersions();
            } else {
                requests.onMessage(buffer, offset, length);
            }
        }

        @Override
        public void collectMetrics(MetricSink sink) {
            PartitionMetrics.collectMetrics(context, pairs, pages, sink);
        }

        @Override
        public @Nullable String getDegradedReason() {
            return context.getMissingCheckpoints().getDegradedReason();
        }

        @Override
        public void onLeaderHeartbeat() {
            loadReporter.confirmDiskGeneration();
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
