package io.beacon.history;

import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.OutcomeDecoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares one session's chain in a pair's stream with what the session's clients sent and received. */
final class ChainChecker {
    private final int pairId;
    private final int sessionId;
    private final @Nullable RecordedSession session;
    private final StreamExtent extent;
    private final Findings findings;
    private final List<ChainSegment> failedSegments;
    /** Segments that the stream has not reached, by ascending startCursor. */
    private final ArrayDeque<ChainSegment> waitingSegments = new ArrayDeque<>(1);
    /** Segments that cover the next outcome. There are several only if clients of the session overlap. */
    private final List<ChainSegment> openSegments = new ArrayList<>(1);

    private @Nullable Login lastLogin;
    private long chainEndSequence;
    private long lastOwedSequence;
    private long highestRequestSequence;
    private int fenceGeneration;

    /** session is null if no recorded client logged in to it. Segments that differ from the stream go to failedSegments. */
    ChainChecker(
            int pairId,
            int sessionId,
            @Nullable RecordedSession session,
            StreamExtent extent,
            Findings findings,
            List<ChainSegment> failedSegments) {
        this.pairId = pairId;
        this.sessionId = sessionId;
        this.session = session;
        this.extent = extent;
        this.findings = findings;
        this.failedSegments = failedSegments;
    }

    /** Call by ascending startCursor, before the first outcome. */
    void addSegment(ChainSegment segment) {
        waitingSegments.addLast(segment);
        openReachedSegments();
    }

    void onFence(OutcomeDecoder fence) {
        fenceGeneration = RequestSequences.getGeneration(fence.requestSequence());
    }

    void checkOutcome(OutcomeDecoder outcome) {
        if (OutcomeTraits.isAck(outcome)) {
            checkCommandOrder(outcome);
            checkCommandOrigin(outcome);
        }
        chainEndSequence = outcome.sequence();
        if (chainEndSequence <= extent.lastOwedSequence()) {
            lastOwedSequence = chainEndSequence;
        }
        for (int index = openSegments.size() - 1; index >= 0; index--) {
            ChainSegment segment = openSegments.get(index);
            segment.digest -= OutcomeTraits.computeHash(outcome);
            if (chainEndSequence >= segment.lastSequence) {
                openSegments.remove(index);
                if (segment.digest != 0) {
                    failedSegments.add(segment);
                }
            }
        }
        openReachedSegments();
    }

    /** Call after the last outcome of the stream. */
    void checkChainEnd(long lastStreamSequence) {
        if (!extent.complete()) {
            openSegments.removeIf(segment -> segment.lastSequence > lastStreamSequence);
            waitingSegments.removeIf(segment -> segment.lastSequence > lastStreamSequence);
        }
        failedSegments.addAll(openSegments);
        for (ChainSegment segment : waitingSegments) {
            checkLoginCursor(segment);
            if (segment.outcomeCount > 0) {
                failedSegments.add(segment);
            }
        }
        for (Client client : session == null ? List.<Client>of() : session.getActiveClients()) {
            if (client.getCursor(pairId) < lastOwedSequence) {
                findings.violations.addViolation(
                        ViolationKind.UNDELIVERED_REPORT,
                        "the client did not receive the end of its chain: pairId=%s, %s, expectedCursor=%s, actualCursor=%s",
                        pairId,
                        client,
                        lastOwedSequence,
                        client.getCursor(pairId));
            } else if (client.getCursor(pairId) < chainEndSequence) {
                findings.addCount(Counter.WAITING_CHAINS, 1);
            }
        }
    }

    private void openReachedSegments() {
        while (!waitingSegments.isEmpty() && waitingSegments.getFirst().startCursor <= chainEndSequence) {
            ChainSegment segment = waitingSegments.removeFirst();
            checkLoginCursor(segment);
            if (segment.lastSequence > chainEndSequence) {
                openSegments.add(segment);
            } else if (segment.outcomeCount > 0) {
                failedSegments.add(segment);
            }
        }
    }

    private void checkLoginCursor(ChainSegment segment) {
        if (segment.loginGeneration != 0
                && (segment.startCursor != chainEndSequence || fenceGeneration >= segment.loginGeneration)) {
            findings.violations.addViolation(
                    ViolationKind.INVALID_LOGIN_CURSOR,
                    "a login returned a cursor that is not in the chain before its fence: pairId=%s, %s, generation=%s, cursor=%s, chainSequence=%s, fenceGeneration=%s",
                    pairId,
                    segment.client,
                    segment.loginGeneration,
                    segment.startCursor,
                    chainEndSequence,
                    fenceGeneration);
        }
    }

    private void checkCommandOrder(OutcomeDecoder ack) {
        if (ack.requestSequence() > highestRequestSequence) {
            highestRequestSequence = ack.requestSequence();
        } else if (ack.requestSequence() == highestRequestSequence) {
            reportCommand(ViolationKind.DUPLICATE_COMMAND, "the stream has a command twice", ack);
        } else {
            String problem = "the stream has a command after the later command "
                    + Login.formatRequestSequence(highestRequestSequence);
            reportCommand(ViolationKind.COMMAND_OUT_OF_ORDER, problem, ack);
        }
    }

    private void checkCommandOrigin(OutcomeDecoder ack) {
        long requestSequence = ack.requestSequence();
        int generation = RequestSequences.getGeneration(requestSequence);
        if (session != null && (lastLogin == null || lastLogin.generation != generation)) {
            lastLogin = session.findLogin(generation);
        }
        if (session == null || (lastLogin == null && session.isOutsideHistory(generation))) {
            findings.addCount(Counter.FOREIGN_COMMANDS, 1);
        } else if (lastLogin == null || !lastLogin.wasSent(requestSequence)) {
            reportCommand(ViolationKind.UNSENT_COMMAND, "the stream has a command that was never sent", ack);
        } else if (lastLogin.wasRefused(requestSequence)) {
            reportCommand(ViolationKind.REFUSED_COMMAND_IN_STREAM, "the stream has a command that was refused", ack);
        } else if (!isCoveredBySegment(lastLogin.client)) {
            checkUndeliveredAck(lastLogin.client, ack);
        }
    }

    /** If so, the digest proves that client received this ack, and {@link ClientChecker} has compared its content. */
    private boolean isCoveredBySegment(Client client) {
        for (int index = 0; index < openSegments.size(); index++) {
            if (openSegments.get(index).client == client) {
                return true;
            }
        }
        return false;
    }

    private void checkUndeliveredAck(Client client, OutcomeDecoder ack) {
        Command command = client.unresolvedCommands.get(ack.requestSequence());
        if (command == null) {
            reportCommand(ViolationKind.DUPLICATE_COMMAND, "the client received another ack for this command", ack);
        } else {
            client.checkAckContent(command, pairId, ack, findings.violations);
        }
    }

    private void reportCommand(ViolationKind kind, String problem, OutcomeDecoder ack) {
        findings.violations.addViolation(
                kind,
                "%s: pairId=%s, sequence=%s, sessionId=%s, requestSequence=%s",
                problem,
                pairId,
                ack.sequence(),
                sessionId,
                Login.formatRequestSequence(ack.requestSequence()));
    }
}
