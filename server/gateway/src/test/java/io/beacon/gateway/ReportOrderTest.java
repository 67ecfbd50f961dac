package io.beacon.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.ListOrdersEncoder;
import io.beacon.protocol.codec.MassCancelEncoder;
import io.beacon.protocol.codec.NewOrderEncoder;
import io.beacon.protocol.codec.ReplaceOrderEncoder;
import io.beacon.protocol.codec.Side;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ReportOrderTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final TestClient client = TestClient.createLoggedIn(cluster, 1, 0);
    private final TestClient counterparty = TestClient.createLoggedIn(cluster, 2, 1);

    @AfterEach
    void checkBuffers() {
        cluster.assertNoBufferedRecords();
    }

    @Test
    void shouldForwardEveryCommandType() {
        client.sendOrders(1, 2);
        client.message
                .beginMessage(new ReplaceOrderEncoder())
                .requestSequence(client.addCommand(1))
                .pairId(1)
                .clientOrderId(1)
                .newClientOrderId(70)
                .price(99)
                .quantity(5);
        client.sendMessage();
        client.sendCancel(1, 2);
        client.message
                .beginMessage(new ListOrdersEncoder())
                .requestSequence(client.addCommand(1))
                .pairId(1)
                .clientOrderId(70);
        client.sendMessage();
        client.message
                .beginMessage(new MassCancelEncoder())
                .requestSequence(client.addCommand(1))
                .pairId(1)
                .side(Side.BUY);
        client.sendMessage();

        assertThat(client.waitForResults())
                .containsExactly(
                        "ACCEPTED 1",
                        "ACCEPTED 2",
                        "ACCEPTED 3",
                        "ACCEPTED 4",
                        "ACCEPTED 5",
                        "OPEN_ORDER 70",
                        "ACCEPTED 6",
                        "CANCELLED 70 MASS_CANCEL");
        assertThat(cluster.getPair(1).getChain(1).get(5).price()).isEqualTo(99);
        assertThat(cluster.getPair(1).getChain(1).get(5).quantity()).isEqualTo(5);
    }

    @Test
    void shouldHoldAcksAndRefusalsBehindSlowPair() {
        cluster.getPair(1).committing = false;
        client.sendOrders(1, 1);
        client.sendOrders(2, 1);
        client.sendOrders(99, 1);
        client.sendOrders(0, 1);
        cluster.runForMillis(10);
        assertThat(client.takeEvents()).isEmpty();

        cluster.getPair(1).committing = true;

        assertThat(client.waitForResults())
                .containsExactly("ACCEPTED 1", "ACCEPTED 2", "UNKNOWN_PAIR 3", "UNKNOWN_PAIR 4");
    }

    @Test
    void shouldDeliverFillAfterItsHeldAck() {
        cluster.getPair(1).committing = false;
        client.sendOrders(1, 1);
        client.sendOrders(2, 1);
        cluster.runForMillis(5);
        counterparty.sendOrder(2, Side.SELL, 100, 1);
        assertThat(counterparty.waitForResults()).containsExactly("ACCEPTED 1", "FILL 1");
        client.sendOrders(2, 1);
        cluster.runForMillis(5);
        assertThat(client.takeEvents()).isEmpty();

        cluster.getPair(1).committing = true;

        assertThat(client.waitForResults()).containsExactly("ACCEPTED 1", "ACCEPTED 2", "FILL 2", "ACCEPTED 3");
    }

    @Test
    void shouldNotDelayFillOnPairWithoutHeldAck() {
        client.sendOrders(2, 1);
        client.waitForResults();
        cluster.getPair(1).committing = false;
        client.sendOrders(1, 1);

        counterparty.sendOrder(2, Side.SELL, 100, 1);
        counterparty.waitForResults();

        assertThat(client.takeEvents()).containsExactly("FILL 1");
        cluster.getPair(1).committing = true;
        assertThat(client.waitForResults()).containsExactly("ACCEPTED 2");
    }

    @Test
    void shouldPassInvalidEnumBytesToMatcher() {
        int[] fieldOffsets = {
            NewOrderEncoder.sideEncodingOffset(),
            NewOrderEncoder.orderTypeEncodingOffset(),
            NewOrderEncoder.selfTradePreventionEncodingOffset()
        };
        for (int fieldOffset : fieldOffsets) {
            client.encodeOrder(1, Side.BUY, 100, 1);
            byte[] frame = client.copyMessage();
            frame[Messages.HEADER_LENGTH + fieldOffset] = (byte) 200;
            client.sendFrame(frame);
        }

        assertThat(client.waitForResults())
                .containsExactly(
                        "REJECTED 1 INVALID_SIDE",
                        "REJECTED 2 INVALID_ORDER_TYPE",
                        "REJECTED 3 INVALID_SELF_TRADE_PREVENTION");
        assertThat(cluster.getPair(1).getChain(1).get(0).sideRaw()).isEqualTo((short) 200);
    }

    @Test
    void shouldSendOneBatchForCommandsOfOneRound() {
        client.sendOrders(1, 256);
        assertThat(client.waitForResults()).hasSize(256);
        assertThat(cluster.partitions.get(1).commandBatchCount).isEqualTo(1);

        client.sendOrders(1, 500);

        assertThat(client.waitForResults()).hasSize(500);
        assertThat(cluster.partitions.get(1).commandBatchCount).isEqualTo(2);
    }
}
