package io.beacon.api;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import org.eclipse.jetty.util.Fields;
import org.jspecify.annotations.Nullable;

/** The query parameters of a request. No error repeats a value, because it may be a misplaced key. */
final class Parameters {
    private static final int MAX_LIMIT = 1000;
    /** The end of the year 9999. */
    private static final long MAX_EPOCH_MILLIS = 253_402_300_799_999L;

    /** Today's times have this many digits in seconds. In milliseconds, they are in early 1970. */
    private static final int EPOCH_SECONDS_DIGIT_COUNT = 10;

    private final Fields fields;

    Parameters(Fields fields, List<String> allowedNames) {
        this.fields = fields;
        for (Fields.Field field : fields) {
            if (!allowedNames.contains(field.getName())) {
                throw new ApiException(400, "unknown_field", "the parameters of this path are " + allowedNames);
            }
            if (field.hasMultipleValues()) {
                throw ApiException.createInvalidField(field.getName() + " is repeated");
            }
        }
    }

    @Nullable
    String findText(String name) {
        return fields.getValue(name);
    }

    String getText(String name) {
        String text = findText(name);
        if (text == null) {
            throw new ApiException(400, "missing_field", name + " is required");
        }
        return text;
    }

    @Nullable
    Long findInteger(String name, long minValue, long maxValue) {
        String text = findText(name);
        if (text == null) {
            return null;
        }
        long value = parseInteger(text);
        if (value < minValue || value > maxValue) {
            throw ApiException.createInvalidField(name + " must be an integer from " + minValue + " to " + maxValue);
        }
        return value;
    }

    @Nullable
    OffsetDateTime findTime(String name) {
        String text = findText(name);
        if (text == null) {
            return null;
        }
        long epochMillis = parseInteger(text);
        if (epochMillis < 0 || epochMillis > MAX_EPOCH_MILLIS || text.length() == EPOCH_SECONDS_DIGIT_COUNT) {
            throw ApiException.createInvalidField(
                    name + " must be a time in milliseconds since 1970, such as 1799222400000");
        }
        return Instant.ofEpochMilli(epochMillis).atOffset(ZoneOffset.UTC);
    }

    int getLimit() {
        return getLimit(MAX_LIMIT);
    }

    int getLimit(int maxLimit) {
        return Objects.requireNonNullElse(findInteger("limit", 1, maxLimit), 100L)
                .intValue();
    }

    /** Returns a negative value unless text is an integer from 0 to 2^63 - 1. */
    private static long parseInteger(String text) {
        return text.matches("[0-9]{1,19}") ? Long.parseUnsignedLong(text) : -1;
    }
}
