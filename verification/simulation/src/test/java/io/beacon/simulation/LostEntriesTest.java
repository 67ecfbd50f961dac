package io.beacon.simulation;

import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.client.ClientContext;
import io.beacon.client.ClientSettings;
import io.beacon.client.OutcomeSubscriber;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.AdminService;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.JournalAppendDecoder;
import io.beacon.protocol.codec.Side;
import io.beacon.runtime.Disk;
import io.beacon.runtime.DiskFile;
import io.beacon.simulatedruntime.SimulatedDisk;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All three journal disks are restored from old copies, while some node holds data derived from the lost entries. */
class LostEntriesTest {
    private static final int PAIR_ID = ScriptedRun.PAIR_ID;
    private static final String LOSS_PROBLEM = "PAIR-1: journal group 0 has lost committed entries";
    private static final long LOST_ORDER_ID = 2_000_000;
    private static final long NEW_ORDER_ID = 3_000_000;
    private static final long ABSENCE_NANOS = 90 * SECOND;

    private final ScriptedRun run = new ScriptedRun(1);
    private final Member feed = run.cluster.getMember(Role.FEED, 0);
    private final List<SimulatedDisk.Image> oldImages = run.journals.stream()
            .map(member -> run.cluster.getDisk(member).copyImage())
            .toList();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldStopPairIfFeedIsAhead(boolean feedKeepsRunning) {
        placeOrders(LOST_ORDER_ID, 4);
        AtomicInteger appendCount = run.countSends(run.source, JournalAppendDecoder.TEMPLATE_ID);
        restoreJournal(member -> feedKeepsRunning && member.equals(feed));

        assertStopped();
        assertThat(readFeedOrderIds()).isEmpty();
        if (!feedKeepsRunning) {
            assertThat(appendCount).hasValue(0);
        }

        acceptLoss();
        placeOrders(NEW_ORDER_ID, 4);
        assertFeedServesOnlyNewOrders(4);
        run.injectFault(feed, NodeFault.POWER_LOSS, SECOND);
        run.world.runFor(3 * SECOND);
        assertFeedServesOnlyNewOrders(4);
    }

    /** The member is absent while the restored log grows past its position, so only the content differs. */
    @ParameterizedTest
    @CsvSource({"FEED, KILL", "FEED, PAUSE", "PARTITION, PAUSE", "GATEWAY, PAUSE"})
    void shouldStopPairIfReturningMemberHasDiverged(Role role, NodeFault fault) {
        Member absent = run.cluster.getMember(role, 0);
        placeOrders(LOST_ORDER_ID, 4);
        run.injectFault(absent, fault, ABSENCE_NANOS);
        restoreJournal(absent::equals);
        if (role != Role.FEED) {
            run.cluster.getDisk(feed).wipe();
        }
        run.world.runFor(ABSENCE_NANOS / 2);
        placeOrders(NEW_ORDER_ID, 40);
        run.world.runFor(ABSENCE_NANOS / 2);

        assertStopped();

        acceptLoss();
        placeOrders(NEW_ORDER_ID + 40, 4);
        assertFeedServesOnlyNewOrders(44);
    }

    @Test
    void shouldRecoverWithoutRestartingOtherNodes() {
        placeOrders(LOST_ORDER_ID, 400);
        restoreJournal(member -> member.role() != Role.JOURNAL);

        assertStopped();

        acceptLoss();
        placeOrders(NEW_ORDER_ID, 4);
        run.injectFault(Objects.requireNonNull(run.cluster.findLeader()), NodeFault.KILL, 3 * SECOND);
        run.injectFault(run.source, NodeFault.KILL, 3 * SECOND);
        placeOrders(NEW_ORDER_ID + 4, 4);
        assertFeedServesOnlyNewOrders(8);
    }

    @Test
    void shouldNotStopPairAgainForFeedThatMissedTheAcceptance() {
        placeOrders(LOST_ORDER_ID, 4);
        run.injectFault(feed, NodeFault.KILL, ABSENCE_NANOS);
        restoreJournal(member -> member.role() == Role.COORDINATOR || member.equals(feed));
        assertStopped();
        run.cluster.callAdmin(AdminService::acceptJournalLoss);
        placeOrders(NEW_ORDER_ID, 4);
        run.cluster
                .catalog
                .getMembers(Role.COORDINATOR)
                .forEach(member -> run.injectFault(member, NodeFault.KILL, SECOND));
        run.world.runFor(ABSENCE_NANOS);

        assertFeedServesOnlyNewOrders(4);
    }

    @Test
    void shouldStopPairAgainAfterSecondLoss() {
        for (int count = 0; count < 2; count++) {
            placeOrders(LOST_ORDER_ID, 4);
            restoreJournal(member -> false);
            assertStopped();
            acceptLoss();
        }
    }

    @Test
    void shouldNotContinueFromCheckpointOfLostEntries() throws IOException {
        placeOrders(LOST_ORDER_ID, 4);
        cancelUnknownOrders(1000);
        Map<String, ByteBuffer> lostCheckpoints = removeCheckpoints();
        assertThat(lostCheckpoints).isNotEmpty();
        restoreJournal(member -> false);
        run.cluster.getDisk(feed).wipe();
        placeOrders(NEW_ORDER_ID, 4);
        cancelUnknownOrders(1100);

        stopMembers(member -> false);
        removeCheckpoints();
        for (Member journal : run.journals) {
            for (Map.Entry<String, ByteBuffer> checkpoint : lostCheckpoints.entrySet()) {
                try (DiskFile file = run.cluster.getDisk(journal).openDisk().openFile(checkpoint.getKey())) {
                    file.write(checkpoint.getValue().rewind(), 0);
                }
            }
        }

        assertStopped();
        acceptLoss();
        placeOrders(NEW_ORDER_ID + 4, 4);
        assertFeedServesOnlyNewOrders(8);
    }

    @Test
    void shouldDiscardForeignFeedDiskWithoutStoppingPair() throws IOException {
        placeOrders(LOST_ORDER_ID, 4);
        restoreJournal(member -> false);
        SimulatedDisk disk = run.cluster.getDisk(feed);
        for (String path : disk.listPaths()) {
            if (path.endsWith(".cluster")) {
                disk.openDisk().renameFile(path, path.replaceFirst("-\\w+\\.", "-0123456789abcdef."));
            }
        }

        placeOrders(NEW_ORDER_ID, 4);

        assertFeedServesOnlyNewOrders(4);
    }

    private void placeOrders(long firstClientOrderId, int orderCount) {
        sendCommands(orderCount, index -> ScriptedRun.createRestingOrder(firstClientOrderId + index));
    }

    private void cancelUnknownOrders(int commandCount) {
        sendCommands(
                commandCount,
                index -> Trader.Command.createWithoutOrder(PAIR_ID, EntryType.CANCEL, Side.NONE, 999_999));
    }

    /** Uses a new client without cursors, and waits until the feed has stored the outcomes. */
    private void sendCommands(int commandCount, IntFunction<Trader.Command> createCommand) {
        stopTraders();
        Trader trader = run.simulation.workload.startTrader(run.trader.identity);
        run.simulation.waitUntil(
                "a login", () -> trader.canSend() ? null : String.valueOf(run.simulation.findClusterProblem()));
        IntStream.range(0, commandCount).mapToObj(createCommand).forEach(trader::sendCommand);
        run.simulation.waitUntil(
                "the acks", () -> trader.getAckCount() == commandCount ? null : "ackCount=" + trader.getAckCount());
        run.world.runFor(3 * SECOND);
    }

    private void restoreJournal(Predicate<Member> keepsRunning) {
        run.simulation.monitor.recordEntryLoss();
        stopMembers(keepsRunning);
        for (int index = 0; index < oldImages.size(); index++) {
            run.cluster.getDisk(run.journals.get(index)).restoreImage(oldImages.get(index));
        }
    }

    private void stopMembers(Predicate<Member> keepsRunning) {
        stopTraders();
        run.cluster.catalog.members().stream()
                .filter(keepsRunning.negate())
                .forEach(member -> run.injectFault(member, NodeFault.KILL, SECOND));
    }

    private void stopTraders() {
        run.simulation.workload.getLiveTraders().forEach(trader -> trader.stopProcess(false));
    }

    private Map<String, ByteBuffer> removeCheckpoints() throws IOException {
        Map<String, ByteBuffer> checkpoints = new TreeMap<>();
        for (Member journal : run.journals) {
            Disk disk = run.cluster.getDisk(journal).openDisk();
            for (String name : disk.listFiles("checkpoints")) {
                String path = "checkpoints/" + name;
                try (DiskFile file = disk.openFile(path)) {
                    checkpoints.put(path, ByteBuffer.allocate((int) file.getSize()));
                    file.read(checkpoints.get(path), 0);
                }
                disk.deleteFile(path);
            }
        }
        return checkpoints;
    }

    private void assertStopped() {
        run.world.runFor(10 * SECOND);
        assertThat(run.simulation.findClusterProblem()).contains(LOSS_PROBLEM, "beacon journal accept-loss");
        assertThat(run.cluster.findOwner(PAIR_ID)).isNull();
    }

    private void acceptLoss() {
        var result = run.cluster.callAdmin(AdminService::acceptJournalLoss);
        run.simulation.waitUntilReady();
        assertThat(result.join().message()).contains("PAIR-1: lastLostSequence=");
    }

    private void assertFeedServesOnlyNewOrders(int orderCount) {
        assertThat(readFeedOrderIds())
                .isEqualTo(LongStream.range(NEW_ORDER_ID, NEW_ORDER_ID + orderCount)
                        .boxed()
                        .toList());
        assertThat(run.simulation.findClusterProblem()).isNull();
    }

    /** Returns the clientOrderId of each outcome of this test's orders that the feed serves. */
    private List<Long> readFeedOrderIds() {
        List<Long> clientOrderIds = new ArrayList<>();
        OutcomeSubscriber.Listener listener = (pairId, partitionId, epoch, outcome) -> {
            if (outcome.entryType() == EntryType.NEW_ORDER && outcome.clientOrderId() >= LOST_ORDER_ID) {
                clientOrderIds.add(outcome.clientOrderId());
            }
        };
        SimulatedProcess subscriber = run.world.startProcess("subscriber", environment -> new OutcomeSubscriber(
                        new ClientContext(environment, ClientSettings.createDefault()),
                        List.of(feed.getClientAddress()),
                        run.simulation.workload.createPrivilegedKey(),
                        PAIR_ID,
                        1,
                        listener)
                .start());
        run.world.runFor(3 * SECOND);
        subscriber.kill();
        return clientOrderIds;
    }
}
