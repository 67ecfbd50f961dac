package io.beacon.snapshot;

import io.beacon.matching.PairState;
import io.beacon.runtime.Environment;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Repeats a download that may have missed a checkpoint. The caller replays meanwhile, because the fault may be permanent. */
final class RepeatedCheckpointLoad implements CheckpointLoad {
    interface DownloadFactory {
        CheckpointDownload startDownload(long minAppliedSequence, Consumer<PairState> onLoaded);
    }

    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Environment environment;
    private final DownloadFactory downloads;
    private final LongSupplier replayedSequence;
    private final Consumer<PairState> onLoaded;
    private @Nullable CheckpointDownload download;
    private Environment.@Nullable Cancellable retry;

    RepeatedCheckpointLoad(
            Environment environment,
            DownloadFactory downloads,
            LongSupplier replayedSequence,
            Consumer<PairState> onLoaded) {
        this.environment = environment;
        this.downloads = downloads;
        this.replayedSequence = replayedSequence;
        this.onLoaded = onLoaded;
        startDownload(0);
    }

    @Override
    public void cancel() {
        Objects.requireNonNull(download).cancel();
        if (retry != null) {
            retry.cancel();
        }
    }

    @Override
    public long getSizeBytes() {
        return Objects.requireNonNull(download).getSizeBytes();
    }

    @Override
    public double getLoadedShare() {
        return Objects.requireNonNull(download).getLoadedShare();
    }

    private void startDownload(long minAppliedSequence) {
        download = downloads.startDownload(minAppliedSequence, this::onDownloaded);
    }

    private void onDownloaded(PairState state) {
        boolean useful = retry == null || state.getAppliedSequence() > replayedSequence.getAsLong();
        if (Objects.requireNonNull(download).mayHaveMissedCheckpoint(state.getAppliedSequence())) {
            retry = environment.schedule(RETRY_NANOS, () -> startDownload(replayedSequence.getAsLong() + 1));
        }
        if (useful) {
            onLoaded.accept(state);
        } else {
            state.close();
        }
    }
}
