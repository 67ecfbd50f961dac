package io.beacon.systemtests;

import static io.beacon.systemtests.TestCommands.getVerifiedCount;
import static io.beacon.systemtests.TestCommands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.beacon.systemtests.TestCommands.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The verdict of {@code beacon bench} when its only feed is killed during the load. */
@Timeout(600)
class DrainTimeoutIT {
    private static final String SCENARIO = """
            cluster: {pairs: 3, partitions: 1, spares: 1, gateways: 1, feeds: 1, coordinators: 1, zookeepers: 1,
                      settings: {gateway: {shard_count: 1}, partition: {warm_up_millis: 0, spare_reserve_mebibytes: 32}}}
            duration_seconds: 6
            max_extension_seconds: 5
            warmup_seconds: 1
            drain_timeout_seconds: 10
            sessions: [{count: 6, pairs_per_session: 2}]
            flows: [{per_second: 100}]
            events: [{at_seconds: 2, action: migrate, pairs: 1}]
            faults:
              - {at_seconds: 1, role: feed, action: kill}
            """;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldCompleteTheStreamsFromTheJournal() throws IOException {
        CommandResult result = runScenario(SCENARIO);

        assertThat(result.exitCode()).as(result.output()).isZero();
        assertThat(result.output()).contains("drain timeout", "came only from the journal");
        assertThat(getVerifiedCount(readReport(), "journal_only_outcome_count")).isPositive();
        assertThat(runCommand("verify", directory.resolve("output").toString()).exitCode())
                .isZero();
    }

    @Test
    void shouldReportAnIncompleteRecordingWithoutAJournalQuorum() throws IOException {
        CommandResult result = runScenario(SCENARIO + """
                  - {at_seconds: 4, role: journal, index: 0, action: kill}
                  - {at_seconds: 4, role: journal, index: 1, action: kill}
                """);

        assertThat(result.exitCode()).as(result.output()).isOne();
        assertThat(result.output()).contains("the recording is incomplete");
        assertThat(readReport().required("verification").findValuesAsText("kind"))
                .containsExactly("INCOMPLETE_HISTORY");
    }

    private CommandResult runScenario(String scenarioYaml) throws IOException {
        Path scenario = Files.writeString(directory.resolve("scenario.yaml"), scenarioYaml);
        return runCommand("bench", scenario.toString(), "--output=" + directory.resolve("output"));
    }

    private JsonNode readReport() throws IOException {
        return new ObjectMapper()
                .readTree(directory.resolve("output/report.json").toFile());
    }
}
