package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static io.beacon.simulation.SmallPartitionFixture.PAIR_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.Side;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All orders of a partition are cancelled, and a pair that has never had an order then receives one. */
class EmptiedPartitionTest {
    private final SmallPartitionFixture fixture = new SmallPartitionFixture();

    @Test
    @ExpectedToFail(value = "an emptied book returns no page", withExceptions = BrokenPromiseException.class)
    void shouldAcceptAnOrderAfterAllBooksOfAFullPartitionAreEmptied() {
        IntStream.range(1, PAIR_COUNT).forEach(fixture::fillBook);
        fixture.useHalfOfTheReserve();
        cancelAllOrders();

        checkPromise(
                fixture.trySendCommands(PAIR_COUNT, EntryType.NEW_ORDER, 1),
                "a partition without a resting order refuses an order");
    }

    @Test
    void shouldAcceptAnOrderOnAPartitionThatWasNeverFull() {
        fixture.fillBook(PAIR_ID);
        cancelAllOrders();

        assertThat(fixture.trySendCommands(PAIR_COUNT, EntryType.NEW_ORDER, 1)).isTrue();
    }

    private void cancelAllOrders() {
        ScriptedRun run = fixture.run;
        for (Trader trader : run.simulation.workload.getLiveTraders()) {
            for (int pairId = 1; pairId < PAIR_COUNT; pairId++) {
                trader.sendCommand(Trader.Command.createWithoutOrder(pairId, EntryType.MASS_CANCEL, Side.NONE, 0));
            }
        }
        run.world.runFor(10 * SECOND);
        assertThat(run.cluster.callAdmin(AdminService::getStatus).pairs())
                .allMatch(pair -> pair.restingOrderCount() == 0);
    }
}
