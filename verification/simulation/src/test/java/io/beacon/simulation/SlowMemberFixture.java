package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.ClusterStatus.PairStatus;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.Side;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Partitions whose pairs trade, except for a few, and the stalls that a test applies to members. All times are simulated. */
final class SlowMemberFixture {
    static final int TRADING_PAIR_COUNT_PER_PARTITION = 20;
    static final int IDLE_PAIR_COUNT_PER_PARTITION = 2;
    private static final long COMMAND_INTERVAL_NANOS = 80 * MILLISECOND;

    final ScriptedRun run;
    final CommandFlow flow;

    private final Random random;
    private final int tradingPairCount;
    private final List<Member> partitions;
    /** Increments at {@link #endStalls}. */
    private int stallGeneration;

    SlowMemberFixture(long seed, int partitionCount) {
        this(seed, partitionCount, "coordinator: {recovery_target_millis: 0, max_standby_count_per_partition: 64}");
    }

    SlowMemberFixture(long seed, int partitionCount, String settings) {
        random = new Random(seed);
        tradingPairCount = partitionCount * TRADING_PAIR_COUNT_PER_PARTITION;
        List<PairDefinition> pairs = new ArrayList<>(List.of(PairDefinition.createSessionRegistry(2)));
        for (int pairId = 1; pairId <= tradingPairCount + partitionCount * IDLE_PAIR_COUNT_PER_PARTITION; pairId++) {
            pairs.add(PairDefinition.createDefault(pairId, "PAIR-" + pairId, 0, (pairId - 1) % partitionCount));
        }
        Catalog fixed = ClusterPlan.createFixed().catalog();
        List<Member> members = new ArrayList<>(fixed.members());
        for (int index = fixed.getMembers(Role.PARTITION).size(); index < partitionCount; index++) {
            members.add(new Member(Role.PARTITION, index, "partition-" + index, ClusterPlan.PORT, false));
        }
        run = new ScriptedRun(
                seed, TestPlans.createPlan(fixed.withMembers(members).withPairs(pairs), settings));
        partitions = run.cluster.catalog.getMembers(Role.PARTITION);
        flow = new CommandFlow(run, 0);
        List<CommandFlow> flows = List.of(flow, new CommandFlow(run, 1));
        for (int pairId = 1; pairId <= tradingPairCount; pairId++) {
            Trader.Command cancel = Trader.Command.createWithoutOrder(pairId, EntryType.CANCEL, Side.NONE, 1);
            flows.forEach(each -> each.sendPeriodically(cancel, 1, COMMAND_INTERVAL_NANOS));
            run.world.runFor(COMMAND_INTERVAL_NANOS / tradingPairCount);
        }
        run.world.runFor(3 * SECOND);
    }

    Member getPartition(int index) {
        return partitions.get(index);
    }

    List<Member> getPartitions() {
        return partitions;
    }

    /** Pauses the whole process at a fixed period, as a CPU quota does. */
    void stallPeriodically(Member member, long stallMillis, long runMillis) {
        scheduleStalls(
                stallGeneration,
                () -> stallMillis * MILLISECOND,
                () -> runMillis * MILLISECOND,
                stallNanos -> run.injectFault(member, NodeFault.PAUSE, stallNanos));
    }

    /** Pauses the whole process for exponentially distributed times, as a contended host does. */
    void stallRandomly(Member member, long meanStallMillis, long meanRunMillis) {
        scheduleStalls(
                stallGeneration,
                () -> drawDurationNanos(meanStallMillis),
                () -> drawDurationNanos(meanRunMillis),
                stallNanos -> run.injectFault(member, NodeFault.PAUSE, stallNanos));
    }

    /** The host withholds the event loop's core for half of the time. The thread that measures stalls runs on another core. */
    void stallEventLoop(Member partition) {
        run.cluster.getProcess(partition).setStealFraction(0.5);
        AtomicLong stallEndNanos = new AtomicLong();
        run.cluster
                .getProcess(partition)
                .setCpuCost(frameCount -> Math.max(0, stallEndNanos.get() - run.world.getMonotonicNanos()));
        scheduleStalls(
                stallGeneration,
                () -> drawDurationNanos(20),
                () -> drawDurationNanos(20),
                stallNanos -> stallEndNanos.set(run.world.getMonotonicNanos() + stallNanos));
    }

    void endStalls() {
        stallGeneration++;
        partitions.forEach(partition -> run.cluster.getProcess(partition).setStealFraction(0));
    }

    /** A pair that is between two owners counts too. */
    long countTradingPairs(Member partition) {
        return listPairs().stream()
                .filter(pair -> pair.pairId() > 0 && pair.pairId() <= tradingPairCount)
                .filter(pair -> pair.ownerPartitionId() == partition.index() || pair.ownerPartitionId() < 0)
                .count();
    }

    long countPairs(Member partition) {
        return listPairs().stream()
                .filter(pair -> pair.pairId() > 0 && pair.ownerPartitionId() == partition.index())
                .count();
    }

    /** Returns the time until no trading pair is left on the partition, or timeoutMillis. */
    long measureEvacuationMillis(Member partition, long timeoutMillis) {
        long elapsedMillis = 0;
        for (; elapsedMillis < timeoutMillis && countTradingPairs(partition) > 0; elapsedMillis += 2) {
            run.world.runFor(2 * MILLISECOND);
        }
        return elapsedMillis;
    }

    int countTakeovers() {
        return listPairs().stream()
                .mapToInt(pair -> Epochs.getTerm(pair.epoch()) - 1)
                .sum();
    }

    /** A takeover may replace a migration, which then does not count. */
    long countMoves() {
        return countTakeovers()
                + run.cluster.callAdmin(AdminService::getMigrations).stream()
                        .filter(MigrationRecord::isCompleted)
                        .count();
    }

    private List<PairStatus> listPairs() {
        return run.cluster.callAdmin(AdminService::getStatus).pairs();
    }

    private void scheduleStalls(int generation, LongSupplier drawStall, LongSupplier drawRun, LongConsumer startStall) {
        if (generation == stallGeneration) {
            long stallNanos = drawStall.getAsLong();
            startStall.accept(stallNanos);
            run.world.schedule(
                    stallNanos + drawRun.getAsLong(), () -> scheduleStalls(generation, drawStall, drawRun, startStall));
        }
    }

    private long drawDurationNanos(long meanMillis) {
        return 1 + (long) (meanMillis * MILLISECOND * Math.min(5, random.nextExponential()));
    }
}
