package io.beacon.partition;

import io.beacon.partition.context.PartitionContext;
import io.beacon.partition.lifecycle.OwnedPair;
import io.beacon.partition.lifecycle.PairTable;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.EntryAppliedEncoder;
import io.beacon.protocol.codec.PairRole;
import io.beacon.protocol.codec.SubmitEntryDecoder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/** Sequences the entries that a coordinator submits, and confirms each once it is applied. */
final class SubmittedEntries {
    private record Submission(OwnedPair owner, long sequence, long requestId) {}

    private final PartitionContext context;
    private final PairTable pairs;
    private final List<Submission> submissions = new ArrayList<>();

    SubmittedEntries(PartitionContext context, PairTable pairs) {
        this.context = context;
        this.pairs = pairs;
    }

    /** Discards the entry unless this partition can sequence it; the coordinator repeats it. */
    void submitEntry(DirectBuffer buffer, int offset) {
        SubmitEntryDecoder request = Messages.wrapMessage(new SubmitEntryDecoder(), buffer, offset);
        OwnedPair owned = pairs.findOwnedPair(request.pairId());
        if (owned != null
                && owned.getRole() == PairRole.OWNER
                && owned.getSequencer().hasCapacity()) {
            submissions.add(
                    new Submission(owned, owned.getReplica().getEntries().getNextSequence(), request.requestId()));
            owned.getSequencer().enqueueEntries(buffer, Messages.getPayloadOffset(buffer, offset), 1);
        }
    }

    /** After the end of its epoch, another entry may have taken a submission's sequence, so it is not confirmed. */
    void confirmAppliedEntries() {
        for (int index = submissions.size() - 1; index >= 0; index--) {
            Submission submission = submissions.get(index);
            if (submission.owner().getRole() != PairRole.OWNER) {
                submissions.remove(index);
            } else if (submission.owner().getReplica().getAppliedSequence() >= submission.sequence()) {
                submissions.remove(index);
                context.beginMessage(new EntryAppliedEncoder())
                        .pairId(submission.owner().getPairId())
                        .requestId(submission.requestId());
                context.broadcastToCoordinators();
            }
        }
    }
}
