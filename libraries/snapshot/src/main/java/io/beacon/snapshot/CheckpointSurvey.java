package io.beacon.snapshot;

import io.beacon.cluster.Member;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.CheckpointListDecoder;
import io.beacon.protocol.codec.ListCheckpointsEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/**
 * Asks the servers of a journal group for a pair's checkpoints. Two answers suffice: each checkpoint is stored on two
 * of the three servers, so any two of them list it. A later third answer is still recorded.
 */
final class CheckpointSurvey {
    static final int COPY_COUNT = 2;

    /** Applies only while two servers are silent, and then their journal group has no quorum either. */
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    record Answer(Member server, List<CheckpointId> checkpoints) {}

    private final int pairId;
    private final long maxOutcomeSequence;
    private final Runnable onReady;
    private final Environment.Cancellable timeout;
    private final List<Answer> answers = new ArrayList<>();
    private int pendingCount;
    private boolean notified;

    /** onReady runs once: at the second answer, when no server is pending, or at the timeout. */
    CheckpointSurvey(
            Environment environment, List<Member> servers, int pairId, long maxOutcomeSequence, Runnable onReady) {
        this.maxOutcomeSequence = maxOutcomeSequence;
        this.pairId = pairId;
        this.onReady = onReady;
        pendingCount = servers.size();
        timeout = environment.schedule(TIMEOUT_NANOS, this::notifyReady);
        for (Member server : servers) {
            environment.connect(server.getCheckpointAddress(), ConnectionKind.INTERNAL, new Request(server));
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

    private final class Request implements ConnectionHandler {
        private final Member server;
        private boolean finished;

        private Request(Member server) {
            this.server = server;
        }

        @Override
        public void onOpen(Connection connection) {
            MessageBuffer message = new MessageBuffer();
            message.beginMessage(new ListCheckpointsEncoder()).pairId(pairId).maxOutcomeSequence(maxOutcomeSequence);
            connection.send(message.getBuffer(), message.getLength());
        }

        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
            if (Messages.getTemplateId(buffer, offset) == CheckpointListDecoder.TEMPLATE_ID) {
                List<CheckpointId> checkpoints = new ArrayList<>();
                for (CheckpointListDecoder.CheckpointsDecoder item : Messages.wrapMessage(
                                new CheckpointListDecoder(), buffer, offset)
                        .checkpoints()) {
                    checkpoints.add(new CheckpointId(pairId, item.appliedSequence(), item.outcomeSequence()));
                }
                answers.add(new Answer(server, checkpoints));
            }
            connection.close();
            finishRequest();
        }

        @Override
        public void onClose(Connection connection) {
            finishRequest();
        }

        @Override
        public void onConnectFailed() {
            finishRequest();
        }

        private void finishRequest() {
            if (!finished) {
                finished = true;
                if (--pendingCount == 0 || answers.size() >= COPY_COUNT) {
                    notifyReady();
                }
            }
        }
    }
}
