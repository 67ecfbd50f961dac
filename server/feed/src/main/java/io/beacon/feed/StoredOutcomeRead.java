package io.beacon.feed;

import io.beacon.protocol.Records;
import io.beacon.protocol.codec.ReadStoredOutcomesDecoder;

/** Answers another feed's ReadStoredOutcomes. It regenerates nothing: a batch without outcomes names a range that this feed lacks. */
final class StoredOutcomeRead extends GatewayScan {
    private final long lastSequence;

    StoredOutcomeRead(RecoveryConnection feed, ReadStoredOutcomesDecoder request) {
        super(feed, request.pairId(), request.requestId(), request.cursor(), Records.NO_GATEWAY_ID);
        lastSequence = request.lastSequence();
    }

    @Override
    long getRequiredSequence() {
        return 0;
    }

    @Override
    Progress runStep(PairStream stream) {
        if (!stream.isMissing(getNextSequence())) {
            return super.runStep(stream);
        }
        if (getNextSequence() > cursor + 1) {
            sendSelectedOutcomes(stream);
        } else {
            long lastMissingSequence = stream.getIndex().getMissingEnd(getNextSequence()) - 1;
            long newCursor = lastMissingSequence > stream.getLastSequence() ? lastSequence : lastMissingSequence;
            sendBatch(stream, 0, 0, newCursor, gateway.getBatchBuffer(), 0);
        }
        return Progress.FINISHED;
    }

    @Override
    long getMaxSequence() {
        return lastSequence;
    }
}
