package io.beacon.cli;

import java.math.BigDecimal;
import java.nio.file.Path;
import picocli.CommandLine.TypeConversionException;

/** Replaces the converters of picocli that can change the meaning of an argument. */
final class StrictConverters {
    private StrictConverters() {}

    /** A shell leaves the ~ of --output=~/run as it is, and an empty path would be the working directory. */
    static Path parsePath(String text) {
        if (text.isEmpty()) {
            throw new TypeConversionException("the path is empty");
        }
        if (text.startsWith("~")) {
            throw new TypeConversionException("~ is not expanded; write the full path of " + text);
        }
        return Path.of(text);
    }

    /** Double.parseDouble accepts NaN, and reads 1d as 1. */
    static double parseDecimal(String text) {
        try {
            return new BigDecimal(text).doubleValue();
        } catch (NumberFormatException e) {
            throw new TypeConversionException("expected a decimal number without a unit: " + text);
        }
    }
}
