package io.beacon.feed;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.LossReporter;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.journal.client.JournalClient;
import io.beacon.journal.client.JournalClientSettings;
import io.beacon.matching.PageAllocator;
import io.beacon.replay.ReplayBuffers;
import io.beacon.replay.ReplayResources;
import io.beacon.runtime.Environment;
import io.beacon.snapshot.CheckpointClient;
import java.util.function.Supplier;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The journal links and the replays of one thread of a feed process. */
public final class FeedResources {
    /** Above the 11/32 to which an owner limits a book. The outcome streams and market data each get this share, and buffers the rest. */
    private static final int REPLAY_MEMORY_PERCENT = 40;

    private static final int OUTPUT_MEMORY_PERCENT = 4;
    private static final long MAX_OUTPUT_BYTES = 512 << 20;

    final LossReporter losses;
    final ReplayResources replays;
    /** For each journal group, the {@link JournalFollower}s whose replays have not reached the end of their streams yet. */
    final Int2IntCounterMap startingFollowerCounts = new Int2IntCounterMap(0);

    private final Environment environment;
    private final Supplier<Catalog> catalogSource;
    private final Int2ObjectHashMap<JournalClient> journalsByGroup = new Int2ObjectHashMap<>();

    public FeedResources(Environment environment, Supplier<Catalog> catalogSource, Member member) {
        this.environment = environment;
        this.catalogSource = catalogSource;
        PageAllocator allocator =
                new PageAllocator(environment.getRandom().nextLong(), environment.getHeapLimitBytes());
        losses = new LossReporter(environment, catalogSource.get(), member);
        replays = new ReplayResources(
                environment,
                new CheckpointClient(environment, catalogSource, allocator),
                this::getJournal,
                losses,
                new ReplayBuffers(environment.getDirectMemoryLimitBytes()),
                environment.getDirectMemoryLimitBytes() / 100 * REPLAY_MEMORY_PERCENT);
    }

    /** Returns the limit on the unsent output of all subscribers of the environment's thread. */
    public static long computeOutputBudgetBytes(Environment environment) {
        return Math.min(MAX_OUTPUT_BYTES, environment.getDirectMemoryLimitBytes() / 100 * OUTPUT_MEMORY_PERCENT);
    }

    /** See {@link ReplayResources#canStartReplay}. */
    public boolean canStartReplay(int pairId) {
        return replays.canStartReplay(pairId);
    }

    /** See {@link ReplayResources#getDegradedReason}. */
    public @Nullable String getDegradedReason() {
        return replays.getDegradedReason();
    }

    JournalClient getJournal(PairDefinition pair) {
        return journalsByGroup.computeIfAbsent(
                pair.journalGroup(),
                group -> new JournalClient(environment, catalogSource, group, JournalClientSettings.createDefault()));
    }
}
