package io.beacon.websocketprotocol;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.NumberOutput;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Writes one message at a time, with one generator and one buffer for all connections of a thread. */
public final class JsonOutput {
    private static final class Buffer extends ByteArrayOutputStream {
        byte[] getArray() {
            return buf;
        }
    }

    /** One step of the generator. It writes to memory, so its IOException means a defect. */
    private interface Step {
        void run() throws IOException;
    }

    private static final int MAX_LONG_LENGTH = 20;

    private final Buffer buffer = new Buffer();
    private final byte[] digits = new byte[MAX_LONG_LENGTH];
    private final JsonGenerator generator;

    public JsonOutput() {
        try {
            generator = new JsonFactory().createGenerator(buffer).setRootValueSeparator(null);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public JsonOutput beginMessage(String type) {
        buffer.reset();
        return beginObject().writeString(Field.TYPE, type);
    }

    /** Ends the message and sends it. */
    public void sendMessage(WebSocketStream stream) {
        endMessage();
        stream.sendText(buffer.getArray(), buffer.size());
    }

    /** Ends the message and returns a copy of it. */
    public byte[] copyMessage() {
        endMessage();
        return buffer.toByteArray();
    }

    public JsonOutput beginObject() {
        return runStep(generator::writeStartObject);
    }

    public JsonOutput beginObject(Field field) {
        return writeName(field).beginObject();
    }

    public JsonOutput endObject() {
        return runStep(generator::writeEndObject);
    }

    public JsonOutput beginArray(Field field) {
        return writeName(field).runStep(generator::writeStartArray);
    }

    public JsonOutput endArray() {
        return runStep(generator::writeEndArray);
    }

    public JsonOutput writeString(Field field, String value) {
        return writeName(field).runStep(() -> generator.writeString(value));
    }

    public JsonOutput writeLabel(Field field, SerializableString label) {
        return writeName(field).runStep(() -> generator.writeString(label));
    }

    public JsonOutput writeBoolean(Field field, boolean value) {
        return writeName(field).runStep(() -> generator.writeBoolean(value));
    }

    /** For counters, which stay far below 2^53. */
    public JsonOutput writeInteger(Field field, long value) {
        return writeName(field).runStep(() -> generator.writeNumber(value));
    }

    /** Writes a value that may need all 64 bits as a string, because a JavaScript number has 53. */
    public JsonOutput writeIdentifier(Field field, long value) {
        int length = NumberOutput.outputLong(value, digits, 0);
        return writeName(field).runStep(() -> generator.writeRawUTF8String(digits, 0, length));
    }

    /** Writes nothing if value is 0. */
    public JsonOutput writeOptionalIdentifier(Field field, long value) {
        return value == 0 ? this : writeIdentifier(field, value);
    }

    public JsonOutput writeCursor(String symbol, long sequence) {
        return runStep(() -> generator.writeNumberField(symbol, sequence));
    }

    public JsonOutput writeCursorTimestamp(String symbol, long timestampNanos) {
        return runStep(() -> generator.writeStringField(symbol, Long.toString(timestampNanos)));
    }

    public JsonOutput writeLevel(String price, String quantity) {
        return runStep(() -> {
            generator.writeStartArray();
            generator.writeString(price);
            generator.writeString(quantity);
            generator.writeEndArray();
        });
    }

    public JsonOutput writeError(String code, boolean retryable, @Nullable String fieldName, String message) {
        writeString(Field.CODE, code).writeBoolean(Field.RETRYABLE, retryable);
        if (fieldName != null) {
            writeString(Field.FIELD, fieldName);
        }
        return writeString(Field.MESSAGE, message);
    }

    public JsonOutput writeError(MessageException error) {
        return writeError(
                Labels.formatLabel(error.code), error.code.isRetryable(), error.fieldName, error.getDescription());
    }

    private void endMessage() {
        endObject().runStep(generator::flush);
    }

    private JsonOutput writeName(Field field) {
        return runStep(() -> generator.writeFieldName(field.encodedLabel));
    }

    private JsonOutput runStep(Step step) {
        try {
            step.run();
            return this;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
