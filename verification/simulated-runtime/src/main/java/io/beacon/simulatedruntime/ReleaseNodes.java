package io.beacon.simulatedruntime;

/** Starts the nodes of a release that has its own class loader. It uses only types that both releases share; a member is its JSON. */
public interface ReleaseNodes {
    interface PhaseObserver {
        void onPhase(int pairId, short phaseValue, int sourcePartitionId, int targetPartitionId);
    }

    SimulatedProcess startMember(String memberJson);

    boolean isJournalReady(String memberJson);

    void addPhaseObserver(PhaseObserver observer);
}
