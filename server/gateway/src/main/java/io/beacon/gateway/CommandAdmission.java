package io.beacon.gateway;

import io.beacon.cluster.Feature;
import io.beacon.protocol.CommandType;
import io.beacon.protocol.codec.RefusalReason;
import io.beacon.routing.OwnerConfirmations;

/** Refuses a client's command, or passes it to its pair's channel. */
final class CommandAdmission {
    private final Router router;
    private final RoundClock clock;

    CommandAdmission(Router router, RoundClock clock) {
        this.router = router;
        this.clock = clock;
    }

    /** command must already be in the session's reorder buffer. */
    void admitCommand(Session session, Slot command, CommandFields fields) {
        SessionPair sessionPair = command.sessionPair;
        CommandType type = fields.getCommandType();
        boolean refusable = type.isRefusable();
        if (sessionPair == null) {
            refuseUnknownPair(session, command);
        } else if (!fields.isPermitted(session.getAccountId(), session.hasTransferKey())
                || (!fields.optionalFields.isEmpty() && !router.isEnabled(Feature.MATCHING_RULES_6))) {
            session.refuseCommand(command, RefusalReason.NOT_PERMITTED);
        } else if (session.isAccountDisabled() && !type.isPermittedWhileDisabled()) {
            refuseDisabledAccount(session, command);
        } else if (refusable && command.arrivalNanos > fields.deadlineNanos) {
            session.refuseCommand(command, RefusalReason.PAIR_UNAVAILABLE);
        } else if (refusable && !session.getRateLimiter().tryAcquirePermit(clock.getNanos())) {
            session.refuseCommand(command, RefusalReason.RATE_LIMIT);
        } else if (!type.isAllocating() && sessionPair.channel.canListFullBook()) {
            sessionPair.channel.submitEntry(sessionPair, command, false); // A list then uses a cancel's credit.
        } else if (refusable && !sessionPair.channel.tryAdmitOrder(sessionPair)) {
            session.refuseCommand(command, RefusalReason.OVERLOADED);
        } else {
            sessionPair.channel.submitEntry(sessionPair, command, refusable);
        }
    }

    /** The refusal is final only if no pair was missing when the command arrived. No pair is ever added with a pairId below 1. */
    private void refuseUnknownPair(Session session, Slot command) {
        boolean mayExist = command.pairId > 0;
        command.resultHeld = mayExist;
        session.refuseCommand(command, RefusalReason.UNKNOWN_PAIR);
        if (mayExist) {
            session.confirmPairs(confirmed -> {
                if (!confirmed) {
                    command.refusalReason = RefusalReason.PAIR_UNAVAILABLE;
                }
                session.getReorderBuffer().releaseResult(command);
            });
        }
    }

    /** The refusal is final only if the account is still disabled after a confirmation, which follows the owner's access lists. */
    private void refuseDisabledAccount(Session session, Slot command) {
        command.resultHeld = true;
        OwnerConfirmations owner = router.getPartitionLinks().getConfirmations(command.pairId);
        session.refuseCommand(command, RefusalReason.ACCOUNT_DISABLED);
        long requestId = owner.requestConfirmation();
        owner.awaitResponse(() -> {
            if (session.isClosed()) {
                return;
            }
            if (!session.isAccountDisabled() || !owner.isConfirmed(requestId)) {
                command.refusalReason = RefusalReason.PAIR_UNAVAILABLE;
            }
            session.getReorderBuffer().releaseResult(command);
        });
    }
}
