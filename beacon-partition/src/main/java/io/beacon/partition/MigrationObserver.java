package io.beacon.partition;

import io.beacon.protocol.codec.MigrationPhase;

/** Told on the source's thread when a migration enters a phase, before any message of that phase is sent. */
public interface MigrationObserver {
    MigrationObserver NONE = (pairId, phase, sourcePartitionId, targetPartitionId) -> {};

    void onPhase(int pairId, MigrationPhase phase, int sourcePartitionId, int targetPartitionId);
}
