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
 * Checks that a replica of group 0, at one moment, holds every committed login and catalog change, on which its other entries
 * depend. A committed entry that it lacks is on both peers, so one voter whose log is no longer afterwards proves that.
 */
final class BackupCut {
    private record LogEnd(int logId, LogPosition end) {}

    private static final List<Integer> LOG_IDS =
            List.of(Records.SESSION_REGISTRY_PAIR_ID, JournalClient.CATALOG_LOG_ID);

    private final Map<Long, LogEnd> unconfirmedEndsByRequestId = new TreeMap<>();
    private boolean peerAhead;

    BackupCut(ReplicaState state, LongSupplier requestIdSource) {
        for (int logId : LOG_IDS) {
            unconfirmedEndsByRequestId.put(
                    requestIdSource.getAsLong(),
                    new LogEnd(logId, state.getLog(logId).getEnd()));
        }
    }

    boolean isConfirmed() {
        return unconfirmedEndsByRequestId.isEmpty();
    }

    boolean isPeerAhead() {
        return peerAhead;
    }

    /** Flushes, because each append that precedes a peer's answer prevents the confirmation. */
    void queryPeers(ReplicaLinks peers, MessageBuffer message) {
        for (int peerIndex = 0; peerIndex < peers.getLinkCount(); peerIndex++) {
            Connection connection = peers.getConnection(peerIndex);
            if (connection == null) {
                continue;
            }
            unconfirmedEndsByRequestId.forEach((requestId, log) -> {
                message.beginMessage(new JournalReadEncoder())
                        .requestId(requestId)
                        .pairId(log.logId())
                        .maxEntryCount(0)
                        .firstSequence(Long.MAX_VALUE) // The result's firstEpoch is then that of the last entry.
                        .targetSequence(0)
                        .targetEpoch(0);
                connection.send(message.getBuffer(), message.getLength());
            });
            connection.flush();
        }
    }

    void onReadResult(JournalReadResultDecoder result) {
        LogEnd log = unconfirmedEndsByRequestId.get(result.requestId());
        if (log == null || result.lastSequence() < 0) {
            return;
        }
        if (new LogPosition(result.lastSequence(), result.firstEpoch()).isAfter(log.end())) {
            peerAhead = true;
        } else {
            unconfirmedEndsByRequestId.remove(result.requestId());
        }
    }
}
