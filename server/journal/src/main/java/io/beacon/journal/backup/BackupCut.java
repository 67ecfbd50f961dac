package io.beacon.journal.backup;

import io.beacon.journal.LogPosition;
import io.beacon.journal.ReplicaLinks;
import io.beacon.journal.client.JournalClient;
import io.beacon.journal.storage.ReplicaState;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.JournalReadEncoder;
import io.beacon.protocol.codec.JournalReadResultDecoder;
import io.beacon.runtime.Connection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Checks that an archive file of group 0 holds every committed login and catalog change on which its other entries depend. A committed
 * entry that the replica lacks is on both peers, so reaching the end that one voter had after those other entries arrived proves that.
 */
final class BackupCut {
    private static final List<Integer> CAUSE_LOG_IDS =
            List.of(Records.SESSION_REGISTRY_PAIR_ID, JournalClient.CATALOG_LOG_ID);

    private final ReplicaState state;
    private final Map<Long, Integer> logIdsByRequestId = new TreeMap<>();

    /** The earliest end that a voting peer has reported. */
    private final Map<Integer, LogPosition> peerEndsByLogId = new TreeMap<>();

    private final Map<Integer, LogPosition> ownEndsByLogId = new TreeMap<>();

    /** From now on, the file must get no entry outside the cause logs. */
    BackupCut(ReplicaState state, LongSupplier requestIdSource) {
        this.state = state;
        CAUSE_LOG_IDS.forEach(logId -> logIdsByRequestId.put(requestIdSource.getAsLong(), logId));
    }

    static boolean isCauseLog(int logId) {
        return CAUSE_LOG_IDS.contains(logId);
    }

    /** The last call must see the state of the file. */
    void recordOwnEnds() {
        CAUSE_LOG_IDS.forEach(
                logId -> ownEndsByLogId.put(logId, state.getLog(logId).getEnd()));
    }

    boolean isAnswered() {
        return peerEndsByLogId.size() == CAUSE_LOG_IDS.size();
    }

    boolean isConfirmed() {
        return CAUSE_LOG_IDS.stream().allMatch(logId -> {
            LogPosition peerEnd = peerEndsByLogId.get(logId);
            LogPosition ownEnd = ownEndsByLogId.get(logId);
            return peerEnd != null && ownEnd != null && !peerEnd.isAfter(ownEnd);
        });
    }

    /** Flushes, because each append that precedes a peer's answer delays or prevents the confirmation. */
    void queryPeers(ReplicaLinks peers, MessageBuffer message) {
        for (int peerIndex = 0; peerIndex < peers.getLinkCount(); peerIndex++) {
            Connection connection = peers.getConnection(peerIndex);
            if (connection == null) {
                continue;
            }
            logIdsByRequestId.forEach((requestId, logId) -> {
                encodeEndRequest(message, requestId, logId);
                connection.send(message.getBuffer(), message.getLength());
            });
            connection.flush();
        }
    }

    /** The result has the log's end in lastSequence and firstEpoch. Its lastSequence is negative unless the replica votes. */
    static void encodeEndRequest(MessageBuffer message, long requestId, int logId) {
        message.beginMessage(new JournalReadEncoder())
                .requestId(requestId)
                .pairId(logId)
                .maxEntryCount(0)
                .firstSequence(Long.MAX_VALUE)
                .targetSequence(0)
                .targetEpoch(0);
    }

    void onReadResult(JournalReadResultDecoder result) {
        Integer logId = logIdsByRequestId.get(result.requestId());
        if (logId != null && result.lastSequence() >= 0) {
            peerEndsByLogId.merge(
                    logId, new LogPosition(result.lastSequence(), result.firstEpoch()), LogPosition::selectEarlier);
        }
    }
}
