package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminMessages.AddPairRequest;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.Records;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A simulated heap limit ends no process, so the test compares it with the documented heap usage of the owned pairs. */
class AddedPairsHeapTest {
    /** docs/memory.md states this for a book with one order. Larger books take up to 32 KiB. */
    private static final long MIN_PAIR_HEAP_BYTES = 5 << 10;

    private static final long HEAP_BYTES = 512 << 10;
    private static final int ADDED_PAIR_COUNT = 150;

    private final ScriptedRun run = new ScriptedRun(1);

    @Test
    void shouldOwnNoMorePairsThanTheHeapHolds() {
        List<Member> partitions = run.cluster.catalog.getMembers(Role.PARTITION);
        addPairsToSmallHeaps();
        partitions.stream().skip(1).forEach(partition -> run.injectFault(partition, NodeFault.KILL, 100 * SECOND));
        run.world.runFor(5 * SECOND);

        long ownedCount = run.cluster.callAdmin(AdminService::getStatus).pairs().stream()
                .filter(pair -> partitions.get(0).equals(run.cluster.findOwner(pair.pairId())))
                .count();
        assertThat(ownedCount).isPositive();
        checkPromise(
                ownedCount * MIN_PAIR_HEAP_BYTES <= HEAP_BYTES,
                "ownedCount=" + ownedCount + ", heapBytes=" + HEAP_BYTES);
    }

    /** The pairs never had an owner, so the leader does not know their sizes. */
    @Test
    void shouldAssignRefusedPairsAsSoonAsAPartitionHasHeapForThem() {
        addPairsToSmallHeaps();
        run.world.runFor(15 * SECOND);
        assertThat(countPairsWithoutOwner()).isGreaterThan(ADDED_PAIR_COUNT / 2);
        assertThat(run.cluster.callAdmin(AdminService::getStatus).toString())
                .doesNotContain("quarantined")
                .contains("no ready partition has enough memory");

        restartWithHeap(run.cluster.catalog.getMembers(Role.PARTITION).get(0), 256 << 20);
        run.world.runFor(3 * SECOND);

        assertThat(countPairsWithoutOwner()).isZero();
    }

    @Test
    void shouldTakeOverTheSessionRegistryWhileEveryHeapIsFull() {
        addPairsToSmallHeaps();
        run.world.runFor(15 * SECOND);
        Member owner = run.cluster.findOwner(Records.SESSION_REGISTRY_PAIR_ID);

        run.injectFault(owner, NodeFault.KILL, 100 * SECOND);
        run.world.runFor(3 * SECOND);

        assertThat(run.cluster.findOwner(Records.SESSION_REGISTRY_PAIR_ID))
                .isNotNull()
                .isNotEqualTo(owner);
    }

    private long countPairsWithoutOwner() {
        return run.cluster.callAdmin(AdminService::getStatus).pairs().stream()
                .filter(pair -> run.cluster.findOwner(pair.pairId()) == null)
                .count();
    }

    private void restartWithHeap(Member partition, long heapBytes) {
        run.world.getHost(partition.host()).setHeapLimitBytes(heapBytes);
        run.cluster.getProcess(partition).kill();
        run.cluster.startMember(partition);
    }

    private void addPairsToSmallHeaps() {
        run.cluster.catalog.getMembers(Role.PARTITION).forEach(partition -> restartWithHeap(partition, HEAP_BYTES));
        run.world.runFor(3 * SECOND);
        run.simulation.waitUntilReady();

        // A refusal of an addition is a correct result.
        for (int index = 0; index < ADDED_PAIR_COUNT; index++) {
            AddPairRequest request = new AddPairRequest("ADDED-" + index, null, null, null, null);
            run.cluster.callAdmin(admin -> admin.addPair(request));
            run.world.runFor(10 * MILLISECOND);
        }
        run.world.runFor(SECOND);
    }
}
