package io.beacon.journal.recovery;

import io.beacon.journal.storage.ReplicaState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides whether the proof of a {@link RestartMark} lets a learner recover from its sponsor alone. */
final class ProofCheck {
    private final ReplicaState state;
    /** Null once it is used or void. */
    private RestartMark.@Nullable Proof proof;
    /** The loaded vector, with the incarnation that this process has registered. Any other incarnation voids the proof. */
    private long provenVector;

    ProofCheck(RestartMark.@Nullable Proof proof, ReplicaState state) {
        this.proof = proof;
        this.state = state;
        provenVector = state.getIncarnationVector();
    }

    /** Only a voter is sure to know this replica's last incarnation. */
    boolean isConfirmed(RecoveryPeers peers) {
        if (proof == null) {
            return false;
        }
        RecoveryPage answer = peers.getPeer(proof.sponsorIndex()).answer;
        return answer != null
                && answer.voting()
                && answer.learnerWriteNumber() <= proof.writeNumber()
                && state.getIncarnationVector() == provenVector;
    }

    /** Returns the index of the peer that is not the sponsor. Requires {@link #isConfirmed}. */
    int getOmissibleIndex() {
        return 1 - Objects.requireNonNull(proof).sponsorIndex();
    }

    /** Call before this process merges vector, in which it has incremented its own incarnation. */
    void recordOwnIncarnation(long vector) {
        if (state.getIncarnationVector() == provenVector) {
            provenVector = vector;
        }
    }

    void discardProof() {
        proof = null;
    }
}
