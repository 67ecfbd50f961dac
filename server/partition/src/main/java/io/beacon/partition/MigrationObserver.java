package io.beacon.partition;

import io.beacon.protocol.codec.MigrationPhase;

/** Told on the source's thread when a migration enters a phase, before any message of that phase is sent. */
public interface MigrationObserver {
    MigrationObserver NONE = (pairId, phase, sourcePartitionId, targetPartitionId) -> {};

    void onPhase(int pairId, MigrationPhase phase, int sourcePartitionId, int targetPartitionId);

    /** Called once the Handoff, which carries the SEAL, is sent. The journal and the gateways hear of it afterwards. */
    default void onSeal(int pairId, int sourcePartitionId, int targetPartitionId) {}
}
