package io.beacon.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.beacon.cli.Main;
import io.beacon.history.HistoryFile;
import io.beacon.history.HistoryWriter;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.Records;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.EpochEntryEncoder;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.RefusalReason;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import io.beacon.reference.ReferenceMatcher;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VerifyCommandTest {
    private static final int OWNER_PARTITION_ID = 3;

    private final StringWriter output = new StringWriter();
    private final StringWriter errors = new StringWriter();

    @TempDir
    Path directory;

    @Test
    void shouldPassAndExportValidHistory() throws IOException {
        writeHistory(directory.resolve("history"), OWNER_PARTITION_ID);
        Path exportFile = directory.resolve("history.jsonl");

        assertThat(runVerify("--export=" + exportFile)).isZero();

        assertThat(output.toString()).contains("1 refused", "PASSED");
        assertThat(Files.readAllLines(exportFile))
                .hasSize(4)
                .anyMatch(line -> line.contains("\"owner_partition_id\":3"));
    }

    @Test
    void shouldPrintViolationAsJson() throws IOException {
        writeHistory(directory, OWNER_PARTITION_ID + 1);

        assertThat(runVerify("--json")).isOne();

        JsonNode result = new ObjectMapper().readTree(output.toString());
        assertThat(result.get("passed").toString()).isEqualTo("false");
        assertThat(result.get("violation_count").asLong()).isOne();
        assertThat(result.at("/counts/sent_command_count").asLong()).isOne();
        assertThat(result.at("/promises/2/violations/0/kind").asText()).isEqualTo("WRONG_EMITTER");
    }

    @Test
    void shouldFailWithoutHistory() {
        assertThat(runVerify("--export=" + directory.resolve("history.jsonl"))).isOne();
        assertThat(output.toString()).contains("DAMAGED_HISTORY", "FAILED");
    }

    @Test
    void shouldNotExportOverHistoryFile() throws IOException {
        writeHistory(directory, OWNER_PARTITION_ID);

        assertThat(runVerify("--export=" + directory.resolve("process-0.history")))
                .isOne();

        assertThat(errors.toString()).contains("must not end with .history");
        assertThat(runVerify("--json")).isZero();
    }

    private int runVerify(String option) {
        return Main.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errors))
                .execute("verify", directory.toString(), option);
    }

    /** Writes one refused command, and a stream with one EPOCH_START whose frame names emitterPartitionId. */
    private static void writeHistory(Path historyDirectory, int emitterPartitionId) throws IOException {
        long epoch = Epochs.createEpoch(1, 0);
        long requestSequence = RequestSequences.createRequestSequence(1, 1);
        UnsafeBuffer entry = new UnsafeBuffer(new byte[Records.ENTRY_LENGTH]);
        new EpochEntryEncoder()
                .wrap(entry, 0)
                .entryType(EntryType.EPOCH_START)
                .epoch(epoch)
                .partitionId(OWNER_PARTITION_ID);
        try (HistoryFile file = HistoryFile.create(historyDirectory, 0, 1)) {
            HistoryWriter writer = file.createWriter();
            writer.recordLoginAccepted(0, 1, 7, 7, 1, requestSequence);
            writer.recordCommand(
                    0,
                    2,
                    2,
                    requestSequence,
                    1,
                    EntryType.CANCEL,
                    Side.NONE,
                    OrderType.NONE,
                    SelfTradePrevention.CANCEL_TAKER,
                    5,
                    0,
                    0,
                    0);
            writer.recordRefusal(0, 3, requestSequence, RefusalReason.OVERLOADED);
            new ReferenceMatcher()
                    .applyEntry(
                            1,
                            entry,
                            0,
                            (outcome, offset) ->
                                    writer.recordStreamOutcome(0, 4, 1, emitterPartitionId, epoch, outcome, offset));
        }
    }
}
