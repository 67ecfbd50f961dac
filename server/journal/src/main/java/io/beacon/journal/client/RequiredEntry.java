package io.beacon.journal.client;

/** A committed entry of any log of a group. onLost runs if a takeover finds that the group's disks lack it. */
public record RequiredEntry(int logId, long sequence, Runnable onLost) {
    public static final RequiredEntry NONE = new RequiredEntry(0, 0, () -> {});
}
