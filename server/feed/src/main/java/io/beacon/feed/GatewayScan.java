package io.beacon.feed;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.protocol.Records;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.ReadGatewayOutcomesDecoder;
import org.agrona.ExpandableArrayBuffer;

/**
 * Answers ReadGatewayOutcomes with one batch. The batch covers many blocks, so that a gateway gains on a busy pair
 * although it makes one request per round trip.
 */
class GatewayScan extends RecoveryRead {
    private static final int MAX_SCANNED_COUNT = 1 << 18;
    private static final int MAX_BATCH_LENGTH = 512 << 10;

    private final int gatewayId;
    private final OutcomeDecoder outcome = new OutcomeDecoder();
    private ExpandableArrayBuffer selected = new ExpandableArrayBuffer();
    private int selectedLength;
    private long nextSequence;
    private int partitionId;
    private long epoch;

    GatewayScan(RecoveryConnection gateway, ReadGatewayOutcomesDecoder request) {
        this(gateway, request.pairId(), request.requestId(), request.cursor(), request.gatewayId());
    }

    GatewayScan(RecoveryConnection gateway, int pairId, int requestId, long firstCursor, int gatewayId) {
        super(gateway, pairId, requestId, firstCursor);
        this.gatewayId = gatewayId;
        nextSequence = cursor + 1;
    }

    final long getNextSequence() {
        return nextSequence;
    }

    /** Returns the last sequence that the batch may cover. */
    long getMaxSequence() {
        return cursor + MAX_SCANNED_COUNT;
    }

    final void sendSelectedOutcomes(PairStream stream) {
        sendBatch(stream, partitionId, epoch, nextSequence - 1, selected, selectedLength / OUTCOME_LENGTH);
    }

    @Override
    long getRequiredSequence() {
        return nextSequence;
    }

    @Override
    Progress runStep(PairStream stream) {
        Block block = stream.requestBlock(nextSequence, ReadPattern.GATEWAY_SCAN);
        if (block == null) {
            return Progress.WAITING;
        }
        // A batch names one emitter.
        if (selectedLength == 0 || block.hasEmitter(partitionId, epoch)) {
            selectOutcomes(block);
            if (nextSequence <= stream.getLastSequence()
                    && nextSequence <= getMaxSequence()
                    && selectedLength < MAX_BATCH_LENGTH) {
                return Progress.RUNNING;
            }
        }
        sendSelectedOutcomes(stream);
        return Progress.FINISHED;
    }

    @Override
    void releaseOutcomes() {
        selected = new ExpandableArrayBuffer();
        selectedLength = 0;
        nextSequence = cursor + 1;
    }

    @Override
    boolean mergeRepeat(RecoveryRead other) {
        return other instanceof GatewayScan scan
                && scan.pairId == pairId
                && scan.cursor == cursor
                && scan.gatewayId == gatewayId;
    }

    private void selectOutcomes(Block block) {
        partitionId = block.partitionId;
        epoch = block.epoch;
        long endSequence = Math.min(block.getEndSequence(), getMaxSequence() + 1);
        for (; nextSequence < endSequence; nextSequence++) {
            int offset = block.getOffset(nextSequence);
            if (gatewayId == Records.NO_GATEWAY_ID
                    || outcome.wrap(block.outcomes, offset).gatewayId() == gatewayId) {
                selected.putBytes(selectedLength, block.outcomes, offset, OUTCOME_LENGTH);
                selectedLength += OUTCOME_LENGTH;
            }
        }
    }
}
