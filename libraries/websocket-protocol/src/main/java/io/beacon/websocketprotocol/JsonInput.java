package io.beacon.websocketprotocol;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.beacon.cluster.DecimalUnit;
import java.io.IOException;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The fields of the last parsed message, which is an untrusted, flat JSON object. One instance serves all connections of
 * a thread. No error message repeats a value, because a value may be an API key and errors are logged.
 */
public final class JsonInput {
    /** The largest integer that a JavaScript number holds without ambiguity. */
    public static final long MAX_SAFE_INTEGER = (1L << 53) - 1;

    private static final int MAX_NAME_LENGTH = 64;
    private static final Field[] FIELDS = Field.values();

    private final JsonFactory factory = JsonFactory.builder()
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(4)
                    .maxNameLength(MAX_NAME_LENGTH)
                    .maxNumberLength(DecimalUnit.MAX_TEXT_LENGTH)
                    .build())
            .build();
    private final Map<String, Field> fieldsByLabel = new HashMap<>();
    private final JsonToken[] tokens = new JsonToken[FIELDS.length];
    private final String[] texts = new String[FIELDS.length];
    /** The value of an integer, or -1 if it is not from 0 to MAX_SAFE_INTEGER. */
    private final long[] integers = new long[FIELDS.length];

    private final Map<String, Long> cursors = new LinkedHashMap<>();
    private final Map<String, Long> cursorTimestamps = new LinkedHashMap<>();
    private final Set<Field> presentFields = EnumSet.noneOf(Field.class);
    private @Nullable String unknownName;
    private @Nullable Set<String> unknownNames;

    public JsonInput() {
        for (Field field : FIELDS) {
            fieldsByLabel.put(field.label, field);
        }
    }

    /** Throws unless the text is one JSON object without a repeated field. The getters check the values. */
    public void parseMessage(byte[] bytes, int offset, int length) throws MessageException {
        presentFields.clear();
        unknownName = null;
        unknownNames = null;
        cursors.clear();
        cursorTimestamps.clear();
        try (JsonParser parser = factory.createParser(bytes, offset, length)) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                throw createSyntaxError("the message must be a JSON object");
            }
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                parseField(parser, name);
            }
            if (parser.nextToken() != null) {
                throw createSyntaxError("the message must be only one JSON object");
            }
        } catch (IOException e) {
            throw createSyntaxError(
                    "the message is not valid JSON, or has too long a name or number, or is nested" + " too deeply");
        }
    }

    public boolean hasField(Field field) {
        return presentFields.contains(field);
    }

    /** A misspelled optional field would otherwise change the meaning of a command silently. */
    public void requireOnlyFields(Set<Field> allowedFields) throws MessageException {
        String name = allowedFields.containsAll(presentFields)
                ? unknownName
                : presentFields.stream()
                        .filter(field -> !allowedFields.contains(field))
                        .findFirst()
                        .orElseThrow()
                        .label;
        if (name != null) {
            String printableName = formatPrintableName(name);
            throw new MessageException(
                    ErrorCode.UNKNOWN_FIELD, printableName, printableName + " is not a field of this message type");
        }
    }

    public String getString(Field field) throws MessageException {
        if (getToken(field) != JsonToken.VALUE_STRING) {
            throw createInvalidValueError(field, "must be a string");
        }
        return texts[field.index];
    }

    /** Returns null if the field is absent or not a string. */
    public @Nullable String findString(Field field) {
        return hasField(field) && tokens[field.index] == JsonToken.VALUE_STRING ? texts[field.index] : null;
    }

    public long getInteger(Field field, long maxValue) throws MessageException {
        long value = getToken(field) == JsonToken.VALUE_NUMBER_INT ? integers[field.index] : -1;
        if (value < 0 || value > maxValue) {
            throw createInvalidValueError(field, "must be an integer from 0 to " + maxValue);
        }
        return value;
    }

    /** Returns 0 if the field is absent. */
    public long getOptionalInteger(Field field, long maxValue) throws MessageException {
        return hasField(field) ? getInteger(field, maxValue) : 0;
    }

    /** Returns false if the field is absent. */
    public boolean getOptionalBoolean(Field field) throws MessageException {
        if (hasField(field) && !getToken(field).isBoolean()) {
            throw createInvalidValueError(field, "must be true or false");
        }
        return hasField(field) && getToken(field) == JsonToken.VALUE_TRUE;
    }

    /** Accepts a number only if the sender cannot have rounded it. */
    public long getIdentifier(Field field) throws MessageException {
        long value =
                switch (getToken(field)) {
                    case VALUE_STRING -> parseDigits(texts[field.index]);
                    case VALUE_NUMBER_INT -> integers[field.index];
                    default -> -1;
                };
        if (value < 0) {
            throw createInvalidValueError(
                    field,
                    "must be a string of digits up to " + Long.MAX_VALUE
                            + " without a leading zero, or an integer from 0 to " + MAX_SAFE_INTEGER);
        }
        return value;
    }

    /** Returns 0 if the field is absent. An explicit 0 is invalid, because the matcher would read it as absent. */
    public long getOptionalIdentifier(Field field) throws MessageException {
        if (!hasField(field)) {
            return 0;
        }
        long value = getIdentifier(field);
        if (value == 0) {
            throw createInvalidValueError(field, "must be positive or absent");
        }
        return value;
    }

    /** Returns a decimal string as a number of units. A JSON number may have been rounded by its sender. */
    public long getDecimal(Field field, DecimalUnit unit) throws MessageException {
        if (getToken(field) != JsonToken.VALUE_STRING) {
            throw createInvalidValueError(field, "must be a decimal in a string, such as \"12.5\"");
        }
        try {
            return unit.parseCount(texts[field.index]);
        } catch (DecimalUnit.InvalidDecimalException e) {
            throw createInvalidValueError(field, String.valueOf(e.getMessage()));
        }
    }

    /** Returns 0 if the field is absent. */
    public long getOptionalDecimal(Field field, DecimalUnit unit) throws MessageException {
        return hasField(field) ? getDecimal(field, unit) : 0;
    }

    public <E extends Enum<E>> E getConstant(Field field, Labels<E> labels) throws MessageException {
        E constant = labels.findConstant(getString(field));
        if (constant == null) {
            throw createInvalidValueError(field, "must be one of " + labels.formatChoices());
        }
        return constant;
    }

    public <E extends Enum<E>> E getConstant(Field field, Labels<E> labels, E defaultValue) throws MessageException {
        return hasField(field) ? getConstant(field, labels) : defaultValue;
    }

    /** Returns the sequence for each symbol, or an empty map if the field is absent. */
    public Map<String, Long> getCursors() throws MessageException {
        if (hasField(Field.CURSORS)
                && (getToken(Field.CURSORS) != JsonToken.START_OBJECT || cursors.containsValue(-1L))) {
            throw createInvalidValueError(Field.CURSORS, "must be an object with one sequence for each symbol");
        }
        return cursors;
    }

    /** Returns the timestamp for some or all symbols of {@link #getCursors}. */
    public Map<String, Long> getCursorTimestamps() throws MessageException {
        if (hasField(Field.CURSOR_TIMESTAMPS)
                && (getToken(Field.CURSOR_TIMESTAMPS) != JsonToken.START_OBJECT
                        || cursorTimestamps.containsValue(-1L)
                        || !cursors.keySet().containsAll(cursorTimestamps.keySet()))) {
            throw createInvalidValueError(
                    Field.CURSOR_TIMESTAMPS,
                    "must be an object with at most one string of digits for each symbol of cursors");
        }
        return cursorTimestamps;
    }

    private JsonToken getToken(Field field) throws MessageException {
        if (!hasField(field)) {
            throw MessageException.createForField(ErrorCode.MISSING_FIELD, field, "is required");
        }
        return tokens[field.index];
    }

    private void parseField(JsonParser parser, String name) throws IOException, MessageException {
        JsonToken token = parser.nextToken();
        Field field = fieldsByLabel.get(name);
        if (field == null) {
            recordUnknownName(name);
            parser.skipChildren();
            return;
        }
        if (hasField(field)) {
            throw MessageException.createForField(ErrorCode.PROTOCOL_ERROR, field, "occurs twice");
        }
        presentFields.add(field);
        tokens[field.index] = token;
        if (token == JsonToken.VALUE_STRING) {
            texts[field.index] = parser.getText();
        } else if (token == JsonToken.VALUE_NUMBER_INT) {
            integers[field.index] = parseSafeInteger(parser);
        } else if (token == JsonToken.START_OBJECT && field == Field.CURSORS) {
            parseCursors(parser);
        } else if (token == JsonToken.START_OBJECT && field == Field.CURSOR_TIMESTAMPS) {
            parseCursorTimestamps(parser);
        } else {
            parser.skipChildren();
        }
    }

    private void recordUnknownName(String name) throws MessageException {
        unknownName = name;
        if (unknownNames == null) {
            unknownNames = new HashSet<>();
        }
        if (!unknownNames.add(name)) {
            String printableName = formatPrintableName(name);
            throw new MessageException(ErrorCode.PROTOCOL_ERROR, printableName, printableName + " occurs twice");
        }
    }

    private static String formatPrintableName(String name) {
        return name.replaceAll("[^\\w-]", "?");
    }

    private void parseCursors(JsonParser parser) throws IOException {
        for (String symbol = parser.nextFieldName(); symbol != null; symbol = parser.nextFieldName()) {
            boolean valid = parser.nextToken() == JsonToken.VALUE_NUMBER_INT && !cursors.containsKey(symbol);
            cursors.put(symbol, valid ? parseSafeInteger(parser) : -1);
            parser.skipChildren();
        }
    }

    private void parseCursorTimestamps(JsonParser parser) throws IOException {
        for (String symbol = parser.nextFieldName(); symbol != null; symbol = parser.nextFieldName()) {
            boolean valid = parser.nextToken() == JsonToken.VALUE_STRING && !cursorTimestamps.containsKey(symbol);
            cursorTimestamps.put(symbol, valid ? parseDigits(parser.getText()) : -1);
            parser.skipChildren();
        }
    }

    private static long parseSafeInteger(JsonParser parser) throws IOException {
        long value = parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER ? -1 : parser.getLongValue();
        return value < 0 || value > MAX_SAFE_INTEGER ? -1 : value;
    }

    /** Returns -1 unless text is a non-negative long, spelled as a report will spell it. */
    private static long parseDigits(String text) {
        if (text.isEmpty() || (text.length() > 1 && text.charAt(0) == '0')) {
            return -1;
        }
        long value = 0;
        for (int index = 0; index < text.length(); index++) {
            int digit = text.charAt(index) - '0';
            if (digit < 0 || digit > 9 || value > (Long.MAX_VALUE - digit) / 10) {
                return -1;
            }
            value = value * 10 + digit;
        }
        return value;
    }

    private static MessageException createInvalidValueError(Field field, String predicate) {
        return MessageException.createForField(ErrorCode.INVALID_FIELD, field, predicate);
    }

    private static MessageException createSyntaxError(String description) {
        return new MessageException(ErrorCode.PROTOCOL_ERROR, null, description);
    }
}
