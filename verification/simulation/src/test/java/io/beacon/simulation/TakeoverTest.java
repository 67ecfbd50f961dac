package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.JournalAppendDecoder;
import io.beacon.protocol.codec.JournalReadDecoder;
import io.beacon.protocol.codec.Side;
import io.beacon.protocol.codec.StoreCheckpointDecoder;
import io.beacon.runtime.disk.DiskFile;
import io.beacon.simulatedruntime.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How much a takeover replays, and which journals it refuses. */
class TakeoverTest {
    private final ScriptedRun run = new ScriptedRun(1);

    @Test
    void shouldStartFromRecentCheckpointAfterBackToBackMigrations() {
        for (int round = 1; round <= 40; round++) {
            int targetIndex = round % 2;
            sendCancels(100);
            run.waitUntilFinished(
                    Objects.requireNonNull(run.cluster.callAdmin(admin -> admin.migratePair(PAIR_ID, targetIndex)))
                            .migrationId());
            run.world.runFor(50 * MILLISECOND);
        }
        LongSummaryStatistics readSequences = new LongSummaryStatistics();
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) == JournalReadDecoder.TEMPLATE_ID) {
                JournalReadDecoder read = Messages.wrapMessage(new JournalReadDecoder(), buffer, offset);
                if (read.pairId() == PAIR_ID && sender.getHost().getName().startsWith("partition")) {
                    readSequences.accept(read.firstSequence());
                }
            }
        });

        run.injectFault(run.source, NodeFault.CUT_OUTGOING, 100 * SECOND, run.cluster.catalog.getMembers(Role.GATEWAY));
        sendCancels(1);

        assertThat(readSequences.getMax()).isGreaterThan(4000);
        assertThat(readSequences.getMax() - readSequences.getMin())
                .as("replayed entries")
                .isLessThan(500);
        run.verifyRecovery();
    }

    /** Fewer entries than any interval has, each of which visits the same 100 orders. */
    @Test
    @Tag("without-standby")
    void shouldStoreACheckpointAfterFewExpensiveCommands() {
        run.sendOrders(100);
        run.world.runFor(SECOND);
        sendCancels(1000);
        run.world.runFor(3 * SECOND);
        AtomicInteger storeCount = run.countSends(run.source, StoreCheckpointDecoder.TEMPLATE_ID);

        for (int count = 0; count < 20; count++) {
            run.trader.sendCommand(Trader.Command.createWithoutOrder(PAIR_ID, EntryType.LIST_ORDERS, Side.NONE, 0));
            run.world.runFor(50 * MILLISECOND);
        }

        assertThat(storeCount).as("two copies of each checkpoint").hasValueGreaterThanOrEqualTo(4);
    }

    /** Old copies of all three disks look like a restart. Either a checkpoint or the coordinator knows better. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldNotContinueJournalThatLostCommittedEntries(boolean checkpointsSurvive) throws IOException {
        var images = run.journals.stream()
                .map(member -> run.cluster.getDisk(member).copyImage())
                .toList();
        sendCancels(1000);
        run.world.runFor(3 * SECOND);
        List<Member> stopped = run.cluster.catalog.members().stream()
                .filter(member -> checkpointsSurvive || member.role() != Role.COORDINATOR)
                .toList();
        run.simulation.monitor.recordEntryLoss();
        stopped.forEach(member -> run.injectFault(member, NodeFault.KILL, SECOND));
        for (int index = 0; index < images.size(); index++) {
            restoreImage(run.cluster.getDisk(run.journals.get(index)), images.get(index), checkpointsSurvive);
        }
        AtomicInteger appendCount = new AtomicInteger();
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) == JournalAppendDecoder.TEMPLATE_ID
                    && Messages.wrapMessage(new JournalAppendDecoder(), buffer, offset)
                                    .pairId()
                            == PAIR_ID) {
                appendCount.incrementAndGet();
            }
        });

        run.world.runFor(30 * SECOND);

        assertThat(run.simulation.findClusterProblem()).contains("PAIR-1: journal group 0 has lost committed entries");
        assertThat(appendCount).hasValue(0);
    }

    private static void restoreImage(SimulatedDisk disk, SimulatedDisk.Image image, boolean keepCheckpoints)
            throws IOException {
        Map<String, ByteBuffer> checkpoints = new TreeMap<>();
        for (String path : disk.listPaths()) {
            if (keepCheckpoints && path.startsWith("checkpoints")) {
                try (DiskFile file = disk.openDisk().openFile(path)) {
                    checkpoints.put(path, ByteBuffer.allocate((int) file.getSize()));
                    file.read(checkpoints.get(path), 0);
                }
            }
        }
        disk.restoreImage(image);
        for (Map.Entry<String, ByteBuffer> checkpoint : checkpoints.entrySet()) {
            try (DiskFile file = disk.openDisk().openFile(checkpoint.getKey())) {
                file.write(checkpoint.getValue().flip(), 0);
            }
        }
    }

    /** Adds entries that leave the book, and so the checkpoint interval, unchanged. */
    private void sendCancels(int commandCount) {
        long ackCount = run.trader.getAckCount();
        for (int count = 0; count < commandCount; count++) {
            run.trader.sendCommand(Trader.Command.createWithoutOrder(PAIR_ID, EntryType.CANCEL, Side.NONE, 999_999));
        }
        run.waitUntilAckCount(ackCount + commandCount);
    }
}
