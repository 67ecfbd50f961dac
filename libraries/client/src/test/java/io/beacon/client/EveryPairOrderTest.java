package io.beacon.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.HeartbeatEncoder;
import io.beacon.protocol.codec.ListPairsDecoder;
import io.beacon.protocol.codec.LoginAcceptedEncoder;
import io.beacon.protocol.codec.LoginDecoder;
import io.beacon.protocol.codec.MassCancelDecoder;
import io.beacon.protocol.codec.NewOrderDecoder;
import io.beacon.protocol.codec.PairListEncoder;
import io.beacon.protocol.codec.Side;
import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.network.FreePorts;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class EveryPairOrderTest {
    private final BlockingQueue<String> commands = new LinkedBlockingQueue<>();
    private volatile int pairCount = 1;

    @Test
    void shouldCancelOnAnAddedPairBeforeALaterOrder() throws InterruptedException {
        Address address = new Address(FreePorts.LOOPBACK_HOST, FreePorts.findRange(1));
        try (NettyEnvironment gateway = NettyEnvironment.start("gateway")) {
            gateway.execute(() -> gateway.listen(address, ConnectionKind.CLIENT, GatewayWithoutAcks::new));
            try (BeaconClient client = BeaconClient.connect(List.of(address), "key", report -> {})) {
                pairCount = 2;

                var unusedAcks = client.cancelAllOrders(Side.NONE);
                client.refreshPairs();
                var unusedAck =
                        client.placeOrder(client.getPair("PAIR-2"), Order.createLimitOrder(1, Side.BUY, 100, 1));

                assertThat(commands.take()).isEqualTo("mass cancel on pair 1");
                assertThat(commands.take()).isEqualTo("mass cancel on pair 2");
                assertThat(commands.take()).isEqualTo("order");
            }
        }
    }

    private final class GatewayWithoutAcks implements ConnectionHandler {
        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
            int templateId = Messages.getTemplateId(buffer, offset);
            if (templateId == MassCancelDecoder.TEMPLATE_ID) {
                commands.add("mass cancel on pair "
                        + Messages.wrapMessage(new MassCancelDecoder(), buffer, offset)
                                .pairId());
            } else if (templateId == NewOrderDecoder.TEMPLATE_ID) {
                commands.add("order");
            } else {
                MessageBuffer response = encodeResponse(templateId);
                connection.send(response.getBuffer(), response.getLength());
            }
        }

        private MessageBuffer encodeResponse(int templateId) {
            MessageBuffer response = new MessageBuffer();
            switch (templateId) {
                case LoginDecoder.TEMPLATE_ID ->
                    response.beginMessage(new LoginAcceptedEncoder())
                            .generation(1)
                            .firstRequestSequence(RequestSequences.createRequestSequence(1, 1))
                            .maxUnresolvedCount(10)
                            .cursorsCount(0);
                case ListPairsDecoder.TEMPLATE_ID -> {
                    int listedCount = pairCount;
                    PairListEncoder list = response.beginMessage(new PairListEncoder());
                    PairListEncoder.PairsEncoder pairs = list.pairsCount(listedCount);
                    for (int pairId = 1; pairId <= listedCount; pairId++) {
                        pairs.next().pairId(pairId).symbol("PAIR-" + pairId);
                    }
                    list.rulesCount(0);
                }
                default -> response.beginMessage(new HeartbeatEncoder());
            }
            return response;
        }
    }
}
