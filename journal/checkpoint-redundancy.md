# Checkpoints in the redundancy

## Problem

Checkpoints were treated as a cache. A restore, or the replacement of a group's three disks in turn, left none while `status` said ready. After 19M entries, a takeover
went from 0.17 s to 13 s. The owner did not store another, because it counted only the work since the checkpoint that it believed to exist.

## Who restores a lost copy

Only the last option was built.

| Option | Result |
|---|---|
| Store all three copies | Adds half to the owner's upload for every checkpoint, and three replacements still lose them all. |
| The owner stores again whenever a copy is missing | Needs no verification. But each replacement freezes and encodes two thirds of all books on the order path, and the older checkpoints are lost, which feeds need for a day of statistics. |
| Every replica copies every checkpoint | A hot pair stores one every 2 s, so the replicas' links would carry a third copy all the time. |
| The coordinator compares the lists | Another leader's task, and no repair without a leader. |
| A replica copies what only one peer has, and the owner stores only what no replica has (chosen) | No transfer in normal operation, apart from one backfill of older checkpoints for each pair and replica. |

All parties use one subscription, `WatchCheckpoints`, so an idle pair costs nothing after the first inventory. A stopped peer's last inventory still counts. Otherwise
each restart would copy two thirds of the checkpoints while the group has only two replicas.

## What identifies a checkpoint

The plan was to compare a checkpoint with the log's state hashes. The log has none: only a migration's probes exchange them. What a checkpoint does have is the
sequence and timestamp of its last entry, which [identify a history](lost-entries.md) everywhere else. So a replica asks the journal for that entry before it lists a copy,
and a backup and a restore look it up in the copied files. One test covers another cluster, a discarded history and a checkpoint beyond the backup's end. The file format is unchanged.

That test does not find a state that was already wrong when it was encoded. A hash in the log would, but it needs an entry type in the matching rules, a way for the
owner to learn the hash at a sequence that its standby chose, and a hash function that never changes within a rules version. It was not built.

## When the status reports an absence

A limit on the replay alone does not work: a pair at 200,000 commands/s passes 13 intervals between two stores. The owner therefore reports a pair only beyond four intervals
and with a cause: the newest checkpoint of the group has disappeared, the last store has failed, or the pair arrived without any.

## Backup

The checkpoints are downloaded before the archive files. After them, a first backup of days would find only checkpoints beyond its end. Each run takes only the newest,
and the earlier runs' are thinned, so a first backup costs one copy of the live state.

## Result

Four pairs with books of 5,000 orders, on real processes. Each figure is one run on a shared 32-core machine with a load average of 120 to 170, so the counts and CPU
seconds matter more than the times. The pairs were idle and had a fresh checkpoint, which is the best case; a trading pair adds its usual interval.

| | 0.5.0, 3.9M entries | 0.5.0, 19.9M | Now, 3.9M | Now, 19.9M |
|---|---|---|---|---|
| Checkpoint files after three replacements | 0 | 0 | 30 | 39 |
| The next takeover: entries after the newest checkpoints | 3,910,083 | 19,898,933 | 106 | 106 |
| The same: the partitions' CPU seconds; ms without an owner | 3.4; 1,784 | 8.7; 6,212 | 0.4; 119 | 0.2; 129 |
| Restore: entries after the restored checkpoints | 3,910,080 | 19,898,930 | 103 | 103 |
| The same: the partitions' CPU seconds from their start, less those of a cold start; ms without an owner | 4.5; 1,082 | 16.8; 3,833 | 4.3; 383 | 0.4; 263 |
| CPU seconds of `journal restore` | 2.5 | 3.7 | 3.2 | 4.4 |
| CPU seconds of a replaced replica, median of three | 8.3 | 11.9 | 8.4 | 12.3 |

A cold start alone took 15 to 19 CPU seconds in these runs, so that difference has an error of about 4. The last two rows still grow with the log, because both copy every archive file.
[An archive store](archive-store.md) would remove that.

The random simulation deletes checkpoints, replaces three disks in turn, and takes and restores backups (`CheckpointCheck`). With the repair disabled, seeds 6, 25 and 53 of the
first 100 reported a ready group without a second copy. A discarded history's checkpoint stops the pairs by design, so only `CheckpointRedundancyTest` covers that.

## What failed

- A replica published its inventory every 250 ms, also after a repair. The next replacement within that time looked like a loss to the owner, which stored a needless checkpoint.
  A repaired copy is now published at once.
- A first draft listed all checkpoints at the start of a backup. A hot pair would have replaced its own before their turn, so each pair is listed when it is fetched.

## Stores slowed down a repair

At commit 082a3934, seed 452 timed out after its third replacement with `it has not copied the checkpoints of pairCount=1`. The first guesses were a wait in
`EntryVerifier` and a loop of copies. Both were wrong: each verification took under 1 ms, and the repair kept advancing.

The seed sets `max_write_bytes_per_second` to 100,000, which is 2.8 of its checkpoints per second. In the 9 s before the timeout, the new replica received 24 stores, which
alone nearly fill that limit, and started 12 copies. `TransferScheduler` gave each permit to a random transfer, so a copy's share shrank as stores queued up. One copy
waited more than 5 s for its only write. The status was correct.

| Order of the permits | Seed 452 with a timeout of 60 s: seconds until ready after each replacement |
|---|---|
| Random | 1.4, 3.4, 16.6 |
| Oldest transfer first | 8.4, 10.4, 35.8 |
| Copies before stores | 2.0, 1.2, 2.8 |

Each row is one run, and the runs diverge before the first replacement ends. The last order was not adopted: a repair of more than 10 s would make the stores on that replica
time out, and with a peer down they have no other replica. Copies now come first in half of the rounds, which leaves stores a share too.
`CheckpointRepairRateTest` failed before that: a copy that needs 0.8 s at the limit took 7.5 s beside eight stores.

With that share, 2 of 1,000 seeds still missed the 9 s, now while an owner stored a replacement. A second timeout in the check hid that, and was withdrawn. The stores of pairs without a checkpoint on a server then got the priority of copies, which left a copy too small a share.
A rank of their own between copies and ordinary stores still failed seed 452. Copies and those stores now precede ordinary stores in seven rounds of eight.
The share is one of write permits; stores can still fill the buffers that a copy needs.
Seeds 1 to 2,000 then had one timeout, seed 1924, which is not examined.
