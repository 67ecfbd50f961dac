package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static io.beacon.simulation.SmallPartitionFixture.BURST_ORDER_COUNT;
import static io.beacon.simulation.SmallPartitionFixture.PAIR_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.partition.memory.MemoryBudget;
import io.beacon.protocol.codec.EntryType;
import org.junit.jupiter.api.Test;

/** The order credits and the restart of a partition without free pages. */
class OrderCreditTest {
    private final SmallPartitionFixture fixture = new SmallPartitionFixture();
    private final ScriptedRun run = fixture.run;

    @Test
    void shouldServeEveryPairAfterARestart() {
        Member owner = run.cluster.findOwner(PAIR_ID);
        for (Member partition : run.cluster.catalog.getMembers(Role.PARTITION)) {
            if (!partition.equals(owner)) {
                run.cluster.getProcess(partition).pause();
            }
        }
        run.world.runFor(3 * SECOND);
        for (int pairId = 1; pairId <= PAIR_COUNT; pairId++) {
            fixture.fillBook(pairId);
        }

        run.cluster.getProcess(owner).kill();
        run.cluster.startMember(owner);
        run.world.runFor(20 * SECOND);

        for (int pairId = 1; pairId <= PAIR_COUNT; pairId++) {
            assertThat(run.cluster.findOwner(pairId)).as("pairId=%d", pairId).isEqualTo(owner);
        }
    }

    @Test
    void shouldAcceptOrdersThatReuseTheRecordsOfAnEmptiedBook() {
        Member owner = run.cluster.findOwner(PAIR_ID);
        int firstOrderCount = fixture.fillBook(PAIR_ID);
        for (int pairId = 2; pairId < PAIR_COUNT; pairId++) {
            fixture.fillBook(pairId);
        }
        fixture.useHalfOfTheReserve();
        assertThat(fixture.trySendCommands(PAIR_COUNT, EntryType.NEW_ORDER, 1))
                .as("an order that needs a new page")
                .isFalse();

        assertThat(fixture.trySendCommands(PAIR_ID, EntryType.MASS_CANCEL, 1)).isTrue();
        run.world.runFor(SECOND);

        assertThat(fixture.fillBook(PAIR_ID)).isBetween(BURST_ORDER_COUNT, firstOrderCount);
        assertThat(run.cluster.findOwner(PAIR_ID)).isEqualTo(owner);
    }

    @Test
    void shouldAcceptAnOrderOnASmallBookThatRetainsItsEmptyLevels() {
        assertThat(fixture.trySendCommands(PAIR_ID, EntryType.NEW_ORDER, 150)).isTrue();
        assertThat(fixture.trySendCommands(PAIR_ID, EntryType.MASS_CANCEL, 1)).isTrue();
        for (int pairId = 2; pairId <= PAIR_COUNT; pairId++) {
            fixture.fillBook(pairId);
        }

        fixture.useHalfOfTheReserve();
        assertThat(fixture.trySendCommands(PAIR_ID, EntryType.NEW_ORDER, 1)).isTrue();
    }

    @Test
    void shouldAcceptAnOrderOnABookWithoutPagesOnceThePolicyHasMovedAPair() {
        for (int pairId = 1; pairId < PAIR_COUNT; pairId++) {
            fixture.fillBook(pairId);
        }
        fixture.useHalfOfTheReserve();
        assertThat(fixture.trySendCommands(PAIR_COUNT, EntryType.NEW_ORDER, 1)).isFalse();

        run.cluster.callAdmin(admin -> admin.setPolicyEnabled(true));
        run.world.runFor(20 * SECOND);

        assertThat(fixture.trySendCommands(PAIR_COUNT, EntryType.NEW_ORDER, 1)).isTrue();
    }

    @Test
    void shouldRefuseAMigrationIntoTheTargetsReserve() {
        long limitBytes = 3 << 20;
        run.world.getHost(run.target.host()).setDirectMemoryLimitBytes(limitBytes);
        run.injectFault(run.target, NodeFault.KILL, SECOND);
        run.world.runFor(3 * SECOND);
        long migratedBytes = 0;

        for (int pairId = 1; pairId <= PAIR_COUNT; pairId++) {
            // The last book fits in the free memory, but only with a part of the reserve.
            assertThat(fixture.trySendCommands(pairId, EntryType.NEW_ORDER, pairId < PAIR_COUNT ? 400 : 200))
                    .isTrue();
            migratedBytes += migrateToTarget(pairId);
        }

        long maxBytes = MemoryBudget.divideLimit(limitBytes).computeReserveLimitBytes(0, 0);
        assertThat(migratedBytes).isBetween(maxBytes * 9 / 10, maxBytes);
    }

    @Test
    void shouldAcceptTheFirstOrderOfABookAfterElevenOthersHaveReachedTheirLimits() {
        assertThat(trySendFirstOrderAfterFullBooks(11)).isTrue();
    }

    @Test
    void shouldAcceptTheFirstOrderOfABookAfterTheOthersHaveReachedTheirLimits() {
        checkPromise(
                trySendFirstOrderAfterFullBooks(PAIR_COUNT - 1), "the first order was refused: pairId=" + PAIR_COUNT);
    }

    private boolean trySendFirstOrderAfterFullBooks(int fullBookCount) {
        for (int pairId = 1; pairId <= fullBookCount; pairId++) {
            fixture.fillBook(pairId);
        }
        return fixture.trySendCommands(PAIR_COUNT, EntryType.NEW_ORDER, 1);
    }

    /** Returns the pair's size, or 0 if the target has refused it. */
    private long migrateToTarget(int pairId) {
        run.waitUntilFinished(run.cluster
                .callAdmin(admin -> admin.migratePair(pairId, run.target.index()))
                .migrationId());
        return run.target.equals(run.cluster.findOwner(pairId))
                ? run.cluster.callAdmin(
                        admin -> admin.getStatus().findPair(pairId).sizeBytes())
                : 0;
    }
}
