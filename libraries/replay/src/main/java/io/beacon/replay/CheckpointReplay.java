package io.beacon.replay;

import io.beacon.cluster.PairDefinition;
import io.beacon.protocol.EntryMark;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import io.beacon.snapshot.CheckpointLoad;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Loads a checkpoint, and then offers a {@link JournalReplayer} that continues it. Used on the environment's thread. */
public final class CheckpointReplay {
    private final ReplayResources resources;
    private final PairDefinition pair;
    private final CheckpointLoad load;
    final @Nullable Worker worker;
    private @Nullable JournalReplayer replayer;
    private Environment.Cancellable lossReport = () -> {};

    private @Nullable String failure;

    CheckpointReplay(
            ReplayResources resources,
            PairDefinition pair,
            long maxOutcomeSequence,
            @Nullable Worker worker,
            Consumer<JournalReplayer> onLoaded) {
        this.resources = resources;
        this.pair = pair;
        this.worker = worker;
        load = resources.checkpoints.loadCheckpointWithRetry(
                pair, maxOutcomeSequence, this::getAppliedSequence, state -> {
                    if (replayer != null) {
                        state.close();
                        closeWithFailure("a newer checkpoint has become reachable, from which the next replay starts");
                        return;
                    }
                    replayer = new JournalReplayer(
                            resources.getSource(pair), state, resources.buffers, worker, this::reportLoss);
                    onLoaded.accept(replayer);
                });
    }

    /** Returns why the replay has closed itself, or null. Its replayer then yields nothing, and has no state. */
    public @Nullable String getFailure() {
        return failure;
    }

    public void close() {
        resources.removeReplay(this);
        lossReport.cancel();
        load.cancel();
        if (replayer != null) {
            replayer.close();
        }
    }

    int getPairId() {
        return pair.pairId();
    }

    long getSizeBytes() {
        return load.getSizeBytes() + (replayer == null ? 0 : replayer.getSizeBytes());
    }

    void closeWithFailure(String cause) {
        failure = cause;
        close();
    }

    private long getAppliedSequence() {
        return replayer == null ? 0 : replayer.getAppliedSequence();
    }

    private void reportLoss(EntryMark entry) {

        lossReport = resources.losses.reportLoss(pair.pairId(), entry, "a book or checkpoint", () -> {
            resources.checkpoints.deleteCheckpoint(pair, entry.sequence());
            closeWithFailure("the journal has lost entries of this book");
        });
    }
}
