# Where the time goes

The main job is a surge of 200,000 commands/s on a pair with 2.1M resting orders, which the policy moves to a standby and an operator then moves by snapshot.

**This is not the full size.** No cluster of machines was available, so all nodes and the load generator shared one idle 32-core AMD EPYC virtual machine. `venue-local` has the
brief's 400 pairs, 40 partitions, 20 gateways and 60,000 sessions, but 50 instead of 3,000 commands/s on each other pair: 220,000/s instead of 1.4M/s. `slice` has a tenth of the
nodes at the full rates, 320,000/s. No heavier load was tried here. [The venue on separate machines](venue.md) has the earlier runs at the full rate.

```sh
tools/measure_time.py scenarios/slice.yaml
tools/measure_time.py scenarios/venue-local.yaml
```

Each figure is the median of three runs, of 821107e8 for `slice` and of 718463b6 for `venue-local`. They alternated with release 0.4.0. No run had a violation or an unresolved command.
Times are in ms, and "a / b" is the typical request and the slowest 1%. Stages and threads are of seconds 10 to 30, at the peak.

| | `slice` | `venue-local` | Limit, and how it was counted |
|---|---|---|---|
| **A command on the hot pair, client to ack** | 2.65 / 5.5 | 7.1 / 13.1 | 0.42: three loopback round trips of 0.1 and one `fdatasync` of 0.12, each timed alone on the idle machine |
| Over the limit | 6 times | 17 times | |
| Gateway's queue | 0 / 0 | 0 / 0 | 0 |
| Gateway to partition and back, with the next four | 2.36 / 5.0 | 5.8 / 10.5 | 0.32 |
| Sequencing | 0.07 / 0.72 | 0.08 / 0.79 | 0 |
| Commit | 1.31 / 2.6 | 3.7 / 8.2 | 0.22 |
| Of that, one replica's write and sync | 0.46 / 1.3 | 1.05 / 2.6 | 0.12 |
| Matching, with its queue | 0.31 / 2.1 | 0.79 / 3.2 | Under 0.001 for one command |
| Publishing | 0.07 / 0.10 | 0.07 / 0.36 | 0 |
| **The move to the standby** | 7.2 | 12.3 | 0.44: two commits, the seal and the new epoch |
| **The move by snapshot, 154 MiB** | 183 | 329 | Not measured: one copy of the pages over loopback |
| Snapshot and its transfer | 150 | 225 | |
| Catch-up | 25 | 99 | |
| Cutover | 4 | 9 | 0.44 |
| **Threads:** cores in user code, in the kernel, and waiting for a core | | | |
| Gateways | 1.6, 5.2, 0.5 | 2.8, 3.9, 3.4 | |
| Partitions | 1.9, 1.4, 0.5 | 5.5, 2.8, 4.8 | |
| Journal replicas | 0.7, 1.1, 0.5 | 0.8, 1.3, 0.6 | |
| Feeds | 0.4, 0.3, 0.3 | 0.5, 0.4, 0.4 | |
| Coordinators | 0.3, 0.1, 0.2 | 0.9, 0.2, 0.4 | |
| **The busiest thread,** in %: user code, kernel, waiting for a core, asleep | | | |
| Gateway | 23, 64, 0, 13 | 15, 24, 11, 50 | |
| Partition | 31, 35, 2, 32 | 19, 19, 11, 51 | |
| Journal replica | 15, 32, 9, 44 | 21, 39, 13, 27 | |
| **The worst second's p99** | 8.7; worst run 15 | 26.8; worst run 31 | |
| Release 0.4.0: the hot pair's command | 2.24 / 5.5 | 6.0 / 10.5 | |
| Release 0.4.0: one replica's write and sync | 0.36 / 1.3 | 0.79 / 2.1 | |
| Release 0.4.0: the worst second's p99 | 9.3; worst run 12 | 37.9; worst run 89 | |

A stage's figure is that of its slowest thread, so the stages do not add up. The kernel's share is the sockets, and on a replica also the disk; the two were not separated. A thread
sleeps while it waits for input, and a replica also while it waits for the disk. A move has one source and one target, so it has no share of finished machines. The round trip was timed from Python, and includes two wake-ups.

## What the table shows

- **Requests mostly wait, and most of all for the commit.** It is half of a request in both runs, and three times one replica's write and sync. That write and sync takes four to nine times as long as a bare one.
  The cause of either factor was not measured. Waiting for the previous batch and for a core are the likely ones.
- **In `slice`, the gateways are nearly busy,** with three quarters of their time in the kernel.
- **In `venue-local`, the machine is short of cores.** Ten threads wait for one at any time, and no thread is busy for more than 60% of the time. That is an effect of 70 processes on one machine.
- **Why the slowest were slowest.** In `venue-local`, the slowest second was that of the move by snapshot in two of three runs, which is more work. In the third, and in the worst run of `slice`, it was a second without a move.
  In the latter, matching on one partition took 12.6, for a reason that was not found.
- **The fixes since 0.4.0 cost 0.4 and 1.1 ms of a typical request,** or 18 and 19%. The replica's write and sync has grown by a quarter to a third, and it now also writes the restart mark twice for each batch. No run isolated that change.
  The medians of `slice` lie within the range of the three runs of 0.4.0, one of which had 2% of steal time. CPU time is the same.

## What stands in the way

Twice the limit is 0.84, which the commit alone exceeds. No speed work was done for this table.
