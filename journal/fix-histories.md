# How a FIX session notices that its log was rolled back

## Problem

A session's log is in journal group 0, and is restored with it. The client then has higher sequence numbers than the log. FIX treats that as lost messages, and
repairs it by itself: the engine resends its old requests, and ignores the gateway's new reports as duplicates. No check of the numbers can tell a rollback from a
real gap.

## Where the history is stored

Only the chosen option was built.

| Option | Result |
|---|---|
| In `EPOCH_START` | A refused logon also appends one, and the one before the last transaction can be millions of entries back. A logon reads only the end of the log. |
| A new record type | Release 0.4.0 fails on it, so the fix would wait for `upgrade finalize`. |
| Before the two numbers that end each transaction (chosen) | Release 0.4.0 reads the last 8 bytes and skips the rest of that record, so no feature level is needed. It costs 12 bytes per transaction. |

The same fields say whether the open orders still have to be restated, so an interrupted restatement is repeated on any gateway.

At first they held only the group's history generation. A test with old disks that only a surviving copy of the catalog revealed then showed that the generation can stay
the same, although the coordinator records a restore and suspends logins. The fields therefore also have the catalog's number of restores. The generation is still needed, because
it comes from the replicas, and the gateway's catalog may be outdated. A late copy of the catalog that adds an earlier restore costs each client one further reset.

## Logs that name no history

A log that is empty, or that an earlier release wrote last, matters only if the group has had a loss. Refusing all of those would force a reset in an ordinary upgrade
of a cluster that was once restored. The log does hold its last login's generation, which [skips 2^19 for each restore](bugs/restored-registry-repeats-generations.md)
since the key was created. If the catalog counts more, the log is from before a loss. This needs the whole state and a confirmed catalog, so that one logon is slower.

A session whose last login ran at feature level 1 has no count. On a restored cluster it has to reset once, even if it has logged on since the restore.
A gateway of 0.4.0 makes no check, so a restore in the middle of an upgrade is protected only on the upgraded gateways.

## What the client is told

The refusal is a `Logout` with `MsgSeqNum` 0, like other errors that the client must correct, so the attempts of an engine change nothing.
The end of the restatement has the form of an empty mass status. A `News` message would be the natural choice, but an engine without a handler for it
responds with a `BusinessMessageReject`.

The lost entries may have used pairs for which the log has no cursor. That resume names every pair, and reads those chains from their start. It skips the orders of other
protocols there, because a key that has traded for years without FIX would otherwise receive all of that.

A pair can [return after that resume](bugs/fix-restatement-omits-imported-pair.md). The flags therefore also hold the number of pairs from before the restore that
the last restatement covered. A catalog never removes a pair, so a higher number means that the restatement is due again.

## Identifiers

An `ExecID` gets the outcome's timestamp as a suffix from the pair's [first ambiguous sequence](cursor-history.md) on. A suffix on every report would be simpler,
but would change the documented form on clusters that never lost anything. The history generation would not do: a report that is repeated after a restore must keep its identifier.

An `OrderID` gets the timestamp of the order's ack in the same way. Later outcomes do not have it, so the order stores it. That needs FIX session log 6, and a gateway of
0.4.0 would reject a cancel that names such an identifier.
