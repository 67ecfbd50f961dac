package io.beacon.websocketprotocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.core.io.NumberOutput;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Writes one message at a time, with one buffer for all connections of a thread. The callers nest the values correctly.
 * Jackson escapes strings and formats numbers; see journal/selloff-gateways.md for the cost of its generator.
 */
public final class JsonOutput {
    private static final int MAX_LONG_LENGTH = 20;
    private static final byte[] TRUE = "true".getBytes(UTF_8);
    private static final byte[] FALSE = "false".getBytes(UTF_8);

    private byte[] bytes = new byte[1 << 10];
    private int length;

    /** Whether the current object or array has an element. */
    private boolean hasElement;

    public JsonOutput beginMessage(String type) {
        length = 0;
        hasElement = false;
        return beginObject().writeString(Field.TYPE, type);
    }

    /** Ends the message and sends it. */
    public void sendMessage(WebSocketStream stream) {
        endObject();
        stream.sendText(bytes, length);
    }

    /** Ends the message and returns a copy of it. */
    public byte[] copyMessage() {
        endObject();
        return Arrays.copyOf(bytes, length);
    }

    /** Begins an element of an array. */
    public JsonOutput beginObject() {
        return beginElement().openContainer('{');
    }

    public JsonOutput beginObject(Field field) {
        return writeName(field).openContainer('{');
    }

    public JsonOutput endObject() {
        return closeContainer('}');
    }

    public JsonOutput beginArray(Field field) {
        return writeName(field).openContainer('[');
    }

    public JsonOutput endArray() {
        return closeContainer(']');
    }

    public JsonOutput writeString(Field field, String value) {
        return writeName(field).appendString(value);
    }

    public JsonOutput writeLabel(Field field, SerializableString label) {
        return writeName(field)
                .appendByte('"')
                .appendBytes(label.asQuotedUTF8())
                .appendByte('"');
    }

    public JsonOutput writeBoolean(Field field, boolean value) {
        return writeName(field).appendBytes(value ? TRUE : FALSE);
    }

    /** For counters, which stay far below 2^53. */
    public JsonOutput writeInteger(Field field, long value) {
        return writeName(field).appendLong(value);
    }

    /** Writes a value that may need all 64 bits as a string, because a JavaScript number has 53. */
    public JsonOutput writeIdentifier(Field field, long value) {
        return writeName(field).appendByte('"').appendLong(value).appendByte('"');
    }

    /** Writes nothing if value is 0. */
    public JsonOutput writeOptionalIdentifier(Field field, long value) {
        return value == 0 ? this : writeIdentifier(field, value);
    }

    public JsonOutput writeCursor(String symbol, long sequence) {
        return beginElement().appendString(symbol).appendByte(':').appendLong(sequence);
    }

    public JsonOutput writeCursorTimestamp(String symbol, long timestampNanos) {
        return beginElement().appendString(symbol).appendByte(':').appendString(Long.toString(timestampNanos));
    }

    public JsonOutput writeLevel(String price, String quantity) {
        return beginElement()
                .appendByte('[')
                .appendString(price)
                .appendByte(',')
                .appendString(quantity)
                .appendByte(']');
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

    private JsonOutput writeName(Field field) {
        return beginElement().appendBytes(field.encodedName);
    }

    private JsonOutput beginElement() {
        if (hasElement) {
            appendByte(',');
        }
        hasElement = true;
        return this;
    }

    private JsonOutput openContainer(char bracket) {
        hasElement = false;
        return appendByte(bracket);
    }

    private JsonOutput closeContainer(char bracket) {
        hasElement = true;
        return appendByte(bracket);
    }

    private JsonOutput appendString(String value) {
        appendByte('"').reserveBytes(value.length());
        for (int index = 0; index < value.length(); index++) {
            char character = value.charAt(index);
            if (character < ' ' || character > '~' || character == '"' || character == '\\') {
                String escaped = new String(JsonStringEncoder.getInstance().quoteAsString(value));
                return appendBytes(escaped.getBytes(UTF_8)).appendByte('"');
            }
            bytes[length + index] = (byte) character;
        }
        length += value.length();
        return appendByte('"');
    }

    private JsonOutput appendLong(long value) {
        reserveBytes(MAX_LONG_LENGTH);
        length = NumberOutput.outputLong(value, bytes, length);
        return this;
    }

    private JsonOutput appendBytes(byte[] source) {
        reserveBytes(source.length);
        System.arraycopy(source, 0, bytes, length, source.length);
        length += source.length;
        return this;
    }

    private JsonOutput appendByte(char character) {
        reserveBytes(1);
        bytes[length++] = (byte) character;
        return this;
    }

    private void reserveBytes(int count) {
        if (count > bytes.length - length) {
            bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, length + count));
        }
    }
}
