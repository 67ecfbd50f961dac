package io.beacon.partition.lifecycle;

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
import io.beacon.protocol.codec.PairRole;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.ArrayUtil;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The pairs of a partition, and the round that takes them through the stages. */
public final class PairTable implements PairLifecycle.Listener, MemoryReserve.Demand, SessionRegeneration.OwnedPairs {
    private final PairServices services;
    private final List<OrderCreditShare> creditShares = new ArrayList<>();
    private final SessionRegeneration sessionRegeneration;
    private final Int2ObjectHashMap<PairLifecycle> pairsById = new Int2ObjectHashMap<>();

    /** Replaced, never modified, so that a pair may be released during an iteration. */
    private PairLifecycle[] pairs = new PairLifecycle[0];

    private boolean changed;

    public PairTable(PartitionContext context, MatcherStage matcher, RouteAnnouncer routes, boolean spare) {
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
                new PartitionAdmission(
                        context.getNanos(), context.getEnvironment().getBusyNanos()),
                new PublisherResources(context, routes),
                new FinalCheckpoints(context.getCheckpoints()),
                new CheckpointPermits(),
                memory,
                context.getEnvironment().createWorker("migration-snapshot"),
                pairsById::size);
        sessionRegeneration = new SessionRegeneration(context, services.publishing(), this);
    }

    public PairLifecycle[] getPairs() {
        return pairs;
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
            pairs = ArrayUtil.add(pairs, pair);
            changed = true;
        }
        return pair;
    }

    @Override
    public void removePair(int pairId) {
        pairs = ArrayUtil.remove(pairs, pairsById.remove(pairId));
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
        for (PairLifecycle pair : pairs) {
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
        for (PairLifecycle pair : pairs) {
            pair.recordWork();
        }
        PartitionContext context = services.context();
        services.admission()
                .recordRound(context.getNanos(), context.getEnvironment().getBusyNanos());
        boolean hasWork = false;
        for (PairLifecycle pair : pairs) {
            hasWork |= pair.finishRound();
        }
        hasWork |= sessionRegeneration.advanceReplay();
        return hasWork || services.matcher().needsRound();
    }

    public void onTick() {
        services.checkpointPermits().onTick();
        for (PairLifecycle pair : pairs) {
            pair.getState().onTick();
        }
        sessionRegeneration.onTick();
        services.memory().refill();
    }

    /** A forwarded order cannot be refused, so all consumers and owned pairs share totalCount credits. */
    void divideOrderCredits(long totalCount) {
        int consumerCount = Math.max(1, services.publishing().getRoutes().getConsumerCount());
        creditShares.clear();
        for (PairLifecycle pair : pairs) {
            if (pair.isOwnedBook()) {
                creditShares.add(pair.getCreditShare());
            }
        }
        OrderCreditShare.divideCredits(
                services.context().getNanos(), (totalCount + consumerCount - 1) / consumerCount, creditShares);
        for (PairLifecycle pair : pairs) {
            if (pair.isOwnedBook()) {
                pair.limitOrderCredits(consumerCount);
            }
        }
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
        long largestBytes = 0;
        for (PairLifecycle pair : pairs) {
            largestBytes = Math.max(largestBytes, pair.getState().getReserveBytes());
        }
        return largestBytes;
    }

    @Override
    public boolean isIdle() {
        return Arrays.stream(pairs).allMatch(PairLifecycle::isStandby);
    }

    long getRegenerationBytes() {
        return services.publishing().getRegenerationBytes();
    }

    void releaseTransientMemory() {
        sessionRegeneration.closeReplay();
        services.finalCheckpoints().cancelAllStores();
        for (PairLifecycle pair : pairs) {
            pair.releaseTransientMemory();
        }
    }
}
