package io.beacon.bench.load;

import io.beacon.bench.load.RecordingState.Position;
import io.beacon.bench.report.EpochChange;
import io.beacon.bench.report.Report;
import io.beacon.client.ClientContext;
import io.beacon.client.ClientSettings;
import io.beacon.client.OutcomeSubscriber;
import io.beacon.history.HistoryWriter;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.EpochEntryDecoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.runtime.Environment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Records the complete outcome streams of some pairs. Used only on the environment's thread. */
final class StreamRecorder {
    private static final int SUBSCRIBER_ID = 0;

    private final Environment environment;
    private final ClientContext context;
    private final LoadTarget target;
    private final HistoryWriter history;
    private final int sessionCount;
    private final long epochOffsetNanos;
    private final List<PairStream> streams = new ArrayList<>();
    private final List<EpochChange> epochChanges = new ArrayList<>();
    /** Has only longestUncross. */
    private final LoadCounters counters = new LoadCounters();

    private long reportCount;
    private boolean ending;
    private @Nullable String termination;

    StreamRecorder(
            Environment environment,
            LoadTarget target,
            int sessionCount,
            List<Integer> pairIds,
            HistoryWriter history) {
        this.environment = environment;
        this.target = target;
        this.history = history;
        this.sessionCount = sessionCount;
        epochOffsetNanos = environment.getEpochNanos() - environment.getMonotonicNanos();
        context = new ClientContext(environment, ClientSettings.createDefault());
        pairIds.forEach(pairId -> streams.add(new PairStream(pairId)));
        streams.forEach(PairStream::openSubscription);
    }

    /** Returns how many acks and order reports for the run's sessions the streams have held so far. */
    long getReportCount() {
        if (termination != null) {
            throw new IllegalStateException("a feed ended a subscription: " + termination);
        }
        return reportCount;
    }

    LoadCounters copyCounters() {
        LoadCounters copy = new LoadCounters();
        copy.addCounters(counters);
        return copy;
    }

    List<EpochChange> copyEpochChanges() {
        return List.copyOf(epochChanges);
    }

    /**
     * Makes each subscriber leave a feed that stalls before its pair's required sequence.
     *
     * @param endRecording whether a stream stops between two entries once it has reached its required position
     */
    void requirePositions(Map<Integer, Position> requiredByPairId, boolean endRecording) {
        ending = endRecording;
        streams.forEach(stream -> stream.requirePosition(requiredByPairId.getOrDefault(stream.pairId, Position.START)));
    }

    RecordingState getState() {
        Map<Integer, Position> required = new HashMap<>();
        Map<Integer, Position> recorded = new HashMap<>();
        for (PairStream stream : streams) {
            required.put(stream.pairId, new Position(stream.requiredSequence, stream.requiredEpoch));
            recorded.put(stream.pairId, new Position(stream.lastSequence, stream.recordedEpoch));
        }
        return new RecordingState(required, recorded);
    }

    void stop() {
        streams.forEach(PairStream::closeSubscription);
    }

    private long getEpochNanos() {
        return environment.getMonotonicNanos() + epochOffsetNanos;
    }

    private final class PairStream implements OutcomeSubscriber.Listener {
        private final int pairId;
        private @Nullable OutcomeSubscriber subscriber;
        private long lastSequence;
        private long lastEntrySequence;
        private long recordedEpoch;
        private long statusEpochNanos;
        private long auctionFillCount;
        private long requiredSequence;
        /** A later owner may deliver earlier outcomes, and the verifier needs the start of its epoch. */
        private long requiredEpoch;

        PairStream(int pairId) {
            this.pairId = pairId;
        }

        @Override
        public void onOutcome(int outcomePairId, int partitionId, long epoch, OutcomeDecoder outcome) {
            if (ending && isComplete() && outcome.entrySequence() != lastEntrySequence) {
                closeSubscription();
                return;
            }
            history.recordStreamOutcome(
                    SUBSCRIBER_ID, getEpochNanos(), pairId, partitionId, epoch, outcome.buffer(), outcome.offset());
            lastSequence = outcome.sequence();
            lastEntrySequence = outcome.entrySequence();
            requiredEpoch = Math.max(requiredEpoch, epoch);
            OutcomeType type = outcome.outcomeType();
            if (outcome.reason() == OutcomeReason.AUCTION) {
                counters.recordUncross(new Report.Uncross(
                        pairId,
                        ++auctionFillCount,
                        (outcome.timestampNanos() - statusEpochNanos) / 1e6,
                        (getEpochNanos() - statusEpochNanos) / 1e6));
            } else if (type == OutcomeType.CONTROL && outcome.entryType() == EntryType.TRADING_STATUS) {
                statusEpochNanos = outcome.timestampNanos();
                auctionFillCount = 0;
            }
            if (type == OutcomeType.CONTROL) {
                recordEpochChange(outcome);
            } else if (type != OutcomeType.SESSION_SUPERSEDED) {
                int sessionIndex = outcome.sessionId() - target.firstSessionId();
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

        private void requirePosition(Position required) {
            requiredSequence = Math.max(requiredSequence, required.sequence());
            requiredEpoch = Math.max(requiredEpoch, required.epoch());
            if (!isComplete()) {
                openSubscription().requireSequence(Math.max(requiredSequence, lastSequence + 1));
            }
        }

        private boolean isComplete() {
            return lastSequence >= requiredSequence && recordedEpoch >= requiredEpoch;
        }

        /** Returns the open subscriber, or a new one that continues the recording. */
        private OutcomeSubscriber openSubscription() {
            if (subscriber == null) {
                subscriber = new OutcomeSubscriber(
                        context,
                        target.listFeeds(pairId),
                        target.createSubscriberKey(),
                        pairId,
                        lastSequence + 1,
                        this);
                subscriber.start();
            }
            return subscriber;
        }

        private void closeSubscription() {
            if (subscriber != null) {
                subscriber.close();
                subscriber = null;
            }
        }

        private void recordEpochChange(OutcomeDecoder outcome) {
            boolean seal = outcome.entryType() == EntryType.SEAL;
            if (seal || outcome.entryType() == EntryType.EPOCH_START) {
                EpochEntryDecoder entry = new EpochEntryDecoder().wrap(outcome.buffer(), outcome.offset());
                recordedEpoch = Math.max(recordedEpoch, entry.epoch());
                epochChanges.add(
                        new EpochChange(pairId, seal, entry.epoch(), entry.partitionId(), entry.timestampNanos()));
            }
        }
    }
}
