package io.beacon.gateway;

import io.beacon.cluster.Member;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.CancelReadDecoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.ReadGatewayOutcomesDecoder;
import io.beacon.protocol.codec.ReadSessionOutcomesDecoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.DirectBuffer;

/** Answers the reads of gateways from the shared outcomes, in small batches. */
final class ScriptedFeed implements ConnectionHandler {
    private static final int BATCH_SEQUENCE_COUNT = 16;

    final SimulatedProcess process;
    int requestCount;
    int cancelCount;
    /** While true, a session read gets only the empty batch that reports a walk's progress. */
    boolean walking;

    private final Map<Integer, ScriptedPair> pairs;
    private final OutcomeBatches batches = new OutcomeBatches();

    ScriptedFeed(SimulatedWorld world, Member member, Map<Integer, ScriptedPair> pairs) {
        this.pairs = pairs;
        process = world.startProcess(
                member.host(),
                environment -> environment.listen(member.getInternalAddress(), ConnectionKind.INTERNAL, () -> this));
    }

    @Override
    public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
        if (Messages.getTemplateId(buffer, offset) == CancelReadDecoder.TEMPLATE_ID) {
            cancelCount++;
            return;
        }
        requestCount++;
        if (Messages.getTemplateId(buffer, offset) == ReadSessionOutcomesDecoder.TEMPLATE_ID) {
            sendChain(connection, Messages.wrapMessage(new ReadSessionOutcomesDecoder(), buffer, offset));
            return;
        }
        ReadGatewayOutcomesDecoder request = Messages.wrapMessage(new ReadGatewayOutcomesDecoder(), buffer, offset);
        ScriptedPair pair = pairs.get(request.pairId());
        long cursor = Math.min(request.cursor() + BATCH_SEQUENCE_COUNT, pair.outcomes.size());
        batches.sendBatch(
                connection,
                pair,
                request.requestId(),
                request.cursor(),
                cursor,
                outcome -> outcome.gatewayId() == request.gatewayId());
    }

    private void sendChain(Connection connection, ReadSessionOutcomesDecoder request) {
        ScriptedPair pair = pairs.get(request.pairId());
        if (walking) {
            batches.sendBatch(
                    connection, pair, request.requestId(), request.cursor(), request.cursor(), outcome -> false);
            return;
        }
        List<OutcomeDecoder> chain = pair.getChain(request.sessionId()).stream()
                .filter(outcome ->
                        outcome.sequence() > request.cursor() && outcome.sequence() <= request.lastSequence())
                .limit(request.maxOutcomeCount())
                .toList();
        Set<OutcomeDecoder> selected = new HashSet<>(chain);
        long lastSequence = chain.get(chain.size() - 1).sequence();
        for (long cursor = request.cursor(); cursor < lastSequence; cursor += BATCH_SEQUENCE_COUNT) {
            long nextCursor = Math.min(cursor + BATCH_SEQUENCE_COUNT, lastSequence);
            batches.sendBatch(connection, pair, request.requestId(), cursor, nextCursor, selected::contains);
        }
    }
}
