package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.AccessLists;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairSettings;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminMessages.AddMembersRequest;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.ExecutionReportDecoder;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.runtime.Address;
import io.beacon.simulatedruntime.BrokenPromiseException;
import io.beacon.simulatedruntime.SimulatedDisk;
import java.io.IOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the cluster reports and permits after journal group 0 has returned to a backup. */
class StateAfterRestoreTest {
    @Test
    void shouldReportAPairThatAwaitsItsReconciliation() throws IOException {
        ScriptedRun run = new ScriptedRun(1);
        PairSettings settings = PairSettings.createFromMap(Map.of(PairSettings.FUNDS_CHECK_KEY, 1L));
        completeRequest(run, admin -> admin.changePairSettings(PAIR_ID, settings));
        restoreBackup(run, copyDisks(run), member -> false);
        run.confirmRestore();
        run.world.runFor(5 * SECOND);

        Trader trader = run.simulation.workload.startTrader(run.trader.identity);
        run.simulation.waitUntil("a login", () -> trader.canSend() ? null : "it is pending");
        trader.sendCommand(ScriptedRun.createRestingOrder(1));
        run.world.runFor(3 * SECOND);
        assertThat(trader.getRejectionCounts()).containsOnlyKeys(OutcomeReason.FUNDS_NOT_RECONCILED);

        ClusterStatus status = run.cluster.callAdmin(AdminService::getStatus);
        checkPromise(!status.trading(), "every order is rejected, but trading=true, problems=" + status.problems());
    }

    @Test
    void shouldNotOpenATimedAuctionWhileLoginsAreSuspended() throws IOException {
        ScriptedRun run = new ScriptedRun(1);
        long endNanos = run.world.getHost(run.source.host()).getEpochNanos() + 40 * SECOND;
        completeRequest(run, admin -> admin.setTradingStatus(PAIR_ID, TradingStatus.AUCTION, endNanos));
        restoreBackup(run, copyDisks(run), member -> false);
        long remainingNanos = endNanos - run.world.getHost(run.source.host()).getEpochNanos();
        assertThat(remainingNanos).isGreaterThan(5 * SECOND);

        run.world.runFor(remainingNanos + 2 * SECOND);

        assertThat(run.cluster
                        .callAdmin(AdminService::getStatus)
                        .findPair(PAIR_ID)
                        .tradingStatus())
                .isEqualTo("AUCTION");
    }

    @Test
    void shouldContinueAnUncrossOnlyAfterTheConfirmation() throws IOException {
        ScriptedRun run = new ScriptedRun(1);
        for (Trader trader : run.simulation.workload.getLiveTraders()) {
            trader.sendCommand(Trader.Command.createWithoutOrder(PAIR_ID, EntryType.MASS_CANCEL, Side.NONE, 0));
        }
        run.simulation.restrictions.startAuction(PAIR_ID, null);
        run.world.runFor(SECOND);
        InterruptedUncrossTest.placeOrders(run, 900, Side.BUY, 100, 12_000);
        InterruptedUncrossTest.placeOrders(run, 901, Side.SELL, 100, 12_000);
        run.cluster.getProcess(run.source).setRoundDelayNanos(10 * MILLISECOND);
        run.simulation.restrictions.setTradingStatus(PAIR_ID, TradingStatus.OPEN);
        AtomicBoolean hasTraded = new AtomicBoolean();
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) == ExecutionReportDecoder.TEMPLATE_ID
                    && Messages.wrapMessage(new ExecutionReportDecoder(), buffer, offset)
                                    .outcome()
                                    .reason()
                            == OutcomeReason.AUCTION) {
                hasTraded.set(true);
            }
        });
        assertThat(run.world.runUntil(hasTraded::get, 5 * SECOND)).isTrue();
        run.cluster
                .catalog
                .getMembers(Role.PARTITION)
                .forEach(partition -> run.injectFault(partition, NodeFault.KILL, 4 * SECOND));

        restoreBackup(run, copyDisks(run), member -> false);

        checkPromise(countOrders(run, PAIR_ID) > 0, "the uncross has ended while logins are suspended");
        run.confirmRestore();
        run.world.runFor(5 * SECOND);
        assertThat(countOrders(run, PAIR_ID)).isZero();
    }

    @Test
    void shouldImportAMemberWithItsZone() throws IOException {
        ScriptedRun run = new ScriptedRun(
                1,
                TestPlans.createPlan(
                        ClusterPlan.spreadOverZones(ClusterPlan.createFixed().catalog(), 3, 0), "{}"));
        List<SimulatedDisk.Image> backup = copyDisks(run);
        AddMembersRequest request =
                new AddMembersRequest(Role.GATEWAY, List.of(new Address("added-host", 7000)), false, List.of("2"));
        Member added = completeRequest(run, admin -> admin.addMembers(request))
                .members()
                .get(0);
        assertThat(run.cluster.callAdmin(AdminService::getCatalog).zones().getZone(added))
                .isEqualTo("2");

        restoreBackup(run, backup, member -> member.role() == Role.FEED);

        Catalog catalog = run.cluster.callAdmin(AdminService::getCatalog);
        assertThat(catalog.members()).contains(added);
        checkPromise(
                "2".equals(catalog.zones().getZone(added)),
                "zone=" + catalog.zones().getZone(added));
    }

    @Test
    void shouldNotRevokeAValidKeyOnAnotherGroupsPairOnceNewerDisksReturn() throws IOException {
        ScriptedRun run = new ScriptedRun(1, TestPlans.createPlanWithTwoGroups());
        LostKey key = loseKeyWithAnOrderInGroup1(run);

        putNewerDisksBack(run, key);

        assertThat(isRevoked(run, key)).isFalse();
        assertThat(countOrdersInGroup1(run)).isOne();
    }

    @Test
    void shouldListAKeyAsRevokedIfNewerDisksReturnAfterTheConfirmation() throws IOException {
        ScriptedRun run = new ScriptedRun(1, TestPlans.createPlanWithTwoGroups());
        LostKey key = loseKeyWithAnOrderInGroup1(run);
        run.confirmRestore();
        run.world.runFor(3 * SECOND);

        putNewerDisksBack(run, key);

        assertThat(countOrdersInGroup1(run)).isZero();
        assertThat(isRevoked(run, key)).isTrue();
    }

    @Test
    void shouldListOnlyTheKeyThatAPairHasRevokedIfNewerDisksReturnAfterAResume() throws IOException {
        ScriptedRun run = new ScriptedRun(1, TestPlans.createPlanWithTwoGroups());
        completeRequest(run, admin -> admin.setTradingStatus(2, TradingStatus.AUCTION, null));
        LostKey key = loseKeyWithAnOrderInGroup1(run);
        completeRequest(run, admin -> admin.setTradingStatus(2, TradingStatus.OPEN, null));
        run.world.runFor(3 * SECOND);

        putNewerDisksBack(run, key);

        assertThat(countOrdersInGroup1(run)).isZero();
        AccessLists lists =
                AccessLists.copyFromCatalog(run.cluster.listGatewayCatalogs().get(0));
        assertThat(lists.revokedSessionIds()).containsExactly(key.sessionId());
        assertThat(lists.isRevoked(key.sessionId() + 1)).isFalse();
    }

    @Test
    void shouldCancelTheOrdersOfALostKeyAtTheConfirmation() throws IOException {
        ScriptedRun run = new ScriptedRun(1, TestPlans.createPlanWithTwoGroups());
        LostKey key = loseKeyWithAnOrderInGroup1(run);
        assertThat(countOrdersInGroup1(run)).isOne();

        run.confirmRestore();
        run.world.runFor(3 * SECOND);

        assertThat(isRevoked(run, key)).isTrue();
        assertThat(countOrdersInGroup1(run)).isZero();
    }

    @Test
    void shouldNotFillTheOrderOfALostKeyBeforeItsOwnerLearnsOfTheConfirmation() throws IOException {
        ScriptedRun run = new ScriptedRun(1, TestPlans.createPlanWithTwoGroups());
        loseKeyWithAnOrderInGroup1(run);
        List<Member> coordinators = run.cluster.catalog.getMembers(Role.COORDINATOR);
        run.cluster
                .catalog
                .getMembers(Role.PARTITION)
                .forEach(partition -> run.injectFault(partition, NodeFault.CUT, 5 * SECOND, coordinators));
        var unused = run.cluster.callAdmin(AdminService::confirmAccess);

        Trader seller = run.simulation.workload.startReservedTrader(new ApiKeys.Identity(78, 78, false));
        assertThat(run.world.runUntil(seller::canSend, 3 * SECOND)).isTrue();
        seller.sendCommand(createOrderInGroup1(Side.SELL));
        assertThat(run.world.runUntil(() -> seller.getAcceptedCount() == 1, SECOND))
                .isTrue();
        run.world.runFor(10 * SECOND);

        assertThat(countOrdersInGroup1(run)).as("the seller's resting orders").isOne();
    }

    @Test
    void shouldNotFillTheOrderOfALostKeyAtAResumeBeforeTheConfirmation() throws IOException {
        ScriptedRun run = new ScriptedRun(1, TestPlans.createPlanWithTwoGroups());
        loseKeyDuringAuction(run, null);

        completeRequest(run, admin -> admin.setTradingStatus(2, TradingStatus.OPEN, null));

        assertOpenedWithoutTrade(run);
    }

    @Test
    void shouldNotFillTheOrderOfALostKeyAtAResumeThatArrivesWithTheConfirmation() throws IOException {
        ScriptedRun run = new ScriptedRun(1, TestPlans.createPlanWithTwoGroups());
        loseKeyDuringAuction(run, null);
        pausePartitions(run, 300 * MILLISECOND);

        run.confirmRestore();
        completeRequest(run, admin -> admin.setTradingStatus(2, TradingStatus.OPEN, null));

        assertOpenedWithoutTrade(run);
    }

    @Test
    void shouldNotFillTheOrderOfALostKeyAtATimedEndAfterTheConfirmation() throws IOException {
        ScriptedRun run = new ScriptedRun(1, TestPlans.createPlanWithTwoGroups());
        long endNanos = run.world.getHost(run.source.host()).getEpochNanos() + 60 * SECOND;
        loseKeyDuringAuction(run, endNanos);
        run.world.runFor(endNanos - run.world.getHost(run.source.host()).getEpochNanos() - 4 * SECOND);

        run.confirmRestore();
        run.world.runFor(4 * SECOND);

        assertOpenedWithoutTrade(run);
    }

    @Test
    void shouldNotFillTheOrderOfALostKeyOnAnOwnerThatIsCutOffThroughTheRestore() throws IOException {
        ScriptedRun run = new ScriptedRun(1, TestPlans.createPlanWithTwoGroups());
        List<SimulatedDisk.Image> backup = copyDisks(run);
        int sessionId =
                completeRequest(run, admin -> admin.createKey(77, false)).sessionId();
        Trader buyer = run.simulation.workload.startReservedTrader(new ApiKeys.Identity(sessionId, 77, false));
        run.simulation.waitUntil("a login", () -> buyer.canSend() ? null : "it is pending");
        buyer.sendCommand(createOrderInGroup1(Side.BUY));
        run.world.runFor(3 * SECOND);
        assertThat(countOrdersInGroup1(run)).isOne();
        Set<Member> isolatedMembers = new HashSet<>(run.cluster.catalog.getJournalGroup(1));
        Member owner = run.cluster.findOwner(2);
        isolatedMembers.add(owner);
        List<Member> unreachableMembers = run.cluster.catalog.members().stream()
                .filter(member -> member.role() != Role.GATEWAY && !isolatedMembers.contains(member))
                .toList();
        run.cluster.catalog.members().stream()
                .filter(isolatedMembers::contains)
                .forEach(member -> run.injectFault(member, NodeFault.CUT, 60 * SECOND, unreachableMembers));
        // A gateway would otherwise pass the owner's catalog on before the restore is recorded, and the key would stay
        // valid.
        run.injectFault(owner, NodeFault.CUT, 20 * SECOND, run.cluster.catalog.getMembers(Role.GATEWAY));
        restoreBackup(run, backup, isolatedMembers::contains);
        assertThat(run.cluster.callAdmin(AdminService::getAccessSummary).unregisteredRanges())
                .noneMatch(range -> range.containsSession(sessionId));
        CompletableFuture<?> confirmation = run.cluster.callAdmin(AdminService::confirmAccess);
        run.world.runFor(SECOND);

        Trader seller = run.simulation.workload.startReservedTrader(new ApiKeys.Identity(78, 78, false));
        // The first login after a restore needs every pair.
        assertThat(run.world.runUntil(seller::canSend, 60 * SECOND)).isTrue();
        seller.sendCommand(createOrderInGroup1(Side.SELL));
        run.world.runFor(50 * SECOND);

        completeRequest(run, AdminService::confirmAccess);
        assertThat(seller.getAcceptedCount()).isOne();
        assertThat(countOrdersInGroup1(run)).as("the seller's resting orders").isOne();
        assertThat(confirmation)
                .as("the confirmation while the owner was cut off")
                .isCompletedExceptionally();
    }

    private static void pausePartitions(ScriptedRun run, long durationNanos) {
        run.cluster
                .catalog
                .getMembers(Role.PARTITION)
                .forEach(partition -> run.injectFault(partition, NodeFault.PAUSE, durationNanos));
    }

    /** Afterwards the buy order of a lost key crosses the sell order of a valid key in the auction of group 1's pair. */
    private static void loseKeyDuringAuction(ScriptedRun run, @Nullable Long endNanos) throws IOException {
        completeRequest(run, admin -> admin.setTradingStatus(2, TradingStatus.AUCTION, endNanos));
        Trader seller = run.simulation.workload.startReservedTrader(new ApiKeys.Identity(78, 78, false));
        run.simulation.waitUntil("a login", () -> seller.canSend() ? null : "it is pending");
        seller.sendCommand(createOrderInGroup1(Side.SELL));
        loseKeyWithAnOrderInGroup1(run);
        assertThat(countOrdersInGroup1(run)).isEqualTo(2);
    }

    private static void assertOpenedWithoutTrade(ScriptedRun run) {
        run.world.runFor(3 * SECOND);
        assertThat(run.cluster.callAdmin(AdminService::getStatus).findPair(2).tradingStatus())
                .isEqualTo("OPEN");
        assertThat(countOrdersInGroup1(run)).as("the seller's resting orders").isOne();
    }

    static Trader.Command createOrderInGroup1(Side side) {
        return new Trader.Command(
                2,
                EntryType.NEW_ORDER,
                side,
                OrderType.GOOD_TILL_CANCELLED,
                SelfTradePrevention.CANCEL_TAKER,
                1,
                1,
                1,
                0);
    }

    private record LostKey(int sessionId, List<SimulatedDisk.Image> newerDisks) {}

    private static LostKey loseKeyWithAnOrderInGroup1(ScriptedRun run) throws IOException {
        List<SimulatedDisk.Image> backup = copyDisks(run);
        long previousOrderCount = countOrdersInGroup1(run);
        int sessionId =
                completeRequest(run, admin -> admin.createKey(77, false)).sessionId();
        Trader trader = run.simulation.workload.startReservedTrader(new ApiKeys.Identity(sessionId, 77, false));
        run.simulation.waitUntil("a login", () -> trader.canSend() ? null : "it is pending");
        trader.sendCommand(createOrderInGroup1(Side.BUY));
        run.world.runFor(3 * SECOND);
        assertThat(countOrdersInGroup1(run)).isEqualTo(previousOrderCount + 1);
        List<SimulatedDisk.Image> newerDisks = copyDisks(run);

        // Group 1 returns only after the leader has recorded the restore.
        List<Member> otherGroup = run.cluster.catalog.getJournalGroup(1);
        otherGroup.forEach(replica -> run.injectFault(replica, NodeFault.KILL, 15 * SECOND));
        restoreBackup(run, backup, otherGroup::contains);
        return new LostKey(sessionId, newerDisks);
    }

    private static void putNewerDisksBack(ScriptedRun run, LostKey key) {
        replaceDisks(run, key.newerDisks(), member -> false);
        run.world.runFor(10 * SECOND);
        run.cluster.callAdmin(AdminService::acceptJournalLoss);
        run.world.runFor(10 * SECOND);
        run.cluster.callAdmin(AdminService::confirmAccess);
        run.simulation.waitUntilReady();
        run.world.runFor(3 * SECOND);
    }

    private static boolean isRevoked(ScriptedRun run, LostKey key) {
        return AccessLists.copyFromCatalog(run.cluster.listGatewayCatalogs().get(0))
                .isRevoked(key.sessionId());
    }

    @Test
    @ExpectedToFail(
            value = "an orderId is an entry sequence, which a restore reuses",
            withExceptions = BrokenPromiseException.class)
    void shouldNotReuseTheIdentifierOfALostOrder() throws IOException {
        ScriptedRun run = new ScriptedRun(1);
        List<SimulatedDisk.Image> backup = copyDisks(run);
        Set<Long> lostOrderIds = placeOrders(run, 900);
        restoreBackup(run, backup, member -> false);
        run.confirmRestore();
        run.simulation.waitUntilReady();

        checkPromise(Collections.disjoint(lostOrderIds, placeOrders(run, 901)), "an orderId names two orders");
    }

    /** Returns the orderIds. */
    private static Set<Long> placeOrders(ScriptedRun run, int accountId) {
        Trader trader = run.simulation.workload.startReservedTrader(new ApiKeys.Identity(accountId, accountId, false));
        Set<Long> orderIds = new HashSet<>();
        trader.setAckListener(ack -> orderIds.add(ack.orderId()));
        run.simulation.waitUntil("a login", () -> trader.canSend() ? null : "it is pending");
        LongStream.rangeClosed(1, 50).mapToObj(ScriptedRun::createRestingOrder).forEach(trader::sendCommand);
        run.world.runFor(3 * SECOND);
        assertThat(orderIds).hasSize(50);
        return orderIds;
    }

    static long countOrdersInGroup1(ScriptedRun run) {
        return countOrders(run, 2);
    }

    private static long countOrders(ScriptedRun run, int pairId) {
        return run.cluster.callAdmin(AdminService::getStatus).findPair(pairId).restingOrderCount();
    }

    static List<SimulatedDisk.Image> copyDisks(ScriptedRun run) {
        run.world.runFor(3 * SECOND);
        return run.journals.stream()
                .map(replica -> run.cluster.getDisk(replica).copyImage())
                .toList();
    }

    /** Marks the disks as `journal restore` does, and requires that the leader records it. */
    static void restoreBackup(ScriptedRun run, List<SimulatedDisk.Image> backup, Predicate<Member> isSpared)
            throws IOException {
        replaceDisks(run, backup, isSpared);
        for (Member replica : run.journals) {
            run.cluster
                    .getDisk(replica)
                    .openDisk()
                    .openFile("journal/wal/restored")
                    .close();
        }
        run.world.runFor(25 * SECOND);
        assertThat(run.cluster.callAdmin(AdminService::getAccessSummary).loginsSuspended())
                .isTrue();
    }

    /** Restarts every member for which isSpared is false. Of those, only the journal replicas have data afterwards. */
    static void replaceDisks(ScriptedRun run, List<SimulatedDisk.Image> images, Predicate<Member> isSpared) {
        run.simulation.workload.getLiveTraders().forEach(trader -> trader.stopProcess(false));
        run.simulation.monitor.recordEntryLoss();
        for (Member member :
                run.cluster.catalog.members().stream().filter(isSpared.negate()).toList()) {
            run.injectFault(member, NodeFault.KILL, SECOND);
            if (member.role() != Role.JOURNAL) {
                run.cluster.getDisk(member).wipe();
            }
        }
        for (int index = 0; index < images.size(); index++) {
            run.cluster.getDisk(run.journals.get(index)).restoreImage(images.get(index));
        }
        run.cluster.ensemble.restoreRecords(Map.of());
    }

    static <T> T completeRequest(ScriptedRun run, Function<AdminService, CompletableFuture<T>> request) {
        CompletableFuture<T> result = run.cluster.callAdmin(request);
        run.simulation.waitUntil("the response", () -> result.isDone() ? null : "it is pending");
        return result.join();
    }
}
