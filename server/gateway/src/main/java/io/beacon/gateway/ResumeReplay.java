package io.beacon.gateway;

import io.beacon.protocol.Cursors;
import io.beacon.protocol.codec.RefusalReason;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Merges the missed chains of a resuming session into one ordered stream: each unresolved command gets its original ack
 * or a refusal, in submission order, and each pair's outcomes stay in sequence order. Acks ascend within a chain, so a
 * command was not sequenced once every chain has ended or continues with a later ack. That includes the chains that the
 * client does not name, which are read only if a command is on no other. The pairs must be fenced.
 */
final class ResumeReplay {
    enum Result {
        COMPLETE,
        WAITING_FOR_FEED,
        /** See {@link SessionTransport#needsEveryPair(org.agrona.DirectBuffer)}. */
        WAITING_FOR_CATALOG,
        /** The next command is in no chain so far, and {@link #searchUnnamedPairs} has not been called. */
        NEEDS_UNNAMED_PAIRS,
        /** The message budget is used up; more messages may be ready. */
        BUDGET_EXHAUSTED
    }

    private final Session session;
    private final SessionTransport transport;
    private final List<MissedOutcomes> chains = new ArrayList<>();
    /** The elements of chains that the client has not named, until one reaches an unresolved command. */
    private final Set<MissedOutcomes> unnamedChains = new HashSet<>();

    private final Function<List<MissedOutcomes.Range>, List<MissedOutcomes>> chainFactory;
    private final Set<Integer> replayedUnnamedPairIds = new HashSet<>();
    private boolean hasEveryChain;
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
        hasEveryChain = request.completeCursors() || transport.hasCompleteCursors();
        nextRequestSequence = request.unresolvedCount() == 0 ? 1 : request.firstUnresolvedRequestSequence();
        endRequestSequence = nextRequestSequence + request.unresolvedCount();
        long totalSlotCount = resources.settings().maxSessionBufferBytes() / 4 / Slot.SIZE_BYTES;
        chainFactory = added -> added.stream()
                .map(range -> {
                    int slotCount = (int) Math.max(1, Math.min(totalSlotCount / added.size(), Integer.MAX_VALUE));
                    return new MissedOutcomes(resources, session.getSessionId(), range, slotCount, progressListener);
                })
                .toList();
        chains.addAll(chainFactory.apply(ranges));
    }

    /** chainEnds has every pair on which the session has outcomes, and for which the client has sent no cursor. */
    void searchUnnamedPairs(List<PairCursor> chainEnds) {
        List<MissedOutcomes> added = chainFactory.apply(chainEnds.stream()
                .map(end ->
                        new MissedOutcomes.Range(end.pairId(), 0, end.sequence(), 0, 0, false, Cursors.NO_TIMESTAMP))
                .toList());
        chains.addAll(added);
        unnamedChains.addAll(added);
        hasEveryChain = true;
    }

    /** Returns whether the client has received the end of a chain for which it sent no cursor. */
    boolean hasReplayedChain(PairCursor chainEnd) {
        return replayedUnnamedPairIds.contains(chainEnd.pairId());
    }

    Optional<PairCursor> findInvalidCursor() {
        return chains.stream()
                .map(MissedOutcomes::findInvalidCursor)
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
            if (nextRequestSequence < lowestPossibleAck && !hasEveryChain) {
                return Result.NEEDS_UNNAMED_PAIRS;
            }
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
                    if (unnamedChains.remove(chain)) {
                        replayedUnnamedPairIds.add(outcome.pairId);
                    }
                }
            }
            if (!unnamedChains.contains(chain)) {
                transport.sendReport(outcome.pairId, outcome.partitionId, outcome.epoch, outcome.record, 0);
            }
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
