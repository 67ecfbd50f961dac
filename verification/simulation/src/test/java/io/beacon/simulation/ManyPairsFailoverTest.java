package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.Messages;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.PartitionLoadDecoder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three partitions with 200 pairs each. All times are simulated. */
class ManyPairsFailoverTest {
    private static final int PAIR_COUNT = 600;

    private final ScriptedRun run = new ScriptedRun(1, createPlan());

    @Test
    void shouldReportOnlyThePairsThatHaveChanged() {
        run.world.runFor(3 * SECOND);
        List<Integer> reportedPairIds = new ArrayList<>();
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) == PartitionLoadDecoder.TEMPLATE_ID) {
                Messages.wrapMessage(new PartitionLoadDecoder(), buffer, offset)
                        .pairs()
                        .forEach(row -> reportedPairIds.add(row.pairId()));
            }
        });

        // Each quiet pair first stores one checkpoint, which changes its row.
        for (int count = 0; count < 60 && (count == 0 || !reportedPairIds.isEmpty()); count++) {
            reportedPairIds.clear();
            run.world.runFor(SECOND);
        }
        assertThat(reportedPairIds).isEmpty();

        run.sendOrders(1);
        run.world.runFor(SECOND);

        assertThat(reportedPairIds)
                .contains(ScriptedRun.PAIR_ID)
                .isSubsetOf(Records.SESSION_REGISTRY_PAIR_ID, ScriptedRun.PAIR_ID);
    }

    @Test
    void shouldShowEveryOwnerToRestartedCoordinators() {
        run.cluster
                .catalog
                .getMembers(Role.COORDINATOR)
                .forEach(member -> run.injectFault(member, NodeFault.KILL, SECOND));
        run.world.runFor(2 * SECOND);

        run.simulation.waitUntilReady();

        assertThat(countTakeovers()).isZero();
    }

    /** The pairs that the second partition has just taken over have then lost two copies in a row. */
    @ParameterizedTest
    @ValueSource(ints = {20, 1_000})
    void shouldRecoverPromptlyFromTheLossOfTwoPartitions(int intervalMillis) {
        run.cluster
                .catalog
                .getMembers(Role.PARTITION)
                .forEach(partition -> setJournalDelay(partition, 5 * MILLISECOND));
        run.world.runFor(3 * SECOND);

        run.injectFault(run.source, NodeFault.KILL, 60 * SECOND);
        run.world.runFor(intervalMillis * MILLISECOND);
        run.injectFault(run.target, NodeFault.KILL, 60 * SECOND);
        run.world.runFor(SECOND);

        assertThat(run.simulation.loads.countOwnedPairs(partitionId -> partitionId == 2))
                .isEqualTo(PAIR_COUNT + 1);
    }

    /** On an overloaded machine, each partition's links to the journal stall for longer than a timeout, at different times. */
    @Test
    void shouldTakeOnlyABudgetOfPairsOverWhileAllJournalLinksAreStarved() {
        run.simulation.workload.startSending(PAIR_COUNT);
        run.world.runFor(3 * SECOND);

        List<Member> partitions = run.cluster.catalog.getMembers(Role.PARTITION);
        partitions.forEach(partition -> setJournalDelay(partition, 100 * MILLISECOND));
        run.world.runFor(300 * MILLISECOND);
        for (int count = 0; count < 30; count++) {
            Member partition = run.cluster.getMember(Role.PARTITION, count % 3);
            setJournalDelay(partition, 700 * MILLISECOND);
            run.world.runFor(150 * MILLISECOND);
            setJournalDelay(partition, 0);
            run.world.runFor(150 * MILLISECOND);
        }
        run.world.runFor(2 * SECOND);

        assertThat(countTakeovers()).isLessThanOrEqualTo(20);
        assertThat(run.simulation.findClusterProblem()).isNull();
    }

    @Test
    void shouldTakeEveryPairFromAPartitionThatAloneIsCutOffFromTheJournal() {
        run.world.runFor(3 * SECOND);

        run.injectFault(run.source, NodeFault.CUT, 60 * SECOND, run.journals);
        run.world.runFor(700 * MILLISECOND);

        assertThat(run.simulation.loads.countOwnedPairs(partitionId -> partitionId != 0))
                .isEqualTo(PAIR_COUNT + 1);
    }

    /** The links of one partition reconnect a second after the others. */
    @Test
    void shouldTakeOnlyABudgetOfPairsOverAfterAJournalOutageWithALeaderChange() {
        run.world.runFor(3 * SECOND);
        run.journals.subList(0, 2).forEach(journal -> run.injectFault(journal, NodeFault.PAUSE, 2 * SECOND));
        run.injectFault(run.source, NodeFault.CUT, 3 * SECOND, run.journals);
        run.world.runFor(2 * SECOND);
        run.cluster.ensemble.expireLeaderSession();
        run.world.runFor(4 * SECOND);

        assertThat(countTakeovers()).isLessThanOrEqualTo(20);
        assertThat(run.simulation.findClusterProblem()).isNull();
    }

    /** The source's report of a completed handoff can arrive before any report of the target. */
    @ParameterizedTest
    @CsvSource({"0, 20", "20, 0"})
    void shouldReportNoOtherReasonThanTheCutoverDuringADrain(int sourceDelayMillis, int targetDelayMillis) {
        for (Member partition : run.cluster.catalog.getMembers(Role.PARTITION)) {
            long delayNanos = (partition.equals(run.source) ? sourceDelayMillis : targetDelayMillis) * MILLISECOND;
            for (Member coordinator : run.cluster.catalog.getMembers(Role.COORDINATOR)) {
                run.world.getNetwork().setLinkDelayNanos(partition.host(), coordinator.host(), delayNanos);
            }
        }
        run.world.runFor(3 * SECOND);
        var unusedResult = run.cluster.callAdmin(admin -> admin.setDraining(run.source.index(), true));

        Set<String> reasons = new HashSet<>();
        ClusterStatus status;
        int sampleCount = 0;
        do {
            run.world.runFor(MILLISECOND);
            status = run.cluster.callAdmin(AdminService::getStatus);
            status.pairs().forEach(pair -> reasons.add(pair.unavailableReason()));
        } while (!status.isDrained(run.source.index()) && ++sampleCount < 20_000);

        assertThat(status.isDrained(run.source.index())).isTrue();
        assertThat(reasons).isSubsetOf(null, "in cutover");
    }

    private void setJournalDelay(Member partition, long delayNanos) {
        run.journals.forEach(
                journal -> run.world.getNetwork().setLinkDelayNanos(partition.host(), journal.host(), delayNanos));
    }

    private int countTakeovers() {
        return run.cluster.callAdmin(AdminService::getStatus).pairs().stream()
                .mapToInt(pair -> Epochs.getTerm(pair.epoch()) - 1)
                .sum();
    }

    private static ClusterPlan createPlan() {
        Catalog fixed = ClusterPlan.createFixed().catalog();
        List<PairDefinition> pairs = new ArrayList<>(fixed.pairs());
        for (int pairId = 2; pairId <= PAIR_COUNT; pairId++) {
            pairs.add(PairDefinition.createDefault(pairId, "PAIR-" + pairId, 0, (pairId - 1) % 3));
        }
        return TestPlans.createPlan(fixed.withPairs(pairs), "coordinator: {recovery_target_millis: 0}");
    }
}
