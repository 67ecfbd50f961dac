# Independent check on separate machines

## Problem

SIGKILL keeps the page cache, so no local test shows whether an acknowledged order survives a power loss. The product's
verifier also shares its authors' reading of the rules. `tools/promise-check` is a second client, matcher and checker,
written from the mission, the invariants and the user docs, without reading the Java sources or this journal. Its matcher
agreed with the product on its first run, so `docs/matching-rules.md` was sufficient for the cases that the load reaches.

## Promises

| # | Promise | Source | How it was checked |
|---|---|---|---|
| 1 | An acknowledged order is durable, and is in the stream exactly once | Mission 1 | Every received report equals the stream, byte for byte, also after both feeds regenerated from empty disks |
| 2 | One gap-free sequence per pair | Mission 2 | Every subscriber, across reconnects |
| 3 | Replay gives identical trades, in price-time priority | Mission 2, matching rules | The Python matcher on every outcome; `beacon replay` |
| 4 | One emitter per epoch; no entry in a sealed epoch | Mission 3, invariants 4 and 5 | Every frame, `EPOCH_START` and `SEAL` |
| 5 | No outcome is retracted, and all copies are identical | Mission 3, invariant 10 | Sessions, two subscribers, and a final reread |
| 6 | No command is dropped; errors are retryable | Mission 4 | One result per command, before its resume completes |
| 7 | Results in submission order, acks before fills, each report once | Mission 4, binary protocol | Result order and chains |
| 8 | A refusal is definite; commands are sequenced in order and as sent | Invariants 6 to 8 | The stream against the sent commands |
| 9 | Cutover delay has a p99 under 50 ms | Mission 4 | **Not checked** |
| 10 | Cancel-on-disconnect cancels when a login ends | Binary protocol | Only the effect of the entries, **not that they are written** |
| 11 | Recovery from crashes and power loss needs only a restart | Journal, operations | No unresolved command at the end of a run |
| 12 | An empty replica catches up; a full disk is reported and recovers; feeds regenerate | Journal, architecture | Runs 3 and 4 |
| 13 | Trading continues without coordinators and ZooKeeper | Operations | Run 2: no result waited 1 s during that outage |

## Set-up

14 virtual machines with 2 to 8 cores: 3 journal replicas, 2 partitions, 1 spare, 2 gateways, 2 feeds, 3 with a
coordinator and ZooKeeper, and 1 for the clients, which had no faults. Links were authenticated, without TLS. A power
loss killed a machine's processes and discarded its unsynced writes; it did not tear a 4 KiB block. Nodes were restarted
1 to 6 s later.

Nine recording sessions on seven accounts sent 250 commands/s each, on the hot pair and three others.
`beacon bench --attach` added 8,000 to 20,000 commands/s on the hot pair for parts of runs 2 to 4, with 150,000 preloaded orders.

## Runs

| Run | Commit | Seed | Faults | Recorded commands | Result |
|---|---|---|---|---|---|
| 1 | a82138b | 2064890859 | Power loss of 1, 2 and 3 journal replicas, then of the whole cluster | 197,537 | **Failed**: 1,522 unresolved, 57 reports undelivered |
| 2 | a82138b | 1927785375 | Power loss of a partition (6 times), the whole cluster (3), each gateway, a feed, all coordinators with ZooKeeper | 450,283 | No violation |
| 3 | a82138b | 402892062 | 7 network partitions, 4 of them one-way; pauses of a partition (62 s), each gateway, a replica, all coordinators; 1 disk at 20 IOPS; 3 at 100 IOPS, then power loss of the whole cluster; 2 full disks; a replica's machine replaced, then power loss of another | 693,465 | No violation |
| 4 | 04161a0 | 509003022 | From empty disks: power loss of the whole cluster (3 times, the last with 3 full journal disks), a partition (5), all partitions | 377,742 | No violation |
| 5 | 04161a0 | 1591095589 | Power loss during the snapshot phase: the target, the source, all partitions | 100,996 | No violation |

Runs 1 to 3 share one history of 4,873,988 outcomes, 328,805 trades and 627 handoffs. Runs 4 and 5 share one of 2,559,471
outcomes, 139,621 trades and 26 handoffs. The Python matcher reproduced every outcome. After runs 3 and 4 both feeds
regenerated from empty disks, and every earlier outcome was identical, including all 196,015 acks of run 1. After run 3
they did so from the replaced replica and one other. `beacon replay` passed on all four pairs and the session registry
after runs 3 and 4, and on the hot pair after run 5. The four `bench` runs (4.3 million commands) passed their own verifier.

| Fault | Longest wait for a result, restart included |
|---|---|
| Power loss of one partition | 1.0 s |
| Power loss of 2 or 3 journal replicas | 6.3 to 7.6 s |
| Power loss of all partitions or of the whole cluster, except run 1 | 8.8 to 12.3 s |
| Both shared partitions cut off from the journal for 6 s | 6.5 s; the spare did not take over in that time |
| A paused gateway | 3.1 s, which is the client's own timeout |

## Findings

1. **The cluster did not start after its first power loss** (run 1). ZooKeeper does not sync its initial `snapshot.0`.
   Two members had an empty file and a synced log, and exited at every start with `No snapshot found, but there are log
   entries`. Without a leader no pair got an owner. The outage lasted until their directories were emptied by hand, about
   210 s later; the remaining faults planned for that run fell inside it and prove nothing. No acknowledged order was lost.
   6a32b3b fixes it. In run 4 the power loss emptied `snapshot.0` on all three members, and results resumed after 9.0 s.
2. The multi-machine example in `docs/configuration.md` did not start at a82138b, because it had no `tls` key. It has one now.
3. A migration whose target lost power was recorded as `aborted (requested)`, although no operator aborted it (run 5).
   This affects only the explanation. It was not fixed at 04161a0.

## Mistakes and gaps of runs 1 to 5

- The loop that requested migrations in runs 2 to 4 used the wrong admin port for two coordinators, so it worked only
  while the first one led. Few power losses in those runs hit a migration. Run 5 aimed them, with
  `snapshot_bytes_per_second` at 5 MB/s. **No power loss is known to have hit catch-up or cutover.**
- Full disks made a write-ahead log write fail on one replica only. Elsewhere only archiving and segment preparation
  failed, because prepared segments still had room. A group with two replicas that cannot write was not reached.
- The first reread after run 1 used an empty key and received nothing. The reread after run 3 replaced it.
- Not covered: TLS, FIX, WebSocket, damaged or old disks, fsync errors, halts, and account and book limits.

## Second check: runs 6 and 7

The transport, the throttle, journal recovery and failure detection changed after run 5. A second author, who did not read
the Java sources either, repeated the check with the same recorder and checker, and aimed at the gaps above.

15 virtual machines: as before, with a third shared partition and 12 pairs. Each run started from empty disks. Twelve
sessions sent 250 commands/s each, and `beacon bench --attach` added 9,000 commands/s for 60 s, with 50,000 preloaded orders.
All 12 pairs migrated back to back, with uncapped snapshots. Two settings differed from the defaults: `warm_up_millis` was
1,000 for faster restarts, and `segment_bytes` was 2 MiB so that a full disk reaches the write-ahead log. For part of each run
two journal disks were capped at 80 or 100 IOPS, which lengthens cutover from about 7 ms to about 90 ms.

| | Run 6 | Run 7 |
|---|---|---|
| Commit | 77c1a54 | d463b38 |
| Seeds: recorder, `bench`, faults | 2031922903, 671279745, 771403 | 345763854, 740832944, 5520917 |
| Power losses of one or two partitions | 26 | 20 |
| Power losses of the whole cluster | 2 | 3, the last while two journal disks were full |
| Two replicas unable to write | 44 s, with a power loss of the third | 14 s, until that power loss |
| Other faults | Power loss of a replica and of a gateway; 3 one-way network partitions; 30 ms delay on two replicas | The same, with 2 one-way network partitions |
| Recorded commands | 861,842 | 812,081 |
| Outcomes, all reproduced by the Python matcher | 2,086,313 | 2,005,277 |
| Trades; handoffs; takeovers | 129,037; 22,885; 204 | 122,994; 19,872; 144 |
| Violations; unresolved commands | 0; 0 | 0; 0 |

After each run `beacon replay` passed on all 12 pairs and the session registry. Both feeds then regenerated from empty disks,
and every outcome was identical. Both `bench` runs passed their own verifier. No node exited by itself.

With two full disks, both replicas logged a failed write-ahead log write. The sessions' last report arrived within about
10 ms of the second failure, and none arrived until space was freed.

### Migrations that a power loss interrupted

The phase is the last one in the migration's record. A process on each partition's machine wrote the time every millisecond,
which dates the power loss. Clocks differed by up to about 45 ms, so the counts are approximate. One power loss interrupts
several migrations. Each cell is run 6 + run 7.

| Phase and result | Source lost power | Target | Both |
|---|---|---|---|
| Snapshot, aborted | 2 + 0 | 3 + 1 | 10 + 1 |
| Catch-up, aborted | 24 + 41 | 28 + 40 | 55 + 31 |
| Cutover, aborted | 0 + 0 | 3 + 11 | 17 + 10 |
| Cutover, completed | 4 + 8 | 0 + 4 | 1 + 0 |

In four cases the stream has a `SEAL` followed directly by a takeover, so the granted epoch never started.

### Stalls

| Fault | Longest wait for a result, restart included |
|---|---|
| Power loss of one or two of the four partitions | 3.3 s |
| Power loss of the whole cluster | 9.6 to 10.4 s; 20.9 s with two journal disks at 80 IOPS |
| Power loss of one replica or one gateway | Under 1 s |
| A partition receives nothing, or sends nothing | 1.3 s |
| A partition and the gateways are cut in one direction | Under 1 s in run 6; 3.6 s in run 7 (finding 5) |

### Findings

Neither affects a promise's safety, and neither was fixed at d463b38.

4. **A delay on two journal replicas throttles and aborts migrations of quiet pairs.** With 30 ms added to what two replicas
   send, and no other fault, 38 of 47 migrations were throttled and 16 of those aborted with `NO_PROGRESS` (run 7). Most took
   2 to 5 s instead of about 0.1 s, and ended with a lag of under 15 entries. Eleven of the pairs had about 125 commands/s.
5. **One takeover took 3.6 s** (run 7). The hot pair had just migrated to a partition whose output to the gateways was cut. The
   leader ordered the takeover 1.7 s after the cut, as documented, on the previous owner. It completed 0.3 s after the
   network healed, with 926,851 entries in the journal. The cause is unknown. Other slow takeovers of that pair took 0.8 s at
   378,000 entries and 2.0 s at 866,000, which suggests a replay from the first entry: back-to-back migrations may prevent
   checkpoints. But one replica held a checkpoint at entry 860,934, and a dependence on the cut is not excluded.

### Not checked in runs 6 and 7

- Commits after d463b38, and the default `segment_bytes` and `warm_up_millis`.
- Promises 9, 10 and 13, pauses, a replaced machine, and loads above 12,000 commands/s or books above about 55,000 orders.
- More than one journal group, torn blocks, and everything in the last item of the previous list of gaps.
