package io.beacon.bench.load;

import io.beacon.bench.report.EpochChange;
import io.beacon.client.ClientContext;
import io.beacon.client.ClientSettings;
import io.beacon.client.OutcomeSubscriber;
import io.beacon.history.HistoryWriter;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.EpochEntryDecoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** Records the complete outcome streams of some pairs. Used only on the environment's thread. */
final class StreamRecorder implements OutcomeSubscriber.Listener {
    private static final int SUBSCRIBER_ID = 0;

    private final Environment environment;
    private final HistoryWriter history;
    private final int firstSessionId;
    private final int sessionCount;
    private final long epochOffsetNanos;
    private final Map<Integer, OutcomeSubscriber> subscriberByPairId = new TreeMap<>();
    private final List<EpochChange> epochChanges = new ArrayList<>();
    private long reportCount;
    private @Nullable String termination;

    StreamRecorder(
            Environment environment,
            LoadTarget target,
            int sessionCount,
            List<Integer> pairIds,
            HistoryWriter history) {
        this.environment = environment;
        this.history = history;
        this.firstSessionId = target.firstSessionId();
        this.sessionCount = sessionCount;
        epochOffsetNanos = environment.getEpochNanos() - environment.getMonotonicNanos();
        ClientContext context = new ClientContext(environment, ClientSettings.createDefault());
        for (int pairId : pairIds) {
            OutcomeSubscriber subscriber = new OutcomeSubscriber(
                    context, target.listFeeds(pairId), target.createSubscriberKey(), pairId, 1, this);
            subscriberByPairId.put(pairId, subscriber);
            subscriber.start();
        }
    }

    /** Returns how many acks and order reports for the run's sessions the streams have held so far. */
    long getReportCount() {
        if (termination != null) {
            throw new IllegalStateException("a feed ended a subscription: " + termination);
        }
        return reportCount;
    }

    List<EpochChange> copyEpochChanges() {
        return List.copyOf(epochChanges);
    }

    /** Makes each subscriber leave a feed that stalls before the given sequence of its pair. */
    void requireSequences(IntToLongFunction sequenceByPairId) {
        subscriberByPairId.forEach(
                (pairId, subscriber) -> subscriber.requireSequence(sequenceByPairId.applyAsLong(pairId)));
    }

    void stop() {
        subscriberByPairId.values().forEach(OutcomeSubscriber::close);
    }

    @Override
    public void onOutcome(int pairId, int partitionId, long epoch, OutcomeDecoder outcome) {
        history.recordStreamOutcome(
                SUBSCRIBER_ID, getEpochNanos(), pairId, partitionId, epoch, outcome.buffer(), outcome.offset());
        OutcomeType type = outcome.outcomeType();
        if (type == OutcomeType.CONTROL) {
            recordEpochChange(pairId, outcome);
        } else if (type != OutcomeType.SESSION_SUPERSEDED) {
            int sessionIndex = outcome.sessionId() - firstSessionId;
            reportCount += sessionIndex >= 0 && sessionIndex < sessionCount ? 1 : 0;
        }
    }

    @Override
    public void onProtocolViolation(String description) {
        history.recordProtocolViolation(SUBSCRIBER_ID, getEpochNanos(), description);
    }

    @Override
    public void onTerminated(DisconnectReason reason, String text) {
        termination = "reason=" + reason + ", text=" + text;
    }

    private void recordEpochChange(int pairId, OutcomeDecoder outcome) {
        boolean seal = outcome.entryType() == EntryType.SEAL;
        if (seal || outcome.entryType() == EntryType.EPOCH_START) {
            EpochEntryDecoder entry = new EpochEntryDecoder().wrap(outcome.buffer(), outcome.offset());
            epochChanges.add(new EpochChange(pairId, seal, entry.epoch(), entry.partitionId(), entry.timestampNanos()));
        }
    }

    private long getEpochNanos() {
        return environment.getMonotonicNanos() + epochOffsetNanos;
    }
}
