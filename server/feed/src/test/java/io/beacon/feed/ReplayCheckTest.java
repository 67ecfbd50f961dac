package io.beacon.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.codec.OutcomeType;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ReplayCheckTest {
    private final FeedFixture fixture = new FeedFixture(4);

    @Test
    void shouldPassAndCountEverything() {
        runTraffic();
        long fillCount = fixture.partition.outcomes.stream()
                .filter(outcome -> outcome.decodeOutcome().outcomeType() == OutcomeType.FILL)
                .count();

        ReplayResult result = runCheck(FeedFixture.PRIVILEGED_KEY);

        assertThat(result.failure()).isNull();
        assertThat(result.entryCount()).isEqualTo(2002);
        assertThat(result.epochCount()).isEqualTo(2);
        assertThat(result.outcomeCount()).isEqualTo(fixture.partition.outcomes.size());
        assertThat(result.tradeCount()).isPositive().isEqualTo(fillCount / 2);
    }

    @Test
    void shouldResumeReadingFeedAfterJournalDelay() {
        fixture.startFeed();
        fixture.addEntries(10_000);
        fixture.journals.forEach(SimulatedProcess::pause);
        List<ReplayResult> results = startCheck(FeedFixture.PRIVILEGED_KEY);
        fixture.world.runFor(TimeUnit.SECONDS.toNanos(1));

        fixture.journals.forEach(SimulatedProcess::resume);
        fixture.waitUntil(() -> !results.isEmpty());

        assertThat(results.get(0).failure()).isNull();
        assertThat(results.get(0).outcomeCount()).isEqualTo(fixture.partition.outcomes.size());
    }

    @Test
    void shouldContinueEntryWhoseOutcomesFillSeveralBatches() {
        fixture.flow.rulesVersion = 1; // Later rules defer the reports to other entries.
        runTraffic();
        fixture.addMassCancel(20_000);
        fixture.addEntries(5_000);

        ReplayResult result = runCheck(FeedFixture.PRIVILEGED_KEY);

        assertThat(result.failure()).isNull();
        assertThat(result.outcomeCount())
                .isEqualTo(fixture.partition.outcomes.size())
                .isGreaterThan(45_000);
    }

    @Test
    void shouldNameFirstDifferentOutcome() {
        fixture.partition.corruptedSequence = 1234;
        runTraffic();

        ReplayResult result = runCheck(FeedFixture.PRIVILEGED_KEY);

        assertThat(result.failure()).contains("outcome differs", "sequence=1234", "quantity=-1");
        assertThat(result.outcomeCount()).isEqualTo(1233);
    }

    @Test
    void shouldFailWithoutFeed() {
        runTraffic();
        fixture.feedProcess.kill();

        assertThat(runCheck(FeedFixture.PRIVILEGED_KEY).failure()).contains("no feed delivered outcome sequence=1 ");
    }

    @Test
    void shouldFailWithoutJournal() {
        runTraffic();
        fixture.journals.forEach(SimulatedProcess::kill);

        assertThat(runCheck(FeedFixture.PRIVILEGED_KEY).failure()).contains("no journal replica delivered");
    }

    @Test
    void shouldFailIfOnlyALaggingReplicaAnswers() {
        runTraffic();
        for (String host : List.of("partition", "journal-1", "journal-2")) {
            fixture.world.getNetwork().cut(host, "journal-0");
        }
        fixture.addEntries(100);
        fixture.runMillis(1000);
        fixture.journals.subList(1, 3).forEach(SimulatedProcess::kill);

        assertThat(runCheck(FeedFixture.PRIVILEGED_KEY).failure()).contains("no quorum confirmed");
    }

    @Test
    void shouldFailWithRefusedKey() {
        runTraffic();

        assertThat(runCheck("invalid").failure()).contains("AUTHENTICATION_FAILED");
    }

    private void runTraffic() {
        fixture.startFeed();
        fixture.addEntries(1000);
        fixture.startEpoch();
        fixture.addEntries(1000);
    }

    private ReplayResult runCheck(String apiKey) {
        List<ReplayResult> results = startCheck(apiKey);
        fixture.waitUntil(() -> !results.isEmpty());
        return results.get(0);
    }

    /** Returns the list that will receive the result. */
    private List<ReplayResult> startCheck(String apiKey) {
        List<ReplayResult> results = new ArrayList<>();
        fixture.world.startProcess("replay", environment -> new ReplayCheck(
                        environment, FeedFixture.CATALOG, FeedFixture.PAIR, apiKey, 3, results::add)
                .start());
        return results;
    }
}
