package io.beacon.journal.recovery;

import io.beacon.journal.LogPosition;
import io.beacon.journal.storage.JournalStorage;
import io.beacon.journal.storage.PairLog;
import io.beacon.journal.storage.Promise;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.JournalRecoverDecoder;
import io.beacon.protocol.codec.JournalRecoveryStateDecoder;
import io.beacon.protocol.codec.JournalRecoveryStateEncoder;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A peer's response to a learner: its logs from the requested pairId to lastPairId.
 *
 * @param incomplete whether the peer's disk was empty or damaged, and has not caught up since
 * @param archiveIntact whether the peer's archive has no gap and no known damage
 * @param witnessedEntry the entry in the peer's witness, unless the peer has found it or its loss is accepted
 */
record RecoveryPage(
        DiskGenerations generations,
        boolean voting,
        long learnerWriteNumber,
        boolean incomplete,
        boolean archiveIntact,
        @Nullable WitnessedEntry witnessedEntry,
        int lastPairId,
        NavigableMap<Integer, Summary> logs) {
    record Summary(Promise promise, LogPosition end, LogPosition archivedEnd) {}

    static void encodePage(
            MessageBuffer message,
            JournalRecoverDecoder request,
            JournalStorage storage,
            boolean voting,
            long learnerWriteNumber,
            boolean archiveIntact,
            @Nullable WitnessedEntry witnessedEntry,
            int maxLogCount) {
        List<PairLog> logs = storage.getState().listLogs(request.firstPairId(), maxLogCount);
        JournalRecoveryStateEncoder response = message.beginMessage(new JournalRecoveryStateEncoder());
        storage.getState().getDiskGenerations().encodeTo(response::putDiskGenerations);
        WitnessedEntry entry = Objects.requireNonNullElse(witnessedEntry, new WitnessedEntry(0, 0, 0, 0, 0));
        response.witnessPairId(entry.pairId())
                .witnessSequence(entry.sequence())
                .witnessEpoch(entry.epoch())
                .witnessTimestampNanos(entry.timestampNanos())
                .witnessDiskGeneration(entry.diskGeneration());
        JournalRecoveryStateEncoder.PairsEncoder pairs = response.requestId(request.requestId())
                .requestVector(request.incarnationVector())
                .incarnationVector(storage.getState().getIncarnationVector())
                .voting(voting ? BooleanType.TRUE : BooleanType.FALSE)
                .learnerWriteNumber(learnerWriteNumber)
                .incomplete(storage.isIncomplete() ? BooleanType.TRUE : BooleanType.FALSE)
                .archiveIntact(archiveIntact ? BooleanType.TRUE : BooleanType.FALSE)
                .firstPairId(request.firstPairId())
                .lastPairId(
                        logs.size() < maxLogCount
                                ? Integer.MAX_VALUE
                                : logs.get(maxLogCount - 1).getPairId())
                .pairsCount(logs.size());
        for (PairLog log : logs) {
            pairs.next()
                    .pairId(log.getPairId())
                    .partitionId(log.getPromise().partitionId())
                    .promisedEpoch(log.getPromise().epoch())
                    .ownerId(log.getPromise().ownerId())
                    .lastSequence(log.getLastSequence())
                    .lastEpoch(log.getLastEpoch())
                    .archivedSequence(log.getArchivedSequence())
                    .archivedEpoch(log.getArchivedEpoch());
        }
    }

    static RecoveryPage decodePage(JournalRecoveryStateDecoder response) {
        NavigableMap<Integer, Summary> logs = new TreeMap<>();
        for (JournalRecoveryStateDecoder.PairsDecoder pair : response.pairs()) {
            logs.put(
                    pair.pairId(),
                    new Summary(
                            new Promise(pair.promisedEpoch(), pair.ownerId(), pair.partitionId()),
                            new LogPosition(pair.lastSequence(), pair.lastEpoch()),
                            new LogPosition(pair.archivedSequence(), pair.archivedEpoch())));
        }
        return new RecoveryPage(
                DiskGenerations.createFrom(response::diskGenerations),
                response.voting() == BooleanType.TRUE,
                response.learnerWriteNumber(),
                response.incomplete() == BooleanType.TRUE,
                response.archiveIntact() == BooleanType.TRUE,
                response.witnessSequence() > 0
                        ? new WitnessedEntry(
                                response.witnessPairId(),
                                response.witnessSequence(),
                                response.witnessEpoch(),
                                response.witnessTimestampNanos(),
                                response.witnessDiskGeneration())
                        : null,
                response.lastPairId(),
                logs);
    }
}
