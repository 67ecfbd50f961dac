package io.beacon.simulation;

import static io.beacon.simulation.Choices.MICROSECOND;
import static io.beacon.simulation.Choices.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.Side;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The time to a command's first response while its pair is overloaded, and across a cutover. All times are simulated. */
class ResponseBoundTest {
    private static final int ROUND_WORK_UNITS = 16;
    private static final int TRADER_COUNT = 8;

    /** The source drains about 40 commands per millisecond. The first trader sends dominantPercent of the load. */
    @ParameterizedTest
    @CsvSource({"80, 0, 0", "60, 40, 0", "60, 40, 80", "70, 50, 90", "200, 10, 95"})
    void shouldRespondWithinBound(int commandsPerMillisecond, int cancelPercent, int dominantPercent) {
        for (long seed = 1; seed <= 6; seed++) {
            verifyResponseTimes(seed, commandsPerMillisecond, cancelPercent, dominantPercent);
        }
    }

    private static void verifyResponseTimes(
            long seed, int commandsPerMillisecond, int cancelPercent, int dominantPercent) {
        ScriptedRun run =
                new ScriptedRun(seed, TestPlans.createPlan("""
            partition: {slice_work_units: %d, round_work_units: %d, checkpoint_entry_count: 1048576}
            """.formatted(ROUND_WORK_UNITS, ROUND_WORK_UNITS)));
        List<Trader> traders = IntStream.range(50, 50 + TRADER_COUNT)
                .mapToObj(id -> run.simulation.workload.startTrader(new ApiKeys.Identity(id, id, false)))
                .toList();

        run.cluster.callAdmin(admin -> admin.setPolicyEnabled(false));
        run.world.runFor(100 * MILLISECOND);
        run.cluster.getProcess(run.source).setRoundDelayNanos(400 * MICROSECOND);
        Choices choices = run.simulation.choices;
        long migrationId = 0;

        for (int millis = 0; millis < 600; millis++) {
            for (int count = 0; count < commandsPerMillisecond; count++) {
                Trader trader = choices.drawPercent(dominantPercent) ? traders.get(0) : choices.pickElement(traders);
                trader.sendCommand(
                        choices.drawPercent(cancelPercent)
                                ? Trader.Command.createWithoutOrder(ScriptedRun.PAIR_ID, EntryType.CANCEL, Side.NONE, 1)
                                : ScriptedRun.createRestingOrder(1L + millis * 1000L + count));
            }
            migrationId = millis == 450 ? run.startMigration() : migrationId;
            run.world.runFor(MILLISECOND);
        }

        assertThat(run.cluster.findOwner(ScriptedRun.PAIR_ID)).isEqualTo(run.target);
        assertThat(run.waitUntilFinished(migrationId).isCompleted()).isTrue();
        run.world.runFor(100 * MILLISECOND);
        assertThat(traders.stream().mapToLong(Trader::getRefusalCount).sum()).isPositive();
        assertThat(traders.stream().mapToLong(Trader::getAckCount).sum())
                .as("goodput")
                .isGreaterThan(600 * 30);
        assertThat(traders).allSatisfy(trader -> {
            assertThat(trader.session.getUnresolvedCount()).isZero();
            assertThat(trader.getLongestResultNanos()).isLessThan(50 * MILLISECOND);
        });
    }
}
