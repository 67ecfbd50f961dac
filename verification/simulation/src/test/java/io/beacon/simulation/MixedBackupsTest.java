package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminMessages.CreatedKey;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import io.beacon.simulatedruntime.BrokenPromiseException;
import io.beacon.simulatedruntime.SimulatedDisk;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Journal group 0 returns to a backup, and group 1 to one that was taken after an earlier restore of that backup. No replica has a
 * copy of the catalog, as after a `journal restore` that had only its own group's part of the backup.
 */
class MixedBackupsTest {
    private static final int GROUP_1_PAIR_ID = 2;
    private static final int EARLIER_ACCOUNT_ID = 77;
    private static final int NEW_ACCOUNT_ID = 78;

    /** Exceeds the number of session identifiers by which the clock advances between the two restores. */
    private static final int EARLIER_KEY_COUNT = 60;

    private final ScriptedRun run = new ScriptedRun(1, TestPlans.createPlanWithTwoGroups());

    @Test
    @ExpectedToFail(
            value = "no catalog has the session identifiers that the log of group 1 uses",
            withExceptions = BrokenPromiseException.class)
    void shouldNotLetANewKeyCancelTheOrderOfAnotherAccount() throws IOException {
        int earlierSessionId = restoreMixedBackups();

        sendMassCancelWithNewKey(earlierSessionId);

        checkPromise(
                countRestingOrders() == 1, "another account has cancelled the order: sessionId=" + earlierSessionId);
    }

    /** Returns the session identifier of a key that only the second backup has. It has one resting order in that backup. */
    private int restoreMixedBackups() throws IOException {
        Map<Member, SimulatedDisk.Image> images = copyJournalDisks();
        restoreJournals(images);
        CreatedKey earlierKey = IntStream.range(0, EARLIER_KEY_COUNT)
                .mapToObj(index -> createKey(EARLIER_ACCOUNT_ID))
                .toList()
                .get(EARLIER_KEY_COUNT - 1);
        startTrader(earlierKey)
                .sendCommand(new Trader.Command(
                        GROUP_1_PAIR_ID,
                        EntryType.NEW_ORDER,
                        Side.BUY,
                        OrderType.GOOD_TILL_CANCELLED,
                        SelfTradePrevention.CANCEL_TAKER,
                        1,
                        1,
                        1,
                        0));
        Map<Member, SimulatedDisk.Image> secondBackup = copyJournalDisks();
        assertThat(countRestingOrders()).isOne();
        run.cluster.catalog.getJournalGroup(1).forEach(replica -> images.put(replica, secondBackup.get(replica)));
        restoreJournals(images);
        return earlierKey.sessionId();
    }

    /** Uses the first new key whose session identifier is at least minSessionId. */
    private void sendMassCancelWithNewKey(int minSessionId) {
        CreatedKey key = createKey(NEW_ACCOUNT_ID);
        while (key.sessionId() < minSessionId) {
            key = createKey(NEW_ACCOUNT_ID);
        }
        Trader trader = startTrader(key);
        assertThat(countRestingOrders()).isOne();
        // In a reused session, the pair discards the first command as a duplicate of the earlier key's order.
        for (int count = 0; count < 2; count++) {
            trader.sendCommand(Trader.Command.createWithoutOrder(GROUP_1_PAIR_ID, EntryType.MASS_CANCEL, Side.NONE, 0));
        }
        run.world.runFor(3 * SECOND);
    }

    private CreatedKey createKey(int accountId) {
        CompletableFuture<CreatedKey> key = run.cluster.callAdmin(admin -> admin.createKey(accountId, false));
        assertThat(run.world.runUntil(key::isDone, 3 * SECOND)).isTrue();
        return key.join();
    }

    private Trader startTrader(CreatedKey key) {
        Trader trader = run.simulation.workload.startReservedTrader(
                new ApiKeys.Identity(key.sessionId(), key.accountId(), false));
        run.simulation.waitUntil("a login", () -> trader.canSend() ? null : "it is pending");
        return trader;
    }

    private long countRestingOrders() {
        return run.cluster
                .callAdmin(AdminService::getStatus)
                .findPair(GROUP_1_PAIR_ID)
                .restingOrderCount();
    }

    private Map<Member, SimulatedDisk.Image> copyJournalDisks() {
        run.world.runFor(3 * SECOND);
        Map<Member, SimulatedDisk.Image> images = new HashMap<>();
        run.cluster
                .catalog
                .getMembers(Role.JOURNAL)
                .forEach(replica ->
                        images.put(replica, run.cluster.getDisk(replica).copyImage()));
        return images;
    }

    /** Empties every other member, marks the disks as `journal restore` does, and confirms the restore. */
    private void restoreJournals(Map<Member, SimulatedDisk.Image> images) throws IOException {
        run.simulation.workload.getLiveTraders().forEach(trader -> trader.stopProcess(false));
        run.simulation.monitor.recordEntryLoss();
        for (Member member : run.cluster.catalog.members()) {
            run.injectFault(member, NodeFault.KILL, SECOND);
            SimulatedDisk disk = run.cluster.getDisk(member);
            if (member.role() == Role.JOURNAL) {
                disk.restoreImage(images.get(member));
                disk.openDisk().openFile("journal/wal/restored").close();
            } else {
                disk.wipe();
            }
        }
        run.cluster.ensemble.restoreRecords(Map.of());
        run.world.runFor(25 * SECOND);
        run.confirmRestore();
        run.simulation.waitUntilReady();
        run.world.runFor(3 * SECOND);
    }
}
