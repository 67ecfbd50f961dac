package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Role;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A session that repeats one command at a fixed rate, and measures the time to each ack or refusal to within 1 ms. */
final class CommandFlow {
    /** Leaves the book unchanged. */
    static final Trader.Command UNFILLED_ORDER = new Trader.Command(
            PAIR_ID,
            EntryType.NEW_ORDER,
            Side.BUY,
            OrderType.IMMEDIATE_OR_CANCEL,
            SelfTradePrevention.CANCEL_TAKER,
            2_000_000,
            1,
            1,
            0);

    static final Trader.Command UNKNOWN_ORDER_CANCEL =
            Trader.Command.createWithoutOrder(PAIR_ID, EntryType.CANCEL, Side.NONE, 1);

    final Trader trader;

    private final ScriptedRun run;
    private boolean stopped;
    private final List<Long> sendTimesNanos = new ArrayList<>();

    /** Results arrive in submission order, so the indexes are those of sendTimesNanos. */
    private final List<Long> resultTimesNanos = new ArrayList<>();

    /** Logs in on the gateway. A new trader chooses its gateway at random, so this may leave idle sessions on others. */
    CommandFlow(ScriptedRun run, int gatewayIndex) {
        this.run = run;
        String gatewayHost = run.cluster.getMember(Role.GATEWAY, gatewayIndex).host();
        Trader candidate;
        do {
            int sessionId = 50 + run.simulation.workload.getLiveTraders().size();
            candidate = run.simulation.workload.startReservedTrader(new ApiKeys.Identity(sessionId, sessionId, false));
            assertThat(run.world.runUntil(candidate::canSend, 5 * SECOND)).isTrue();
        } while (!candidate.session.getGatewayAddress().host().equals(gatewayHost));
        trader = candidate;
        recordResultsPeriodically();
    }

    void sendPeriodically(Trader.Command command, int commandCount, long intervalNanos) {
        for (int count = 0; count < commandCount && !stopped && trader.canSend(); count++) {
            sendTimesNanos.add(run.world.getMonotonicNanos());
            trader.sendCommand(command);
        }
        run.world.schedule(intervalNanos, () -> sendPeriodically(command, commandCount, intervalNanos));
    }

    void stopSending() {
        stopped = true;
    }

    /** Covers the commands that were outstanding between startNanos and endNanos. An unresolved one counts until now. */
    long computePercentileMillis(int percentile, long startNanos, long endNanos) {
        long[] latenciesNanos = IntStream.range(0, sendTimesNanos.size())
                .filter(index -> sendTimesNanos.get(index) <= endNanos && getResultNanos(index) >= startNanos)
                .mapToLong(index -> getResultNanos(index) - sendTimesNanos.get(index))
                .sorted()
                .toArray();
        assertThat(latenciesNanos).isNotEmpty();
        return latenciesNanos[(latenciesNanos.length - 1) * percentile / 100] / MILLISECOND;
    }

    /** Runs the cluster for durationNanos, and returns the longest time to a result. */
    long measureMaxLatencyMillis(long durationNanos) {
        long startNanos = run.world.getMonotonicNanos();
        run.world.runFor(durationNanos);
        return computePercentileMillis(100, startNanos, run.world.getMonotonicNanos());
    }

    private long getResultNanos(int index) {
        return index < resultTimesNanos.size() ? resultTimesNanos.get(index) : run.world.getMonotonicNanos();
    }

    private void recordResultsPeriodically() {
        while (resultTimesNanos.size() < trader.getAckCount() + trader.getRefusalCount()) {
            resultTimesNanos.add(run.world.getMonotonicNanos());
        }
        run.world.schedule(MILLISECOND, this::recordResultsPeriodically);
    }
}
