package io.beacon.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.client.ClientContext;
import io.beacon.client.ClientSession;
import io.beacon.client.ClientSettings;
import io.beacon.client.SessionListener;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.ExecutionReportDecoder;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.RefusalDecoder;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Real clients trade while routes, connections and gateways fail; what they receive must equal the pairs' chains. */
class RandomFaultTest {
    private static final int SESSION_COUNT = 5;

    private ScriptedCluster cluster;
    private RandomGenerator random;
    private final List<Trader> traders = new ArrayList<>();

    static LongStream getSeeds() {
        return LongStream.range(0, Long.getLong("beacon.seedCount", 100));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("getSeeds")
    void shouldDeliverEveryChainOnceAndRefuseOnlyAbsentCommands(long seed) {
        int bufferBytes = seed % 2 == 0 ? 8 << 10 : 1 << 20;
        cluster = new ScriptedCluster(seed, Map.of("max_session_buffer_bytes", bufferBytes));
        cluster.world.getNetwork().setLatencySpikes(0.01, 20_000_000);
        random = cluster.world.getRandom();
        cluster.clientProcess.execute(this::startTraders);

        for (int step = 0; step < 1000; step++) {
            cluster.clientProcess.execute(() -> traders.forEach(Trader::sendCommands));
            if (random.nextInt(12) == 0) {
                injectFault();
            }
            cluster.runForMillis(1 + random.nextInt(4));
        }
        removeFaults();
        cluster.runForMillis(5000);

        traders.forEach(Trader::assertHistory);
        cluster.assertNoBufferedRecords();
    }

    private void startTraders() {
        ClientContext context =
                new ClientContext(cluster.clientProcess.getEnvironment(), ClientSettings.createDefault());
        for (int sessionId = 1; sessionId <= SESSION_COUNT; sessionId++) {
            traders.add(new Trader(context, sessionId));
        }
    }

    private void injectFault() {
        int pairId = random.nextInt(3);
        int partitionId = random.nextInt(ScriptedCluster.PARTITION_COUNT);
        int gatewayIndex = random.nextInt(ScriptedCluster.GATEWAY_COUNT);
        ScriptedPair pair = cluster.getPair(pairId);
        switch (random.nextInt(15)) {
            case 0 -> cluster.migratePair(pairId, partitionId);
            case 1 -> cluster.sealPair(pairId, partitionId);
            case 2 -> cluster.takeOverPair(pairId, partitionId);
            case 3 -> pair.committing = false;
            case 4 -> pair.publishing = false;
            case 5 -> pair.creditLimit = 1 << random.nextInt(8);
            case 6 -> pair.discardRetainedOutcomes();
            case 7 -> cluster.world.getNetwork().resetRandomConnection(50_000_000);
            case 8 -> {
                cluster.gatewayProcesses[gatewayIndex].kill();
                cluster.startGateway(gatewayIndex);
            }
            case 9 -> cluster.gatewayProcesses[gatewayIndex].pause();
            case 10 -> cluster.feeds.get(gatewayIndex).process.pause();
            case 11 -> cluster.clientProcess.execute(traders.get(random.nextInt(SESSION_COUNT)).session::reconnect);
            default -> removeFaults();
        }
    }

    private void removeFaults() {
        for (int pairId = 0; pairId < 3; pairId++) {
            cluster.activatePair(pairId);
        }
        List<SimulatedProcess> processes = new ArrayList<>(List.of(cluster.gatewayProcesses));
        cluster.feeds.forEach(feed -> processes.add(feed.process));
        processes.stream().filter(SimulatedProcess::isPaused).forEach(SimulatedProcess::resume);
    }

    private final class Trader implements SessionListener {
        private final int sessionId;
        private final ClientSession session;
        private final List<List<Long>> sequencesByPairId = List.of(List.of(), new ArrayList<>(), new ArrayList<>());
        private final Set<Long> refusedRequestSequences = new HashSet<>();
        private long commandCount;
        private long ackCount;

        Trader(ClientContext context, int sessionId) {
            this.sessionId = sessionId;
            session = new ClientSession(
                    context,
                    List.of(cluster.getGatewayAddress(sessionId % 2), cluster.getGatewayAddress(1 - sessionId % 2)),
                    cluster.createKey(sessionId),
                    sessionId > 3,
                    this);
            session.start();
        }

        void sendCommands() {
            for (int count = random.nextInt(3); count > 0 && session.canSend(); count--) {
                int pairId = 1 + random.nextInt(2);
                commandCount++;
                if (random.nextInt(3) == 0) {
                    session.sendCancel(pairId, commandCount - random.nextInt(10), 0);
                } else {
                    session.sendNewOrder(
                            pairId,
                            random.nextBoolean() ? Side.BUY : Side.SELL,
                            OrderType.GOOD_TILL_CANCELLED,
                            SelfTradePrevention.CANCEL_MAKER,
                            commandCount,
                            100 + random.nextInt(3),
                            1 + random.nextInt(5),
                            0);
                }
            }
        }

        void assertHistory() {
            assertThat(session.isLoggedIn()).isTrue();
            assertThat(ackCount + refusedRequestSequences.size()).isEqualTo(commandCount);
            assertThat(ackCount).isPositive();
            for (int pairId = 1; pairId <= 2; pairId++) {
                List<OutcomeDecoder> chain = cluster.getPair(pairId).getChain(sessionId);
                assertThat(sequencesByPairId.get(pairId))
                        .isEqualTo(chain.stream().map(OutcomeDecoder::sequence).toList());
                assertThat(chain)
                        .noneMatch(outcome -> (outcome.outcomeType() == OutcomeType.ACCEPTED
                                        || outcome.outcomeType() == OutcomeType.REJECTED)
                                && refusedRequestSequences.contains(outcome.requestSequence()));
            }
        }

        @Override
        public void onAck(long tag, ExecutionReportDecoder report) {
            ackCount++;
            onOrderReport(report);
        }

        @Override
        public void onOrderReport(ExecutionReportDecoder report) {
            sequencesByPairId.get(report.pairId()).add(report.outcome().sequence());
        }

        @Override
        public void onRefusal(long tag, RefusalDecoder refusal) {
            refusedRequestSequences.add(refusal.requestSequence());
        }

        @Override
        public void onProtocolViolation(String description) {
            throw new AssertionError(description);
        }

        @Override
        public void onTerminated(DisconnectReason reason, String text) {
            throw new AssertionError("sessionId=" + sessionId + " terminated: " + reason + ": " + text);
        }
    }
}
