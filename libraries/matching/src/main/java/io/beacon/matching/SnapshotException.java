package io.beacon.matching;

/** A snapshot chunk is damaged, out of order, of another snapshot, or of an unsupported format version. */
public final class SnapshotException extends Exception {
    private static final long serialVersionUID = 1;

    public SnapshotException(String message) {
        super(message);
    }
}
