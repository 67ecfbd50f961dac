package io.beacon.journal;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.codec.EntryType;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@link FaultScenario}. -Djournal.firstSeed and -Djournal.seedCount select other seeds. */
class JournalSimulationTest {
    private final LongAdder entryCount = new LongAdder();
    private final LongAdder epochCount = new LongAdder();
    private final LongAdder sealCount = new LongAdder();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldKeepCommittedEntriesAndRecoverUnderRandomFaults(boolean withMarks) {
        long firstSeed = Long.getLong("journal.firstSeed", 1);
        long seedCount = Long.getLong("journal.seedCount", 200);
        List<AssertionError> failures = LongStream.range(firstSeed, firstSeed + seedCount)
                .parallel()
                .mapToObj(seed -> runSeed(seed, withMarks))
                .filter(Objects::nonNull)
                .toList();
        if (!failures.isEmpty()) {
            List<String> messages =
                    failures.stream().limit(10).map(Throwable::getMessage).toList();
            throw new AssertionError(
                    failures.size() + " seeds failed: " + String.join("\n", messages), failures.get(0));
        }
        System.out.printf(
                "seedCount=%d, entryCount=%s, epochCount=%s, sealCount=%s%n",
                seedCount, entryCount, epochCount, sealCount);
        assertThat(epochCount.sum()).isGreaterThanOrEqualTo(seedCount);
    }

    private AssertionError runSeed(long seed, boolean withMarks) {
        try {
            CommitOracle oracle = new FaultScenario(seed, withMarks).runScenario();
            entryCount.add(oracle.getLastSequence(0));
            epochCount.add(oracle.countEntries(0, EntryType.EPOCH_START));
            sealCount.add(oracle.countEntries(0, EntryType.SEAL));
            return null;
        } catch (AssertionError | RuntimeException e) {
            return new AssertionError("seed=" + seed + ": " + e.getMessage(), e);
        }
    }
}
