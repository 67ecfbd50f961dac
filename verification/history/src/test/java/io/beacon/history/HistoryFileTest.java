package io.beacon.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFileTest {
    @TempDir
    Path directory;

    @Test
    void shouldGiveSameResultAsMemoryHistory() throws IOException {
        List<HistoryEvent> events = writeHistory(30_000);

        VerificationResult result = HistoryVerifier.verifyDirectory(directory);

        assertThat(result.isPassed()).as(result.formatText()).isTrue();
        assertThat(result).isEqualTo(RandomWorkload.verifyEvents(events));
    }

    @Test
    void shouldRestoreIncompressibleBlock() {
        byte[] records = new byte[BlockHeader.MAX_LENGTH];
        new SplittableRandom(1).nextBytes(records);
        for (int offset = 0; offset < records.length; offset += RecordType.LOGOUT.length) {
            records[offset] = RecordType.LOGOUT.code;
        }
        BlockHeader header = new BlockHeader(
                0, BlockHeader.NO_PAIR_ID, 0, 0, records.length / RecordType.LOGOUT.length, records.length);
        byte[] compressed = new byte[BlockCodec.MAX_COMPRESSED_LENGTH];

        int compressedLength = new BlockCodec().compressBlock(header, records, compressed, 0);

        assertThat(Arrays.copyOf(
                        new BlockCodec().decompressBlock(header, compressed, 0, compressedLength), records.length))
                .isEqualTo(records);
    }

    @Test
    void shouldFailWithoutHistory() throws IOException {
        assertDamage(directory, "no *.history file");
        assertDamage(directory.resolve("absent"), "cannot list");
    }

    @Test
    void shouldFailWithoutFileOfOneProcess() throws IOException {
        writeHistory(100);
        Files.delete(getPath(1));
        assertDamage(directory, "expectedProcessCount=[2], actualProcessIndexes=[0]");
    }

    @Test
    void shouldFailWithCopyInPlaceOfFile() throws IOException {
        writeHistory(100);
        Files.copy(getPath(0), getPath(1), StandardCopyOption.REPLACE_EXISTING);
        assertDamage(directory, "repeated processIndex");
    }

    @Test
    void shouldFailWhileFileIsNotClosed() throws IOException {
        try (HistoryFile file = HistoryFile.create(directory, 0, 1)) {
            file.createWriter().recordLogin(1, 1, 0);
            assertDamage(directory, "did not close it");
        }
    }

    @Test
    void shouldFailAtEveryTruncationAndEveryChangedByte() throws IOException {
        writeHistory(6);
        byte[] bytes = Files.readAllBytes(getPath(0));
        for (int index = 0; index < bytes.length; index++) {
            Files.write(getPath(0), Arrays.copyOf(bytes, index));
            assertDamage(directory, "process-0.history");
            byte[] changedBytes = bytes.clone();
            changedBytes[index] ^= (byte) (1 << (index % Byte.SIZE));
            Files.write(getPath(0), changedBytes);
            assertDamage(directory, directory.toString());
        }
    }

    @Test
    void shouldRejectInvalidProcessIndex() {
        assertThatThrownBy(() -> HistoryFile.create(directory, 2, 2))
                .hasMessageContaining("processIndex=2, processCount=2");
    }

    @Test
    void shouldExportEveryRecordAsOneLine() throws IOException {
        List<HistoryEvent> events = writeHistory(2_000);
        Path output = directory.resolve("history.jsonl");

        long lineCount = HistoryExporter.exportDirectory(directory, output);

        String text = Files.readString(output);
        List<JsonNode> lines = new ObjectMapper()
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(text)
                .readAll();
        assertThat(text.lines())
                .hasSize(events.size())
                .hasSize((int) lineCount)
                .allMatch(line -> line.startsWith("{\"type\":"));
        HistoryEvent report = events.stream()
                .filter(event -> event.type == RecordType.REPORT)
                .findFirst()
                .orElseThrow();
        assertThat(lines)
                .filteredOn(line -> line.get("time_nanos").asLong() == report.timeNanos)
                .singleElement()
                .satisfies(line -> {
                    assertThat(line.get("type").asText()).isEqualTo("report");
                    assertThat(line.get("client_id").asInt()).isEqualTo(report.clientId);
                    assertThat(line.get("pair_id").asInt()).isEqualTo(report.pairId);
                    assertThat(line.get("epoch").asLong()).isEqualTo(report.epoch);
                    assertThat(line.get("request_sequence").asLong())
                            .isEqualTo(report.getOutcome().requestSequence());
                    assertThat(line.get("outcome_type").asText())
                            .isEqualTo(report.getOutcome().outcomeType().name());
                });
        assertThat(lines)
                .filteredOn(line -> line.get("type").asText().equals("command"))
                .hasSize(2_000)
                .allMatch(line -> line.get("time_nanos").asLong()
                                - line.get("intended_time_nanos").asLong()
                        == 100);
    }

    @Test
    void shouldFailExportOfDamagedHistory() throws IOException {
        writeHistory(100);
        Files.delete(getPath(0));
        assertThatThrownBy(() -> HistoryExporter.exportDirectory(directory, directory.resolve("history.jsonl")))
                .hasMessageContaining("missing");
    }

    private List<HistoryEvent> writeHistory(int commandCount) throws IOException {
        List<HistoryEvent> events = RandomWorkload.generateEvents(3, 8, commandCount);
        try (HistoryFile firstFile = HistoryFile.create(directory, 0, 2);
                HistoryFile secondFile = HistoryFile.create(directory, 1, 2)) {
            List<HistoryWriter> writers =
                    List.of(firstFile.createWriter(), firstFile.createWriter(), secondFile.createWriter());
            events.forEach(event -> event.writeTo(writers));
        }
        return events;
    }

    private Path getPath(int processIndex) {
        return directory.resolve(FileFormat.getFileName(processIndex));
    }

    private static void assertDamage(Path historyDirectory, String expectedText) throws IOException {
        VerificationResult result = HistoryVerifier.verifyDirectory(historyDirectory);
        assertThat(result.promises())
                .flatMap(VerificationResult.PromiseResult::violations)
                .anyMatch(violation -> violation.kind() == ViolationKind.DAMAGED_HISTORY
                        && violation.message().contains(expectedText));
        assertThat(result.isPassed()).isFalse();
    }
}
