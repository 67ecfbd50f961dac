package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.PairFailureDecoder;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import io.beacon.simulatedruntime.BrokenPromiseException;
import io.beacon.simulatedruntime.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Restarts of two partitions whose books fill their memory. The pairs' home is a third one with little memory. */
class FullRestartTest {
    private static final int PAIR_COUNT = 14;
    private static final int BURST_ORDER_COUNT = 500;

    private final ScriptedRun run = new ScriptedRun(1, createPlan());
    private final List<Member> partitions = run.cluster.catalog.getMembers(Role.PARTITION);
    private final List<SimulatedDisk.Image> initialJournals = run.journals.stream()
            .map(journal -> run.cluster.getDisk(journal).copyImage())
            .toList();
    private int droppedCopyCount;

    @BeforeEach
    void fillPartitions() {
        run.cluster.callAdmin(admin -> admin.setPolicyEnabled(false));
        restartWithLimit(partitions.get(1), 6 << 20);
        restartWithLimit(partitions.get(2), 6 << 20);
        run.world.runFor(12 * SECOND);
        restartWithLimit(partitions.get(0), 512 << 10);
        for (int pairId = PAIR_COUNT; pairId >= 1; pairId--) {
            fillBook(pairId);
        }
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (partitions.stream()
                            .anyMatch(partition ->
                                    partition.host().equals(sender.getHost().getName()))
                    && Messages.getTemplateId(buffer, offset) == PairFailureDecoder.TEMPLATE_ID) {
                droppedCopyCount++;
            }
        });
    }

    @ParameterizedTest
    @CsvSource({"1000, 1000", "1000, 4000", "4000, 1000"})
    void shouldServeEveryPairAfterThePartitionsRestart(int firstDownMillis, int secondDownMillis) {
        checkRestart(firstDownMillis, secondDownMillis);
    }

    @ParameterizedTest
    @CsvSource({"1000, 1000", "1000, 8000", "8000, 1000"})
    void shouldServeEveryPairAfterTheCoordinatorsRestartToo(int firstDownMillis, int secondDownMillis) {
        restartCoordinators();
        run.injectFault(partitions.get(0), NodeFault.KILL, SECOND);

        checkRestart(firstDownMillis, secondDownMillis);
    }

    @ParameterizedTest
    @CsvSource({"1000, 8000", "8000, 1000"})
    void shouldServeEveryPairIfOnlyTheirHomeOutlivesTheCoordinators(int firstDownMillis, int secondDownMillis) {
        restartCoordinators();

        checkRestart(firstDownMillis, secondDownMillis);
    }

    @Test
    void shouldServeEveryPairAfterARestoreToSmallerBooksWithLessMemory() {
        restoreSmallerBooks(member -> true);
    }

    @Test
    void shouldDropNoPairIfOrdersArriveDuringTheRestart() {
        Member owner = run.cluster.findOwner(PAIR_COUNT);
        List<Integer> pairIds = IntStream.range(1, PAIR_COUNT)
                .filter(pairId -> owner.equals(run.cluster.findOwner(pairId)))
                .boxed()
                .toList();
        run.injectFault(owner, NodeFault.KILL, SECOND);
        run.world.runFor(SECOND);

        // Slow rounds give the small books time to grow while the largest loads.
        run.world.runUntil(() -> run.cluster.getProcess(owner).isAlive(), SECOND);
        run.cluster.getProcess(owner).setRoundDelayNanos(MILLISECOND);
        for (int index = 100_000;
                index < 120_000 && run.cluster.findOwner(PAIR_COUNT) == null && droppedCopyCount == 0;
                index += 100) {
            run.world.runUntil(
                    () -> pairIds.stream().anyMatch(pairId -> owner.equals(run.cluster.findOwner(pairId))), 5 * SECOND);
            for (int pairId : pairIds) {
                IntStream.range(index, index + 100).forEach(orderIndex -> sendOrder(pairId, orderIndex));
            }
            run.world.runFor(MILLISECOND / 2);
        }

        checkOwners();
    }

    @Test
    void shouldServeEveryPairAfterARestoreToSmallerBooksUnderARunningLeader() {
        restoreSmallerBooks(member -> member.role() != Role.COORDINATOR);
    }

    private void restoreSmallerBooks(Predicate<Member> isRestarted) {
        run.world.runFor(3 * SECOND);
        run.simulation.monitor.recordEntryLoss();
        run.simulation.workload.getLiveTraders().forEach(trader -> trader.stopProcess(false));
        partitions.forEach(partition -> run.world.getHost(partition.host()).setDirectMemoryLimitBytes(2 << 20));
        run.cluster.catalog.members().stream()
                .filter(isRestarted)
                .forEach(member -> run.injectFault(member, NodeFault.KILL, SECOND));
        for (int index = 0; index < initialJournals.size(); index++) {
            run.cluster.getDisk(run.journals.get(index)).restoreImage(initialJournals.get(index));
        }
        run.world.runFor(10 * SECOND);

        run.cluster.callAdmin(AdminService::acceptJournalLoss);

        checkOwners();
    }

    private void restartCoordinators() {
        for (Member coordinator : run.cluster.catalog.getMembers(Role.COORDINATOR)) {
            run.injectFault(coordinator, NodeFault.KILL, SECOND);
        }
    }

    private void checkRestart(int firstDownMillis, int secondDownMillis) {
        run.injectFault(partitions.get(1), NodeFault.KILL, firstDownMillis * MILLISECOND);
        run.injectFault(partitions.get(2), NodeFault.KILL, secondDownMillis * MILLISECOND);
        checkOwners();
    }

    private void checkOwners() {
        run.world.runFor(25 * SECOND);

        for (int pairId = 0; pairId <= PAIR_COUNT; pairId++) {
            BrokenPromiseException.checkPromise(run.cluster.findOwner(pairId) != null, "no owner: pairId=" + pairId);
        }
        BrokenPromiseException.checkPromise(droppedCopyCount == 0, "droppedCopyCount=" + droppedCopyCount);
    }

    private void restartWithLimit(Member partition, long limitBytes) {
        run.world.getHost(partition.host()).setDirectMemoryLimitBytes(limitBytes);
        run.injectFault(partition, NodeFault.KILL, SECOND);
        run.world.runFor(4 * SECOND);
        run.simulation.waitUntilReady();
    }

    private void fillBook(int pairId) {
        long refusalCount = run.trader.getRefusalCount();
        for (int index = 1; index <= 40 * BURST_ORDER_COUNT && run.trader.getRefusalCount() == refusalCount; index++) {
            sendOrder(pairId, index);
            if (index % BURST_ORDER_COUNT == 0) {
                run.world.runFor(200 * MILLISECOND);
            }
        }
        assertThat(run.trader.getRefusalCount()).isGreaterThan(refusalCount);
    }

    private void sendOrder(int pairId, int index) {
        run.trader.sendCommand(new Trader.Command(
                pairId,
                EntryType.NEW_ORDER,
                Side.SELL,
                OrderType.GOOD_TILL_CANCELLED,
                SelfTradePrevention.CANCEL_TAKER,
                5_000_000 + index,
                1_000 + index,
                1,
                0));
    }

    private static ClusterPlan createPlan() {
        Catalog fixed = ClusterPlan.createFixed().catalog();
        List<PairDefinition> pairs = new ArrayList<>(fixed.pairs());
        for (int pairId = 2; pairId <= PAIR_COUNT; pairId++) {
            pairs.add(PairDefinition.createDefault(pairId, "PAIR-" + pairId, 0, 0));
        }
        return TestPlans.createPlan(new Catalog(0, fixed.members(), pairs, 1, List.of(), List.of()), "{}");
    }
}
