package io.beacon.feed;

import io.beacon.cluster.Member;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.OutcomeCodec;
import io.beacon.protocol.codec.OutcomeBatchDecoder;
import io.beacon.protocol.codec.RelayHelloEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Link;
import io.beacon.runtime.PeerLiveness;
import io.beacon.runtime.RunClock;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/** The link to another feed's {@link RelaySender}. Used on the environment's thread. */
final class RelayReceiver implements ConnectionHandler {
    /** Shorter than the owner's outcome retention, so that a stream continues without a gap. */
    private static final long TIMEOUT_NANOS = 3 * RelaySender.HEARTBEAT_NANOS;

    private final int ownFeedIndex;
    private final Link link;
    private final Environment.Cancellable timer;
    private final Int2ObjectHashMap<PairStream> streamsByPairId = new Int2ObjectHashMap<>();
    private final OutcomeBatchDecoder batch = new OutcomeBatchDecoder();
    private final OutcomeCodec.Decoder payload = new OutcomeCodec.Decoder();
    private final PeerLiveness liveness;

    RelayReceiver(Environment environment, RunClock clock, Member self, Member sender) {
        liveness = new PeerLiveness(clock);
        ownFeedIndex = self.index();
        link = new Link(environment, sender.getInternalAddress(), this);
        timer = environment.scheduleRepeating(RelaySender.HEARTBEAT_NANOS, () -> {
            if (liveness.getSilenceNanos() >= TIMEOUT_NANOS) {
                streamsByPairId.values().forEach(PairStream::onRelayLost);
            }
        });
    }

    void addStream(PairStream stream) {
        streamsByPairId.put(stream.getPair().pairId(), stream);
    }

    void removeStreams() {
        streamsByPairId.clear();
    }

    boolean closeIfUnused() {
        if (streamsByPairId.isEmpty()) {
            link.close();
            timer.cancel();
        }
        return streamsByPairId.isEmpty();
    }

    @Override
    public void onOpen(Connection connection) {
        MessageBuffer message = new MessageBuffer();
        message.beginMessage(new RelayHelloEncoder()).feedIndex(ownFeedIndex);
        connection.send(message.getBuffer(), message.getLength());
    }

    @Override
    public void onClose(Connection connection) {
        streamsByPairId.values().forEach(PairStream::onRelayLost);
    }

    @Override
    public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
        liveness.recordResponse();
        if (Messages.getTemplateId(buffer, offset) != OutcomeBatchDecoder.TEMPLATE_ID) {
            return;
        }
        PairStream stream =
                streamsByPairId.get(Messages.wrapMessage(batch, buffer, offset).pairId());
        if (stream != null) {
            int outcomeCount = payload.decodeFrame(buffer, offset, length);
            stream.onRelayBatch(new StreamBatch(
                    batch.pairId(),
                    batch.partitionId(),
                    batch.epoch(),
                    batch.previousCursor(),
                    batch.cursor(),
                    new EntryMark(batch.entrySequence(), batch.entryTimestampNanos()),
                    payload.getOutcomes(),
                    0,
                    outcomeCount,
                    batch.entryIncomplete() != 0,
                    batch.firstAmbiguousSequence()));
        }
    }
}
