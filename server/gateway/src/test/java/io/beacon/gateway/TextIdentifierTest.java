package io.beacon.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.ClientOrderTexts;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.NewOrderEncoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.Side;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TextIdentifierTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final TestClient client = TestClient.createLoggedIn(cluster, 1, 0);

    @ParameterizedTest
    @ValueSource(strings = {"", "a b", "zzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzz"})
    void shouldRejectAnInvalidText(String text) {
        encodeOrder(1).clientOrderText(text);
        client.sendMessage();

        assertThat(client.waitForResults()).singleElement().asString().startsWith("REJECTED 1");
        assertThat(cluster.getPair(1).getChain(1))
                .extracting(OutcomeDecoder::reason)
                .containsExactly(OutcomeReason.INVALID_CLIENT_ORDER_ID);
        assertThat(cluster.getPair(1).countEntries(EntryType.CONTINUATION)).isZero();
    }

    @Test
    void shouldDisconnectAClientWhoseTextExceedsItsFrame() {
        NewOrderEncoder order = encodeOrder(1).clientOrderText("abc");
        order.limit(order.limit() - 1);
        client.sendMessage();
        cluster.runForMillis(20);

        assertThat(client.takeEvents()).singleElement().asString().startsWith("DISCONNECT PROTOCOL_ERROR");
    }

    @Test
    void shouldSendOnlyTheAcksAndKeepTheirOrderAcrossPairs() {
        cluster.getPair(1).committing = false;
        for (int pairId : new int[] {1, 2, 2}) {
            encodeOrder(pairId).clientOrderText("order-" + client.nextRequestSequence);
            client.sendMessage();
        }
        cluster.runForMillis(20);
        assertThat(client.takeEvents()).isEmpty();

        cluster.getPair(1).committing = true;

        assertThat(client.waitForResults()).containsExactly("ACCEPTED 1", "ACCEPTED 2", "ACCEPTED 3");
        assertThat(cluster.getPair(2).countEntries(EntryType.CONTINUATION)).isEqualTo(2);
    }

    @Test
    void shouldChargeACreditForEachEntry() {
        ScriptedPair pair = cluster.getPair(1);
        pair.creditLimit = 10;
        client.sendOrders(1, 1);
        client.waitForResults();
        pair.committing = false;

        for (int index = 0; index < 10; index++) {
            encodeOrder(1).clientOrderText("order-" + index);
            client.sendMessage();
        }
        cluster.runForMillis(3);

        assertThat(pair.uncommittedEntries).hasSize(10);
        pair.committing = true;
        assertThat(client.waitForResults()).hasSize(10).allMatch(result -> result.startsWith("ACCEPTED"));
    }

    private NewOrderEncoder encodeOrder(int pairId) {
        return client.encodeOrder(pairId, Side.BUY, 100, 1).clientOrderId(ClientOrderTexts.NO_ID);
    }
}
