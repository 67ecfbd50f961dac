package io.beacon.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.ExecutionReportEncoder;
import io.beacon.protocol.codec.HeartbeatEncoder;
import io.beacon.protocol.codec.ListPairsDecoder;
import io.beacon.protocol.codec.LoginAcceptedEncoder;
import io.beacon.protocol.codec.LoginDecoder;
import io.beacon.protocol.codec.MassCancelDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.PairListEncoder;
import io.beacon.protocol.codec.Side;
import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.network.FreePorts;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.LangUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class BeaconClientTest {
    private final Address address = new Address(FreePorts.LOOPBACK_HOST, FreePorts.findRange(1));
    private final NettyEnvironment gateway = NettyEnvironment.start("gateway");
    private final AtomicInteger pairListCount = new AtomicInteger();

    @AfterEach
    void closeGateway() {
        gateway.close();
    }

    @Test
    void shouldReadTheLongestPairList() {
        try (BeaconClient client = connectClient(10_000, report -> {})) {
            assertThat(client.getPairs()).hasSize(10_000);
        }
    }

    @Test
    void shouldStayBelow100PairListsPerSecond() {
        long startNanos = System.nanoTime();
        try (BeaconClient client = connectClient(1, report -> {})) {
            List<CompletableFuture<List<Report>>> results = Stream.generate(() -> client.cancelAllOrders(Side.NONE))
                    .limit(5000)
                    .toList();

            assertThat(results).allSatisfy(result -> assertThat(result.join()).hasSize(1));
            long permittedCount = 1 + 100 * (System.nanoTime() - startNanos) / SECONDS.toNanos(1);
            assertThat(pairListCount.longValue()).isBetween(2L, permittedCount);
        }
    }

    @Test
    void shouldCompleteTheFutureIfTheListenerThrowsACheckedException() {
        assertAckAfterListenerFailure(new IOException("listener failure"));
    }

    @Test
    void shouldCompleteTheFutureIfTheListenerThrowsAnError() {
        assertAckAfterListenerFailure(new AssertionError("listener failure"));
    }

    private void assertAckAfterListenerFailure(Throwable failure) {
        try (BeaconClient client = connectClient(1, report -> LangUtil.rethrowUnchecked(failure))) {
            assertThat(client.cancelAllOrders(client.getPairs().get(0), Side.NONE))
                    .succeedsWithin(30, SECONDS)
                    .matches(Report::isAccepted);
        }
    }

    private BeaconClient connectClient(int pairCount, Consumer<Report> listener) {
        gateway.execute(() -> gateway.listen(address, ConnectionKind.CLIENT, () -> new AcceptingGateway(pairCount)));
        return BeaconClient.connect(List.of(address), "key", listener);
    }

    private final class AcceptingGateway implements ConnectionHandler {
        private final Map<Integer, Long> sequencesByPairId = new HashMap<>();
        private final int pairCount;

        AcceptingGateway(int pairCount) {
            this.pairCount = pairCount;
        }

        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
            MessageBuffer response = new MessageBuffer();
            switch (Messages.getTemplateId(buffer, offset)) {
                case LoginDecoder.TEMPLATE_ID ->
                    response.beginMessage(new LoginAcceptedEncoder())
                            .generation(1)
                            .firstRequestSequence(RequestSequences.createRequestSequence(1, 1))
                            .maxUnresolvedCount(1000)
                            .cursorsCount(0);
                case ListPairsDecoder.TEMPLATE_ID -> encodePairList(response);
                case MassCancelDecoder.TEMPLATE_ID ->
                    encodeAck(response, Messages.wrapMessage(new MassCancelDecoder(), buffer, offset));
                default -> response.beginMessage(new HeartbeatEncoder());
            }
            connection.send(response.getBuffer(), response.getLength());
        }

        private void encodePairList(MessageBuffer response) {
            pairListCount.incrementAndGet();
            PairListEncoder list = response.beginMessage(new PairListEncoder());
            PairListEncoder.PairsEncoder pairs = list.pairsCount(pairCount);
            for (int pairId = 1; pairId <= pairCount; pairId++) {
                pairs.next().pairId(pairId).symbol("X".repeat(27) + (10_000 + pairId));
            }
            PairListEncoder.RulesEncoder rules = list.rulesCount(pairCount);
            for (int index = 0; index < pairCount; index++) {
                rules.next().priceIncrement(1).quantityIncrement(1);
            }
        }

        private void encodeAck(MessageBuffer response, MassCancelDecoder command) {
            long sequence = sequencesByPairId.merge(command.pairId(), 1L, Long::sum);
            response.beginMessage(new ExecutionReportEncoder())
                    .pairId(command.pairId())
                    .outcome()
                    .outcomeType(OutcomeType.ACCEPTED)
                    .requestSequence(command.requestSequence())
                    .previousSessionSequence(sequence - 1)
                    .sequence(sequence);
        }
    }
}
