package io.beacon.journal;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.codec.EntryType;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@link FaultScenario} and {@link BackupScenario}. -Djournal.firstSeed and -Djournal.seedCount select other seeds. */
class JournalSimulationTest {
    private static final long FIRST_SEED = Long.getLong("journal.firstSeed", 1);
    private static final long SEED_COUNT = Long.getLong("journal.seedCount", 200);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldKeepCommittedEntriesAndRecoverUnderRandomFaults(boolean withMarks) {
        LongAdder entryCount = new LongAdder();
        LongAdder epochCount = new LongAdder();
        LongAdder sealCount = new LongAdder();
        runSeeds(seed -> {
            CommitOracle oracle = new FaultScenario(seed, withMarks, 0).runScenario();
            entryCount.add(oracle.getLastSequence(0));
            epochCount.add(oracle.countEntries(0, EntryType.EPOCH_START));
            sealCount.add(oracle.countEntries(0, EntryType.SEAL));
        });
        System.out.printf(
                "seedCount=%d, entryCount=%s, epochCount=%s, sealCount=%s%n",
                SEED_COUNT, entryCount, epochCount, sealCount);
        assertThat(epochCount.sum()).isGreaterThanOrEqualTo(SEED_COUNT);
    }

    @Test
    void shouldCommitAfterRestartsWhileADiskHangsOrIsFull() {
        runSeeds(seed -> new FaultScenario(seed, true, 0).verifyRestartsDuringDiskOutage());
    }

    @Test
    void shouldRestoreAcknowledgedEntriesFromEverySuccessfulBackupUnderRandomFaults() {
        LongAdder successCount = new LongAdder();
        LongAdder failureCount = new LongAdder();
        runSeeds(seed -> {
            BackupScenario scenario = new BackupScenario(seed);
            scenario.runScenario();
            successCount.add(scenario.successCount);
            failureCount.add(scenario.failureCount);
        });
        System.out.printf("seedCount=%d, successCount=%s, failureCount=%s%n", SEED_COUNT, successCount, failureCount);
        assertThat(successCount.sum()).isGreaterThanOrEqualTo(SEED_COUNT);
    }

    private static void runSeeds(ThrowingConsumer<Long> scenario) {
        List<AssertionError> failures = LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                .parallel()
                .mapToObj(seed -> runSeed(seed, scenario))
                .filter(Objects::nonNull)
                .toList();
        if (!failures.isEmpty()) {
            List<String> messages =
                    failures.stream().limit(10).map(Throwable::getMessage).toList();
            throw new AssertionError(
                    failures.size() + " seeds failed: " + String.join("\n", messages), failures.get(0));
        }
    }

    private static AssertionError runSeed(long seed, ThrowingConsumer<Long> scenario) {
        try {
            scenario.acceptThrows(seed);
            return null;
        } catch (Throwable e) {
            return new AssertionError("seed=" + seed + ": " + e.getMessage(), e);
        }
    }
}
