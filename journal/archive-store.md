# Backups and replacements that do not grow with age

## The repeated backup (built)

Each run read every earlier file again, which is 45 TB a month at the target venue. It now reads the newest one, which proves that the source continues the same history, and the
next 256 MiB in rotation. `--verify-all` keeps the former check. The cost is that a damaged old file is found later: an hourly backup audits 180 GB a month, so a large
venue must schedule the full check itself. A budget in proportion to the new files was rejected, because a run after a long pause would then take twice as long.
A first version also left missing and truncated files to the rotation, and so exited with 0 for a backup that could not be restored; an independent model-run check found that.
Every run now reads each file's footer and directory, which still grows with the number of files. The gain was not timed. At 19.9M entries the whole backup had only 300 MB.

A first backup, a change of its source, a restore and a replica's replacement still copy every archive file.

## The archive store (a design, not built)

The obstacle is that a replica's archive files are its own. Each closes its segments at other entries, so no file of one replica can stand in for another's, and
`ArchiveRepair` rebuilds each file from entries.

| Part | Design |
|---|---|
| Object | An archive file, named `CLUSTER/GROUP/HISTORY/MEMBER-INCARNATION/FILE_ID` and written with a condition that it does not exist. A file's index already gives each log's range. |
| Chain | The files of one disk form a chain. A replacement starts a new chain at the log ends that the store covers, and its first file names the objects that it continues. A reader follows those names, so boundaries need not agree. |
| Deletion | `ArchiveOffloader` deletes a local file once two stores, or one that declares its own redundancy, have returned its checksum, and no pair's newest checkpoint with two copies needs an entry of it. `CheckpointInventories` gives that bound to every replica. |
| Replacement | The learner already skips the entries that both peers have archived, and records a gap. It would leave the gap unfilled where the store covers it, and copy the checkpoints as it does now. |
| Checkpoints | An archived checkpoint becomes an object instead of a local file, named by its last entry's sequence and timestamp. `HistoryCheck` then applies to it unchanged. Today these are the only checkpoints that a replacement loses. |
| Backup and restore | A manifest names the store's chain, the local files after it and the checkpoints. A restore writes only the latter two. `GroupCopy` is the one reader of a backup's logs, and would read through the chain. |

Open questions: a new history must name the prefix of each log that it inherits. An idle pair without a checkpoint must not pin a local file, so reads from the store must
be fast enough for its takeover. The catalog's log and the FIX sessions' logs have their own checkpoints, which the bound must include.
