package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.HistoryFixture.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.simulatedruntime.BrokenPromiseException;
import io.beacon.simulatedruntime.SimulatedDisk;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every restore or accepted loss starts a new history, whatever the clocks say, and whatever outlives the old one notices. */
class HistoryIdentityTest {
    private static final ApiKeys.Identity TRADER = new ApiKeys.Identity(997, 997, false);

    @Test
    void shouldStopAPairWhoseLostCheckWasEnabledWithAFastClock() {
        HistoryFixture fixture = new HistoryFixture(1, 1);
        var images = fixture.copyDisks(1);
        fixture.setClockSkew(Role.COORDINATOR, HOUR);
        fixture.enableFundsCheck();
        fixture.setClockSkew(Role.COORDINATOR, 0);
        grantAndRecall(fixture);

        fixture.exchangeDisks(images);
        fixture.acceptLoss();

        assertUnreconciled(fixture);
    }

    /** The only evidence is the last entry of group 1, in the replicas' witnesses or in ZooKeeper. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldStopAFundedPairIfItsGroupsEvidenceNamesAPairThatTheCatalogLacks(boolean witnessed) {
        HistoryFixture fixture = new HistoryFixture(1, 1);
        if (witnessed) {
            fixture.run.cluster.enableWitnesses();
            fixture.stopMembers(member -> member.role() == Role.JOURNAL, SECOND);
            fixture.run.world.runFor(5 * SECOND);
        }
        fixture.enableFundsCheck();
        var images = fixture.copyDisks(0, 1);
        grantAndRecall(fixture);
        fixture.addFundedPair(1);

        fixture.exchangeDisks(images);
        fixture.run.cluster.catalog.members().stream()
                .filter(member -> member.role() != Role.JOURNAL)
                .forEach(member -> fixture.run.cluster.getDisk(member).wipe());
        if (witnessed) {
            fixture.run.cluster.ensemble.restoreRecords(Map.of());
        }
        fixture.acceptLoss();
        fixture.confirmAccess();

        assertUnreconciled(fixture);
    }

    @Test
    void shouldStartAHistoryAtALossThatFollowsARestoreWithAFastClock() {
        HistoryFixture fixture = new HistoryFixture(1, 0);
        fixture.setClockSkew(Role.JOURNAL, HOUR);
        fixture.restoreBackup(fixture.copyDisks(0, 1));
        fixture.run.confirmRestore();
        fixture.waitUntilOwned();
        fixture.setClockSkew(Role.JOURNAL, 0);
        var images = fixture.copyDisks(0);
        fixture.sendCommand(TRADER, ScriptedRun.createRestingOrder(1));
        Member replica = fixture.run.journals.get(1);
        var discardedImage = fixture.run.cluster.getDisk(replica).copyImage();

        fixture.exchangeDisks(images);
        fixture.acceptLoss();
        fixture.run.world.runFor(5 * SECOND);

        assertThat(areLoginsSuspended(fixture)).isTrue();
        fixture.stopMembers(replica::equals, SECOND);
        fixture.run.cluster.getDisk(replica).restoreImage(discardedImage);
        fixture.run.world.runFor(5 * SECOND);
        assertThat(fixture.run.cluster.callAdmin(AdminService::getStatus).problems())
                .anyMatch(problem -> problem.startsWith("journal-1: its disk may hold a discarded history"));
    }

    @Test
    void shouldNotCoverASecondLossByTheFirstAcceptanceIfTheOwnersClockIsBehind() {
        HistoryFixture fixture = new HistoryFixture(1, 0);

        loseEntriesTwiceWithASlowClock(fixture);
        fixture.run.world.runFor(10 * SECOND);

        assertThat(fixture.run.simulation.findClusterProblem()).contains("has lost committed entries");
    }

    /** A simulated member stores no copy of the catalog, so an idle partition keeps one by running on. */
    @Test
    void shouldStartAHistoryAtThatSecondLossIfACopyOfTheCatalogSurvives() {
        HistoryFixture fixture = new HistoryFixture(1, 0);
        var images = acceptFirstLoss(fixture);
        long firstGeneration = fixture.readHistoryGeneration(0);
        sendOrderWithASlowClock(fixture);

        Member idlePartition = fixture.run.cluster.getMember(Role.PARTITION, 1);
        fixture.stopMembers(member -> !member.equals(idlePartition), SECOND);
        images.forEach((replica, image) -> fixture.run.cluster.getDisk(replica).restoreImage(image));
        fixture.run.cluster.ensemble.restoreRecords(Map.of());
        fixture.run.world.runFor(10 * SECOND);

        assertThat(areLoginsSuspended(fixture)).isTrue();
        assertThat(fixture.readHistoryGeneration(0)).isGreaterThan(firstGeneration);
    }

    @Test
    @ExpectedToFail(
            value = "a feed's evidence names no history generation",
            withExceptions = BrokenPromiseException.class)
    void shouldReportThatSecondLossWithoutZooKeepersRecords() {
        HistoryFixture fixture = new HistoryFixture(1, 0);

        loseEntriesTwiceWithASlowClock(fixture);
        fixture.run.cluster.ensemble.restoreRecords(Map.of());
        fixture.run.world.runFor(10 * SECOND);

        String problems = String.valueOf(fixture.run.simulation.findClusterProblem());
        checkPromise(problems.contains("has lost committed entries"), "problems=" + problems);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void shouldStopAPairWhoseLostCheckIsEnabledAgain(int group) {
        HistoryFixture fixture = new HistoryFixture(1, group);
        var backup = fixture.copyDisks(0, 1);
        fixture.enableFundsCheck();
        grantAndRecall(fixture);

        fixture.restoreBackup(backup);
        fixture.run.confirmRestore();
        fixture.enableFundsCheck();

        assertUnreconciled(fixture);
    }

    @Test
    void shouldStopAFundedPairOfAGroupThatTheBackupLacks() {
        HistoryFixture fixture = new HistoryFixture(1, 0);
        fixture.restoreBackup(fixture.copyDisks(0));
        fixture.run.confirmRestore();
        fixture.waitUntilOwned();

        var pair = fixture.addFundedPair(1);

        assertThat(fixture.sendCommand(
                                HistoryFixture.ISSUER,
                                FundsWorkload.createCommand(pair.pairId(), EntryType.GRANT_FUNDS, 1, 1, 1_000, 0))
                        .getRejectionCounts())
                .containsOnlyKeys(OutcomeReason.FUNDS_NOT_RECONCILED);
    }

    @Test
    void shouldApplyASettingOfAPairThatIsAheadOfTheCatalogAndHasNoOwner() {
        HistoryFixture fixture = new HistoryFixture(1, 1);
        var backup = fixture.copyDisks(0);
        fixture.changeSetting("max_price_ticks", 900_000);
        backup.putAll(fixture.copyDisks(1));
        fixture.restoreBackup(backup);
        fixture.run.world.runFor(SECOND + 1);
        long partitionStartNanos = fixture.run.world.getMonotonicNanos() + 30 * SECOND;
        fixture.stopMembers(member -> member.role() == Role.PARTITION, 30 * SECOND);
        fixture.run.confirmRestore();
        fixture.run.world.runFor(partitionStartNanos - 3 * SECOND - fixture.run.world.getMonotonicNanos());
        assertThat(fixture.run.cluster.findOwner(ScriptedRun.PAIR_ID)).isNull();

        fixture.changeSetting("min_quantity_lots", 5);

        assertThat(fixture.sendCommand(TRADER, ScriptedRun.createRestingOrder(1))
                        .getRejectionCounts())
                .containsOnlyKeys(OutcomeReason.INVALID_QUANTITY);
    }

    @Test
    void shouldEnableTheCatalogsCheckOnAPairWithAnotherHistoryOfSettings() {
        HistoryFixture fixture = new HistoryFixture(1, 1);
        var firstBackup = fixture.copyDisks(0, 1);
        fixture.changeSetting("max_price_ticks", 900_000);
        var mixedBackup = fixture.copyDisks(1);
        fixture.restoreBackup(firstBackup);
        fixture.run.confirmRestore();
        fixture.enableFundsCheck();
        mixedBackup.putAll(fixture.copyDisks(0));

        fixture.restoreBackup(mixedBackup);
        fixture.run.world.runFor(10 * SECOND);
        fixture.run.cluster.callAdmin(AdminService::acceptJournalLoss);
        fixture.run.confirmRestore();

        assertUnreconciled(fixture);
    }

    @Test
    void shouldSuspendLoginsAtADeclaredLossAndNotAtTheNextElection() {
        HistoryFixture fixture = new HistoryFixture(1, 0);
        ScriptedRun run = fixture.run;
        fixture.stopTraders();
        run.world.runFor(3 * SECOND);
        Member leader = Objects.requireNonNull(run.cluster.findLeader());
        fixture.declareLoss(0);

        assertThat(run.cluster.findLeader()).isEqualTo(leader);
        assertThat(areLoginsSuspended(fixture)).isTrue();
        run.confirmRestore();
        run.injectFault(leader, NodeFault.KILL, SECOND);
        run.world.runFor(15 * SECOND);
        assertThat(areLoginsSuspended(fixture)).isFalse();
    }

    /** Accepts only the first loss. */
    private static void loseEntriesTwiceWithASlowClock(HistoryFixture fixture) {
        var images = acceptFirstLoss(fixture);
        sendOrderWithASlowClock(fixture);
        fixture.exchangeDisks(images);
    }

    /** Returns the disks of group 0 after the acceptance. */
    private static Map<Member, SimulatedDisk.Image> acceptFirstLoss(HistoryFixture fixture) {
        var images = fixture.copyDisks(0);
        fixture.sendCommand(TRADER, ScriptedRun.createRestingOrder(1));
        fixture.exchangeDisks(images);
        fixture.acceptLoss();
        fixture.confirmAccess();
        fixture.waitUntilOwned();
        return fixture.copyDisks(0);
    }

    private static void sendOrderWithASlowClock(HistoryFixture fixture) {
        fixture.setClockSkew(Role.PARTITION, -HOUR);
        fixture.sendCommand(TRADER, ScriptedRun.createRestingOrder(1));
    }

    private static boolean areLoginsSuspended(HistoryFixture fixture) {
        return fixture.run.cluster.callAdmin(AdminService::getAccessSummary).loginsSuspended();
    }

    @Test
    void shouldStopAFundedPairOfALateGroupAfterAChangeOfLeader() {
        checkPromise(!repeatsGrantAfterOldDisks(true), "a grant that was recalled has applied again");
    }

    @Test
    void shouldStopAFundedPairOfALateGroupUnderTheSameLeader() {
        assertThat(repeatsGrantAfterOldDisks(false)).isFalse();
    }

    /** Only an idle partition's copy of the catalog reveals the old disks, and group 1 starts 20 s after the other members. */
    private static boolean repeatsGrantAfterOldDisks(boolean changesLeader) {
        HistoryFixture fixture = new HistoryFixture(1, 1);
        ScriptedRun run = fixture.run;
        fixture.enableFundsCheck();
        var images = fixture.copyDisks(0, 1);
        grantAndRecall(fixture);
        var unused = run.cluster.callAdmin(admin -> admin.setAccountDisabled(555, true));
        run.world.runFor(2 * SECOND);

        Member idlePartition = run.cluster.getMember(Role.PARTITION, 1);
        List<Member> lateReplicas = run.cluster.catalog.getJournalGroup(1);
        fixture.stopMembers(lateReplicas::contains, 21 * SECOND);
        fixture.stopMembers(member -> !member.equals(idlePartition) && !lateReplicas.contains(member), SECOND);
        run.cluster.catalog.members().stream()
                .filter(member -> !member.equals(idlePartition))
                .forEach(member -> run.cluster.getDisk(member).wipe());
        images.forEach((replica, image) -> run.cluster.getDisk(replica).restoreImage(image));
        run.cluster.ensemble.restoreRecords(Map.of());
        run.world.runFor(15 * SECOND);
        assertThat(areLoginsSuspended(fixture))
                .as("problems=" + run.simulation.findClusterProblem())
                .isTrue();
        if (changesLeader) {
            fixture.stopMembers(member -> member.role() == Role.COORDINATOR, SECOND);
        }
        run.world.runFor(10 * SECOND);
        fixture.confirmAccess();
        fixture.waitUntilOwned();

        return fixture.sendTransfer(EntryType.GRANT_FUNDS, 1).getAcceptedCount() == 1;
    }

    private static void grantAndRecall(HistoryFixture fixture) {
        assertThat(fixture.sendTransfer(EntryType.GRANT_FUNDS, 1).getAcceptedCount())
                .isOne();
        assertThat(fixture.sendTransfer(EntryType.RECALL_FUNDS, 2).getAcceptedCount())
                .isOne();
    }

    private static void assertUnreconciled(HistoryFixture fixture) {
        fixture.waitUntilOwned();
        assertThat(fixture.sendTransfer(EntryType.GRANT_FUNDS, 1).getRejectionCounts())
                .containsOnlyKeys(OutcomeReason.FUNDS_NOT_RECONCILED);
    }
}
