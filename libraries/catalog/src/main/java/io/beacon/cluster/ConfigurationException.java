package io.beacon.cluster;

/** An invalid or unreadable configuration. The message names the file, the key and the cause. */
public final class ConfigurationException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    public ConfigurationException(String sourceName, String key, String cause) {
        super(sourceName + ": " + (key.isEmpty() ? "" : key + ": ") + cause);
    }
}
