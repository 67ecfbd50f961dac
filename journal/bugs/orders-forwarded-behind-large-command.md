# Gateways kept forwarding orders behind a large command

- **Status:** Fixed. The commands that were forwarded earlier [still wait](sweep-stalls-pair.md).
- **Found by:** the project's own notes, K26 and K27.
- **Symptom:** a session sent its first order 40 ms after the start of a sweep or a fill-or-kill check, and waited up to 603 ms for an ack instead of getting a refusal.
- **Cause:** credits counted commands at their past cost, which changes only when a command ends.
- **Fix:** the owner counts the work of the unfinished command. Once that exceeds the pair's grant, each shard has one order credit until the command ends, and the gateways' timeout refuses the rest.
- **Not chosen:** no credit, which gateways take for a full book, and which refuses on arrival even if the command ends 1 ms later. A timeout in the gateway cannot tell a large command from a slow commit.
- **Cost:** a command of over about 45 ms now causes refusals.
- **Tests:** `LargeCommandTest.shouldRefuseTheOrdersThatArriveDuringALargeCommand`, `ScanFloodTest.shouldLimitASessionsScansBeforeItsFirstScanHasEnded`.
