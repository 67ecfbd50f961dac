package io.beacon.gateway;

import io.beacon.protocol.Continuations;
import io.beacon.protocol.OutcomeFields;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Joins each ack and report of a login with its continuations, so that no transport sees one without the other. Outcomes of other
 * pairs can lie between them, because a batch may end after a continuation, and an ack may wait for an earlier result.
 */
final class ReportAssembler {
    private final Supplier<SessionTransport> transportSource;

    /** Null until the session's first continuation. It has a pair only while the outcome that they extend is on its way. */
    private @Nullable Int2ObjectHashMap<OutcomeFields> fieldsByPairId;

    private @Nullable OutcomeFields unusedFields;

    ReportAssembler(Supplier<SessionTransport> transportSource) {
        this.transportSource = transportSource;
    }

    /** Takes the outcomes of each pair in the order of the session's chain. */
    void sendReport(int pairId, int partitionId, long epoch, DirectBuffer outcome, int offset) {
        if (Continuations.isContinuationOutcome(outcome, offset)) {
            findOrAddFields(pairId).addContinuation(outcome, offset);
        } else if (Continuations.readDistance(outcome, offset) == 0) {
            transportSource.get().sendReport(pairId, partitionId, epoch, outcome, offset);
        } else {
            OutcomeFields fields = findOrAddFields(pairId);
            getFieldsByPairId().remove(pairId);
            transportSource
                    .get()
                    .sendReport(pairId, partitionId, epoch, outcome, offset, fields.getFields(outcome, offset));
            unusedFields = fields.clear();
        }
    }

    private OutcomeFields findOrAddFields(int pairId) {
        OutcomeFields fields = getFieldsByPairId().get(pairId);
        if (fields == null) {
            fields = unusedFields == null ? new OutcomeFields() : unusedFields;
            unusedFields = null;
            getFieldsByPairId().put(pairId, fields);
        }
        return fields;
    }

    private Int2ObjectHashMap<OutcomeFields> getFieldsByPairId() {
        if (fieldsByPairId == null) {
            fieldsByPairId = new Int2ObjectHashMap<>();
        }
        return fieldsByPairId;
    }
}
