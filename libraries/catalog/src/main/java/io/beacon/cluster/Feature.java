package io.beacon.cluster;

/**
 * Everything that the previous release cannot read, with the feature level that enables it. A node stores or sends such data
 * only if {@link Catalog#isEnabled} allows it, and reads it at every level, because a peer may learn of a new level first.
 *
 * <pre>
 * level  release  link protocol
 * 1      0.3.0    6
 * 2      0.4.0    6
 * 3      0.5.0    7
 * 4      0.6.0    8
 * </pre>
 */
public enum Feature {
    /** The messages CommandRows and OutcomeRows. */
    LINK_ROWS(4),

    /** Matching rules version 6, and with them snapshot version 11 and the continuations of commands. */
    MATCHING_RULES_6(4),

    /** The messages WatchCheckpoints and CopyCheckpoint, and version 2 of a backup, which has checkpoints. */
    CHECKPOINT_COPIES(4),

    /** Every coordinator accepts a signed request, so a command never sends the admin token to a loopback port in plaintext. */
    SIGNED_ADMIN_REQUESTS(4);

    /** The level of a catalog that names none, and of a cluster file. */
    public static final int OLDEST_READABLE_LEVEL = 1;

    /** The level of the previous release. Its features need no check, and a leader commits it before it assigns an owner. */
    public static final int OLDEST_RUNNING_LEVEL = 3;

    /** The level of a new cluster, and the highest one at which this build runs. */
    public static final int NEWEST_LEVEL = 4;

    private final int level;

    Feature(int level) {
        this.level = level;
    }

    public int getLevel() {
        return level;
    }

    /**
     * Returns the oldest link protocol version that this build accepts at featureLevel.
     *
     * @throws IllegalStateException if this build does not support featureLevel
     */
    public static int getProtocolVersion(int featureLevel) {
        return switch (featureLevel) {
            case 1, 2, 3 -> 7;
            case 4 -> 8;
            default ->
                throw new IllegalStateException(
                        "this release does not support the cluster's feature level: featureLevel="
                                + featureLevel + ", supportedLevels=" + OLDEST_READABLE_LEVEL + ".." + NEWEST_LEVEL
                                + "; install the release that the other members run");
        };
    }
}
