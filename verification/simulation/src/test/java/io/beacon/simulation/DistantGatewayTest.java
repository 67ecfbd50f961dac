package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.MICROSECOND;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Many gateways with unequal rates, whose round trip to the partitions is about twice the commit latency. */
class DistantGatewayTest {
    private static final int GATEWAY_COUNT = 24;

    /** The partition serves about 100. */
    private static final int ORDERS_PER_MILLISECOND = 28;

    /** Each pause saturates the partition briefly, which limits the credits. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void shouldRefuseNoOrderBelowTheCapacityOfAPartitionWithPauses(long seed) {
        assertThat(countRefusals(seed, 20)).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "the credits follow the throughput during a pause",
            withExceptions = BrokenPromiseException.class)
    void shouldRefuseNoOrderBelowTheCapacityOfAPartitionWithLongPauses() {
        for (long seed = 1; seed <= 8; seed++) {
            long refusalCount = countRefusals(seed, 40);
            checkPromise(refusalCount == 0, "refusalCount=" + refusalCount + ", seed=" + seed);
        }
    }

    /** Pauses the owner for pauseMillis of every 100 ms. */
    private static long countRefusals(long seed, int pauseMillis) {
        ScriptedRun run = new ScriptedRun(seed, TestPlans.createPlan(createCatalog(), "{}"));
        var unused = run.cluster.callAdmin(admin -> admin.setPolicyEnabled(false));
        List<Trader> traders = new ArrayList<>();
        for (Member gateway : run.cluster.catalog.getMembers(Role.GATEWAY)) {
            traders.add(new CommandFlow(run, gateway.index()).trader);
            for (Member partition : run.cluster.catalog.getMembers(Role.PARTITION)) {
                run.world.getNetwork().setLinkDelayNanos(partition.host(), gateway.host(), 4 * MILLISECOND);
            }
        }
        run.world.getNetwork().setLatencyNanos(500 * MICROSECOND, 4 * MILLISECOND);
        run.cluster.getProcess(run.source).setRoundDelayNanos(400 * MICROSECOND);
        run.world.runFor(SECOND);

        // The partition needs a steady flow first, because it measures its capacity by its recent throughput.
        run.world.schedule(
                200 * MILLISECOND,
                () -> run.pausePeriodically(run.source, pauseMillis * MILLISECOND, 100 * MILLISECOND));
        Random random = new Random(seed);
        for (int elapsedMillis = 0; elapsedMillis < 1_000; elapsedMillis++) {
            for (int count = 0; count < ORDERS_PER_MILLISECOND; count++) {
                double fraction = random.nextDouble();
                traders.get((int) (GATEWAY_COUNT * fraction * fraction)).sendCommand(CommandFlow.UNFILLED_ORDER);
            }
            run.world.runFor(MILLISECOND);
        }
        run.world.runFor(100 * MILLISECOND);

        assertThat(run.cluster.findOwner(ScriptedRun.PAIR_ID)).isEqualTo(run.source);
        long refusalCount = traders.stream().mapToLong(Trader::getRefusalCount).sum();
        assertThat(refusalCount
                        + traders.stream().mapToLong(Trader::getAckCount).sum())
                .isEqualTo(1_000 * ORDERS_PER_MILLISECOND);
        return refusalCount;
    }

    private static Catalog createCatalog() {
        Catalog catalog = ClusterPlan.createFixed().catalog();
        List<Member> members = new ArrayList<>(catalog.members());
        for (int index = catalog.getMembers(Role.GATEWAY).size(); index < GATEWAY_COUNT; index++) {
            members.add(new Member(Role.GATEWAY, index, "gateway-" + index, ClusterPlan.PORT, false));
        }
        return catalog.withMembers(members);
    }
}
