package io.beacon.replay;

import io.beacon.cluster.LossReporter;
import io.beacon.cluster.PairDefinition;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import io.beacon.snapshot.CheckpointClient;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the replays of one thread, and keeps their memory within a budget. At the limit, the newest replay that has more
 * than an equal share fails, so the oldest one finishes if it fits at all, and a large book displaces no small one.
 */
public final class ReplayResources {
    private static final Logger LOG = LoggerFactory.getLogger(ReplayResources.class);
    private static final int MAX_WORKER_COUNT = 4;
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A replay is retried only while a reader waits for it, so a failure is reported for this long. */
    private static final long FAILURE_REPORT_NANOS = TimeUnit.SECONDS.toNanos(60);

    final CheckpointClient checkpoints;
    final LossReporter losses;
    final ReplayBuffers buffers;
    private final Environment environment;
    private final Function<PairDefinition, EntrySource> sources;
    private final long maxBytes;

    /** Oldest first. */
    private final List<CheckpointReplay> replays = new ArrayList<>();

    private final List<Worker> workers = new ArrayList<>();
    private final IntHashSet postponedPairIds = new IntHashSet();
    private Environment.Cancellable reportExpiry = () -> {};
    private volatile @Nullable String degradedReason;

    /** maxBytes bounds the states and buffered entries of all replays. */
    public ReplayResources(
            Environment environment,
            CheckpointClient checkpoints,
            Function<PairDefinition, EntrySource> sources,
            LossReporter losses,
            ReplayBuffers buffers,
            long maxBytes) {
        this.buffers = buffers;
        this.environment = environment;
        this.checkpoints = checkpoints;
        this.sources = sources;
        this.losses = losses;
        this.maxBytes = maxBytes;
        environment.addPoller(this::enforceBudget);
    }

    /** Describes the last replay that recently failed for lack of memory, or returns null. Any thread may call it. */
    public @Nullable String getDegradedReason() {
        return degradedReason;
    }

    /** Returns false for a second after a replay of the pair has failed for lack of memory. */
    public boolean canStartReplay(int pairId) {
        return !postponedPairIds.contains(pairId);
    }

    /** Loads the newest checkpoint up to maxOutcomeSequence, and matches on the environment's thread. */
    public CheckpointReplay startInlineReplay(
            PairDefinition pair, long maxOutcomeSequence, Consumer<JournalReplayer> onLoaded) {
        return addReplay(new CheckpointReplay(this, pair, maxOutcomeSequence, null, onLoaded));
    }

    /** Loads the newest checkpoint up to maxOutcomeSequence, and matches on the worker with the fewest replays. */
    public CheckpointReplay startWorkerReplay(
            PairDefinition pair, long maxOutcomeSequence, Consumer<JournalReplayer> onLoaded) {
        if (workers.size() < MAX_WORKER_COUNT && workers.stream().allMatch(worker -> countReplays(worker) > 0)) {
            workers.add(environment.createWorker("replay-" + workers.size()));
        }
        Worker worker = Collections.min(workers, Comparator.comparingLong(this::countReplays));
        return addReplay(new CheckpointReplay(this, pair, maxOutcomeSequence, worker, onLoaded));
    }

    /** Returns whether the replays use less than half of their budget. */
    public boolean hasSpareMemory() {
        return getUsedBytes() < maxBytes / 2;
    }

    public long getUsedBytes() {
        long usedBytes = 0;
        for (int index = 0; index < replays.size(); index++) {
            usedBytes += replays.get(index).getSizeBytes();
        }
        return usedBytes;
    }

    EntrySource getSource(PairDefinition pair) {
        return sources.apply(pair);
    }

    void removeReplay(CheckpointReplay replay) {
        replays.remove(replay);
    }

    private CheckpointReplay addReplay(CheckpointReplay replay) {
        replays.add(replay);
        return replay;
    }

    private long countReplays(Worker worker) {
        return replays.stream().filter(replay -> replay.worker == worker).count();
    }

    /** Returns true after a failure, so that its owner is polled. */
    private boolean enforceBudget() {
        if (getUsedBytes() <= maxBytes) {
            return false;
        }
        int index = replays.size() - 1;
        while (replays.get(index).getSizeBytes() <= maxBytes / replays.size()) {
            index--;
        }
        CheckpointReplay replay = replays.get(index);
        int pairId = replay.getPairId();
        String cause = "the book does not fit in the memory for replays: pairId=" + pairId + ", sizeBytes="
                + replay.getSizeBytes() + ", maxBytes=" + maxBytes;
        LOG.warn("{}; see direct_memory_mebibytes", cause);
        degradedReason = "cannot replay a pair; raise its direct_memory_mebibytes: " + cause;
        reportExpiry.cancel();
        reportExpiry = environment.schedule(FAILURE_REPORT_NANOS, () -> degradedReason = null);
        replay.closeWithFailure(cause);
        if (postponedPairIds.add(pairId)) {
            environment.schedule(RETRY_NANOS, () -> postponedPairIds.remove(pairId));
        }
        return true;
    }
}
