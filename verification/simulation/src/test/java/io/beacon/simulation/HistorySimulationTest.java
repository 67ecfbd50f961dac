package io.beacon.simulation;

import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.HistoryFixture.HOUR;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.simulatedruntime.SimulatedDisk;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random backups, restores, accepted losses and clock steps on a cluster with funds. After each loss the group has a generation
 * that no earlier history had, logins are suspended once, and no transfer takes effect before the reconciliation of that history.
 * A feed resumes every stored cursor of the current history, and none of a discarded one. The system property historySeedCount sets the number of seeds.
 */
class HistorySimulationTest {
    private enum Event {
        BACKUP,
        RESTORE,
        OLD_DISKS,
        DECLARED_LOSS,
        CLOCK_STEP,
        FUNDS_CHECK,
        ADDED_PAIR,
        LEADER_FAILURE
    }

    private static final int EVENT_COUNT = 12;
    private static final List<Role> CLOCK_ROLES = List.of(Role.COORDINATOR, Role.JOURNAL, Role.PARTITION);

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("historySeedCount", 12));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void shouldApplyNoTransferInAHistoryThatIsNotReconciled(long seed) {
        Scenario scenario = new Scenario(seed);
        try {
            IntStream.range(0, EVENT_COUNT).forEach(index -> scenario.runEvent());
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError("seed=" + seed + ", events=" + scenario.descriptions + ": " + e.getMessage(), e);
        }
    }

    private static final class Scenario {
        private final SplittableRandom random;
        private final HistoryFixture fixture;
        private final ScriptedRun run;
        private final StreamCursors cursors;
        private final List<String> descriptions = new ArrayList<>();
        private final List<Map<Member, SimulatedDisk.Image>> backups = new ArrayList<>();
        /** For each group, the generations of all its histories, the discarded ones included. */
        private final List<Set<Long>> usedGenerations = List.of(new HashSet<>(Set.of(0L)), new HashSet<>(Set.of(0L)));
        /** The groups that have had a loss. */
        private final Set<Integer> changedGroups = new HashSet<>();

        private int lossCount;

        Scenario(long seed) {
            random = new SplittableRandom(seed);
            fixture = new HistoryFixture(seed, random.nextInt(2));
            run = fixture.run;
            cursors = new StreamCursors(fixture);
            fixture.stopTraders();
            cursors.storeCursor();
            createBackup();
        }

        void runEvent() {
            Event event = List.of(Event.values()).get(random.nextInt(Event.values().length));
            descriptions.add(event.name());
            switch (event) {
                case BACKUP -> createBackup();
                case RESTORE -> restoreBackup();
                case OLD_DISKS -> acceptOldDisks();
                case DECLARED_LOSS -> declareLoss();
                case CLOCK_STEP -> stepClock();
                case FUNDS_CHECK -> enableFundsCheck();
                case ADDED_PAIR -> addPair();
                case LEADER_FAILURE -> {
                    run.injectFault(Objects.requireNonNull(run.cluster.findLeader()), NodeFault.KILL, SECOND);
                    run.world.runFor(15 * SECOND);
                }
            }
            assertThat(run.cluster.callAdmin(AdminService::getAccessSummary).loginsSuspended())
                    .as("logins are suspended without a loss")
                    .isFalse();
            run.simulation.waitUntilReady();
        }

        /** Group 1 is omitted while it has no pair, as if it were added later. */
        private void createBackup() {
            run.world.runFor(2 * SECOND);
            backups.add(fixture.copyDisks(
                    listPairs().stream().anyMatch(pair -> pair.journalGroup() == 1)
                            ? new int[] {0, 1}
                            : new int[] {0}));
        }

        private void restoreBackup() {
            int index = random.nextInt(backups.size());
            descriptions.add("backupIndex=" + index);
            sendFundsCommand(getPair(PAIR_ID), EntryType.GRANT_FUNDS, 1, 1);
            cursors.storeCursor();
            fixture.restoreBackup(backups.get(index));
            fixture.confirmAccess();
            verifyNewHistory(0);
            verifyNewHistory(1);
            // Nothing identifies a cursor without a timestamp of a history that ran between a backup and its restore,
            // from
            // an older backup.
            cursors.verifyResumes(lossCount++ == 0);
        }

        private void acceptOldDisks() {
            PairDefinition pair = selectPair();
            var images = fixture.copyDisks(pair.journalGroup());
            sendFundsCommand(pair, EntryType.GRANT_FUNDS, 1, 1);
            cursors.storeCursor();
            fixture.exchangeDisks(images);
            fixture.acceptLoss();
            completeLoss(pair.journalGroup());
        }

        private void declareLoss() {
            int group = selectPair().journalGroup();
            run.world.runFor(2 * SECOND);
            fixture.declareLoss(group);
            completeLoss(group);
        }

        private void completeLoss(int group) {
            descriptions.add("group=" + group);
            if (group == 0) {
                fixture.confirmAccess();
            }
            verifyNewHistory(group);
            cursors.verifyResumes(lossCount++ == 0 || group == getPair(PAIR_ID).journalGroup());
        }

        private void stepClock() {
            Role role = CLOCK_ROLES.get(random.nextInt(CLOCK_ROLES.size()));
            int hourCount = random.nextInt(-2, 3);
            descriptions.add(role + " hourCount=" + hourCount);
            fixture.setClockSkew(role, hourCount * HOUR);
        }

        private void enableFundsCheck() {
            if (!hasFundsCheck(getPair(PAIR_ID))) {
                fixture.enableFundsCheck();
                verifyNewCheck(getPair(PAIR_ID));
            }
        }

        private void addPair() {
            if (listPairs().size() == 1) {
                // The lost entries of group 0 may have added a group that has no pair now.
                if (changedGroups.contains(0) && getPair(PAIR_ID).journalGroup() == 0) {
                    changedGroups.add(1);
                }
                verifyNewCheck(fixture.addFundedPair(1));
            }
        }

        private void verifyNewCheck(PairDefinition pair) {
            if (changedGroups.contains(pair.journalGroup())) {
                reconcilePair(pair);
            }
            assertTransferAccepted(pair);
        }

        private void verifyNewHistory(int group) {
            run.world.runFor(5 * SECOND);
            changedGroups.add(group);
            List<PairDefinition> pairs = listPairs().stream()
                    .filter(pair -> pair.journalGroup() == group)
                    .toList();
            if (group == 0 || !pairs.isEmpty()) {
                long generation = fixture.readHistoryGeneration(group);
                assertThat(usedGenerations.get(group))
                        .as("the used generations of group " + group)
                        .doesNotContain(generation);
                usedGenerations.get(group).add(generation);
            }
            for (PairDefinition pair : pairs) {
                if (hasFundsCheck(pair)) {
                    reconcilePair(pair);
                    assertTransferAccepted(pair);
                }
            }
        }

        private void reconcilePair(PairDefinition pair) {
            assertThat(sendFundsCommand(pair, EntryType.GRANT_FUNDS, 1, 1).getRejectionCounts())
                    .as("the rejections of a transfer before the reconciliation")
                    .containsOnlyKeys(OutcomeReason.FUNDS_NOT_RECONCILED);
            setTradingStatus(pair, TradingStatus.HALTED);
            long generation = fixture.readHistoryGeneration(pair.journalGroup());
            assertThat(sendFundsCommand(pair, EntryType.RECONCILE_FUNDS, 0, generation)
                            .getRejectionCounts())
                    .as("the rejections of the reconciliation")
                    .isEmpty();
            setTradingStatus(pair, TradingStatus.OPEN);
        }

        private void assertTransferAccepted(PairDefinition pair) {
            assertThat(sendFundsCommand(pair, EntryType.GRANT_FUNDS, 1, 1).getRejectionCounts())
                    .as("the rejections of a transfer on a reconciled pair")
                    .isEmpty();
        }

        private Trader sendFundsCommand(PairDefinition pair, EntryType type, long number, long relatedId) {
            return fixture.sendCommand(
                    HistoryFixture.ISSUER,
                    FundsWorkload.createCommand(pair.pairId(), type, number, relatedId, 1_000, 0));
        }

        private void setTradingStatus(PairDefinition pair, TradingStatus status) {
            CompletableFuture<?> result = run.cluster.callAdmin(admin -> admin.setTradingStatus(pair.pairId(), status));
            run.world.runFor(2 * SECOND);
            assertThat(result).isCompleted();
        }

        private PairDefinition selectPair() {
            List<PairDefinition> pairs = listPairs();
            return pairs.get(random.nextInt(pairs.size()));
        }

        private List<PairDefinition> listPairs() {
            return run.cluster.callAdmin(AdminService::getCatalog).getTradingPairs();
        }

        private PairDefinition getPair(int pairId) {
            return Objects.requireNonNull(
                    run.cluster.callAdmin(AdminService::getCatalog).findPair(pairId));
        }

        private static boolean hasFundsCheck(PairDefinition pair) {
            return pair.rules().getFundsOrNone().fundsCheck();
        }
    }
}
