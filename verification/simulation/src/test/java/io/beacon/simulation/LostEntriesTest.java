package io.beacon.simulation;

import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.JournalAppendDecoder;
import io.beacon.protocol.codec.Side;
import io.beacon.runtime.disk.Disk;
import io.beacon.runtime.disk.DiskFile;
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
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All three journal disks are restored from old copies, while some node holds data derived from the lost entries. */
class LostEntriesTest extends JournalRollbackFixture {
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

    /** No node has evidence of the loss, as after a restore from a backup. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldEndASubscriptionThatReconnectsAfterItsOutcomesWereLost(boolean subscriberIsPaused) {
        List<Long> clientOrderIds = new ArrayList<>();
        List<String> terminations = new ArrayList<>();
        SimulatedProcess subscriber = startSubscriber(clientOrderIds, terminations);
        placeOrders(LOST_ORDER_ID, 4);
        if (subscriberIsPaused) {
            subscriber.pause();
        }
        restoreJournal(member -> false);
        removeNewestEntries();
        run.cluster.getDisk(feed).wipe();
        placeOrders(NEW_ORDER_ID, 40);
        if (subscriberIsPaused) {
            subscriber.resume();
        }
        run.world.runFor(5 * SECOND);

        assertThat(clientOrderIds).hasSize(4).allMatch(clientOrderId -> clientOrderId < NEW_ORDER_ID);
        assertThat(terminations).singleElement().asString().contains("lost entries");
    }

    @Test
    void shouldReportLossAfterSecretRotation() {
        run.cluster.secrets.replaceSecrets(List.of(new byte[] {1}, run.cluster.secrets.getNewest()));
        placeOrders(LOST_ORDER_ID, 4);

        restoreJournal(member -> false);

        assertStopped();
    }

    /** The member is absent while the restored log grows past its position, so only the content differs. */
    @ParameterizedTest
    @CsvSource({"FEED, KILL", "FEED, PAUSE", "PARTITION, PAUSE", "GATEWAY, PAUSE"})
    void shouldStopPairIfReturningMemberHasDiverged(Role role, NodeFault fault) {
        Member absent = run.cluster.getMember(role, 0);
        placeOrders(LOST_ORDER_ID, 4);
        run.injectFault(absent, fault, ABSENCE_NANOS);
        restoreJournal(absent::equals);
        removeNewestEntries();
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
    void shouldRouteToALowerEpochOnRestartedGateways() {
        acceptLossOfTakeovers(Role.GATEWAY);

        for (Member gateway : run.cluster.catalog.getMembers(Role.GATEWAY)) {
            run.injectFault(gateway, NodeFault.KILL, SECOND);
        }

        run.simulation.waitUntilReady();
        placeOrders(NEW_ORDER_ID, 5);
    }

    @ParameterizedTest
    @EnumSource(names = {"GATEWAY", "FEED"})
    void shouldRouteToALowerEpochOnRunningNodes(Role runningRole) {
        acceptLossOfTakeovers(runningRole);

        assertThat(run.simulation.findClusterProblem()).isNull();
        placeOrders(NEW_ORDER_ID, 5);
        assertFeedServesOnlyNewOrders(5);
    }

    /** The former owner never learns of the loss, and announces its higher epoch on each new connection. */
    @Test
    void shouldKeepTheNewHistorysRouteIfACutOffOwnerOfALostEpochReconnects() {
        placeOrdersAfterTakeovers();
        // Only run.target is no pair's home. A restarted cluster waits placement_timeout_millis for a cut-off home.
        if (!run.target.equals(run.cluster.findOwner(PAIR_ID))) {
            run.waitUntilFinished(run.startMigration());
            run.simulation.waitUntilReady();
        }
        Member formerOwner = Objects.requireNonNull(run.cluster.findOwner(PAIR_ID));
        List<Member> gateways = run.cluster.catalog.getMembers(Role.GATEWAY);
        run.cluster.catalog.members().stream()
                .filter(member -> !member.equals(formerOwner) && !gateways.contains(member))
                .forEach(member -> run.world.getNetwork().cut(formerOwner.host(), member.host()));
        restoreAndAcceptLoss(member -> member.equals(formerOwner) || gateways.contains(member));

        gateways.forEach(gateway -> run.world.getNetwork().resetConnections(formerOwner.host(), gateway.host(), 1_000));
        run.world.runFor(5 * SECOND);

        assertThat(run.simulation.findClusterProblem()).doesNotContain("no route");
        placeOrders(NEW_ORDER_ID, 5);
    }

    private void acceptLossOfTakeovers(Role runningRole) {
        placeOrdersAfterTakeovers();
        restoreAndAcceptLoss(member -> member.role() == runningRole);
    }

    private void placeOrdersAfterTakeovers() {
        for (int count = 0; count < 3; count++) {
            run.injectFault(run.cluster.findOwner(PAIR_ID), NodeFault.KILL, SECOND);
            run.world.runFor(5 * SECOND);
            run.simulation.waitUntilReady();
        }
        placeOrders(LOST_ORDER_ID, 10);
    }

    private void restoreAndAcceptLoss(Predicate<Member> keepsRunning) {
        restoreJournal(keepsRunning);
        assertStopped();
        var acceptance = run.cluster.callAdmin(AdminService::acceptJournalLoss);
        run.confirmRestore();
        run.world.runFor(10 * SECOND);
        assertThat(acceptance).isCompleted();
        assertThat(run.cluster.findOwner(PAIR_ID)).isNotNull();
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
        run.confirmRestore();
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
        removeNewestEntries();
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
        removeNewestEntries();
        run.cluster
                .getDisk(feed)
                .openDisk()
                .openFile("outcomes/000000000000-0123456789abcdef.cluster-id")
                .close();

        placeOrders(NEW_ORDER_ID, 4);

        assertFeedServesOnlyNewOrders(4);
    }

    @Test
    void shouldNotServeLostOutcomesBetweenPauseAndReconnection() {
        placeOrders(LOST_ORDER_ID, 4);
        run.injectFault(feed, NodeFault.PAUSE, 20 * SECOND);
        restoreJournal(feed::equals);
        removeNewestEntries();
        run.journals.forEach(journal -> run.world.getNetwork().cut(feed.host(), journal.host()));
        run.world.runFor(20 * SECOND - SECOND / 10);

        assertThat(readFeedOrderIds()).isEmpty();
    }

    @Test
    void shouldRefuseNewerDiskAfterAcceptance() {
        placeOrders(LOST_ORDER_ID, 4);
        SimulatedDisk.Image newerImage = copyJournals().get(1);
        restoreJournal(member -> false);
        assertStopped();
        acceptLoss();
        placeOrders(NEW_ORDER_ID, 4);

        run.injectFault(run.journals.get(1), NodeFault.KILL, SECOND);
        run.cluster.getDisk(run.journals.get(1)).restoreImage(newerImage);
        run.world.runFor(10 * SECOND);

        assertThat(run.simulation.findClusterProblem()).contains("journal-1", "may hold a discarded history");
    }

    @ParameterizedTest
    @EnumSource(names = {"PARTITION", "COORDINATOR"})
    void shouldNotCoverSecondLossByAcceptanceWithFutureTimestamp(Role skewedRole) {
        for (long skewNanos : new long[] {3600 * SECOND, 0}) {
            setClockSkew(skewedRole, skewNanos);
            placeOrders(LOST_ORDER_ID, 4);
            restoreJournal(member -> member.role() == Role.COORDINATOR);
            setClockSkew(Role.PARTITION, 0);
            assertStopped();
            acceptLoss();
        }
    }

    private void setClockSkew(Role role, long skewNanos) {
        run.cluster.catalog.getMembers(role).forEach(member -> run.world
                .getHost(member.host())
                .setClockSkewNanos(skewNanos));
    }

    private void cancelUnknownOrders(int commandCount) {
        sendCommands(
                commandCount,
                index -> Trader.Command.createWithoutOrder(PAIR_ID, EntryType.CANCEL, Side.NONE, 999_999));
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
}
