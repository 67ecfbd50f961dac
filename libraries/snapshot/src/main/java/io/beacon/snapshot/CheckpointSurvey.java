package io.beacon.snapshot;

import io.beacon.cluster.Member;
import io.beacon.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Asks the servers of a journal group for a pair's checkpoints. Two answers suffice: each checkpoint is stored on two
 * of the three servers, so any two of them list it. A later third answer is still recorded.
 */
final class CheckpointSurvey {
    static final int COPY_COUNT = 2;

    /** Applies only while two servers are silent, and then their journal group has no quorum either. */
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    record Answer(Member server, List<CheckpointId> checkpoints) {}

    private final Runnable onReady;
    private final Environment.Cancellable timeout;
    private final List<Answer> answers = new ArrayList<>();
    private int pendingCount;
    private boolean notified;

    /** onReady runs once: at the second answer, when no server is pending, or at the timeout. */
    CheckpointSurvey(
            Environment environment,
            CheckpointLister lister,
            List<Member> servers,
            int pairId,
            long maxOutcomeSequence,
            Runnable onReady) {

        this.onReady = onReady;
        pendingCount = servers.size();
        timeout = environment.schedule(TIMEOUT_NANOS, this::notifyReady);
        for (Member server : servers) {
            lister.sendRequest(
                    server,
                    new CheckpointLister.Request(
                            pairId, maxOutcomeSequence, checkpoints -> onResponse(server, checkpoints)));
        }
    }

    /** Returns the answers so far, in order of arrival. */
    List<Answer> getAnswers() {
        return answers;
    }

    /** Prevents onReady. Each connection ends at its answer, or at the transport's keepalive timeout. */
    void cancel() {
        notified = true;
        timeout.cancel();
    }

    private void notifyReady() {
        if (!notified) {
            cancel();
            onReady.run();
        }
    }

    private void onResponse(Member server, @Nullable List<CheckpointId> checkpoints) {
        if (checkpoints != null) {
            answers.add(new Answer(server, checkpoints));
        }
        if (--pendingCount == 0 || answers.size() >= COPY_COUNT) {
            notifyReady();
        }
    }
}
