package io.beacon.history;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.EpochEntryDecoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.RefusalReason;
import io.beacon.reference.Outcomes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/** Writes a history as the JSON Lines that docs/history.md specifies. */
public final class HistoryExporter {
    private final Map<String, SerializedString> snakeCaseNames = new HashMap<>();
    private final HistoryRecord record = new HistoryRecord();
    private final JsonGenerator json;

    private HistoryExporter(JsonGenerator json) {
        this.json = json;
    }

    /**
     * Writes every record in directory to outputFile, and returns the number of lines.
     *
     * @throws IOException if the history is damaged; the records before the damage have then been written
     */
    public static long exportDirectory(Path directory, Path outputFile) throws IOException {
        if (outputFile.toString().endsWith(FileFormat.FILE_SUFFIX)) {
            throw new IllegalArgumentException(
                    "the export file must not end with " + FileFormat.FILE_SUFFIX + ": outputFile=" + outputFile);
        }
        try (HistoryDirectory history = HistoryDirectory.open(directory);
                JsonGenerator json = new ObjectMapper()
                        .createGenerator(Files.newOutputStream(outputFile))
                        .setRootValueSeparator(null)) {
            HistoryExporter exporter = new HistoryExporter(json);
            long lineCount = 0;
            for (StoredBlock block : history.getBlocks()) {
                exporter.writeBlock(block);
                lineCount += block.header().recordCount();
            }
            if (!history.getDamage().isEmpty()) {
                throw history.getDamage().get(0);
            }
            return lineCount;
        }
    }

    private void writeBlock(StoredBlock block) throws IOException {
        record.loadBlock(block);
        String writerName = block.getWriterName();
        while (record.advanceRecord()) {
            Map<String, Object> fields = new LinkedHashMap<>();
            fields.put("type", record.getType().name().toLowerCase(Locale.ROOT));
            fields.put("writer", writerName);
            fields.put(block.header().isClientBlock() ? "clientId" : "subscriberId", record.getClientId());
            fields.put("timeNanos", record.getLong(HistoryRecord.TIME_OFFSET));
            fields.putAll(getTypeFields());
            writeFields(fields);
            json.writeRaw('\n');
        }
    }

    private Map<String, Object> getTypeFields() {
        Map<String, Object> fields = new LinkedHashMap<>();
        switch (record.getType()) {
            case LOGIN -> fields.put("previousGeneration", record.getInt(HistoryRecord.GENERATION_OFFSET));
            case LOGIN_CURSOR, JOURNAL_END -> {
                fields.put("pairId", record.getPairId());
                fields.put("sequence", record.getLong(HistoryRecord.SEQUENCE_OFFSET));
            }
            case LOGIN_ACCEPTED -> {
                fields.put("sessionId", record.getInt(HistoryRecord.SESSION_ID_OFFSET));
                fields.put("accountId", record.getInt(HistoryRecord.ACCOUNT_ID_OFFSET));
                fields.put("generation", record.getInt(HistoryRecord.GENERATION_OFFSET));
                fields.put("firstRequestSequence", record.getLong(HistoryRecord.SEQUENCE_OFFSET));
            }
            case COMMAND -> {
                fields.put(
                        "intendedTimeNanos",
                        record.getLong(HistoryRecord.TIME_OFFSET) - record.getLong(HistoryRecord.SEND_DELAY_OFFSET));
                fields.putAll(Command.decodeRecord(record).getFields());
            }
            case REPORT, STREAM_OUTCOME -> {
                fields.put("pairId", record.getPairId());
                fields.put("partitionId", record.getPartitionId());
                fields.put("epoch", record.getEpoch());
                fields.putAll(getOutcomeFields(record.getOutcome()));
            }
            case REFUSAL -> {
                short reason = (short) record.getInt(HistoryRecord.REASON_OFFSET);
                fields.put("requestSequence", record.getLong(HistoryRecord.SEQUENCE_OFFSET));
                fields.put("reason", Outcomes.formatEnum(RefusalReason.get(reason), reason));
            }
            case DISCONNECT -> {
                short reason = (short) record.getInt(HistoryRecord.REASON_OFFSET);
                fields.put("reason", reason == 0 ? "NONE" : Outcomes.formatEnum(DisconnectReason.get(reason), reason));
            }
            case PROTOCOL_VIOLATION -> fields.put("description", record.getText());
            case LOGOUT, STATE_LOSS -> {}
        }
        return fields;
    }

    private static Map<String, Object> getOutcomeFields(OutcomeDecoder outcome) {
        Map<String, Object> fields = Outcomes.getFields(outcome.buffer(), outcome.offset());
        if (outcome.entryType() == EntryType.EPOCH_START || outcome.entryType() == EntryType.SEAL) {
            EpochEntryDecoder entry = new EpochEntryDecoder().wrap(outcome.buffer(), outcome.offset());
            fields.put("ownerEpoch", entry.epoch());
            fields.put("ownerPartitionId", entry.partitionId());
            fields.put("ownerIncarnation", entry.incarnation());
        }
        return fields;
    }

    private void writeFields(Map<String, Object> fields) throws IOException {
        json.writeStartObject();
        for (Map.Entry<String, Object> field : fields.entrySet()) {
            json.writeFieldName(snakeCaseNames.computeIfAbsent(
                    field.getKey(),
                    name -> new SerializedString(new PropertyNamingStrategies.SnakeCaseStrategy().translate(name))));
            if (field.getValue() instanceof Number number) {
                json.writeNumber(number.longValue());
            } else {
                json.writeString(field.getValue().toString());
            }
        }
        json.writeEndObject();
    }
}
