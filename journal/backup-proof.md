# Proving that a backup is complete

## Problem

Three bugs let `journal backup` exit with 0 without acknowledged orders: an [unannounced commit](bugs/backup-omits-unannounced-commit.md), an
[empty learner](bugs/backup-trusts-empty-learner.md) and a [rewritten file](bugs/repeated-backup-skips-rewritten-file.md). In each, the backup succeeded because nobody objected.

## Decision

The command reads every log's end from the voters, and compares the state in its own last file with them (`RequiredEnds`). A log passes if it ends before neither of two voters'.
That is the rule by which a takeover adopts a log, so it needs no knowledge of commits. With three answers, one replica's uncommitted entries do not block the backup.
An answer does not count if another replica knows a higher incarnation for its sender, or a higher disk generation.

| Option | Result |
|---|---|
| Only the source checks its peers | It cannot see the directory, so it misses the third bug, and a source of 0.4.0 would stay unchecked. |
| A new message for the ends | It needs the next feature level, so the backup before an upgrade would be unchecked. |
| The command sends `JournalRecover` with a zero vector (chosen) | Release 0.4.0 answers it after a sync, with every log and whether it votes. The request ends a replica's isolation for 2 s, so the command sends it only after two voters have shown the same generation. |

## Copying entries that are not known to be committed

A refusal alone could last indefinitely, because the log of a FIX session gets no writer until its next logon. So a voter now adopts a peer's later log, as a learner does.
It does so only while the peer's end is after its own, which is checked again when the entries arrive. It therefore never replaces an entry that it has acknowledged to a later writer.
`ReplicaProtocolTest.shouldNotReplaceAcknowledgedEntriesWithAPeersEarlierLog` fails without that second check.

The first version copied from any peer that was ahead. `ReplicationTest.shouldNotCommitEntriesOfOneRestartedReplica` then failed: entries of one replica spread, and were committed
after its restart. That is safe but needless, so a replica now copies only while it has reached the ends of no voter.

A peer of 0.4.0 reports its end only if that is in its promised epoch. Beside two such peers, `status` can miss entries behind an abandoned takeover. The command's proof does not.

## Does the simulation find the bugs?

`BackupScenario` takes 12 backups per seed under the faults of `FaultScenario`, and restores the directory in another simulated group after each attempt. About 42% of the attempts succeed.
These are seeds 1 to 200, with parts of the fix removed:

| Removed | Seeds that lose an acknowledged entry |
|---|---|
| The proof, and the peers' log ends | 4 |
| The proof, and the test for a voter | 6 |
| The proof, and the test for a higher file identifier | 1 |
| All three of those, but not the proof | 0 |
| Nothing | 0, and 0 of seeds 1,000 to 3,999 |

## Groups from different runs

An independent model-run check of the promises noted that `journal restore` accepts a group from an earlier run than group 0. That stays so. A backup that is killed between two
renames of its manifests leaves this state, and must stay restorable. The catalog is also newer than the other groups in every backup, because group 0 is copied last.

On real processes, a second backup was killed before it renamed the manifest of group 1. Between the two runs, one pair of that group was added, one halted, one delisted, and a key was revoked.
The restore printed each group's own time. Group 1 had the orders of the first run, except those that the revocation and the delisting cancelled. The added pair started empty, and the halt held.
`JournalBackupTest.shouldRestorePreviousManifestOfAGroupIfBackupFailsBetweenRenames` keeps this state restorable, and the runbook describes it.

## On real processes

Four backups of two groups took 3 to 5 s each at 64,000 commands per second, two of them with one replica of each group stopped. With the trigger of the first bug, the command
refused a source of 0.4.0. It succeeded once the source alone was upgraded, and 0.4.0 restored all 9,252 orders from that backup.
