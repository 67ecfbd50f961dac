package io.beacon.partition;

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
    private final List<Submission> submissions = new ArrayList<>();

    SubmittedEntries(PartitionContext context) {
        this.context = context;
    }

    /** Discards the entry unless this partition can sequence it; the coordinator repeats it. */
    void submitEntry(DirectBuffer buffer, int offset) {
        SubmitEntryDecoder request = Messages.wrapMessage(new SubmitEntryDecoder(), buffer, offset);
        if (context.pairs.findPair(request.pairId()) instanceof OwnedPair owned
                && owned.getRole() == PairRole.OWNER
                && owned.sequencer.hasCapacity()) {
            submissions.add(new Submission(owned, owned.replica.entries.getNextSequence(), request.requestId()));
            owned.sequencer.enqueueEntries(buffer, Messages.getPayloadOffset(buffer, offset), 1);
        }
    }

    /** After the end of its epoch, another entry may have taken a submission's sequence, so it is not confirmed. */
    void confirmAppliedEntries() {
        for (int index = submissions.size() - 1; index >= 0; index--) {
            Submission submission = submissions.get(index);
            if (submission.owner().getRole() != PairRole.OWNER) {
                submissions.remove(index);
            } else if (submission.owner().replica.state.getAppliedSequence() >= submission.sequence()) {
                submissions.remove(index);
                context.message
                        .beginMessage(new EntryAppliedEncoder())
                        .pairId(submission.owner().getPairId())
                        .requestId(submission.requestId());
                context.coordinators.broadcast(context.message.getBuffer(), context.message.getLength());
            }
        }
    }
}
