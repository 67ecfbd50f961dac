package io.beacon.cluster;

/** Validates the components of a settings record. key is the component's name in the cluster file. */
public final class SettingChecks {
    private SettingChecks() {}

    public static void requireRange(String key, long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw new IllegalArgumentException(key + "=" + value + " is outside " + minimum + " to " + maximum);
        }
    }

    public static void requireAtLeast(String key, long value, long minimum) {
        if (value < minimum) {
            throw new IllegalArgumentException(key + "=" + value + " must be at least " + minimum);
        }
    }

    public static void requirePositive(String key, long value) {
        requireAtLeast(key, value, 1);
    }
}
