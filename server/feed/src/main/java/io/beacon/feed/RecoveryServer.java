package io.beacon.feed;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.ReadSessionOutcomesDecoder;
import io.beacon.protocol.codec.StreamCheckEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.Environment;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.agrona.ExpandableArrayBuffer;

/** Serves the recovery reads of all gateways. Scans, session chains and the reads of other feeds have separate slots. */
final class RecoveryServer {
    private static final int MAX_ACTIVE_SCAN_COUNT = 64;
    private static final int MAX_ACTIVE_CHAIN_COUNT = 256;
    private static final int MAX_CACHED_CHAIN_COUNT = 1024;

    private record ChainKey(int pairId, int sessionId, long lastSequence) {}

    final List<RecoveryConnection> connections = new ArrayList<>();
    final Environment environment;
    final BatchSender sender = new BatchSender();
    final ExpandableArrayBuffer batchBuffer = new ExpandableArrayBuffer();
    final PairStreams streams;
    private final ReadScheduler scans;
    private final ReadScheduler chainReads;
    private final ReadScheduler feedReads;

    /** In order of last use. */
    private final Map<ChainKey, SessionChain> chains = new LinkedHashMap<>(16, 0.75f, true);

    RecoveryServer(Environment environment, PairStreams streams) {
        this.environment = environment;
        this.streams = streams;
        scans = new ReadScheduler(streams, MAX_ACTIVE_SCAN_COUNT);
        feedReads = new ReadScheduler(streams, MAX_ACTIVE_SCAN_COUNT);
        chainReads = new ReadScheduler(streams, MAX_ACTIVE_CHAIN_COUNT);
    }

    /** Returns false if too many reads are open. The gateway then repeats its request. */
    boolean tryAddRead(RecoveryRead read) {
        return getScheduler(read).tryAddRead(read);
    }

    void removeRead(RecoveryRead read) {
        getScheduler(read).removeRead(read);
    }

    void sendStreamCheck(Connection connection, int journalGroup) {
        MessageBuffer message = new MessageBuffer();
        String problem = streams.findNotReadyReason(pair -> pair.journalGroup() == journalGroup);
        message.beginMessage(new StreamCheckEncoder())
                .journalGroup(journalGroup)
                .problem(Objects.requireNonNullElse(problem, ""));
        connection.send(message.getBuffer(), message.getLength());
    }

    int getReadCount() {
        return scans.getReadCount() + chainReads.getReadCount() + feedReads.getReadCount();
    }

    SessionChain getChain(ReadSessionOutcomesDecoder request) {
        SessionChain chain = chains.computeIfAbsent(
                new ChainKey(request.pairId(), request.sessionId(), request.lastSequence()),
                key -> new SessionChain(key.sessionId(), key.lastSequence()));
        if (chains.size() > MAX_CACHED_CHAIN_COUNT) {
            chains.remove(chains.keySet().iterator().next());
        }
        return chain;
    }

    /** Ends all reads, which may hold lost outcomes. The gateways repeat them on their next connections. */
    void closeConnections() {
        List.copyOf(connections).forEach(RecoveryConnection::close);
        chains.clear();
    }

    /** Returns true if a read made progress. */
    boolean poll() {
        boolean progressed = scans.poll();
        progressed |= feedReads.poll();
        return chainReads.poll() || progressed;
    }

    private ReadScheduler getScheduler(RecoveryRead read) {
        if (read instanceof StoredOutcomeRead) {
            return feedReads;
        }
        return read instanceof GatewayScan ? scans : chainReads;
    }
}
