package io.beacon.gateway;

import io.beacon.cluster.Member;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.CancelReadDecoder;
import io.beacon.protocol.codec.PingEncoder;
import io.beacon.protocol.codec.ReadGatewayOutcomesDecoder;
import io.beacon.protocol.codec.ReadSessionOutcomesDecoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Answers the reads of gateways from the shared outcomes, in small batches. */
final class ScriptedFeed implements ConnectionHandler {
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
        if (Messages.getTemplateId(buffer, offset) == PingEncoder.TEMPLATE_ID) {
            connection.send(new UnsafeBuffer(buffer, offset, length), length);
            return;
        }
        requestCount++;
        if (Messages.getTemplateId(buffer, offset) == ReadSessionOutcomesDecoder.TEMPLATE_ID) {
            sendChain(connection, Messages.wrapMessage(new ReadSessionOutcomesDecoder(), buffer, offset));
            return;
        }
        ReadGatewayOutcomesDecoder request = Messages.wrapMessage(new ReadGatewayOutcomesDecoder(), buffer, offset);
        batches.sendGatewayOutcomes(connection, pairs.get(request.pairId()), request, 1);
    }

    private void sendChain(Connection connection, ReadSessionOutcomesDecoder request) {
        ScriptedPair pair = pairs.get(request.pairId());
        if (walking) {
            batches.sendBatch(
                    connection, pair, request.requestId(), request.cursor(), request.cursor(), outcome -> false);
            return;
        }
        batches.sendSessionOutcomes(connection, pair, request);
    }
}
