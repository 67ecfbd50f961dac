package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.JournalReadDecoder;
import io.beacon.protocol.codec.PartitionLoadDecoder;
import io.beacon.protocol.codec.Side;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The work that a new owner, a feed or a new leader must replay. */
class RecoveryCostTest {
    private final ScriptedRun run =
            new ScriptedRun(1, TestPlans.createPlan("partition: {checkpoint_entry_count: 1048576}"));

    @Test
    void shouldKeepReplayEstimateAcrossMigrationBySnapshot() {
        AtomicLong sourceWorkCount = observeReplayWorkCount(run.source);
        AtomicLong targetWorkCount = observeReplayWorkCount(run.target);
        run.sendOrders(200);
        for (int count = 0; count < 50; count++) {
            run.trader.sendCommand(Trader.Command.createWithoutOrder(PAIR_ID, EntryType.LIST_ORDERS, Side.NONE, 0));
            run.world.runFor(20 * MILLISECOND);
        }
        run.world.runFor(SECOND);
        long expectedWorkCount = sourceWorkCount.get();
        assertThat(expectedWorkCount).isGreaterThan(10_000);

        assertThat(run.waitUntilFinished(run.startMigration()).isCompleted()).isTrue();
        run.world.runFor(SECOND);
        assertThat(targetWorkCount).hasPositiveValue();
        checkPromise(
                targetWorkCount.get() >= expectedWorkCount,
                "targetWorkCount=" + targetWorkCount + ", expectedWorkCount=" + expectedWorkCount);
    }

    @Test
    void shouldElectLeaderWithoutReplayingEveryCatalogChange() {
        long firstReadCount = countElectionReadsAfterChanges(50);
        long secondReadCount = countElectionReadsAfterChanges(450);
        checkPromise(
                secondReadCount < 3 * firstReadCount,
                "firstReadCount=" + firstReadCount + ", secondReadCount=" + secondReadCount);
    }

    @Test
    void shouldLeadAfterARestartWithoutReplayingEveryCatalogChange() {
        long firstReadCount = countStartupReadsAfterChanges(50);
        long secondReadCount = countStartupReadsAfterChanges(950);
        checkPromise(
                secondReadCount < 3 * firstReadCount,
                "firstReadCount=" + firstReadCount + ", secondReadCount=" + secondReadCount);
    }

    @Test
    void shouldNotReplayOnTheFeedWhileAFastOwnerReplays() {
        assertThat(countFeedReplaysAfterRestart(0)).isZero();
    }

    @Test
    void shouldNotReplayOnTheFeedWhileASlowOwnerReplays() {
        int replayCount = countFeedReplaysAfterRestart(30);
        checkPromise(replayCount == 0, "replayCount=" + replayCount);
    }

    /** Restarts all partitions without a checkpoint, as after a format change, while the feed lacks the last outcomes. */
    private int countFeedReplaysAfterRestart(int roundDelayMillis) {
        for (int batch = 0; batch < 100; batch++) {
            run.sendOrders(100);
            run.world.runFor(10 * MILLISECOND);
        }
        Member feed = run.cluster.getMember(Role.FEED, 0);
        run.world.runFor(2 * SECOND);
        run.injectFault(feed, NodeFault.KILL, SECOND);
        run.sendOrders(3);
        run.waitUntilAckCount(run.trader.getAckCount() + 3);

        AtomicInteger replayCount = new AtomicInteger();
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (sender.getHost().getName().equals(feed.host())
                    && Messages.getTemplateId(buffer, offset) == JournalReadDecoder.TEMPLATE_ID) {
                JournalReadDecoder read = Messages.wrapMessage(new JournalReadDecoder(), buffer, offset);
                if (read.pairId() == PAIR_ID && read.firstSequence() == 1 && read.maxEntryCount() > 0) {
                    replayCount.incrementAndGet();
                }
            }
        });
        List<Member> partitions = run.cluster.catalog.getMembers(Role.PARTITION);
        partitions.forEach(partition -> run.cluster.getProcess(partition).kill());
        for (Member partition : partitions) {
            run.cluster.startMember(partition);
            run.cluster.getProcess(partition).setRoundDelayNanos(roundDelayMillis * MILLISECOND);
        }
        run.world.runFor(8 * SECOND);
        run.simulation.waitUntilReady();
        return replayCount.get();
    }

    /** Disables and enables one account cycleCount times, which leaves the size of the catalog unchanged. */
    private void changeCatalog(int cycleCount) {
        for (int index = 0; index < 2 * cycleCount; index++) {
            boolean disabled = index % 2 == 0;
            var response = run.cluster.callAdmin(admin -> admin.setAccountDisabled(77, disabled));
            assertThat(run.world.runUntil(response::isDone, 5 * SECOND)).isTrue();
            assertThat(response).isCompleted();
        }
    }

    private AtomicLong observeCoordinatorReadCount() {
        AtomicLong readCount = new AtomicLong();
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (sender.getHost().getName().startsWith(Role.COORDINATOR.getLabel())
                    && Messages.getTemplateId(buffer, offset) == JournalReadDecoder.TEMPLATE_ID
                    && Messages.wrapMessage(new JournalReadDecoder(), buffer, offset)
                                    .maxEntryCount()
                            > 0) {
                readCount.incrementAndGet();
            }
        });
        return readCount;
    }

    /** Restarts all coordinators, and counts their journal reads until one leads. */
    private long countStartupReadsAfterChanges(int cycleCount) {
        changeCatalog(cycleCount);
        List<Member> coordinators = run.cluster.catalog.getMembers(Role.COORDINATOR);
        coordinators.forEach(coordinator -> run.cluster.getProcess(coordinator).kill());
        AtomicLong readCount = observeCoordinatorReadCount();
        coordinators.forEach(run.cluster::startMember);
        run.simulation.waitUntil("a leader", () -> run.cluster.findLeader() == null ? "there is none" : null);
        long startupReadCount = readCount.get();
        run.simulation.waitUntilReady();
        assertThat(startupReadCount).isPositive();
        return startupReadCount;
    }

    private long countElectionReadsAfterChanges(int cycleCount) {
        changeCatalog(cycleCount);
        AtomicLong readCount = observeCoordinatorReadCount();
        Member formerLeader = run.cluster.findLeader();
        run.injectFault(formerLeader, NodeFault.KILL, 2 * SECOND);
        run.simulation.waitUntil(
                "another leader",
                () -> run.cluster.findLeader() == null || formerLeader.equals(run.cluster.findLeader())
                        ? "there is none"
                        : null);
        long electionReadCount = readCount.get();
        run.simulation.waitUntilReady();
        assertThat(electionReadCount).isPositive();
        return electionReadCount;
    }

    private AtomicLong observeReplayWorkCount(Member partition) {
        AtomicLong workCount = new AtomicLong();
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (sender.getHost().getName().equals(partition.host())
                    && Messages.getTemplateId(buffer, offset) == PartitionLoadDecoder.TEMPLATE_ID) {
                for (var row : Messages.wrapMessage(new PartitionLoadDecoder(), buffer, offset)
                        .pairs()) {
                    if (row.pairId() == PAIR_ID) {
                        workCount.set(row.replayWorkCount());
                    }
                }
            }
        });
        return workCount;
    }
}
