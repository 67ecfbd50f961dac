"""The defects that check_mutations.py introduces. source is MODULE/CLASS."""

from collections import namedtuple

Mutation = namedtuple("Mutation", "name source original replacement")

MUTATIONS = [
    Mutation(
        "no-fence-check",
        "journal/Promise",
        "return writerEpoch > epoch || (writerEpoch == epoch && writerOwnerId == ownerId);",
        "return true;",
    ),
    Mutation("ack-after-one-replica", "journal/EpochWriter", "other != follower &&", ""),
    Mutation(
        "publish-before-commit",
        "partition/Sequencer",
        "sequence += count;",
        "sequence += count; replica.advanceCommittedSequence(sequence - 1);",
    ),
    Mutation(
        "deduplication-state-lost",
        "matching/SessionProcessor",
        "long storedSequence = SessionTable.getRequestSequence(session);",
        # Keeps the generation and forgets the counter, in the owner and in every replay alike.
        "long storedSequence = createRequestSequence(getGeneration(SessionTable.getRequestSequence(session)), 0);",
    ),
    Mutation("voting-learner", "journal/Acceptor", "recovery.isVoting(log.getPairId()) &&", ""),
    Mutation("no-log-sync", "journal/Segment", "JournalFiles.syncFile(target);", ""),
    Mutation(
        "ack-before-sync",
        "journal/Replica",
        "storage.writeBatch();",
        "storage.writeBatch(); replies.releaseSealedReplies();",
    ),
    Mutation(
        "takeover-adopts-shorter-log",
        "journal/Takeover",
        "other.end().isAfter(end) ? other.end() : end",
        "other.end().isAfter(end) ? end : other.end()",
    ),
    Mutation(
        "uncommitted-entries-served",
        "journal/ReadServer",
        "serveRead(read, read.log().getCommittedSequence());",
        "serveRead(read, read.log().getLastSequence());",
    ),
    Mutation(
        "append-after-seal",
        "partition/SourceMigration",
        "pair.redirectConsumers(",
        "pair.getSequencer().appendSeal(pair.getSequencer().getControlEntries().encodeGatewayLost(1));"
        " pair.redirectConsumers(",
    ),
    Mutation(
        "handoff-tail-taken-as-committed",
        "partition/FollowedPair",
        "current.advanceCommittedSequence(committedSequence);",
        "current.advanceCommittedSequence(tail.getNextSequence() - 1);",
    ),
    Mutation("fenced-owner-keeps-tail", "partition/PairLifecycle", "replica.discardUncommittedEntries();", ""),
    Mutation(
        "command-gap-accepted",
        "partition/Ingress",
        "recordCommandGap(subscription);",
        "subscription.recordCommands(row.recordCount, subscription.getLastEntrySequence());",
    ),
    Mutation(
        "new-owner-ignores-cursor",
        "partition/Publisher",
        "cursor == Records.NEWEST_CURSOR ? outcomes.getNextSequence() - 1 : cursor;",
        "cursor == Records.NEWEST_CURSOR ? outcomes.getNextSequence() - 1 : cursor + 1;",
    ),
    Mutation("released-pair-leaks-pages", "partition/MatchedPair", "state.close();", ""),
    Mutation("gateway-loss-not-detected", "partition/Ingress", "gatewayLossDetector.checkGateways();", ""),
    Mutation(
        "access-change-confirmed-early",
        "coordinator/AccessChanges",
        "isAppliedByEveryPair(context.view, change.issuedRevisions())",
        "true",
    ),
    Mutation("no-resend-after-route-change", "gateway/PairChannel", "firstUnsent = window.peekFirst();", ""),
    Mutation(
        "resume-refuses-without-feed",
        "gateway/ResumeReplay",
        "outcome == null ? 0 : outcome.requestSequence",
        "outcome == null ? endRequestSequence : outcome.requestSequence",
    ),
    Mutation(
        "login-fences-only-named-pairs",
        "gateway/SessionLogin",
        "!continuesLastLogin || replaysUnnamedPairs()",
        "false",
    ),
    Mutation(
        "cancels-overtake-queued-orders",
        "gateway/SessionPair",
        "unrefusable == null || (refusable != null && refusable.requestSequence < unrefusable.requestSequence)",
        "unrefusable == null",
    ),
    Mutation(
        "standby-ignores-takeover",
        "partition/PairLifecycle",
        "follower.requestTakeover(observedEpoch, disconnectedMillis);",
        "if (follower.getReplica() == null) { follower.requestTakeover(observedEpoch, disconnectedMillis); }",
    ),
    # The reference matcher agrees with each of the following, because they change only the entries.
    Mutation(
        "timestamps-stop-in-journal-stall",
        "partition/Sequencer",
        "stampLastEntries(unstampedCount, clock.getTimestampNanos());",
        "stampLastEntries(unstampedCount, clock.getTimestampNanos() - getCommitStallNanos());",
    ),
    Mutation(
        "clock-step-moves-deadlines",
        "partition/Sequencer",
        "enqueueTimeout(timestampNanos, stepNanos);",
        "enqueueTimeout(timestampNanos, 0);",
    ),
    Mutation(
        "new-owner-trusts-wall-clock",
        "partition/EntryClock",
        "wallClockAhead ? minOffsetNanos : Math.max(minOffsetNanos, wallOffsetNanos)",
        "wallOffsetNanos",
    ),
    Mutation("attempt-renews-grace-period", "gateway/SessionPairs", "relatedId = accepted ? 0 : 1;", "relatedId = 0;"),
    Mutation("attempt-stops-grace-period", "gateway/SessionPairs", "price = accepted ? 1 : 0;", "price = 1;"),
    Mutation(
        "grace-period-lengthened",
        "gateway/SessionPairs",
        "cancelGraceMillis = millis;",
        "cancelGraceMillis = millis * 12 / 10;",
    ),
    Mutation(
        "grace-period-shortened",
        "gateway/SessionPairs",
        "cancelGraceMillis = millis;",
        "cancelGraceMillis = millis * 9 / 10;",
    ),
    Mutation(
        "timeout-splits-command",
        "partition/Sequencer",
        "entries.appendRecords(buffer, offset, recordCount);",
        "entries.appendRecords(buffer, offset, Math.min(1, recordCount)); unstampedCount += Math.min(1, recordCount);"
        " if (recordCount > 1) { enqueueProbe(); enqueueCommands(buffer, offset + 68, recordCount - 1); }"
        " if (recordCount >= 0) { return; }",
    ),
    Mutation(
        "snapshot-omits-continuations",
        "matching/PairState",
        "continuations.writeFields(fields);",
        "fields.putInt(0);",
    ),
    Mutation(
        "resume-skips-continuations",
        "protocol/Continuations",
        "return distance == 0 ? outcome.previousSessionSequence() : outcome.sequence() - distance;",
        "return outcome.previousSessionSequence();",
    ),
]
