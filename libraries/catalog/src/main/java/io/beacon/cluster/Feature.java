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
    /** Matching rules version 4, and with them snapshot version 9. */
    MATCHING_RULES_4(2),

    /** Matching rules version 5, and with them snapshot version 10. */
    MATCHING_RULES_5(3),

    /** The settings, keys and entries of docs/funds.md. */
    FUNDS(2),

    /** The connection position in SESSION_LOGIN, which release 0.3.0 would ignore in a replay, and with it SESSION_USE. */
    LOGIN_POSITIONS(2),
    /** The refusal of a journal segment that does not name its cluster, as release 0.3.0 writes them. */
    NAMED_SEGMENTS(2),

    /** The record of a FIX checkpoint for the orders that the session does not store. */
    FIX_SESSION_LOG_5(2),

    /** The part of a FIX OrderID that names its history, which release 0.4.0 would neither report nor accept. */
    FIX_SESSION_LOG_6(3),

    /** The reliance on the time in the terms of a FIX session's log, which a gateway of release 0.4.0 does not advance. */
    FIX_TIMED_TERMS(3),

    /** The priority in the epoch of a FIX session's writer, which would fence a later Logon on a gateway of release 0.4.0. */
    FIX_TAKEOVER_PRIORITIES(3),

    /** The position of a FIX Logon in SESSION_LOGIN, which release 0.4.0 would also compare with the previous Logon. */
    FIX_LOGIN_POSITIONS(3),

    /** {@link KeyState#groupsUnreported}, which a leader of release 0.4.0 would never clear. */
    UNREPORTED_GROUPS(3),

    /** The keys of commands that name their cluster, which a gateway or feed of release 0.4.0 would refuse. */
    NAMED_TOOL_KEYS(3),

    /** {@link KeyState.LostRange#restoreId}, whose keys a node of release 0.4.0 would refuse. */
    RESTORE_IDS(3),

    /** Version 2 of a journal replica's witness, which names its disk generation. */
    WITNESS_2(3),

    /** A zone's drain that only the catalog records. A leader of release 0.4.0 needs a drain of each partition too. */
    CATALOG_ZONE_DRAINS(3),

    /**
     * A partition's report that a journal group without a durable quorum is unreachable. The leader compares the partitions'
     * reports, and one of release 0.4.0 reports every group that answers reads as reachable.
     */
    DURABLE_QUORUM_REPORTS(3),

    /** {@link MemberChanges#fileDigests}, which a leader of release 0.4.0 would not update when it applies its file. */
    APPLIED_FILES(3),

    /**
     * A takeover order that names a new history, but no accepted loss. A partition of release 0.4.0 would not wait for that
     * history, and its EPOCH_START would record no break.
     */
    HISTORIES_WITHOUT_LOSS(3),

    /** A partition's message UnlistedRevocations. */
    UNLISTED_REVOCATIONS(3),

    /** Version 2 of a feed's blocks. */
    FEED_BLOCK_2(2),

    /** Version 4 of the file .catalog, on which release 0.3.0 does not start. */
    STORED_CATALOG_4(2),

    /** The checkpoint documents of the catalog's log. */
    CATALOG_CHECKPOINTS(2);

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
     * Returns the link protocol version that has every message of featureLevel.
     *
     * @throws IllegalStateException if this build does not support featureLevel
     */
    public static int getProtocolVersion(int featureLevel) {
        return switch (featureLevel) {
            case 1, 2 -> 6;
            case 3 -> 7;
            case 4 -> 8;
            default ->
                throw new IllegalStateException(
                        "this release does not support the cluster's feature level: featureLevel="
                                + featureLevel + ", supportedLevels=" + OLDEST_READABLE_LEVEL + ".." + NEWEST_LEVEL
                                + "; install the release that the other members run");
        };
    }
}
