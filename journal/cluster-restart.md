# Restarting a cluster with thousands of pairs

## Problem

A restart of every member under load took 12 to 16 s, and 57 s with 4,000 pairs. The logs and profiles of such restarts, with 4,000 pairs on a heavily contended
machine, showed these causes.

| Cause | Evidence | Change |
|---|---|---|
| A replica tested every byte of up to two unused segments for a batch header, before that code was compiled | 21 s from its start to its vote in one run | Horspool's search for the salt: 4 to 5 s in three runs. The old code also took 5 s when only the replicas started, so the gain depends on contention. |
| An archive read decoded 256 index rows for each file of its binary search, returned one file's entries, and waited for the event loop's sync | About 130 collections and 53 CPU seconds per replica | A cache of decompressed pages, up to 32 files per read and 64 reads per task: 14 to 26 CPU seconds, in restarts without clients |
| A reader repeated a queued read on the next replica after 100 ms | By reading the code | Its timeout allows for the client's other waiting reads |
| A returning replica copied four logs at a time | By reading the code | Up to 64 short logs |
| `String.format` built each archive path | 37 of the read worker's 115 samples | Concatenation |
| Each replica parsed the catalog copy of every member on its machine, and the launcher each copy four times | 107 of the main thread's 221 samples | Equal copies are parsed once |
| The launcher and each node built the model of all commands | 0.3 of 1.2 CPU seconds for `--help` | `node` and `cluster` build only their own |

The warm-up of partitions and gateways still takes 4 s. It overlaps the replicas' recovery and the election, and without it the backlog would meet uncompiled code.

`restart-long-tail` repeats such a restart. Its first run, at a fifth of its rates and a load average of 134 on 32 cores, left no command unresolved and recovered
after 28.6 s. The changes have not been timed on an idle machine, together or separately.

Two later runs at the full rates, on a machine with a load average of about 60, recovered after 15.0 and 13.4 s without a violation. The first one's logs show no single large cause:

| Step | Seconds |
|---|---|
| The scenario keeps the nodes down | 1.0 |
| A partition's JVM starts and reads its files | 2.1 |
| It warms up. The replicas vote 1.8 s before the end, so a shorter warm-up would gain no more than that | 5.4 |
| The leader hears it and orders the takeovers | 0.8 |
| 3,999 pairs get an owner | 1.8 |
| The pair with 2.1M orders gets one | 3.4 |

## Quiet pairs

A pair with one command per second reached 30,000 entries, and so its first checkpoint, after eight hours. A busy journal writes an archive file about
every second, so its takeover would read one entry from each of up to 30,000 files (computed). It now gets a checkpoint after about 600 seconds with
entries, which is 7 checkpoints per second for 4,000 such pairs. My first version counted each second as 50 units of work. With a low
`checkpoint_entry_count`, every quiet pair then stored one every few seconds.

## The start is bound by CPU time

On a saturated machine with up to 9 cores of steal time, `restart-long-tail` recovered after 28.8 s. The JVMs needed 5 to 13 s to reach their first log line, while 35 compiler threads waited
for a core. All 4,001 takeovers were ordered within 0.3 s, and 3,999 had ended about 1 s later. A shorter start needs less class loading and compilation, for example with a class data sharing archive.
