package io.beacon.partition.lifecycle;

import io.beacon.cluster.AccessLists;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.PairDefinition;
import io.beacon.partition.admission.OrderCreditShare;
import io.beacon.partition.admission.PartitionAdmission;
import io.beacon.partition.checkpoint.CheckpointPermits;
import io.beacon.partition.checkpoint.FinalCheckpoints;
import io.beacon.partition.context.PartitionContext;
import io.beacon.partition.matcher.MatcherStage;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.partition.memory.MemoryBudget;
import io.beacon.partition.memory.MemoryReserve;
import io.beacon.partition.publisher.PublisherResources;
import io.beacon.partition.publisher.RouteAnnouncer;
import io.beacon.partition.publisher.SessionRegeneration;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.PairRole;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The pairs of a partition, and the round that takes them through the stages. */
public final class PairTable implements PairLifecycle.Listener, MemoryReserve.Demand, SessionRegeneration.OwnedPairs {
    private static final int OUTCOME_AUDIT_TICK_COUNT = 8;

    private final PairServices services;
    private final List<OrderCreditShare> creditShares = new ArrayList<>();
    private final SessionRegeneration sessionRegeneration;
    private final Int2ObjectHashMap<PairLifecycle> pairsById = new Int2ObjectHashMap<>();

    private final ActivePairs activePairs = new ActivePairs();
    private final PairSizes sizes;
    private final FeedHeartbeats feedHeartbeats;

    /** The books whose credit share may have to differ from equalCreditCount. */
    private final Set<PairLifecycle> creditPairs = new LinkedHashSet<>();

    private Catalog appliedCatalog = Catalog.EMPTY;
    private long equalCreditCount;
    private long offeredCommandCount;
    private long appliedEntryCount;
    private long tickCount;

    private boolean changed;

    public PairTable(PartitionContext context, MatcherStage matcher, RouteAnnouncer routes, boolean spare) {
        sizes = new PairSizes(context.getBudget());
        MemoryReserve memory = new MemoryReserve(
                context.getEnvironment(),
                context.getAllocator(),
                this,
                context.getSettings(),
                context.getBudget(),
                spare);
        memory.reserveQueues(context.getEntryPool(), context.getOutcomePool());
        services = new PairServices(
                context,
                matcher,
                new PartitionAdmission(context.getNanos()),
                new PublisherResources(context, routes),
                new FinalCheckpoints(context.getCheckpoints()),
                new CheckpointPermits(),
                memory,
                context.getEnvironment().createWorker("migration-snapshot"),
                pairsById::size,
                activePairs,
                sizes);
        feedHeartbeats = new FeedHeartbeats(context, services.publishing());
        sessionRegeneration = new SessionRegeneration(context, services.publishing(), this);
        context.getCheckpointLosses()
                .setListener(pairId -> Optional.ofNullable(findPair(pairId)).ifPresent(PairLifecycle::scheduleRound));
    }

    /** Returns a copy, so a pair may be released during an iteration. Its cost grows with the idle pairs too. */
    public List<PairLifecycle> getPairs() {
        return new ArrayList<>(pairsById.values());
    }

    /** Returns the pairs with recent events or pending timeouts, such as uncommitted entries and absent gateways. */
    public List<PairLifecycle> getActivePairs() {
        List<PairLifecycle> pairs = new ArrayList<>(activePairs.getTickPairs());
        pairs.removeIf(PairLifecycle::isReleased);
        return pairs;
    }

    /** Passes each pair that was added, removed or active since the last call. */
    public void takeChangedPairIds(IntConsumer consumer) {
        activePairs.takeChangedPairIds(consumer);
    }

    /**
     * Schedules each owned pair whose settings, feeds, feature level or access lists differ in catalog and its predecessor.
     * An owner reads the trading status only when its epoch starts.
     */
    public void applyCatalog(Catalog catalog) {
        Catalog previous = appliedCatalog;
        appliedCatalog = catalog;
        if (catalog.featureLevel() != previous.featureLevel()
                || catalog.keys().accessRevision() != previous.keys().accessRevision()
                || !AccessLists.copyFromCatalog(catalog).hasSameContent(AccessLists.copyFromCatalog(previous))) {
            scheduleOwnedPairs();
        } else if (!catalog.hasSamePairsAndFeeds(previous)) {
            sizes.owned.forEachPairAbove(-1, pair -> {
                if (!catalog.hasSamePairAndFeeds(previous, pair.getPairId())) {
                    pair.scheduleRound();
                }
            });
        }
    }

    /** Call after a change that every owner must apply, such as one of the feeds' limits. */
    public void scheduleOwnedPairs() {
        sizes.owned.forEachPairAbove(-1, PairLifecycle::scheduleRound);
    }

    /** Returns the commands that have reached the gateways for pairs while this partition owned them. */
    public long getOfferedCommandCount() {
        return offeredCommandCount;
    }

    /** Returns the offered commands minus the entries that owners have applied. Only its changes have a meaning. */
    public long getBacklogCount() {
        return offeredCommandCount - appliedEntryCount;
    }

    @Override
    public void addCommandCounts(long offeredCount, long appliedCount) {
        offeredCommandCount += offeredCount;
        appliedEntryCount += appliedCount;
    }

    @Override
    public void checkCreditShare(PairLifecycle pair) {
        if (pair.getCreditShare().needsDivision(equalCreditCount)) {
            creditPairs.add(pair);
        }
    }

    public void recordGatewayRoundTrip(long roundTripNanos) {
        services.admission().recordGatewayRoundTrip(roundTripNanos);
    }

    int getPairCount() {
        return pairsById.size();
    }

    PairSizes getSizes() {
        return sizes;
    }

    public @Nullable PairLifecycle findPair(int pairId) {
        return pairsById.get(pairId);
    }

    public @Nullable OwnedPair findOwnedPair(int pairId) {
        PairLifecycle pair = pairsById.get(pairId);
        return pair != null && pair.getState() instanceof OwnedPair owner ? owner : null;
    }

    /** An added pair has no copy yet. Returns null if the catalog lacks pairId. */
    public @Nullable PairLifecycle findOrAddPair(int pairId) {
        PairLifecycle pair = pairsById.get(pairId);
        PairDefinition definition = services.context().getCatalog().findPair(pairId);
        if (pair == null && definition != null) {
            pair = new PairLifecycle(services, this, definition);
            pairsById.put(pairId, pair);
            pair.scheduleRound();
            changed = true;
        }
        return pair;
    }

    @Override
    public void removePair(int pairId) {
        pairsById.remove(pairId);
        changed = true;
    }

    @Override
    public void markChanged() {
        changed = true;
    }

    /** Returns whether a role has changed since the last call. */
    public boolean takeChanged() {
        boolean result = changed;
        changed = false;
        return result;
    }

    /** Sequences, exchanges work with the matcher and publishes. Returns true if work remains that needs no event. */
    public boolean runRound() {
        activePairs.runTickSlice();
        List<PairLifecycle> pairs = activePairs.getRoundPairs();
        for (int index = 0; index < pairs.size(); index++) {
            PairLifecycle pair = pairs.get(index);
            if (pair.isReleased()) {
                continue;
            }
            if (pair.getState() instanceof OwnedPair owner) {
                owner.sequenceCommands();
            }
            PairReplica replica = pair.getState().getReplica();
            if (replica != null) {
                replica.submitCommittedEntries();
            }
        }
        services.context().getEnvironment().flushConnections(); // The appends do not wait for the matcher.
        services.matcher().exchangeWork();
        for (int index = 0; index < pairs.size(); index++) {
            if (!pairs.get(index).isReleased()) {
                pairs.get(index).recordWork();
            }
        }
        boolean hasWork = activePairs.finishRound();
        hasWork |= services.admission().recordRound(services.context().getNanos());
        hasWork |= sessionRegeneration.advanceReplay();
        return hasWork || services.matcher().needsRound();
    }

    public void onTick() {
        activePairs.finishTick();
        services.checkpointPermits().onTick();
        activePairs.startTick();
        if (++tickCount % FeedHeartbeats.INTERVAL_TICK_COUNT == 0) {
            feedHeartbeats.sendHeartbeats(getActivePairs());
        }
        if (tickCount % OUTCOME_AUDIT_TICK_COUNT == 0) {
            auditRetainedOutcomes();
        }
        sessionRegeneration.onTick();
        services.memory().refill();
    }

    /** While outcome memory is scarce, the growth of other queues lowers the limit of an idle pair too. */
    private void auditRetainedOutcomes() {
        PartitionContext context = services.context();
        if (context.getOutcomePool().getUsedRecordCount() <= context.getBudget().outcomeCount() / 2) {
            return;
        }
        for (PairLifecycle pair : pairsById.values()) {
            PairReplica replica = pair.getState().getReplica();
            if (replica != null && replica.getOutcomes().getRecordCount() > replica.getMaxOutcomeCount()) {
                pair.scheduleRound();
            }
        }
    }

    /** A forwarded order cannot be refused, so all consumers and owned pairs share totalCount credits. */
    void divideOrderCredits(long totalCount) {
        int consumerCount = Math.max(1, services.publishing().getRoutes().getConsumerCount());
        long consumerCreditCount = (totalCount + consumerCount - 1) / consumerCount;
        int bookCount = sizes.getOwnedPairCount() - (findOwnedPair(Records.SESSION_REGISTRY_PAIR_ID) == null ? 0 : 1);
        long equalCount = OrderCreditShare.computeEqualCount(consumerCreditCount, bookCount);
        if (equalCount != equalCreditCount) {
            equalCreditCount = equalCount;
            sizes.owned.forEachPairAbove(-1, creditPairs::add);
            scheduleOwnedPairs();
        }
        List<PairLifecycle> books = new ArrayList<>(creditPairs);
        books.removeIf(pair -> pair.isReleased() || !pair.isOwnedBook());
        creditShares.clear();
        books.forEach(pair -> creditShares.add(pair.getCreditShare()));
        OrderCreditShare.divideCredits(services.context().getNanos(), consumerCreditCount, bookCount, creditShares);
        books.forEach(pair -> pair.limitOrderCredits(consumerCount));
        creditPairs.removeIf(pair -> pair.isReleased()
                || !pair.isOwnedBook()
                || !pair.getCreditShare().hasExtraCredits());
    }

    public SessionRegeneration getSessionRegeneration() {
        return sessionRegeneration;
    }

    @Override
    public long findActiveEpoch(int pairId) {
        OwnedPair owner = findOwnedPair(pairId);
        return owner != null && owner.getRole() == PairRole.OWNER ? owner.getEpoch() : 0;
    }

    @Override
    public boolean hasMemoryForCopy(int pairId) {
        PartitionContext context = services.context();
        return context.getAllocator().getUsedBytes()
                        + MemoryBudget.computeRequiredBytes(
                                Objects.requireNonNull(findPair(pairId)).getChargedBytes())
                <= context.getBudget().pageBytes();
    }

    public MemoryReserve getMemoryReserve() {
        return services.memory();
    }

    @Override
    public long getLargestReserveBytes() {
        return sizes.getLargestReserveBytes();
    }

    @Override
    public boolean isIdle() {
        return sizes.hasOnlyStandbys();
    }

    long getRegenerationBytes() {
        return services.publishing().getRegenerationBytes();
    }

    void releaseTransientMemory() {
        sessionRegeneration.closeReplay();
        services.finalCheckpoints().cancelAllStores();
        for (PairLifecycle pair : getPairs()) {
            pair.releaseTransientMemory();
        }
    }
}
