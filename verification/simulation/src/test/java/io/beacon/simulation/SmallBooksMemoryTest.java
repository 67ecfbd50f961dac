package io.beacon.simulation;

import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.feed.FeedSettings;
import io.beacon.journal.JournalSettings;
import io.beacon.journal.client.JournalClientSettings;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Equally small books fill all partitions, which then replay them at once, with the default slices and reserves. */
class SmallBooksMemoryTest {
    private static final int PAIR_COUNT = 105;
    private static final long LIMIT_BYTES = 8 << 20;

    /** The remainder is for socket buffers, journal writers and regenerations. */
    private static final long MAX_POOL_BYTES = LIMIT_BYTES * 28 / 32;

    private final ScriptedRun run = new ScriptedRun(1, createPlan());
    private final List<Member> partitions = run.cluster.catalog.getMembers(Role.PARTITION);

    @Test
    void shouldKeepAndReloadEveryBookWithinTheLimit() {
        partitions.forEach(partition -> run.world.getHost(partition.host()).setDirectMemoryLimitBytes(LIMIT_BYTES));
        restartPartitions(0);
        int price = 1;
        while (sendOrderToEachPair(price) > 0) {
            price++;
        }
        assertThat(price).isGreaterThan(100);
        checkOwnersAndPools();

        restartPartitions(0);
        checkOwnersAndPools();

        run.cluster
                .catalog
                .getMembers(Role.COORDINATOR)
                .forEach(member -> run.injectFault(member, NodeFault.KILL, SECOND));
        restartPartitions(12 * SECOND);
        checkOwnersAndPools();
    }

    /** Returns the number of acknowledged orders. */
    private long sendOrderToEachPair(int price) {
        Trader trader = run.trader;
        long ackCount = trader.getAckCount();
        long expectedResultCount = ackCount + trader.getRefusalCount() + PAIR_COUNT;
        for (int pairId = 1; pairId <= PAIR_COUNT; pairId++) {
            trader.sendCommand(createOrder(pairId, price));
        }
        assertThat(run.world.runUntil(
                        () -> trader.getAckCount() + trader.getRefusalCount() == expectedResultCount, 20 * SECOND))
                .as(
                        "price=%d, ackCount=%d, refusalCount=%d, canSend=%b",
                        price, ackCount, trader.getRefusalCount(), trader.canSend())
                .isTrue();
        return trader.getAckCount() - ackCount;
    }

    /** All partitions but the first start delayNanos later. */
    private void restartPartitions(long delayNanos) {
        for (Member partition : partitions) {
            run.injectFault(partition, NodeFault.KILL, SECOND + (partition.index() == 0 ? 0 : delayNanos));
        }
        run.world.runFor(5 * SECOND + delayNanos);
    }

    private void checkOwnersAndPools() {
        assertThat(partitions.stream().map(run.cluster::getPoolBytes))
                .allSatisfy(poolBytes -> assertThat(poolBytes).isLessThanOrEqualTo(MAX_POOL_BYTES));
        assertThat(IntStream.rangeClosed(0, PAIR_COUNT).filter(pairId -> run.cluster.findOwner(pairId) == null))
                .as("pairIds without an owner")
                .isEmpty();
    }

    private static Trader.Command createOrder(int pairId, int price) {
        return new Trader.Command(
                pairId,
                EntryType.NEW_ORDER,
                Side.SELL,
                OrderType.GOOD_TILL_CANCELLED,
                SelfTradePrevention.CANCEL_TAKER,
                5_000_000 + price,
                1_000 + price,
                1,
                0);
    }

    private static ClusterPlan createPlan() {
        Catalog fixed = ClusterPlan.createFixed().catalog();
        List<PairDefinition> pairs = new ArrayList<>(fixed.pairs());
        for (int pairId = 2; pairId <= PAIR_COUNT; pairId++) {
            pairs.add(PairDefinition.createDefault(pairId, "PAIR-" + pairId, 0, (pairId - 1) % 3));
        }
        ClusterPlan plan = TestPlans.createPlan(
                new Catalog(0, fixed.members(), pairs, 1, List.of(), List.of()),
                "partition: {slice_work_units: 256, round_work_units: 512, queue_chunk_shift: 9, reserve_mebibytes: 32,"
                        + " checkpoint_entry_count: 30000}");
        return new ClusterPlan(
                plan.catalog(),
                plan.partition(),
                new JournalSettings(64 << 10, 256 << 10, 4 << 20, 64 << 10, 64 << 10, 1_000, 1024, 16_384, 10_000, 8),
                JournalClientSettings.createDefault(),
                plan.checkpoint(),
                plan.gateway(),
                FeedSettings.createDefault(),
                plan.coordinator());
    }
}
