package io.beacon.cli;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.Locale;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads and prints ISO 8601 times. A time without an offset is in UTC. */
final class Timestamps implements ITypeConverter<Instant> {
    private static final DateTimeFormatter OFFSET_INPUT_FORMAT = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .append(DateTimeFormatter.ISO_LOCAL_DATE)
            .appendPattern("['T'][' ']")
            .appendOptional(DateTimeFormatter.ISO_LOCAL_TIME)
            .appendPattern("[XXX][X]")
            .parseDefaulting(ChronoField.HOUR_OF_DAY, 0)
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);
    private static final DateTimeFormatter INPUT_FORMAT = OFFSET_INPUT_FORMAT.withZone(ZoneOffset.UTC);
    private static final DateTimeFormatter OUTPUT_FORMAT =
            new DateTimeFormatterBuilder().appendInstant(9).toFormatter(Locale.ROOT);

    static String formatTime(long epochNanos) {
        return OUTPUT_FORMAT.format(Instant.ofEpochSecond(0, epochNanos));
    }

    /** For a time whose misreading would have an effect on trading. */
    static Instant parseTimeWithOffset(String text) {
        try {
            return OffsetDateTime.parse(text, OFFSET_INPUT_FORMAT).toInstant();
        } catch (DateTimeException e) {
            throw new TypeConversionException("'" + text
                    + "' is not a time with an offset, such as 2027-01-31T09:30Z for UTC or 2027-01-31T09:30-05:00");
        }
    }

    @Override
    public Instant convert(String text) {
        try {
            return ZonedDateTime.parse(text, INPUT_FORMAT).toInstant();
        } catch (DateTimeException e) {
            throw new TypeConversionException(
                    "'" + text + "' is not a time such as 2027-01-31, 2027-01-31T09:30 or 2027-01-31T09:30:00.5+01:00");
        }
    }
}
