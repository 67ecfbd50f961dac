package io.beacon.bench.scenario;

/** Range checks whose messages name the key of the scenario file. */
final class Checks {
    private Checks() {}

    static void requireRange(String key, double value, double min, double max) {
        if (!(value >= min && value <= max)) {
            throw new IllegalArgumentException(key + " must be from " + formatNumber(min) + " to " + formatNumber(max)
                    + ", but is " + formatNumber(value));
        }
    }

    static void requireCondition(boolean condition, String message) {
        if (!condition) {
            throw new IllegalArgumentException(message);
        }
    }

    private static String formatNumber(double value) {
        return value == Math.rint(value) ? Long.toString((long) value) : Double.toString(value);
    }
}
