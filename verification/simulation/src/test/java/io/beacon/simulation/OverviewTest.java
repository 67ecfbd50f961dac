package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.Overview;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.codec.TradingStatus;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The figures that the console gets from the leader during and after an incident. */
class OverviewTest {
    private final ScriptedRun run = new ScriptedRun(1);

    @Test
    void shouldMeasureCommandsWhoseClientReconnectsDuringAnOutage() {
        CommandFlow flow = startFlow();
        stopQuorum(12);
        run.world.runFor(10 * SECOND);
        flow.trader.process.execute(flow.trader.session::reconnect);
        run.world.runFor(7 * SECOND);

        assertThat(flow.trader.getConnectionLossCount()).isPositive();
        assertThat(getOverview().venue().worstP99Micros()).isGreaterThan(5_000_000);
    }

    @Test
    void shouldNameEachCauseOfAnOutage() {
        stopMembers(run.cluster.catalog.getMembers(Role.GATEWAY), 6);
        run.world.runFor(3 * SECOND);
        stopQuorum(7);
        run.world.runFor(12 * SECOND);

        assertThat(getOverview().outages()).hasSize(1);
        assertThat(getOverview().outages().get(0).reason())
                .containsSubsequence("no gateway is running", "journal group 0 has fewer than 2 ready replicas");
    }

    @Test
    void shouldReportTheSameRateForThePairItsPartitionAndTheChart() {
        startFlow();
        assertThat(listRates()).allMatch(rate -> rate > 500);
        stopQuorum(10);
        run.world.runFor(1_100 * MILLISECOND);
        assertThat(listRates()).containsOnly(0L);
    }

    @Test
    void shouldNotCountADelistedPairInAnOutage() {
        setTradingStatus(TradingStatus.DELISTED);
        stopQuorum(10);
        run.world.runFor(4 * SECOND);
        assertThat(getOverview().outages()).isEmpty();
    }

    @Test
    void shouldRecordAHaltApartFromOutages() {
        setTradingStatus(TradingStatus.HALTED);
        run.world.runFor(10 * SECOND);
        setTradingStatus(TradingStatus.OPEN);
        run.world.runFor(2 * SECOND);

        assertThat(getOverview().outages()).isEmpty();
        assertThat(getOverview().halts()).hasSize(1);
        Overview.Outage halt = getOverview().halts().get(0);
        assertThat(halt.symbols()).containsExactly("PAIR-1");
        assertThat(halt.endEpochMillis() - halt.startEpochMillis()).isBetween(9_000L, 11_000L);
    }

    @Test
    void shouldNotKnowTheStartOfAHaltAfterTheCoordinatorsRestart() {
        run.world.runFor(2 * SECOND);
        setTradingStatus(TradingStatus.HALTED);
        run.world.runFor(3 * SECOND);
        assertThat(getOverview().halts()).map(Overview.Outage::startObserved).containsExactly(true);

        stopMembers(run.cluster.catalog.getMembers(Role.COORDINATOR), 1);
        run.world.runFor(8 * SECOND);

        assertThat(getOverview().halts()).map(Overview.Outage::startObserved).containsExactly(false);
    }

    @Test
    void shouldReportEachChangeOfAnAuctionsEndTime() {
        long endEpochNanos = getOverview().epochMillis() * MILLISECOND + 60 * SECOND;
        for (long expectedNanos : List.of(endEpochNanos, 0L, endEpochNanos + SECOND)) {
            var response = run.cluster.callAdmin(admin ->
                    admin.setTradingStatus(PAIR_ID, TradingStatus.AUCTION, expectedNanos == 0 ? null : expectedNanos));
            assertThat(run.world.runUntil(response::isDone, 5 * SECOND)).isTrue();
            assertThat(getOverview().status().findPair(PAIR_ID).auctionEndEpochNanos())
                    .isEqualTo(expectedNanos);
        }
        setTradingStatus(TradingStatus.OPEN);
        assertThat(getOverview().status().findPair(PAIR_ID).auctionEndEpochNanos())
                .isNull();
    }

    @Test
    void shouldStartTheHistoryAtTheCoordinatorsRestart() {
        run.world.runFor(5 * SECOND);
        long killEpochMillis = getOverview().epochMillis();
        stopMembers(run.cluster.catalog.getMembers(Role.COORDINATOR), 1);
        run.world.runFor(6 * SECOND);
        assertThat(getOverview().historyStartEpochMillis()).isEqualTo(killEpochMillis + 1_000);
    }

    @Test
    void shouldRecordAnOutageThatLastsFromTheClustersRestart() {
        stopQuorum(30);
        stopMembers(run.cluster.catalog.getMembers(Role.PARTITION), 1);
        stopMembers(run.cluster.catalog.getMembers(Role.COORDINATOR), 1);
        run.world.runFor(40 * SECOND);

        assertThat(getOverview().outages()).singleElement().satisfies(outage -> assertThat(
                        outage.endEpochMillis() - outage.startEpochMillis())
                .isBetween(27_000L, 35_000L));
    }

    @Test
    void shouldReportNoOtherReasonThanTheCutoverDuringADrain() {
        Set<String> reasons = new HashSet<>();
        for (int drainIndex = 0; drainIndex < 10; drainIndex++) {
            int ownerId = getOverview().status().findPair(PAIR_ID).ownerPartitionId();
            var unusedStart = run.cluster.callAdmin(admin -> admin.setDraining(ownerId, true));
            for (int sampleIndex = 0; sampleIndex < 2000; sampleIndex++) {
                run.world.runFor(MILLISECOND / 10);
                reasons.add(getOverview().status().findPair(PAIR_ID).unavailableReason());
            }
            assertThat(getOverview().status().findPair(PAIR_ID).ownerPartitionId())
                    .isNotIn(ownerId, -1);
            var unusedEnd = run.cluster.callAdmin(admin -> admin.setDraining(ownerId, false));
            run.world.runFor(2 * SECOND);
        }

        assertThat(reasons).isSubsetOf(null, "in cutover");
    }

    private CommandFlow startFlow() {
        CommandFlow flow = new CommandFlow(run, 0);
        flow.sendPeriodically(CommandFlow.UNFILLED_ORDER, 8, 10 * MILLISECOND);
        run.world.runFor(3 * SECOND);
        return flow;
    }

    private void setTradingStatus(TradingStatus status) {
        var response = run.cluster.callAdmin(admin -> admin.setTradingStatus(PAIR_ID, status));
        assertThat(run.world.runUntil(response::isDone, 5 * SECOND)).isTrue();
        assertThat(response).isCompleted();
    }

    private void stopQuorum(int durationSeconds) {
        stopMembers(run.journals.subList(1, 3), durationSeconds);
    }

    private void stopMembers(List<Member> members, int durationSeconds) {
        members.forEach(member -> run.injectFault(member, NodeFault.KILL, durationSeconds * SECOND));
    }

    private List<Long> listRates() {
        int[] chartRates = run.cluster.callAdmin(AdminService::getVenueTraffic).commandsPerSecond();
        return List.of(
                getOverview().status().findPair(PAIR_ID).commandsPerSecond(),
                getOverview().status().partitions().get(run.source.index()).commandsPerSecond(),
                (long) chartRates[chartRates.length - 1]);
    }

    private Overview getOverview() {
        return run.cluster.callAdmin(AdminService::getOverview);
    }
}
