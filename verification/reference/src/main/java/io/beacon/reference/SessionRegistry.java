package io.beacon.reference;

import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import java.util.List;

/** The section "Session registry" of docs/matching-rules.md. */
final class SessionRegistry {
    private final EntryDecoder entry;
    private final OutcomePublisher publisher;

    SessionRegistry(EntryDecoder entry, OutcomePublisher publisher) {
        this.entry = entry;
        this.publisher = publisher;
    }

    void applyLogin(Session session) {
        boolean numbered = entry.relatedId() > 0;
        if (!numbered && session.lastLoginNonce != null && session.lastLoginNonce == entry.clientOrderId()) {
            return;
        }
        if (session.accountId != entry.accountId()) {
            publisher.publishControl(OutcomeReason.ACCOUNT_MISMATCH);
            return;
        }
        if (session.lastLoginNonce != null
                && session.lastLoginNonce < 0
                && entry.clientOrderId() < session.lastLoginNonce) {
            publisher.publishControl(OutcomeReason.DISCONNECTED);
            return;
        }
        long lastNonce = session.lastLoginNonce == null ? 0 : session.lastLoginNonce;
        boolean sameInstance = entry.clientOrderId() >>> Integer.SIZE == lastNonce >>> Integer.SIZE;
        boolean late = numbered && sameInstance && entry.clientOrderId() <= lastNonce;
        boolean replaced = entry.relatedId() > 1
                && !sameInstance
                && session.lastLoginHasRelatedId
                && session.getGeneration() >= entry.relatedId();
        if (late || replaced) {
            publisher.publishControl(OutcomeReason.DISCONNECTED);
            return;
        }
        boolean hasPosition = entry.price() > 0;
        boolean ordered = (numbered && sameInstance)
                || entry.quantity() == session.getGeneration()
                || (entry.clientOrderId() < 0 && lastNonce < 0);
        if (hasPosition && !ordered && session.loginSequence >= entry.price()) {
            publisher
                    .beginHead(OutcomeType.CONTROL)
                    .reason(OutcomeReason.DISCONNECTED)
                    .previousSessionSequence(session.loginSequence);
            publisher.publishOutsideChain();
            return;
        }
        int previousGeneration = session.getGeneration();
        int previousGatewayId = session.gatewayId;
        session.lastLoginNonce = entry.clientOrderId();
        session.lastLoginHasRelatedId = entry.relatedId() != 0;
        session.gatewayId = entry.gatewayId();
        int generation = previousGeneration + 1;
        for (; session.restoreCount < entry.sideRaw() % 128; session.restoreCount++) {
            generation += 524_288;
        }
        session.highestRequestSequence = RequestSequences.createRequestSequence(generation, 0);
        if (!hasPosition) {
            session.historyId = 0;
        } else if (previousGeneration == 0) {
            session.historyId = (int) entry.requestSequence();
        }
        List<UsedPairBlock> reportedBlocks = hasPosition ? session.usedPairBlocks : List.of();
        publisher
                .beginHead(OutcomeType.CONTROL)
                .requestSequence(session.highestRequestSequence)
                .orderId(session.historyId)
                .remainingQuantity(reportedBlocks.size());
        publisher.publishOutsideChain();
        if (hasPosition) {
            session.loginSequence = publisher.getOutcomeSequence();
        }
        if (previousGeneration > 0) {
            publisher.publishSuperseded(session, previousGatewayId);
        }
        reportedBlocks.forEach(block -> publisher.publishUsedPairs(session, block));
    }

    void applyUse(Session session) {
        if (RequestSequences.getGeneration(entry.requestSequence()) != session.getGeneration()) {
            publisher.publishControl(OutcomeReason.DISCONNECTED);
            return;
        }
        publisher.publishControl(OutcomeReason.NONE);
        long counter = RequestSequences.getCounter(entry.requestSequence());
        if (counter == RequestSequences.MAX_COUNTER) {
            session.historyId = (int) entry.clientOrderId();
            return;
        }
        long[] words = getOrCreateBlock(session, counter).words;
        words[0] |= entry.clientOrderId();
        words[1] |= entry.price();
        words[2] |= entry.quantity();
        words[3] |= entry.relatedId();
    }

    private static UsedPairBlock getOrCreateBlock(Session session, long blockIndex) {
        for (UsedPairBlock block : session.usedPairBlocks) {
            if (block.blockIndex == blockIndex) {
                return block;
            }
        }
        session.usedPairBlocks.add(0, new UsedPairBlock(blockIndex));
        return session.usedPairBlocks.get(0);
    }
}
