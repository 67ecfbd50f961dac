package io.beacon.partition;

import io.beacon.cluster.AccessLists;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.LossReporter;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.journal.JournalClient;
import io.beacon.journal.JournalClientSettings;
import io.beacon.matching.PageAllocator;
import io.beacon.partition.memory.MemoryBudget;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.PairFailureEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import io.beacon.snapshot.CheckpointClient;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The services that all pairs of one partition process share. */
final class PartitionContext {
    final Environment environment;
    final PartitionSettings settings;
    final MigrationObserver observer;
    final int partitionId;
    /** Distinguishes this process from earlier and later ones with the same partitionId. */
    final long incarnation;

    final PageAllocator allocator;
    final RecordQueue.ChunkPool entryPool;
    final RecordQueue.ChunkPool outcomePool;
    final MessageBuffer message = new MessageBuffer();
    final ControlEntries controlEntries = new ControlEntries();
    /** Collects one gateway's outcomes for a frame. */
    final UnsafeBuffer outcomeScratch;

    final DelayedTask feedFlush;
    final PairTable pairs;
    final MemoryBudget budget;
    final PageAccounting pages;
    final RouteAnnouncer routes;
    final MemoryReserve memory;
    final Worker snapshotWorker;
    final CheckpointClient checkpoints;
    final LossReporter losses;
    final FinalCheckpoints finalCheckpoints;
    final CoordinatorClient coordinators;
    final List<JournalProbe> journalProbes = new ArrayList<>();

    /** Tests whether the newest catalog revokes a sessionId. */
    IntPredicate revocations;

    private final List<JournalClient> journals = new ArrayList<>();

    PartitionContext(
            Environment environment,
            Catalog catalog,
            Member member,
            PartitionSettings settings,
            JournalClientSettings journalSettings,
            MigrationObserver observer,
            CoordinatorClient.Listener coordinatorListener) {
        this.environment = environment;
        this.settings = settings;
        routes = new RouteAnnouncer(settings.gatewayLossMillis());
        this.observer = observer;
        revocations = AccessLists.copyFromCatalog(catalog).createRevocationPredicate();
        partitionId = member.index();
        incarnation = environment.getRandom().nextLong(1, Long.MAX_VALUE);
        allocator = new PageAllocator(environment.getRandom().nextLong());
        entryPool = new RecordQueue.ChunkPool(Records.ENTRY_LENGTH, settings.queueChunkShift());
        outcomePool = new RecordQueue.ChunkPool(Records.OUTCOME_LENGTH, settings.queueChunkShift());
        outcomeScratch =
                new UnsafeBuffer(ByteBuffer.allocateDirect(Records.OUTCOME_LENGTH << (settings.queueChunkShift() + 1)));
        pairs = new PairTable(settings, this::reportFailure);
        budget = MemoryBudget.divideLimit(environment.getDirectMemoryLimitBytes());
        feedFlush = new DelayedTask(environment, pairs::flushFeeds);
        memory = new MemoryReserve(environment, allocator, pairs, settings, budget, member.spare());
        memory.reserveQueues(entryPool, outcomePool);
        snapshotWorker = environment.createWorker("migration-snapshot");
        checkpoints = new CheckpointClient(environment, catalog, allocator);
        losses = new LossReporter(environment, catalog, member);
        finalCheckpoints = new FinalCheckpoints(checkpoints);
        pages = new PageAccounting(budget, allocator, pairs, finalCheckpoints);
        coordinators = new CoordinatorClient(environment, catalog, member, incarnation, coordinatorListener);
        for (int group = 0; group < catalog.getJournalGroupCount(); group++) {
            journals.add(new JournalClient(environment, catalog, group, journalSettings));
            journalProbes.add(new JournalProbe(journals.get(group)));
        }
    }

    JournalClient getJournal(PairDefinition pair) {
        return journals.get(pair.journalGroup());
    }

    long getNanos() {
        return environment.getMonotonicNanos();
    }

    /** Sends the message that was last begun in {@link #message}. */
    void sendMessage(Connection connection) {
        connection.send(message.getBuffer(), message.getLength());
    }

    void sendMessage(Connection connection, DirectBuffer payload, int offset, int length) {
        connection.send(message.getBuffer(), message.getLength(), payload, offset, length);
    }

    private void reportFailure(int pairId, String cause) {
        message.beginMessage(new PairFailureEncoder()).pairId(pairId).cause(cause);
        coordinators.broadcast(message.getBuffer(), message.getLength());
    }
}
