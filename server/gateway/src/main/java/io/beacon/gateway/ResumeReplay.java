package io.beacon.gateway;

import io.beacon.protocol.codec.RefusalReason;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Merges the missed chains of a resuming session into one ordered stream: each unresolved command gets its original ack
 * or a refusal, in submission order, and each pair's outcomes stay in sequence order. Acks ascend within a chain, so a
 * command was not sequenced once every chain has ended or continues with a later ack. Every pair that the session has
 * used must be fenced.
 */
final class ResumeReplay {
    enum Result {
        COMPLETE,
        WAITING_FOR_FEED,
        /** See {@link SessionTransport#needsEveryPair(org.agrona.DirectBuffer)}. */
        WAITING_FOR_CATALOG,
        /** The message budget is used up; more messages may be ready. */
        BUDGET_EXHAUSTED
    }

    private final Session session;
    private final SessionTransport transport;
    private final List<MissedOutcomes> chains = new ArrayList<>();
    private final long endRequestSequence;
    private long nextRequestSequence;
    private int messageBudget;

    ResumeReplay(
            ShardResources resources,
            Session session,
            LoginRequest request,
            List<MissedOutcomes.Range> ranges,
            Runnable progressListener) {
        this.session = session;
        transport = session.getTransport();
        nextRequestSequence = request.unresolvedCount() == 0 ? 1 : request.firstUnresolvedRequestSequence();
        endRequestSequence = nextRequestSequence + request.unresolvedCount();
        long totalSlotCount = resources.settings().maxSessionBufferBytes() / 4 / Slot.SIZE_BYTES;
        ReplayBudget budget = new ReplayBudget((int) Math.min(totalSlotCount, Integer.MAX_VALUE), ranges.size());
        for (MissedOutcomes.Range range : ranges) {
            chains.add(new MissedOutcomes(resources, session.getSessionId(), range, budget, progressListener));
        }
    }

    Optional<String> findCursorError() {
        return chains.stream()
                .map(MissedOutcomes::getCursorError)
                .filter(Objects::nonNull)
                .findFirst();
    }

    int getSlotCount() {
        int slotCount = 0;
        for (int index = 0; index < chains.size(); index++) {
            slotCount += chains.get(index).getSlotCount();
        }
        return slotCount;
    }

    Result sendMessages(int maxMessageCount) {
        messageBudget = maxMessageCount;
        while (messageBudget > 0) {
            int previousBudget = messageBudget;
            chains.forEach(this::sendReadyOutcomes);
            chains.removeIf(MissedOutcomes::isExhausted);
            long lowestPossibleAck = findLowestPossibleAck();
            for (; nextRequestSequence < lowestPossibleAck && messageBudget > 0; messageBudget--) {
                transport.sendRefusal(nextRequestSequence++, RefusalReason.NOT_SEQUENCED, true);
            }
            if (chains.isEmpty() && nextRequestSequence == endRequestSequence) {
                return Result.COMPLETE;
            }
            if (messageBudget == previousBudget) {
                return chains.stream().map(MissedOutcomes::peekOutcome).anyMatch(this::needsNewerCatalog)
                        ? Result.WAITING_FOR_CATALOG
                        : Result.WAITING_FOR_FEED;
            }
        }
        return Result.BUDGET_EXHAUSTED;
    }

    void close() {
        chains.forEach(MissedOutcomes::close);
        chains.clear();
    }

    /** Sends outcomes up to the first ack that has to wait for the result of an earlier command. */
    private void sendReadyOutcomes(MissedOutcomes chain) {
        for (Slot outcome = chain.peekOutcome(); outcome != null && messageBudget > 0; outcome = chain.peekOutcome()) {
            if (needsNewerCatalog(outcome)) {
                return;
            }
            if (nextRequestSequence < endRequestSequence) {
                if (outcome.requestSequence > nextRequestSequence) {
                    return;
                }
                if (outcome.requestSequence == nextRequestSequence) {
                    nextRequestSequence++;
                }
            }
            session.getReports().sendReport(outcome.pairId, outcome.partitionId, outcome.epoch, outcome.record, 0);
            chain.removeOutcome();
            messageBudget--;
        }
    }

    private boolean needsNewerCatalog(@Nullable Slot outcome) {
        return outcome != null && transport.needsEveryPair(outcome.record) && !session.hasEveryPair();
    }

    private long findLowestPossibleAck() {
        long lowestPossibleAck = endRequestSequence;
        for (int index = 0; index < chains.size(); index++) {
            Slot outcome = chains.get(index).peekOutcome();
            lowestPossibleAck = Math.min(lowestPossibleAck, outcome == null ? 0 : outcome.requestSequence);
        }
        return lowestPossibleAck;
    }
}
