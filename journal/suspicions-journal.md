# Suspicions about the journal that are not bugs

Settled by reading the code.

| Suspicion | Reason |
|---|---|
| `CatchUp`: a replica under 1 s behind reports ready while it acknowledges nothing. | Readiness decides no commit: that needs two acknowledgements, and a copy acknowledges its target only once it is durable. The replica joins a quorum when it reaches that target, and reports `reduced redundancy` if it lacks an entry for 1 s, as docs/journal.md states. A peer that is restarted or replaced meanwhile recovers from both others, so it also finds the entries that this one lacks. |
| `JournalBackup`: older files of a backup are never verified again. | Each file is verified when it is written, each repeat checks that all exist and verifies the newest, and `journal restore` verifies all and fails on damage. So later damage to the backup's medium gives no wrong state. Reading the whole history at each repeat would take hours. |

**Repeating the restore runbook stops with "discarded history".** Not reproduced on real processes: three restores of one backup in a row
started and traded, and so did a repeated restore with one newer disk per group. The start fails if only one replica is restored into a group that has
continued after a restore, which the runbook "Discarded history" covers.
