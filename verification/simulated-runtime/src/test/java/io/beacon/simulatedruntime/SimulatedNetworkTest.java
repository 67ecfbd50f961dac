package io.beacon.simulatedruntime;

import static io.beacon.simulatedruntime.RecordingHandler.sendText;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.runtime.Address;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SimulatedNetworkTest {
    private static final Address ADDRESS = new Address("server", 1);
    private static final long SETTLE_NANOS = MILLISECONDS.toNanos(10);

    private SimulatedWorld world;
    private SimulatedNetwork network;
    private SimulatedProcess server;
    private SimulatedProcess client;
    private RecordingHandler serverHandler;
    private RecordingHandler clientHandler;

    @Test
    void shouldStallOneDirectionUntilHealed() {
        connect(1, ConnectionKind.INTERNAL);
        network.cutOneWay("client", "server");
        sendText(clientHandler.connection, "stalled");
        sendText(serverHandler.connection, "delivered");
        world.runFor(SECONDS.toNanos(2));
        assertThat(serverHandler.frames).isEmpty();
        assertThat(clientHandler.frames).containsExactly("delivered");

        network.healAll();
        world.runFor(SECONDS.toNanos(10));
        assertThat(serverHandler.frames).containsExactly("stalled");
        assertThat(serverHandler.isClosed()).isFalse();
    }

    @Test
    void shouldCloseOnlyInternalConnectionsDuringLongCut() {
        for (ConnectionKind kind : ConnectionKind.values()) {
            connect(1, kind);
            network.isolate("server");
            RecordingHandler attempt = new RecordingHandler();
            client.getEnvironment().connect(ADDRESS, kind, attempt);
            world.runFor(SECONDS.toNanos(4));
            assertThat(attempt.events).containsExactly("connectFailed");
            assertThat(List.of(clientHandler.isClosed(), serverHandler.isClosed()))
                    .containsOnly(kind == ConnectionKind.INTERNAL);
        }
    }

    @Test
    void shouldDeliverAnyPrefixAfterResetAndSometimesLate() {
        List<String> sent = List.of("a", "b", "c");
        Set<Integer> deliveredCounts = new HashSet<>();
        boolean deliveredLate = false;
        for (int seed = 0; seed < 50; seed++) {
            connect(seed, ConnectionKind.INTERNAL);
            sent.forEach(text -> sendText(clientHandler.connection, text));
            clientHandler.connection.flush();
            network.resetConnections("client", "server", SECONDS.toNanos(1));
            world.runFor(SETTLE_NANOS);
            assertThat(clientHandler.isClosed()).isTrue();
            int earlyCount = serverHandler.frames.size();
            assertThat(world.runUntil(serverHandler::isClosed, SECONDS.toNanos(2)))
                    .isTrue();
            assertThat(serverHandler.frames).isEqualTo(sent.subList(0, serverHandler.frames.size()));
            deliveredCounts.add(serverHandler.frames.size());
            deliveredLate |= serverHandler.frames.size() > earlyCount;
        }
        assertThat(deliveredCounts).containsExactlyInAnyOrder(0, 1, 2, 3);
        assertThat(deliveredLate).isTrue();
    }

    @Test
    void shouldNotifyPeerOfKillButNotOfPowerLoss() {
        connect(1, ConnectionKind.CLIENT);
        sendText(serverHandler.connection, "never flushed");
        server.kill();
        world.runFor(SETTLE_NANOS);
        assertThat(clientHandler.isClosed()).isTrue();
        assertThat(clientHandler.frames).isEmpty();
        assertThat(serverHandler.isClosed()).isFalse();

        connect(1, ConnectionKind.CLIENT);
        server.getHost().losePower();
        sendText(clientHandler.connection, "to a host without power");
        world.runFor(SECONDS.toNanos(10));
        assertThat(clientHandler.isClosed()).isFalse();
        world.startProcess("server", environment -> {});
        sendText(clientHandler.connection, "to a restarted host");
        world.runFor(SETTLE_NANOS);
        assertThat(clientHandler.isClosed()).isTrue();
    }

    @Test
    void shouldDeferTimersAndFramesOfPausedProcess() {
        connect(1, ConnectionKind.INTERNAL);
        List<String> ticks = new ArrayList<>();
        server.getEnvironment().scheduleRepeating(SECONDS.toNanos(1), () -> ticks.add("tick"));
        server.pause();
        sendText(clientHandler.connection, "buffered");
        world.runFor(SECONDS.toNanos(60));
        assertThat(clientHandler.isClosed()).isTrue();
        assertThat(serverHandler.frames).isEmpty();
        assertThat(ticks).isEmpty();

        server.resume();
        world.runFor(SETTLE_NANOS);
        assertThat(serverHandler.frames).containsExactly("buffered");
        assertThat(serverHandler.isClosed()).isTrue();
        assertThat(ticks).hasSize(1);
    }

    @Test
    void shouldLetObserverKillReceiverBeforeDelivery() {
        connect(1, ConnectionKind.INTERNAL);
        network.addDeliveryObserver((sender, receiver, buffer, offset, length) -> {
            if (buffer.getStringWithoutLengthAscii(offset, length).equals("trigger")) {
                receiver.kill();
            }
        });
        List.of("before", "trigger", "after").forEach(text -> sendText(clientHandler.connection, text));
        world.runFor(SETTLE_NANOS);
        assertThat(serverHandler.frames).containsExactly("before");
        assertThat(server.isAlive()).isFalse();
    }

    @Test
    void shouldThrowUnexpectedFailureWithSeed() {
        connect(42, ConnectionKind.INTERNAL);
        world.startProcess("server", environment -> environment.listen(ADDRESS, ConnectionKind.CLIENT, () -> null));
        assertThatThrownBy(() -> world.runFor(1))
                .isInstanceOf(AssertionError.class)
                .hasMessageContainingAll("seed=42", "host=server", "address already in use");
    }

    @Test
    void shouldSkewOnlyTheWallClock() {
        connect(1, ConnectionKind.INTERNAL);
        server.getHost().setClockSkewNanos(-5);
        Environment skewed = server.getEnvironment();
        assertThat(skewed.getEpochNanos()).isEqualTo(client.getEnvironment().getEpochNanos() - 5);
        assertThat(skewed.getMonotonicNanos()).isEqualTo(world.getMonotonicNanos());
    }

    @Test
    void shouldRepeatExecutionForEqualSeedOnly() {
        assertThat(traceExecution(7)).hasSizeGreaterThan(100).isEqualTo(traceExecution(7));
        assertThat(traceExecution(7)).isNotEqualTo(traceExecution(8));
    }

    private List<String> traceExecution(long seed) {
        connect(seed, ConnectionKind.INTERNAL);
        network.setLatencySpikes(0.1, SETTLE_NANOS);
        List<String> trace = new ArrayList<>();
        network.addDeliveryObserver((sender, receiver, buffer, offset, length) ->
                trace.add(world.getMonotonicNanos() + ":" + buffer.getStringWithoutLengthAscii(offset, length)));
        Environment environment = client.getEnvironment();
        environment.scheduleRepeating(
                MILLISECONDS.toNanos(1),
                () -> sendText(
                        clientHandler.connection,
                        Long.toString(environment.getRandom().nextLong())));
        world.runFor(SECONDS.toNanos(1));
        return trace;
    }

    private void connect(long seed, ConnectionKind kind) {
        world = new SimulatedWorld(seed);
        network = world.getNetwork();
        serverHandler = new RecordingHandler();
        clientHandler = new RecordingHandler();
        server = world.startProcess("server", environment -> environment.listen(ADDRESS, kind, () -> serverHandler));
        client = world.startProcess("client", environment -> environment.connect(ADDRESS, kind, clientHandler));
        world.runFor(SETTLE_NANOS);
    }
}
