package io.beacon.feed;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.ReadGatewayOutcomesDecoder;
import io.beacon.protocol.codec.ReadSessionOutcomesDecoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the recovery reads of one gateway, round robin. A read past the end of its stream delays no other. */
final class RecoveryConnection implements ConnectionHandler {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveryConnection.class);
    private static final int MAX_WAITING_READ_COUNT = 1 << 16;
    /** Only active reads hold outcomes in memory. */
    private static final int MAX_ACTIVE_READ_COUNT = 256;

    private static final int MAX_ADMISSION_CHECKS_PER_POLL = 1024;
    private static final int MAX_STEPS_PER_POLL = 32;
    private static final int MAX_QUEUED_BYTES = 1 << 20;

    private static final int MAX_INDEXED_CHAIN_COUNT = 1024;

    private record ActiveRead(RecoveryRead read, PairStream stream) {}

    private record ChainKey(int pairId, int sessionId, long lastSequence) {}

    private final PairStreams streams;
    private final List<RecoveryConnection> openConnections;
    private final MessageBuffer message = new MessageBuffer();
    /** The current reads. A replaced one stays in its queue until its next turn. */
    private final Int2ObjectHashMap<RecoveryRead> readsByRequestId = new Int2ObjectHashMap<>();

    private final ArrayDeque<RecoveryRead> waitingReads = new ArrayDeque<>();
    private final ArrayDeque<ActiveRead> activeReads = new ArrayDeque<>();

    /** In order of last use. */
    private final Map<ChainKey, SessionChain> chains = new LinkedHashMap<>(16, 0.75f, true);

    private @Nullable Connection connection;

    /** The connection is in openConnections while it is open. */
    RecoveryConnection(PairStreams streams, List<RecoveryConnection> openConnections) {
        this.streams = streams;
        this.openConnections = openConnections;
    }

    @Override
    public void onOpen(Connection opened) {
        connection = opened;
        openConnections.add(this);
    }

    @Override
    public void onClose(Connection closed) {
        openConnections.remove(this);
    }

    @Override
    public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case ReadGatewayOutcomesDecoder.TEMPLATE_ID ->
                addRead(new GatewayScan(
                        source, message, Messages.wrapMessage(new ReadGatewayOutcomesDecoder(), buffer, offset)));
            case ReadSessionOutcomesDecoder.TEMPLATE_ID ->
                addChainRead(source, Messages.wrapMessage(new ReadSessionOutcomesDecoder(), buffer, offset));
            default -> {} // A newer gateway may send messages that this version does not know.
        }
        if (waitingReads.size() > MAX_WAITING_READ_COUNT) {
            LOG.warn("closing a gateway connection: waitingReadCount={}", waitingReads.size());
            waitingReads.clear();
            source.close();
        }
    }

    void close() {
        openConnections.remove(this);
        Objects.requireNonNull(connection).close();
    }

    /** Returns true if a read made progress. */
    boolean poll() {
        activateReads();
        int stepCount = 0;
        for (int remaining = activeReads.size(); remaining > 0 && stepCount < MAX_STEPS_PER_POLL; remaining--) {
            if (connection == null || connection.getQueuedBytes() >= MAX_QUEUED_BYTES) {
                break;
            }
            ActiveRead active = activeReads.removeFirst();
            if (!isCurrent(active.read())) {
                stepCount++;
                continue;
            }
            active.read().lastEntry = active.stream().getLastEntry();
            RecoveryRead.Progress progress = active.read().runStep(active.stream());
            if (progress == RecoveryRead.Progress.FINISHED) {
                readsByRequestId.remove(active.read().requestId);
            } else {
                activeReads.add(active);
            }
            if (progress != RecoveryRead.Progress.WAITING) {
                stepCount++;
            }
        }
        return stepCount > 0;
    }

    private void addChainRead(Connection source, ReadSessionOutcomesDecoder request) {
        SessionChain chain = chains.computeIfAbsent(
                new ChainKey(request.pairId(), request.sessionId(), request.lastSequence()),
                key -> new SessionChain(key.sessionId(), key.lastSequence()));
        if (chains.size() > MAX_INDEXED_CHAIN_COUNT) {
            chains.remove(chains.keySet().iterator().next());
        }
        addRead(new SessionChainRead(source, message, request, chain));
    }

    /** A gateway repeats a request after a short timeout. That must not restart a read that takes longer. */
    private void addRead(RecoveryRead read) {
        RecoveryRead previous = readsByRequestId.get(read.requestId);
        if (previous == null || !previous.mergeRepeat(read)) {
            readsByRequestId.put(read.requestId, read);
            waitingReads.add(read);
        }
    }

    private boolean isCurrent(RecoveryRead read) {
        return readsByRequestId.get(read.requestId) == read;
    }

    /** A check that the limit postpones happens in a later poll; the feed's timers cause several per second. */
    private void activateReads() {
        int remaining = Math.min(waitingReads.size(), MAX_ADMISSION_CHECKS_PER_POLL);
        for (; remaining > 0 && activeReads.size() < MAX_ACTIVE_READ_COUNT; remaining--) {
            RecoveryRead read = waitingReads.removeFirst();
            PairStream stream = streams.findStream(read.pairId);
            if (stream != null && read.getRequiredSequence() <= stream.getLastSequence()) {
                activeReads.add(new ActiveRead(read, stream));
            } else if (isCurrent(read)) {
                waitingReads.add(read);
            }
        }
    }
}
