package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.client.ClientContext;
import io.beacon.client.ClientSettings;
import io.beacon.client.OutcomeSubscriber;
import io.beacon.cluster.AccessLists;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminMessages.CreatedKey;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.JournalAppendDecoder;
import io.beacon.protocol.codec.OutcomeDecoder;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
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
    private List<SimulatedDisk.Image> oldImages = copyJournals();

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

    /** Only PAIR_ID has lost entries, and the session registry has none. */
    @ParameterizedTest
    @EnumSource(names = {"FEED", "ZOOKEEPER"})
    void shouldAppendToNoLogOfGroupUntilNewerDisksReturn(Role evidenceHolder) {
        run.world.runFor(3 * SECOND);
        oldImages = copyJournals();
        run.sendOrders(4);
        run.world.runFor(3 * SECOND);
        List<SimulatedDisk.Image> newerImages = copyJournals();
        restoreJournal(member -> false);
        if (evidenceHolder == Role.FEED) {
            removeNewestEntries();
        } else {
            run.cluster.getDisk(feed).wipe();
        }
        List<AtomicInteger> appendCounts = run.cluster.catalog.getMembers(Role.PARTITION).stream()
                .map(member -> run.countSends(member, JournalAppendDecoder.TEMPLATE_ID))
                .toList();

        assertStopped();
        assertThat(appendCounts).allMatch(count -> count.get() == 0);
        CompletableFuture<CreatedKey> keyRequest = run.cluster.callAdmin(admin -> admin.createKey(77, false));
        assertThat(keyRequest).isNull();

        oldImages = newerImages;
        restoreJournal(member -> false);
        placeOrders(NEW_ORDER_ID, 4);
        assertFeedServesOnlyNewOrders(4);
    }

    /** Only the store has evidence of the loss, and an acting leader cannot read it. */
    @Test
    void shouldAppendToNoLogIfTheClusterStartsWithoutZooKeeper() {
        placeOrders(LOST_ORDER_ID, 4);
        run.cluster.ensemble.setAvailable(false);
        restoreJournal(member -> false);
        run.cluster.getDisk(feed).wipe();
        List<AtomicInteger> appendCounts = run.cluster.catalog.getMembers(Role.PARTITION).stream()
                .map(member -> run.countSends(member, JournalAppendDecoder.TEMPLATE_ID))
                .toList();

        run.world.runFor(20 * SECOND);

        assertThat(appendCounts).allMatch(count -> count.get() == 0);
        run.cluster.ensemble.setAvailable(true);
        assertStopped();
    }

    @Test
    void shouldAppendToNoLogIfDisksAreExchangedUnderRunningCoordinators() {
        run.world.runFor(3 * SECOND);
        oldImages = copyJournals();
        run.sendOrders(4);
        run.world.runFor(3 * SECOND);
        restoreJournal(member -> member.role() == Role.COORDINATOR);
        List<AtomicInteger> appendCounts = run.cluster.catalog.getMembers(Role.PARTITION).stream()
                .map(member -> run.countSends(member, JournalAppendDecoder.TEMPLATE_ID))
                .toList();

        // The holders of evidence reach the new disks later than the partitions do.
        for (Member member : run.cluster.catalog.members()) {
            if (member.role() == Role.COORDINATOR || member.equals(feed)) {
                run.journals.forEach(journal -> run.world.getNetwork().cut(member.host(), journal.host()));
            }
        }
        run.world.runFor(8 * SECOND);
        run.world.getNetwork().healAll();

        assertStopped();
        checkPromise(appendCounts.stream().allMatch(count -> count.get() == 0), "appendCounts=" + appendCounts);
    }

    @Test
    void shouldAppendToNoLogIfDisksAreExchangedUnderRunningPartitions() {
        run.world.runFor(3 * SECOND);
        oldImages = copyJournals();
        run.sendOrders(4);
        run.world.runFor(3 * SECOND);
        Member registryOwner = run.cluster.findOwner(Records.SESSION_REGISTRY_PAIR_ID);

        restoreJournal(member -> member.role() != Role.JOURNAL);
        // The evidence reaches the registry's owner later than a login does.
        run.cluster
                .catalog
                .getMembers(Role.COORDINATOR)
                .forEach(member -> run.injectFault(member, NodeFault.PAUSE, 10 * SECOND));
        run.world.runFor(3 * SECOND);
        Trader trader = run.simulation.workload.startTrader(new ApiKeys.Identity(400, 400, false));
        run.world.runFor(3 * SECOND);

        checkPromise(!trader.canSend(), "a login was committed by " + registryOwner.getName());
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

    @Test
    void shouldRevokeKeysCreatedAfterBackupAndNotReuseTheirSessions() throws IOException {
        CreatedKey backedUpKey = createKey();
        run.world.runFor(3 * SECOND);
        oldImages = copyJournals();
        List<CreatedKey> lostKeys = Stream.generate(this::createKey).limit(100).toList();

        restoreAndConfirmBackup(member -> false);

        assertThat(isKeyValid(backedUpKey)).isTrue();
        assertThat(lostKeys).allMatch(this::isSessionRevoked).allMatch(this::failsAuthentication);
        CreatedKey newKey = createKey();
        assertThat(newKey.sessionId()).isGreaterThan(lostKeys.get(99).sessionId());
        stopMembers(member -> false);
        placeOrders(NEW_ORDER_ID, 4);
        assertThat(isKeyValid(newKey)).isTrue();
        assertThat(createKey().sessionId()).isEqualTo(newKey.sessionId() + 1);
    }

    @Test
    void shouldRevokeKeysCreatedBetweenTwoRestoresOfOneBackup() throws IOException {
        restoreAndConfirmBackup(member -> false);
        List<CreatedKey> lostKeys = Stream.generate(this::createKey).limit(100).toList();

        restoreAndConfirmBackup(member -> false);

        // The second restore issues these session identifiers again, so the access lists cannot revoke them.
        assertThat(lostKeys).allMatch(this::failsAuthentication);
        assertThat(isKeyValid(createKey())).isTrue();
    }

    @Test
    void shouldImportARevocationButReviveNoKeyFromCopyThatReturnsAfterRestore() throws IOException {
        Member absent = run.cluster.getMember(Role.COORDINATOR, 1);
        run.world.runFor(3 * SECOND);
        CreatedKey revokedKey = createKey();
        run.world.runFor(3 * SECOND);
        oldImages = copyJournals();
        CreatedKey lostKey = createKey();
        completeRequest(admin -> admin.revokeKey(revokedKey.sessionId()));
        run.world.runFor(3 * SECOND);
        run.injectFault(absent, NodeFault.PAUSE, ABSENCE_NANOS);

        restoreAndConfirmBackup(absent::equals);
        assertThat(isSessionRevoked(lostKey)).isTrue();
        assertThat(isKeyValid(revokedKey)).isTrue();
        run.world.runFor(ABSENCE_NANOS);

        assertThat(isSessionRevoked(revokedKey)).isTrue();
        assertThat(isSessionRevoked(lostKey)).isTrue();
    }

    @Test
    void shouldAdmitNoTraderOrSubscriberUntilTheRestoreIsConfirmed() throws IOException {
        placeOrders(LOST_ORDER_ID, 4);
        oldImages = copyJournals();
        restoreBackup(member -> false);
        List<Long> clientOrderIds = new ArrayList<>();
        List<String> terminations = new ArrayList<>();
        startSubscriber(clientOrderIds, terminations);
        Trader trader = run.simulation.workload.startTrader(run.trader.identity);

        assertThat(run.world.runUntil(trader::canSend, 10 * SECOND)).isFalse();
        assertThat(clientOrderIds).isEmpty();
        assertThat(run.simulation.findClusterProblem()).contains("beacon access confirm");

        run.confirmRestore();
        assertThat(run.world.runUntil(() -> trader.canSend() && clientOrderIds.size() == 4, 10 * SECOND))
                .isTrue();
        assertThat(terminations).isEmpty();
    }

    /** Empties every other member's disk, and marks the journals as `journal restore` does. */
    private void restoreBackup(Predicate<Member> keepsDisk) throws IOException {
        restoreJournal(keepsDisk);
        run.cluster.ensemble.restoreRecords(Map.of());
        for (Member member : run.cluster.catalog.members()) {
            if (member.role() == Role.JOURNAL) {
                run.cluster
                        .getDisk(member)
                        .openDisk()
                        .openFile("journal/wal/restored")
                        .close();
            } else if (!keepsDisk.test(member)) {
                run.cluster.getDisk(member).wipe();
            }
        }
        run.world.runFor(20 * SECOND);
    }

    private void restoreAndConfirmBackup(Predicate<Member> keepsDisk) throws IOException {
        restoreBackup(keepsDisk);
        run.confirmRestore();
    }

    private CreatedKey createKey() {
        return completeRequest(admin -> admin.createKey(77, false));
    }

    private <T> T completeRequest(Function<AdminService, CompletableFuture<T>> request) {
        CompletableFuture<T> result = run.cluster.callAdmin(request);
        run.simulation.waitUntil("the response", () -> result.isDone() ? null : "it is pending");
        return result.join();
    }

    private boolean isKeyValid(CreatedKey key) {
        return holdsOnAllGateways(catalog -> !isSessionRevoked(catalog, key) && passesAuthentication(catalog, key));
    }

    private boolean isSessionRevoked(CreatedKey key) {
        return holdsOnAllGateways(catalog -> isSessionRevoked(catalog, key));
    }

    private static boolean isSessionRevoked(Catalog catalog, CreatedKey key) {
        return AccessLists.copyFromCatalog(catalog).isRevoked(key.sessionId());
    }

    private boolean failsAuthentication(CreatedKey key) {
        return holdsOnAllGateways(catalog -> !passesAuthentication(catalog, key));
    }

    private boolean passesAuthentication(Catalog catalog, CreatedKey key) {
        return new ApiKeys(run.cluster.secrets, catalog::keys).authenticateKey(key.key()) != null;
    }

    private boolean holdsOnAllGateways(Predicate<Catalog> condition) {
        List<Catalog> catalogs = run.cluster.listGatewayCatalogs();
        assertThat(catalogs).hasSameSizeAs(run.cluster.catalog.getMembers(Role.GATEWAY));
        return catalogs.stream().allMatch(condition);
    }

    private void setClockSkew(Role role, long skewNanos) {
        run.cluster.catalog.getMembers(role).forEach(member -> run.world
                .getHost(member.host())
                .setClockSkewNanos(skewNanos));
    }

    /** Removes the coordinators' own evidence. */
    private void removeNewestEntries() {
        Map<String, String> records = new TreeMap<>(run.cluster.ensemble.copyRecords());
        assertThat(records.remove("newest-entries")).isNotNull();
        run.cluster.ensemble.restoreRecords(records);
    }

    private List<SimulatedDisk.Image> copyJournals() {
        return run.journals.stream()
                .map(member -> run.cluster.getDisk(member).copyImage())
                .toList();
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
        run.confirmRestore();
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
        SimulatedProcess subscriber = startSubscriber(clientOrderIds, new ArrayList<>());
        run.world.runFor(3 * SECOND);
        subscriber.kill();
        return clientOrderIds;
    }

    private SimulatedProcess startSubscriber(List<Long> clientOrderIds, List<String> terminations) {
        OutcomeSubscriber.Listener listener = new OutcomeSubscriber.Listener() {
            @Override
            public void onOutcome(int pairId, int partitionId, long epoch, OutcomeDecoder outcome) {
                if (outcome.entryType() == EntryType.NEW_ORDER && outcome.clientOrderId() >= LOST_ORDER_ID) {
                    clientOrderIds.add(outcome.clientOrderId());
                }
            }

            @Override
            public void onTerminated(DisconnectReason reason, String text) {
                terminations.add(text);
            }
        };
        return run.world.startProcess("subscriber", environment -> new OutcomeSubscriber(
                        new ClientContext(environment, ClientSettings.createDefault()),
                        List.of(feed.getClientAddress()),
                        run.simulation.workload.createPrivilegedKey(),
                        PAIR_ID,
                        1,
                        listener)
                .start());
    }
}
