package io.beacon.snapshot;

import io.beacon.runtime.Environment;

/** A running download of a checkpoint. */
public interface CheckpointLoad extends Environment.Cancellable {
    /** Returns the memory that the loaded state will need, or 0 until its first chunk has arrived. */
    long getSizeBytes();

    /** Returns the share of the running transfer that has arrived, from 0 to 1. */
    double getLoadedShare();
}
