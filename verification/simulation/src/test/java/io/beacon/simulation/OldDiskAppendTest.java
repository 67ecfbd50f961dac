package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminMessages.CreatedKey;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.JournalAppendDecoder;
import io.beacon.simulatedruntime.SimulatedDisk;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** No log of a journal group gets an entry while its old disks lack committed ones, so that the newer disks can still be put back. */
class OldDiskAppendTest extends JournalRollbackFixture {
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
}
