package io.beacon.cli;

import io.beacon.cluster.Json;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Prints rows as CSV with a header, or as JSON Lines. Values are numbers, symbols, constants and times, so CSV needs no quoting. */
final class RowWriter implements AutoCloseable {
    enum Format {
        CSV,
        JSONL
    }

    private static final int FLUSH_LENGTH = 1 << 16;

    private final PrintWriter output;
    private final Format format;
    private final List<String> columns;
    private final StringBuilder text = new StringBuilder();

    RowWriter(PrintWriter output, Format format, List<String> columns) {
        this.output = output;
        this.format = format;
        this.columns = columns;
        if (format == Format.CSV) {
            writeRow(columns.toArray());
        }
    }

    void writeRow(Object... values) {
        if (format == Format.CSV) {
            for (int index = 0; index < values.length; index++) {
                text.append(index == 0 ? "" : ",").append(values[index]);
            }
        } else {
            Map<String, Object> row = new LinkedHashMap<>();
            for (int index = 0; index < values.length; index++) {
                row.put(columns.get(index), values[index]);
            }
            text.append(Json.formatJson(row));
        }
        if (text.append('\n').length() >= FLUSH_LENGTH) {
            flushText();
        }
    }

    @Override
    public void close() {
        flushText();
    }

    private void flushText() {
        output.append(text);
        text.setLength(0);
        StandardOutput.flushOutput(output);
    }
}
