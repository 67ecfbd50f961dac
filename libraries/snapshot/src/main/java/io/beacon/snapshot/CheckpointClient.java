package io.beacon.snapshot;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.matching.PageAllocator;
import io.beacon.matching.PairState;
import io.beacon.matching.Snapshot;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.DeleteCheckpointEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Stores and loads checkpoints on the journal group of each pair. No callback runs after its operation's cancel. */
public final class CheckpointClient {
    private final Environment environment;
    private final Supplier<Catalog> catalogSource;
    private final PageAllocator allocator;
    private final CheckpointLister lister;
    /** A server with a full or failing disk may always answer first, so it is left out until another store fails. */
    private final Int2ObjectHashMap<Member> avoidedServersByGroup = new Int2ObjectHashMap<>();

    private @Nullable Worker encoder;

    public CheckpointClient(Environment environment, Supplier<Catalog> catalogSource, PageAllocator allocator) {
        this.environment = environment;
        lister = new CheckpointLister(environment);
        this.catalogSource = catalogSource;
        this.allocator = allocator;
    }

    /**
     * Takes ownership of snapshot and stores it at a limited rate. onDone receives true if two copies are durable.
     * closer closes snapshot on the thread of its state. After a cancel, it runs as soon as no chunk is being encoded.
     */
    public Environment.Cancellable storeCheckpoint(
            PairDefinition pair, Snapshot snapshot, Consumer<Snapshot> closer, Consumer<Boolean> onDone) {
        if (encoder == null) {
            encoder = environment.createWorker("checkpoint-encoder");
        }
        List<Member> servers = new ArrayList<>(getServers(pair));
        servers.remove(avoidedServersByGroup.get(pair.journalGroup()));
        return new CheckpointUpload(environment, lister, encoder, servers, snapshot, closer, (stored, failedServer) -> {
            if (failedServer != null) {
                avoidedServersByGroup.put(pair.journalGroup(), failedServer);
            } else if (!stored) {
                avoidedServersByGroup.remove(pair.journalGroup());
            }
            onDone.accept(stored);
        });
    }

    /**
     * Loads the newest usable checkpoint whose outcome sequence is at most maxOutcomeSequence, or else creates an empty
     * state. onLoaded takes ownership of it.
     */
    public CheckpointLoad loadCheckpoint(PairDefinition pair, long maxOutcomeSequence, Consumer<PairState> onLoaded) {
        return new CheckpointDownload(
                environment, lister, allocator, getServers(pair), pair.pairId(), 0, maxOutcomeSequence, onLoaded);
    }

    /**
     * As {@link #loadCheckpoint}. If a fault may have hidden a newer checkpoint, the search continues until the cancel,
     * and onLoaded also receives each later state that is ahead of replayedSequence, the caller's progress.
     */
    public CheckpointLoad loadCheckpointWithRetry(
            PairDefinition pair, long maxOutcomeSequence, LongSupplier replayedSequence, Consumer<PairState> onLoaded) {
        return new RepeatedCheckpointLoad(
                environment,
                (minAppliedSequence, receiver) -> new CheckpointDownload(
                        environment,
                        lister,
                        allocator,
                        getServers(pair),
                        pair.pairId(),
                        minAppliedSequence,
                        maxOutcomeSequence,
                        receiver),
                replayedSequence,
                onLoaded);
    }

    /** Asks each server once to delete its checkpoint after entry appliedSequence, if it has one. */
    public void deleteCheckpoint(PairDefinition pair, long appliedSequence) {
        MessageBuffer message = new MessageBuffer();
        message.beginMessage(new DeleteCheckpointEncoder())
                .pairId(pair.pairId())
                .appliedSequence(appliedSequence);
        for (Member server : getServers(pair)) {
            environment.connect(server.getCheckpointAddress(), ConnectionKind.INTERNAL, new ConnectionHandler() {
                @Override
                public void onOpen(Connection connection) {
                    connection.send(message.getBuffer(), message.getLength());
                    connection.close();
                }

                @Override
                public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {}
            });
        }
    }

    private List<Member> getServers(PairDefinition pair) {
        return catalogSource.get().getJournalGroup(pair.journalGroup());
    }
}
