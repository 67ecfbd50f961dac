package io.beacon.snapshot;

import io.beacon.protocol.EntryMark;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Slowly reads each pair's newest checkpoint, and compares its last entry with the log. Only a takeover would otherwise find that a
 * copy is damaged or of a discarded history. Used on the server's thread.
 */
final class CheckpointAudit {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointAudit.class);
    private static final long START_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long PASS_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(10);
    private static final long STEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    private static final int STEP_BYTES = 256 << 10;

    private final Environment environment;
    private final CheckpointDirectory directory;
    private final Worker reader;
    private final HistoryCheck history;
    private final ArrayDeque<Integer> remainingPairIds = new ArrayDeque<>();

    CheckpointAudit(Environment environment, CheckpointDirectory directory, Worker reader, HistoryCheck history) {
        this.environment = environment;
        this.directory = directory;
        this.reader = reader;
        this.history = history;
    }

    void startAudit() {
        environment.schedule(START_DELAY_NANOS, this::startPass);
    }

    private void startPass() {
        remainingPairIds.addAll(directory.listPairIds());
        auditNextPair();
    }

    private void auditNextPair() {
        while (!remainingPairIds.isEmpty()) {
            List<CheckpointId> checkpoints = directory.listUsableCheckpoints(remainingPairIds.remove());
            if (!checkpoints.isEmpty()) {
                new FileAudit(checkpoints.get(checkpoints.size() - 1)).submitStep();
                return;
            }
        }
        environment.schedule(PASS_INTERVAL_NANOS, this::startPass);
    }

    private final class FileAudit {
        private final CheckpointId id;
        private @Nullable CheckpointFileReader file;
        private @Nullable EntryMark lastEntry;

        private FileAudit(CheckpointId id) {
            this.id = id;
        }

        private void submitStep() {
            reader.submit(this::readStep, this::onStep);
        }

        private void readStep() throws IOException {
            if (file == null) {
                file = new CheckpointFileReader(environment.getDisk(), CheckpointDirectory.getPath(id), id);
            }
            boolean ended = true;
            try {
                ended = file.verifyChunks(STEP_BYTES);
                lastEntry = ended ? file.getLastEntry() : null;
            } finally {
                if (ended) {
                    file.close();
                }
            }
        }

        private void onStep(@Nullable IOException failure) {
            if (failure != null) {
                LOG.warn("cannot read checkpoint: {}: {}", id, failure.getMessage());
                finishAudit(false);
                if (failure instanceof CheckpointFormat.DamagedFileException && isListed()) {
                    directory.deleteCheckpoint(id);
                }
            } else if (lastEntry == null) {
                environment.schedule(STEP_INTERVAL_NANOS, this::submitStep);
            } else if (lastEntry.equals(EntryMark.NONE)) {
                finishAudit(false);
            } else {
                history.verifyEntry(id.pairId(), lastEntry, this::finishAudit);
            }
        }

        private boolean isListed() {
            return directory.getCheckpoints(id.pairId()).contains(id);
        }

        /** The file of an unusable checkpoint stays, because it may be the evidence of lost entries. */
        private void finishAudit(boolean usable) {
            if (!usable && isListed()) {
                LOG.warn("a checkpoint no longer counts as a copy: {}", id);
                directory.markUnusable(id);
                remainingPairIds.addFirst(id.pairId());
            }
            environment.schedule(STEP_INTERVAL_NANOS, CheckpointAudit.this::auditNextPair);
        }
    }
}
