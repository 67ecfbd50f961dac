# Reporting and restoring a replica's redundancy

## Problem

`status` called a replica ready once it voted. Voting needs only outgoing connections, so a replica at a wrong address was
ready, as was one that lagged or could not repair a file. An emptied replica copied the whole history before it voted. With
60,000 FIX logs, a read of the archive exhausted the heap of all three replicas.

## Readiness

| Option | Result |
|---|---|
| Report these conditions as "not ready" | Not built. Coordinators count ready replicas as the quorum, so a cut between two replicas would mark every pair unavailable. |
| Let owners report each replica's lag | Not built. It misses logs without a writer, and the links between replicas. |
| **Replicas compare themselves with their peers, and report a degraded state** | Built. |

A lag on a log whose writer had left would never have ended, so the comparison also copies what is missing. It adopts the
peer's promise first; otherwise a stale writer could try to overwrite committed entries.

## Memory

Four things grew with the number of logs or logons: 64 cached indexes, a 17 KB chunk per active log, 16 bytes per epoch, and a
recovery response that had to fit a 16 MiB frame.

An index that lists only changed logs was rejected on paper: the binary search and the repair both need every log's range in
every file. Instead a worker merges the changed rows into the previous file's compressed pages, and readers load one page.

With 600,000 logs a replica's live heap is about 200 MiB. In a heap of 512 MiB, creating them within 15 s caused 23 to 60
allocation stalls per replica, and 49 to 90 before segments closed early on many changed logs; the host was contended. In a
first run with 512 MiB of direct memory, two replicas stopped working; with 1 GiB none did. The default is half of the machine.

## Voting early

| Option | Result |
|---|---|
| Copy the peers' archive files | Not built. Replicas close segments at different times, so the files of two peers do not fit together. |
| **Skip to what both peers have archived, and reserve file identifiers for the skipped entries** | Built. The repair of missing files fills the gap. |

With 60,000 logs and 2M entries/s of load, an emptied replica voted 2.7 s after its process started, with 20M entries of
history, and after 4.9 s with 200M on a contended host (one run each).
In simulated time it votes within 0.5 s with 10,000 and with 100,000 entries; the old code missed that with 10,000.
With 600,000 logs on a contended host it took 8 s and 18 s in two runs, so the time still grows with the number of logs.

In a whole cluster on one saturated 8-core machine at 207,000 commands/s, it voted 8.5 s after `cluster start` with 34 MB of archive, and after 8.0 s with
310 MB (one run each). That includes the start of two JVMs.

## A slow replica

A comparison is now answered after the next sync, so one response time covers the network, the CPU and the disk. The limit of 25 ms keeps a
replica in a more distant zone from being reported forever.
