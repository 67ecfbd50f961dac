package io.beacon.simulation;

import static io.beacon.simulation.Choices.MICROSECOND;
import static io.beacon.simulation.Choices.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.simulatedruntime.SimulatedProcess;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source that drains about 40 orders per millisecond, whose pair has a standby on the spare. Times are simulated. */
class ReliefTest {
    private ScriptedRun run;
    private SimulatedProcess source;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void shouldSealInOneRoundTripWithoutDrainingTheBacklog(long seed) {
        startCluster(seed);
        run.sendOrders(3000);
        run.world.runFor(30 * MILLISECOND);

        MigrationRecord migration = run.waitUntilFinished(run.startMigration());

        assertThat(migration.isCompleted()).isTrue();
        assertThat(migration.progress().cutoverEpochNanos()
                        - migration.progress().prepareEpochNanos())
                .isLessThan(4 * MILLISECOND);
        run.verifyRecovery();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void shouldKeepItsGoodputAndEndAnOverloadThatClientsRetryAtOnce(long seed) {
        startCluster(seed);
        long initialAckCount = run.trader.getAckCount();
        long retryCount = 0;
        for (int millis = 0; millis < 400; millis++) {
            long refusalCount = run.trader.getRefusalCount();
            run.sendOrders((int) (refusalCount - retryCount) + (millis < 100 ? 80 : 20));
            retryCount = refusalCount;
            run.world.runFor(MILLISECOND);
        }

        assertThat(retryCount).isGreaterThan(4000);
        assertThat(run.trader.getAckCount() - initialAckCount).isGreaterThan(100 * 80 + 295 * 20);
        assertThat(run.trader.getLongestResultNanos()).isLessThan(50 * MILLISECOND);
    }

    private void startCluster(long seed) {
        Catalog catalog = ClusterPlan.createFixed().catalog();
        Catalog catalogWithSpare = catalog.withMembers(catalog.members().stream()
                .map(member -> member.role() == Role.PARTITION && member.index() == 1
                        ? new Member(member.role(), member.index(), member.host(), member.port(), true)
                        : member)
                .toList());
        run = new ScriptedRun(seed, TestPlans.createPlan(catalogWithSpare, """
                partition: {slice_work_units: 16, round_work_units: 16, checkpoint_entry_count: 1048576}
                coordinator: {checkpoint_load_bytes_per_second: 1000}
                """));
        run.cluster.callAdmin(admin -> admin.setPolicyEnabled(false));
        for (int batch = 0; batch < 40; batch++) {
            run.sendOrders(100);
            run.world.runFor(50 * MILLISECOND);
        }
        source = run.cluster.getProcess(run.source);
        source.setRoundDelayNanos(400 * MICROSECOND);
    }
}
