package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.api.AdminService;
import io.beacon.journal.ReceivedEntries;
import io.beacon.protocol.Messages;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.JournalAppendDecoder;
import io.beacon.protocol.codec.Side;
import io.beacon.protocol.codec.StatusEntryDecoder;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Traders cannot cancel during an outage of 9 s or more around an auction's end time, so the auction has to continue. */
class AuctionOutageTest {
    private static final long AUCTION_NANOS = 10 * SECOND;

    private final ScriptedRun run = new ScriptedRun(1);

    @Test
    void shouldNotOpenIfTheOwnerContinuesJustAfterTheEndTime() {
        String status = runOutage(Role.PARTITION, 9_000, 300);

        checkPromise(status.equals("AUCTION"), "tradingStatus=" + status);
    }

    @Test
    void shouldNotOpenIfTheJournalFailsJustBeforeTheEndTime() {
        String status = runOutage(Role.JOURNAL, 20, 10_000);

        checkPromise(status.equals("AUCTION"), "tradingStatus=" + status);
    }

    @Test
    @ExpectedToFail(
            value = "an owner cannot withdraw an entry that a replica may have",
            withExceptions = BrokenPromiseException.class)
    void shouldNotOpenLateIfTheJournalFailsDuringTheOpeningCommit() {
        run.simulation.restrictions.startAuction(
                PAIR_ID, run.world.getHost(run.source.host()).getEpochNanos() + AUCTION_NANOS);
        run.world.runFor(AUCTION_NANOS - SECOND);
        AtomicBoolean paused = new AtomicBoolean();
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (isOpeningAppend(buffer, offset, length) && !paused.getAndSet(true)) {
                run.journals.forEach(replica -> run.injectFault(replica, NodeFault.PAUSE, 10 * SECOND));
            }
        });
        run.world.runFor(6 * SECOND);
        assertThat(paused).isTrue();
        assertThat(getTradingStatus()).isEqualTo("AUCTION");

        run.world.runFor(10 * SECOND);
        run.simulation.waitUntilReady();

        checkPromise(getTradingStatus().equals("AUCTION"), "the pair has opened 10 s after its end time");
    }

    @ParameterizedTest
    @CsvSource({"PARTITION, 9000, 3000", "JOURNAL, 3000, 10000"})
    void shouldNotOpenIfTheOutageExtendsFarOnBothSides(Role role, int millisBeforeEnd, int millisAfterEnd) {
        assertThat(runOutage(role, millisBeforeEnd, millisAfterEnd)).isEqualTo("AUCTION");
    }

    @ParameterizedTest
    @CsvSource({"PARTITION, 9000, -2000", "PARTITION, 500, 500", "JOURNAL, 500, 500"})
    void shouldOpenAfterAnEarlyOrShortOutage(Role role, int millisBeforeEnd, int millisAfterEnd) {
        assertThat(runOutage(role, millisBeforeEnd, millisAfterEnd)).isEqualTo("OPEN");
    }

    @Test
    void shouldOpenIfEveryCommitIsSlow() {
        run.simulation.restrictions.startAuction(
                PAIR_ID, run.world.getHost(run.source.host()).getEpochNanos() + AUCTION_NANOS);
        run.world.runFor(SECOND);

        for (int cycle = 0; cycle < 30; cycle++) {
            run.journals.forEach(replica -> run.injectFault(replica, NodeFault.PAUSE, 380 * MILLISECOND));
            run.world.runFor(400 * MILLISECOND);
        }
        run.world.runFor(2 * SECOND);

        assertThat(getTradingStatus()).isEqualTo("OPEN");
    }

    /** The stalls add up to over 2 s, and both end before the end time. */
    @ParameterizedTest
    @CsvSource({"JOURNAL, 20", "JOURNAL, 80", "JOURNAL, 300", "PARTITION, 20"})
    void shouldOpenAfterTwoSeparateStalls(Role role, int intervalMillis) {
        run.simulation.restrictions.startAuction(
                PAIR_ID, run.world.getHost(run.source.host()).getEpochNanos() + AUCTION_NANOS);
        run.world.runFor(AUCTION_NANOS - 2_850 * MILLISECOND);

        for (int stall = 0; stall < 2; stall++) {
            run.cluster
                    .catalog
                    .getMembers(role)
                    .forEach(member -> run.injectFault(member, NodeFault.PAUSE, 1_050 * MILLISECOND));
            run.world.runFor((1_050 + intervalMillis) * MILLISECOND);
        }
        run.world.runFor(5 * SECOND);

        assertThat(getTradingStatus()).isEqualTo("OPEN");
    }

    @Test
    void shouldNotOpenIfAnotherOwnerStartsJustBeforeTheEndTime() {
        run.simulation.restrictions.startAuction(
                PAIR_ID, run.world.getHost(run.source.host()).getEpochNanos() + AUCTION_NANOS);
        run.world.runFor(SECOND);

        run.cluster
                .catalog
                .getMembers(Role.PARTITION)
                .forEach(member -> run.injectFault(member, NodeFault.KILL, 8_500 * MILLISECOND));
        run.world.runFor(AUCTION_NANOS + 5 * SECOND);

        assertThat(getTradingStatus()).isEqualTo("AUCTION");
    }

    /** The gateways are 5 ms from the partitions, so the successor's first commit precedes their resent commands. */
    @ParameterizedTest
    @CsvSource({"KILL, 7", "PAUSE, 20", "CUT, 50"})
    void shouldNotOpenBeforeACancelThatIsResentAfterATakeover(NodeFault fault, int millisBeforeEnd) {
        for (Member gateway : run.cluster.catalog.getMembers(Role.GATEWAY)) {
            for (Member partition : run.cluster.catalog.getMembers(Role.PARTITION)) {
                run.world.getNetwork().setLinkDelayNanos(gateway.host(), partition.host(), 5 * MILLISECOND);
            }
        }
        runUntilBeforeEnd(millisBeforeEnd);
        long ackCount = run.trader.getAckCount();

        run.injectFault(run.source, fault, 5 * SECOND, run.journals);
        run.trader.sendCommand(Trader.Command.createWithoutOrder(PAIR_ID, EntryType.MASS_CANCEL, Side.NONE, 0));
        AtomicBoolean openedBeforeAck = new AtomicBoolean();
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (isOpeningAppend(buffer, offset, length) && run.trader.getAckCount() == ackCount) {
                openedBeforeAck.set(true);
            }
        });
        run.world.runFor(4 * SECOND);

        assertThat(run.trader.getAckCount()).isEqualTo(ackCount + 1);
        assertThat(openedBeforeAck).isFalse();
        assertThat(getTradingStatus()).isEqualTo("AUCTION");
    }

    /** The successor adopts a probe from 1.3 s before the end time, which had not committed. */
    @Test
    void shouldNotOpenAfterATakeoverDuringAJournalOutage() {
        runUntilBeforeEnd(2_900);
        run.cluster
                .catalog
                .getMembers(Role.PARTITION)
                .forEach(member -> run.injectFault(member, NodeFault.PAUSE, 1_600 * MILLISECOND));
        run.journals.forEach(replica -> run.injectFault(replica, NodeFault.PAUSE, 3 * SECOND));
        run.world.runFor(1_750 * MILLISECOND);

        run.injectFault(run.source, NodeFault.KILL, 5 * SECOND);
        run.world.runFor(8 * SECOND);

        assertThat(getTradingStatus()).isEqualTo("AUCTION");
    }

    @Test
    void shouldOpenAfterATakeoverThatEndsOneSecondBeforeTheEndTime() {
        runUntilBeforeEnd(1_500);

        run.injectFault(run.source, NodeFault.KILL, 5 * SECOND);
        run.world.runFor(2 * SECOND);

        assertThat(getTradingStatus()).isEqualTo("OPEN");
    }

    @ParameterizedTest
    @ValueSource(ints = {3_100, 2_900, 500, 10})
    void shouldOpenAndCompleteAMigrationThatStartsNearTheEndTime(int millisBeforeEnd) {
        runUntilBeforeEnd(millisBeforeEnd);

        long migrationId = run.startMigration();
        run.world.runFor((millisBeforeEnd + 500) * MILLISECOND);

        assertThat(getTradingStatus()).isEqualTo("OPEN");
        assertThat(run.waitUntilFinished(migrationId).isCompleted()).isTrue();
        run.verifyRecovery();
    }

    private void runUntilBeforeEnd(int millisBeforeEnd) {
        run.simulation.restrictions.startAuction(
                PAIR_ID, run.world.getHost(run.source.host()).getEpochNanos() + AUCTION_NANOS);
        run.world.runFor(AUCTION_NANOS - millisBeforeEnd * MILLISECOND);
        assertThat(getTradingStatus()).isEqualTo("AUCTION");
    }

    /** Pauses every member of role, and returns the pair's status once the cluster has recovered. */
    private String runOutage(Role role, int millisBeforeEnd, int millisAfterEnd) {
        runUntilBeforeEnd(millisBeforeEnd);

        long outageNanos = (millisBeforeEnd + millisAfterEnd) * MILLISECOND;
        run.cluster.catalog.getMembers(role).forEach(member -> run.injectFault(member, NodeFault.PAUSE, outageNanos));
        run.world.runFor(outageNanos + 5 * SECOND);
        run.simulation.waitUntilReady();
        return getTradingStatus();
    }

    static boolean isOpeningAppend(DirectBuffer buffer, int offset, int length) {
        if (Messages.getTemplateId(buffer, offset) != JournalAppendDecoder.TEMPLATE_ID) {
            return false;
        }
        ReceivedEntries received = new ReceivedEntries().decodeFrame(buffer, offset, length);
        return IntStream.range(0, received.getEntryCount())
                .mapToObj(index -> new StatusEntryDecoder().wrap(received.getEntries(), index * Records.ENTRY_LENGTH))
                .anyMatch(entry ->
                        entry.entryType() == EntryType.TRADING_STATUS && entry.tradingStatus() == TradingStatus.OPEN);
    }

    private String getTradingStatus() {
        return run.cluster.callAdmin(AdminService::getStatus).findPair(PAIR_ID).tradingStatus();
    }
}
