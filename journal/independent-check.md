# Independent check

## Problem

SIGKILL keeps the page cache, so no local test shows whether an acknowledged order survives a power loss. The product's
verifier also shares its authors' reading of the rules. `tools/promise-check` is a second client, matcher and checker,
written from the mission, the invariants and the user docs, without reading the Java sources or this journal. Its matcher
agreed with the product on its first run, so `docs/matching-rules.md` was sufficient for the cases that the load reaches.

## Promises

Runs 1 to 7 used only the binary protocol without TLS. They checked promises 1 to 8 and 11 to 13, and the effect of the entries
of promise 10. The [third check](#third-check-three-protocols-tls-and-market-data) covers the rest.
The [fourth check](#fourth-check-acting-leaders-overload-and-long-resumes) adds overload, and the
[ninth](#ninth-check-release-040) is the latest.

| # | Promise | Source | How it is checked |
|---|---|---|---|
| 1 | An acknowledged order is durable on 2 of 3 replicas, and is in the stream exactly once | Mission 1 | Every received report equals the stream, also after a power loss of all machines that empties one journal disk, and after both feeds regenerated from empty disks |
| 2 | One gap-free sequence per pair | Mission 2 | Every subscriber, across reconnects |
| 3 | Replay gives identical trades, in price-time priority | Mission 2, matching rules | The Python matcher on every outcome; `beacon replay` |
| 4 | One emitter per epoch; no entry in a sealed epoch | Mission 3, invariants 4 and 5 | Every binary frame and WebSocket report, `EPOCH_START` and `SEAL` |
| 5 | No outcome is retracted, and all copies are identical | Mission 3, invariant 10 | Sessions, two subscribers, and a final reread |
| 6 | No command is dropped; errors are retryable | Mission 4 | One result per command, before its resume completes |
| 7 | Results in submission order, acks before fills, each report once | Mission 4, invariant 9 | Result order and chains |
| 8 | A refusal is definite; commands are sequenced in order and as sent | Invariants 6 to 8 | The stream against the sent commands |
| 9 | Cutover delay has a p99 under 50 ms | Mission 4 | Measured at the recorded sessions, in runs without faults |
| 10 | Cancel-on-disconnect cancels when a login ends, and only with the flag | Binary protocol, WebSocket, FIX | Sessions stay away for up to 8 s. No order may outlive its login by 5 s of trading, or be open at the next login's command |
| 11 | Recovery from crashes and power loss needs only a restart | Journal, operations | No unresolved command at the end of a run |
| 12 | An empty replica catches up; a full disk is reported and recovers; feeds regenerate | Journal, architecture | Wiped nodes of every role; full disks in runs 3, 4, 6 and 7 |
| 13 | Trading continues without coordinators and ZooKeeper | Operations | No stall during such an outage |
| 14 | A resume on any gateway gives each unresolved command's true result and every missed report | Guarantees, binary protocol, WebSocket | Promises 6 to 8 across gateway faults, and across deliberate disconnects with up to 100 commands in flight |
| 15 | WebSocket reports have the outcome's exact values | WebSocket | Each report is decoded and compared with the stream, field by field |
| 16 | FIX sequence numbers continue on every gateway; a resend returns the original, however old; a resent request runs once | FIX | Every copy of each `MsgSeqNum`, random requests for old ranges, and one answer per request |
| 17 | FIX reports describe the outcomes in order, and a session keeps its orders' state | FIX | Standard fields against the chain, without `IncludeOutcomes`; status requests against earlier reports |
| 18 | After each market data message the book equals the matcher's; each trade appears once; both continue on any feed | Market data | Level totals and trades derived from the stream, across resumes and new snapshots |
| 19 | With TLS, all of this holds, and clients can verify the certificate | Security | Python's default verification of the chain and host name; `between_nodes` on |
| 20 | A feed that is cut off ends its subscriptions within 3 s | Guarantees, market data, binary protocol | The longest trading time in which a subscription received only heartbeats; from run 22 on |
| 21 | Migrations, aborts and take-backs cancel no order of a connected session | Binary protocol | No login trades on after a `DISCONNECTED` cancellation; no `GATEWAY_LOST` without a gateway fault; from run 31 on |
| 22 | A majority of the coordinators replaces an owner without a leader | Guarantees, operations | Stalls and takeovers in network splits and ZooKeeper outages; from run 31 on |
| 23 | Overload causes only retryable refusals, and a slow reader resumes without a loss | Overload | Promises 6 to 8 while sessions flood and stop reading; from run 31 on |

## Set-up of runs 1 to 5

14 virtual machines with 2 to 8 cores: 3 journal replicas, 2 partitions, 1 spare, 2 gateways, 2 feeds, 3 with a
coordinator and ZooKeeper, and 1 for the clients, which had no faults. Links were authenticated, without TLS. A power
loss killed a machine's processes and discarded its unsynced writes; it did not tear a 4 KiB block. Nodes were restarted
1 to 6 s later.

Nine recording sessions on seven accounts sent 250 commands/s each, on the hot pair and three others.
`beacon bench --attach` added 8,000 to 20,000 commands/s on the hot pair for parts of runs 2 to 4, with 150,000 preloaded orders.

## Runs 1 to 5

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

## Findings of runs 1 to 5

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

## Third check: three protocols, TLS and market data

A third author extended the tool from the protocol docs, without reading the implementation first. The docs were sufficient: the
binary, WebSocket and market data checks agreed with the product on their first run. FIX needed two corrections, both in the
tool (see the mistakes below).

Twelve sessions, four per protocol, sent 100 commands/s each. Two pairs of them shared an account, and three had
cancel-on-disconnect. `beacon bench --attach` added `surge.yaml` on 6 pairs. The five other pairs migrated all the time.

| Set-up | Machines | Faults |
|---|---|---|
| One machine | One 8-core virtual machine with 17 nodes and all clients, so it was often saturated; `warm_up_millis` 1,000 | `run-local`: SIGKILL, SIGSTOP or an emptied disk, of one to three nodes. Half of the faults hit a partition just after a migration of the hot pair was requested. |
| Cluster | 16 virtual machines with 2 to 8 cores, a round trip of about 3 ms, default settings | Power loss, network cuts, delay and slow disks, listed below. The hot pair also migrated every few seconds. |

Each run started from empty disks. It ended with `beacon replay` of every pair, and a reread of every stream, for which both
feeds had lost their disks, except in run 20. The Python matcher reproduced every outcome.

### First round

| Run | Set-up | Commit | Seed | Surge per second | Faults | Recorded commands | Outcomes | Handoffs | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 8 | One machine | de35f11 | 81232 | 30,000 | 11 | 186,081 | 4,806,363 | 351 | 25, the tool's mistake |
| 9 | One machine, TLS | de35f11 | 81233 | 30,000 | 8 | 180,712 | 4,693,861 | 297 | 18, the tool's mistake |
| 10 | One machine, TLS | de35f11 | 554412 | 20,000 | 1 | 117,660 | 3,106,954 | 172 | 0 |
| 11 | One machine | de35f11 | 554413 | 20,000 | 4 | 136,115 | 3,173,424 | 304 | 0 |
| 12 | One machine, TLS | de35f11 | 733192 | 20,000 | 18 | 288,496 | 3,399,924 | 461 | 0 |
| 13 | One machine | de35f11 | 733193 | 20,000 | 38 | 296,246 | 3,581,500 | 637 | 0 |
| 14 | One machine | d845f18 | 2290172 | 20,000 | 23 | 230,975 | 3,450,792 | 438 | 0 |
| 15 | One machine, TLS | d845f18 | 2290173 | 20,000 | 19 | 244,400 | 3,397,324 | 411 | 0 |
| 16 | One machine, TLS | 17c58c3 | 6094412 | 20,000 | 15 | 208,446 | 3,365,447 | 298 | 0 |
| 17 | One machine | 17c58c3 | 6094413 | 20,000 | 19 | 197,182 | 3,253,271 | 346 | 0 |
| 18 | Cluster, TLS | de35f11 | 90417731 | 30,000 | 15 | 241,779 | 7,861,596 | 875 | 0 |
| 19 | Cluster | d845f18 | 38811207 | 20,000 | 15 | 277,430 | 5,536,997 | 1,169 | 0 |
| 20 | Cluster, TLS | 6e4404b | 71550924 | 100,000 | 0 | 55,092 | 4,009,002 | 172 | 0 |
| 21 | Cluster | 6e4404b | 15902266 | 60,000 | 10 | 115,891 | 6,104,226 | 378 | 0; see finding 10 |
| 22 | One machine | b1b5bab | 8841209 | 20,000 | 23 | 207,281 | 3,404,268 | 400 | 0 |
| 23 | Cluster, TLS | b1b5bab | 62177409 | 20,000 | 11 | 184,339 | 3,852,515 | 763 | 0 |

- Run 18: power loss of single nodes, of each whole role except the partitions, and twice of the whole cluster; one emptied replica.
- Run 19: 9 network cuts, among them a split of every role into two sides; 10 to 20 ms of delay with 1% loss; a paused gateway;
  a power loss of the whole cluster while two journal disks ran at 60 IOPS, after which the third, fast disk was emptied.
- Run 20 measures promise 9. Over all handoffs, the recorded sessions' cutover p99 was **61 ms** (p50 18 ms), which includes
  FIX's three commits and the Python client. `bench` measured 22 to 57 ms on the hot pair's 11 migrations, three of them above
  50 ms, and a p99 of 40 ms before the surge.
- Run 21: delay, then 9 power losses in 40 s, the last of all partitions.
- Run 23: 5 network cuts, 4 of which affected a feed, then power losses as in runs 18 and 19. A subscription was silent for at most
  2.3 s on the outcome stream and 1.9 s on market data. Sessions left a gateway that was cut off after at most 2.2 s.

**A control run shows that the whole set-up can fail.** One replica was cut off for 3 s, all machines lost power, and the
other two journal disks were emptied, which is outside the fault model. Beacon (6e4404b) refused to continue and named the cause.
The checker reported 941 `unresolved`. After `declare-lost --accept-data-loss` it also reported 12 `retracted` and 14,076
`different_content`.

| Fault on the cluster | Longest wait, restart included |
|---|---|
| Power loss of one partition or replica, or of all coordinators with ZooKeeper | Under 1 s; 1.6 s under delay and loss |
| Power loss of one gateway | 2.1 s |
| Power loss of both feeds | 7.2 s for sessions that resumed; 10.3 s together with a gateway |
| Power loss of both gateways; all replicas; all partitions | 7.7 s; 9.1 s; 9.7 s |
| Power loss of the whole cluster | 12.6 to 13.9 s |
| A gateway is cut off or paused | The client's own timeout of 2, 5 or 10 s; in run 23, 5.3 s for a FIX logon on a gateway without a journal quorum |

### Findings

None of them lost, repeated or reordered a command.

6. **A FIX logon whose resume waits is disconnected as silent** (run 12). While both feeds were down, the gateway answered
   the `Logon`, processed no further message, and closed the socket after 2.4 heartbeat intervals, although the client was
   sending. It sent no `Logout` and logged nothing. This repeated until a feed was back.
7. **A resume needs a feed, even for reports that are milliseconds old**, as `docs/guarantees.md` says. In run 12 both feeds
   were down for 15 s, and resumes completed only 10 to 12.5 s after their return: a stall of 24 s. The machine was saturated,
   and two partitions were killed in that time.
8. **The first FIX logon on a restarted gateway is slow**: 2.2 to 3.1 s on the saturated machine with TLS, against 0.1 s later.
9. **Quiet pairs were throttled with a lag of 5 entries** (run 19), as in finding 4, and 9 migrations aborted under delay. At
   6e4404b there was 1 throttle in 172 migrations without faults. Under delay there were 9 in 14 s, and no such abort.
10. **`beacon bench --attach` reported 4 false violations** (run 21). Its load ended while a pair had no owner. When the pair
    returned, a recorded session filled three of its orders, and it received those reports after its stream recording had
    ended. Both the live and the regenerated stream have all three, with identical values.

### Mistakes

- The FIX workload replaced market orders without a `Price`, which the gateway rightly rejects: the 43 `permanent_refusal`
  of runs 8 and 9. The checker also did not know that the `ClOrdID` of a failed replace still identifies its order. With that
  corrected, the same recordings had no other violation.
- The fault injector kept asking a former leader whether the cluster was ready, so runs 10 and 11 ended after few faults.
- A first attempt at run 18 was discarded unchecked, because the restart script took killed processes for running ones and
  left most nodes down. It was repeated with the same seeds. A first attempt at run 20 had no surge, because its scenario
  file was invalid; it had no violation.
- Until run 15, and in runs 18 and 19, a resume without unresolved commands did not count as a stall.

### Final round, on the frozen code

All runs used 8a7c3fe, with new seeds. **One run had a violation, a late cancel-on-disconnect (finding 11).** No command was
lost, repeated, reordered or left without a result. `beacon replay` passed on every pair, and `bench` passed its own verifier.

| Run | Set-up | Seed | Surge per second | Faults | Recorded commands | Outcomes | Handoffs | Violations |
|---|---|---|---|---|---|---|---|---|
| 24 | One machine, TLS | 47712268 | 20,000 | 8 | 210,168 | 3,293,977 | 329 | 0 |
| 25 | One machine | 47712269 | 20,000 | 20 | 200,417 | 3,319,955 | 391 | 0 |
| 26 | One machine | 93055268 | 20,000 | 22 | 191,972 | 3,312,378 | 461 | 0 |
| 27 | One machine, TLS | 93055269 | 20,000 | 15 | 197,794 | 3,358,887 | 376 | 0 |
| 28 | Cluster, TLS | 20486613 | 20,000 | 12 | 200,613 | 4,321,094 | 818 | 0 |
| 29 | Cluster | 84120975 | 60,000 | 10 | 114,551 | 6,262,570 | 444 | **6 `late_cancellation`** |
| 30 | Cluster, TLS | 30998147 | 100,000 | 0 | 58,849 | 3,990,471 | 202 | 0 |

- Run 28: 4 network cuts, then 7 power losses: single nodes, all coordinators, both feeds, and twice the whole cluster. Before
  the first of those two, two journal disks ran at 60 IOPS, and after it the third was emptied.
- Run 29: delay and loss, and 9 power losses in 45 s, the last of all replicas. A replica and a gateway restarted with empty disks.
- Run 30 has no faults, and its feeds kept their disks.

| Promises | Evidence in runs 24 to 29 |
|---|---|
| 1, 5, 15, 17 | 1,930,156 reports and FIX answers agree with the stream, as do 95,381,006 feed deliveries, about half of them after the feeds lost their disks |
| 2, 3 | 23,868,861 outcomes without a gap, all reproduced by the Python matcher, with 839,130 trades |
| 4 | 2,819 handoffs, and 81 takeovers after the first epochs, without a second emitter |
| 6 to 8, 14 | 1,115,515 commands with one result each, across 706 disconnects with unresolved commands |
| 9 | Run 30: a cutover p99 of 39.5 ms at the recorded sessions, over all handoffs. `bench` measured 21 to 46 ms on the hot pair's 11 migrations. One run. |
| 10 | Every order ended before the next login's commands, and none without the flag. **The delay exceeded 5 s once**; otherwise it was at most 3.1 s. |
| 11 to 13 | No command was unresolved at the end. A power loss of the whole cluster stalled sessions for 10.5 and 13.2 s; one of all coordinators for under 1 s. |
| 16 | 21,985 messages resent by gateways and 8,748 requests resent by clients; no copy differed, and no request ran twice |
| 18, 20 | 1,255,906 books and 1,616,926 trades compared; silence of at most 2.7 s on the stream and 1.9 s on market data |
| 19 | Runs 24, 27, 28 and 30 |

11. **Each migration postpones cancel-on-disconnect after a gateway loss** (run 29; fixed after 8a7c3fe, see `handoff.md`). A pair that was not
    moving wrote `GATEWAY_LOST` 1.0 s after the connection broke. Another pair started seven epochs less than 1 s apart, and
    wrote it 1.0 s after the last, so six orders could trade for 5.7 s. Each new owner apparently starts
    `gateway_loss_millis` again. The delay has no bound while a pair moves more than once a second, which here was requested
    through the admin API. `docs/binary-protocol.md` promises the cancellation as soon as the pair has an owner.
12. **A network split with the leader on the minority side stalled all sessions for 6.5 s** (run 28). The old leader still
    heard two partitions, and led for another 2.8 s. The new one was elected after 6.1 s, and its takeovers took 0.35 s.
    ZooKeeper's leader was probably on the minority side too. Binary and WebSocket logins on that side's gateway waited until
    the network healed, for up to 10.6 s; FIX logons were refused after 1 s.

Finding 7 remains: while both feeds restarted, resumes waited 3.1 to 12.8 s. A pause of a gateway and a partition for 3.9 s
stalled a FIX session for 4.3 s. Findings 6 and 9 have fixes in b104216 and 13232d7, which no run retested specifically. Finding 10
is documented and not fixed. In run 28 `bench` also waited for its whole drain timeout with nothing pending; the author read
its drain loop, the only implementation code consulted, and did not establish the cause.

After this check, finding 10 and the drain timeout were fixed (`load-generator.md`), as was finding 12's stall
(`failure-detection.md`). No independent run has retested them.

### Not checked in the third check

- Full disks, old or damaged disks, torn blocks and fsync errors; more than one journal group.
- Faults above 60,000 commands/s, or with books above about 300,000 orders.
- Faults aimed at the seal. Only one stream had a takeover directly after a `SEAL` (run 26); runs 6 and 7 aimed at it.
- A client that is cut off from its gateway; halts, revoked keys and disabled accounts; a login without state after the first.
- FIX's `NextExpectedMsgSeqNum`, `ResetSeqNumFlag` and `PossResend`.

## Fourth check: acting leaders, overload and long resumes

A fourth author added floods, pauses in reading, long absences, migration aborts and the check `cancelled_while_connected` to
the tool. The only product code that this author read was `TakeoverBackoff`, its test, and the admin API's status record.

**On the last commit, 5dc5fae, no command was lost, repeated, reordered or left without a result, and no epoch had two emitters.
The checker reported one violation: a connected session's orders were cancelled under a link fault (finding 18).**

| Set-up | Machines | Recorded sessions |
|---|---|---|
| One machine | One 8-core virtual machine with 17 nodes and all clients, often saturated; the profiles of `run-local` | 12 |
| Cluster | 17 virtual machines with 1 to 4 cores, one node on each, and 2 for the clients | 18 |

A third of the sessions used each protocol. Five pairs migrated all the time, and a fifth of the requested migrations were aborted.
Each run ended with `beacon replay` of every pair and a reread of every stream. The code changed four times during the check.

| Runs | Commit | Recorded commands | Findings |
|---|---|---|---|
| 31 to 42 | f1ef4f9 | 4,688,173 | 13, 14 |
| 43 | ed65654 | 220,518 | 15 |
| 44 to 55 | 7b4b12c | 3,737,886 | 15 to 17 |
| 56 to 65 | 72688e0 | 3,285,132 | No violation |
| 66 to 71 | 5dc5fae | 1,835,783 | 18, 19 |

As a control, five changes were made to run 46's recording: a missing ack, a wrong quantity in a WebSocket fill, a repeated FIX
fill, a missing stream frame and a wrong emitter. The checker reported each of them, and exited with 1.

### Last round, on 5dc5fae

| Run | Set-up | Seed | Surge per second | Faults | Recorded commands | Outcomes | Handoffs | Violations |
|---|---|---|---|---|---|---|---|---|
| 66 | One machine, TLS, `mixed` | 80417351 | 20,000 | 8 | 191,706 | 3,329,561 | 434 | 0 |
| 67 | One machine, `migration` | 80417352 | 20,000 | 28 | 186,341 | 3,236,804 | 572 | 0 |
| 68 | One machine, `overload` | 80417353 | 20,000 | 25 | 815,177 | 4,234,178 | 698 | 0 |
| 69 | One machine, `retention` | 80417354 | 20,000 | 4 | 90,815 | 3,094,873 | 797 | 0 |
| 70 | Cluster | 43190862 | 10,000 | 17, and 140 link resets | 380,499 | 3,380,853 | 1,524 | **1 `cancelled_while_connected`** |
| 71 | Cluster, TLS | 68802741 | 10,000 | 3, and 37 link resets | 171,245 | 1,234,279 | 381 | 0 |

- Run 70: 2 network cuts; delay and loss on the gateways; 5 pauses of all partitions without a coordinator; a killed gateway; and
  7 power losses. The last hit the whole cluster while two journal disks ran at 60 IOPS, and the third disk was then emptied.
- Run 71: the split of finding 13, with a power loss of the leader's two partitions after 26 s. Its feeds kept their disks.
- A link reset aborted all of one gateway's TCP connections to one partition, while sessions kept logging in again.

| Promises | Evidence in runs 66 to 71 |
|---|---|
| 1, 5, 15, 17 | 2,993,932 reports and FIX answers agree with the stream, as do 74,019,166 feed deliveries |
| 2, 3 | 18,510,548 outcomes without a gap, all reproduced by the Python matcher, with 708,063 trades; 36 passing replays |
| 4 | 4,406 handoffs, 435 aborted migrations and 288 takeovers after the first epochs, without a second emitter |
| 6 to 8, 14, 23 | 1,835,783 commands with one result each, 75,050 of them retryable refusals, across 819 disconnects with unresolved commands. `bench` verified 14,817,974 more. |
| 10 | 1,297 orders cancelled by `GATEWAY_LOST`; a delay of at most 3.3 s |
| 21 | No `GATEWAY_LOST` in runs 67 and 71, which lost no gateway; but see finding 18 |
| 11 to 13, 22 | No command was unresolved at the end. Two partitions lost power without ZooKeeper, with no stall of 1 s. |
| 16 | 133,974 messages resent by gateways and 74,527 requests resent by clients; no copy differed, and no request ran twice |
| 18, 20 | 1,195,770 books and 1,365,770 trades compared; silence of at most 4.7 s on the stream and 2.0 s on market data |

These were measured only on earlier commits:

| Case | Commit | Result |
|---|---|---|
| Promise 9: no faults, TLS, a surge of 100,000 commands/s | 72688e0 | A cutover p99 of 29.8 ms at the recorded sessions, over 291 handoffs; `bench` measured 16 to 30 ms on the hot pair's 4 migrations |
| The same, on the same machines | 7b4b12c | **60.0 ms**, over 295 handoffs; `bench` measured 27 to 46 ms on 10 migrations. The recorded figure includes FIX's three commits and the Python client. |
| 16 gateway kills while all pairs migrate (finding 11) | 7b4b12c, 72688e0 | Cancellation after at most 1.0 s |
| 16 take-backs, with `handoff_timeout_millis` at 100, and 4 gateway pauses of 1.8 s | 72688e0 | No `GATEWAY_LOST` |
| 6 splits, 4 of them one-way, with both leaders and an owner in the minority (finding 12) | 7b4b12c, 72688e0 | The majority's sessions stalled for 1.9 to 2.5 s. Logins on the minority's gateway waited until the split ended. |
| Surges of 1,000,000 commands/s on 8 cores, with slow readers and reconnects | 72688e0 | 11,801,724 of `bench`'s 16,448,449 commands refused; none unresolved |

### Stalls

| Fault | Longest wait, restart included | Commit |
|---|---|---|
| Power loss of the whole cluster, with an emptied replica and emptied feeds | 15.3 s | 5dc5fae |
| Power loss of all replicas; two replicas killed for 4 s | 6.4 s; 8.1 s | 5dc5fae |
| Both feeds restart with empty disks, and retain 2 MiB | 12.9 s for a resume | 5dc5fae |
| Both feeds restart with empty disks, with TLS on the saturated machine | 17.6 s; 21.5 s | 72688e0; f1ef4f9 |
| Both feeds lose their disks about every 17 s | 46.1 s | f1ef4f9 |

### Findings

13. **A leader and an acting leader took every pair from each other** (run 35). The split was the leader, ZooKeeper and two
    partitions against the other coordinators and partitions; journals and gateways reached both sides. There were about 650
    takeovers in 15 s. No session waited 1 s. ed65654 added a delay.
14. **A gateway pause of 1.8 s cancelled a connected session's orders** on a pair that migrated meanwhile (run 31). 2645286 fixes it.
15. **The doubling delay of ed65654 stalled all sessions for 22.1 s** when the leader's partitions lost power 26 s into that
    split (run 43; 13.5 s after 14 s in run 49). With the constant delay of 72688e0 the same faults cause 1.6 s (run 60) and 1.7 s
    (run 71). Each pair still changes its owner about 70 times a minute during such a split. In run 60 that raised the p99 from 18
    to 22 ms on the binary protocol and from 21 to 25 ms on WebSocket; FIX's was 38 ms before and 35 ms during it. In the first 3 s the
    p99 was at most 56 ms, and 13 commands were refused with `PAIR_UNAVAILABLE`; after that none was.
16. **A subscriber received only heartbeats for 5.7 s** while a restarted feed regenerated its gap (run 44, 3 `silent_subscription`).
    The docs said that silence means an idle pair. They now name this case; the behavior is unchanged.
17. **A resume took 25.9 s** (run 53), with feeds that retained 2 MiB and 150 ms of delay with 1% loss on the journal nodes. It
    completed when the delay ended. With 30 to 70 ms of delay, another waited 9.8 s (run 61).
18. **Link resets on a slow network cancelled the orders of sessions that stayed logged in** (run 70), twice; the checker only
    counted the one that fell in a stall. The gateways' output had 100 to 250 ms of delay and 2% loss, and each reset a link about
    once a second. Five groups of `GATEWAY_LOST` entries fell in those 30 s, and none in the resets without delay. A reconnect
    probably took longer than `gateway_loss_millis`; the logs do not confirm it. The reported session received its `CANCELLED` reports.
    `docs/binary-protocol.md` gives that 1 s, but says that sessions may stay logged in only for a gateway that is still connected.
19. **A FIX session could not log on for 20.5 s** in the same 30 s. It abandoned three logons after 4.5 to 5 s each.

Two minor ones remain. When a split ends, the deposed leader's queued orders arrive and take over healthy pairs once, with no stall
of 1 s. `beacon bench --attach` exits without a verdict if no coordinator leads when its preload or load ends (runs 31 and 43).

### The changed limit of `ActingLeaderTest`

72688e0 raised a test's limit from exactly 12 takeovers in 60 s to at most 84, and added two cases. The change is justified. 12
described the doubling delay, which caused finding 15, and 84 follows from the constant one. Without a delay the test fails with
447, and with the doubling delay both new cases fail. The test no longer asserts which side owns the pairs at the end of the split,
which now alternates.

### Mistakes

- The FIX client did not read while it resent, and a gateway reads nothing until its own resend has been read. In run 39 the two
  blocked each other on every connection for 160 s, which left 26,230 requests unresolved. A client that reads continued the same
  session on the same disks, and had every answer after 2.3 s; the whole recording then passed. Run 42 repeated the seed.
  `docs/fix.md` does not mention this requirement.
- Run 31 had no surge, because its first fault ended `bench`. `run-local` now waits for the preload.
- `cancelled_while_connected` excuses a cancellation during a stall of the session, since ed65654 documented that case. Before
  that it reported finding 14, and two cancellations in run 41, 5.5 s after a gateway was cut off from one partition.
- In run 70's first split the minority apparently owned no pair, so it shows nothing about takeovers.

### Not checked in the fourth check

- The race that 5dc5fae fixes. The link resets caused no `SUPERSEDED`, but none is known to have delayed a login on an old link.
- Take-backs and cutover latency without faults on 5dc5fae.
- Everything in the third check's list, except for the short surges above.

## Fifth check: the cause of finding 18

A fifth author ran the unchanged tool on 908f336, and read `GatewayLossDetector` and the gateway's reconnect code.

**No run violated promises 1 to 4. Finding 18 recurred, and is the failure detector's documented limit, not a defect.** The
checker still reports it as a violation, so run 74 exited with 1.

| Run | Set-up | Seed | Surge per second | Faults | Recorded commands | Outcomes | Handoffs | Violations |
|---|---|---|---|---|---|---|---|---|
| 72 | Cluster | 27713904 | 10,000 | 28 link resets; finding 18's fault for 32 s, with 70 resets; power losses of an owner, a journal node, and one of each together | 202,345 | 2,079,110 | 922 | 0 |
| 73 | One machine, TLS, `mixed` | 59260417 | 20,000 | 11 | 146,196 | 3,189,147 | 445 | 0 |
| 74 | Cluster | 85016233 | 10,000 | Finding 18's fault for 110 s, with 242 resets | 149,068 | 1,785,070 | 866 | **1 `cancelled_while_connected`** |

The cluster had 14 virtual machines with 2 or 4 cores and 2 for the clients, without TLS. Each run recorded 12 sessions, 4 on each
protocol. All 18 replays passed, and `bench` verified 6,371,040 more commands. The power losses caused no stall of 1 s.

### Each `GATEWAY_LOST`

A gateway had one shard and two FIX threads, each with its own identifier and its own link to every partition. On gateways and
partitions, `ss` sampled each socket's state and received bytes, with no gap of 0.1 s.

The link fault caused 15 entries in 11 incidents, which cancelled 279 orders of the recorded sessions. Each entry has its log line,
with `disconnectedMillis=1000`. The resets without delay caused none. Run 73's 5 entries followed its two gateway kills.

In every incident a reset had closed the links to that owner, and at least as many links as were declared lost delivered no
`ConsumerHello` for 1.0 to 2.0 s. `ss` does not name a socket's thread, so the links were matched by count.

| The late link, when the owner declared the loss | Incidents |
|---|---|
| Had no TCP connection | 3 |
| Had a TCP connection, not yet authenticated | 2 |
| Was authenticated, and its `ConsumerHello` had not arrived | 6 |

At this delay a reconnect took 0.75 s: 0.25 s each for TCP, authentication and `ConsumerHello`. One retransmission or a second
reset therefore exceeded `gateway_loss_millis`. The gateway's other links were usually back in time.

### Findings

20. **"Connection" in `docs/binary-protocol.md` is imprecise.** It gives a gateway with "a connection but no subscription" 3 s more.
    That holds from the arrival of `ConsumerHello`, and for each shard or FIX thread separately. In 8 of the 11 incidents the late
    link had a TCP connection at some time in that second.
21. **A FIX session could not log on until the fault ended**, and stalled for 28.0 s in run 72 and 63.2 s in run 74. It abandoned
    each logon after 5 s. `docs/guarantees.md` gives 20 s for this case, which is not a bound. In run 74 the other three FIX sessions
    logged on 13 times during the fault. The cause was not determined. No request was lost.

Not checked: a higher `gateway_loss_millis`, the link fault with TLS, and cutover latency without faults (promise 9, the 50 ms limit).

## Sixth check: rules version 2, the catalog and the upgrade

A sixth author, who read tests but no product logic, extended the tool from the docs. It is now `verification/promise-check`.

**No run lost, repeated or reordered a command, or had two emitters in an epoch. Promise 20 is violated while feeds regenerate
(finding 27), and promise 9, the 50 ms limit, was not confirmed.**

| # | New promise | How it is checked |
|---|---|---|
| 24 | A revocation cancels the key's orders, and no other | No open order at the end; no ack, fill or login after the admin API's response |
| 25 | A lost login ends, and its pair applies none of its later commands | No ack of that generation after a `DISCONNECTED` cancellation |
| 26 | A session that stays logged in loses no order | Its connection ends within 5 s of such a cancellation. A stall is no longer an excuse. |
| 27 | A large mass cancel or list takes effect at its entry, and its reports follow | The matcher, on accounts of 1,100 to 5,000 orders; a `CONTINUE_SCANS` within 2 s |

The matcher agreed with the product on its first run. It had to assume three rules that `matching-rules.md` does not state: an order
without a pending report costs a step; a scan stops running when its last order leaves the pass; and a cancellation that selects no order
still starts a scan. As a control, the tool reported 295 violations of promise 24 on 8d37aaa. That run lost no gateway, so only unit tests
show that the checks of promises 25 to 27 can fail.

### Runs

Each run recorded 21 sessions, 7 on each protocol, and revoked 9 of their keys. A profile is `run-local` on one 8-core virtual machine, with a
surge of 15,000 commands/s. "Cluster" is 11 virtual machines and one for the clients, with a surge of 8,000.

| Run | Commit | Set-up | Seed | Commands | Outcomes | Handoffs | Violations, all `silent_subscription` |
|---|---|---|---|---|---|---|---|
| 75 | 6a26c85 | `mixed` | 510001 | 558,795 | 3,628,851 | 647 | 0 |
| 76 | a9f8e56 | `overload` | 510002 | 1,253,389 | 4,340,151 | 569 | 0 |
| 77 | 5f24b5f | `mixed`, TLS | 510003 | 501,008 | 3,224,474 | 412 | **24** |
| 78 | 5f24b5f | Cluster, TLS | 510004 | 663,324 | 2,713,448 | 252 | **30** |
| 79 | 89ee765 | `migration` | 510005 | 565,853 | 3,429,899 | 402 | 0 |
| 80 | d4494a6 | `overload`, TLS | 510006 | 1,244,941 | 4,387,560 | 411 | 0 |
| 81 | d4494a6 | Cluster | 510007 | 660,996 | 2,705,221 | 400 | 0 |
| 82 | 6cac881 | `retention` | 510008 | 280,513 | 2,863,485 | 832 | **12** |
| 83 | 08a23c2 | `mixed`, TLS | 510009 | 617,525 | 3,600,292 | 420 | **22** |
| 84 | 08a23c2 | `overload` | 510011 | 1,558,559 | 4,737,810 | 677 | 0 |
| 85 | d0a86ed | `retention` | 510012 | 245,024 | 2,759,332 | 853 | **4** |
| 86 | 7130944 | `mixed`, TLS | 86420911 | 617,512 | 3,653,039 | 540 | 0 |
| 87 | 7130944 | `migration` | 86420912 | 521,156 | 3,305,314 | 453 | 0 |
| 88 | 7130944 | `overload` | 86420913 | 1,375,119 | 4,559,653 | 622 | 0 |
| 89 | 7130944 | `mixed` | 86420914 | 597,621 | 3,564,001 | 602 | 0 |
| 90 | 7130944 | Cluster, TLS | 86420915 | 627,385 | 2,578,559 | 325 | **49** |
| 91 | 7130944 | One machine, no fault | 86420916 | 568,184 | 3,419,253 | 800 | 0 |
| 92 | 73d1fb9 | `migration`, with a surge of 5,000 | 86420917 | 575,211 | 1,978,318 | 488 | 0 |

Runs 86 to 89 had 75 faults. Run 90 had 4 network cuts, and power losses of a partition, one replica, all replicas, and twice the whole
cluster: with journal disks at 200 IOPS, and with one replica, the feeds, the gateways and ZooKeeper then emptied. Sessions waited 9.9 s
after the loss of all replicas, and 23.0 and 18.5 s after that of the cluster. Run 81 had finding 18's link fault, which no longer cancelled a
connected session's orders, and a power loss of all replicas just after one had restarted empty.

| Promises | Evidence in runs 86 to 90 |
|---|---|
| 1, 5, 15, 17 | 7,608,170 reports and FIX answers agree with the stream, as do 70,642,264 feed deliveries |
| 2, 3 | 17,660,566 outcomes without a gap, all reproduced by the Python matcher, with 653,656 trades; 30 passing replays |
| 4 | 2,542 handoffs, and 98 takeovers after the first epochs |
| 6 to 8, 11 to 14, 22, 23 | 3,738,793 commands, 71,315 retryable refusals and 859 disconnects with unresolved commands. Each command has one result, except the last ones of a revoked key. |
| 9 | **Run 91: 718 of 799 cutovers were under 50 ms, and the recorded p99 was 112 ms.** The generator's own send lag had a p99 of 34 ms, and 141 ms in the worst second, so this machine cannot decide it. |
| 10, 21, 25, 26 | 30,999 orders cancelled on disconnect, 2,141 of them by `GATEWAY_LOST`, within 3.2 s |
| 16 | 242,133 messages resent by gateways and 92,913 requests resent by clients |
| 18, 20 | 1,073,202 books and 1,298,352 trades compared; silence of at most 1.8 s on market data and **8.2 s** on the stream |
| 24 | 45 revoked keys with 10,641 orders |
| 27 | 964,132 reports in 1,498 `CONTINUE_SCANS` entries, and 606,843 before a later command's ack |

### Known faults of 8d37aaa, tried with real processes

| Case | Last tried on | Result |
|---|---|---|
| ZooKeeper lost; everything but two journal disks lost; a second journal group; a pair from the command and one from the file; a new secret | 2cbf87b | Correct |
| Journals restored from old copies: in a stopped or a running cluster, with later catalog changes, or with feeds that start late | 8a63c3d to 2cbf87b | Correct after findings 22 and 26. Without a feed, the pair trades until one starts. |
| A revoked key's order; about 110 ambiguous inputs | 2cbf87b | Correct after finding 23 |
| Cancel-on-disconnect in 7 cuts and pauses | d0a86ed | Correct. Another pair accepted a lost login's orders for up to 0.3 s more, and then cancelled them. |
| A replica at a wrong address; `EIO`; damaged archives | 8a63c3d, 89ee765 | Not ready, and repaired where a copy exists |
| 4,000 incomplete messages on each of 11 ports | 6cac881 | Correct after finding 24 |
| `memory-limit` | 89ee765 | No violation; see finding 28 |
| 60,000 FIX logons, 40M commands, then `replay` | 4a0fe4a | Correct |
| 120 FIX sessions with 10,000 orders each, moved to a second gateway; `SequenceReset` | 8a63c3d; 2cbf87b | Correct |
| Upgrade from 8d37aaa, with and without ZooKeeper's data | 7130944 | The same 88,385 outcomes, and the same books without the revoked key's orders. An added pair, keys, a halt, a resume and a FIX session survive. |

### Findings

Findings 22 to 26 are fixed, and all but 25 were retested.

22. After a restore of the journals, `cluster start` stopped every node, so `journal accept-loss` reached no coordinator.
23. A FIX status request ignored a wrong `Symbol` and `Side`, and the rejection of a market order's price named no field.
24. 4,000 FIX connections without a logon kept valid clients out.
25. A new secret no longer invalidates keys, which no page said, and no command revoked them in bulk.
26. After a restore of the journals under running coordinators, every change of the catalog timed out, `accept-loss` included.
27. [Since fixed](bugs/silent-subscription.md): **subscribers get only heartbeats for up to 8.2 s on a trading pair**, after both feeds lost their disks or their power. Resumes took
    up to 25.1 s. This is finding 16. One run of 8d37aaa without TLS had 3.3 s, which is too little data to show a regression.
28. **Open:** in `memory-limit` on 8 cores, retries of the memory refusal reached 1.2M per second and saturated the generator, so the run does
    not show that other pairs are unaffected.
29. **Open: finding 21 remains.** Under the link fault, a FIX session needed 26.6 s to log on (run 81).
30. [Since fixed](liveness-check.md): the simulation's liveness check drew no cut between journal replicas, although invariant 17 covers it; see
    [partial cuts](partial-cuts.md). One such cut of 15 s in run 90 caused no stall.

### Changed tests

The changes to the tests of 8d37aaa were read up to 73d1fb9. The deleted test classes are those of removed or replaced mechanisms. On 08a23c2 the
simulation detected all 21 defects of `tools/mutations.py`.

| Less strict | Result |
|---|---|
| `StandbyTest` lost a kill, `SurgeDetectorTest` a case, `ThrottleTest` changed a rate, and the feed's tests ran rules version 1 | Restored, or replaced by an assertion |
| Of five surges, only two must be detected in 250 ms; saturating bursts of 50 ms cause one move instead of none | Kept: the placement policy changed |
| `PairStateTest` allows 256 KiB instead of 160 | Kept: a level has twice the size |
| The reference matcher's older unit tests run only rules version 1 | Unchanged |

### Mistakes and gaps

- `stalled_scan` first reported run 76, where the journal had no quorum. It now starts at the entry's delivery, and the same recording passes.
- A first `memory-limit` run, on 8a63c3d, shared its 8 cores with another cluster and a recorder. It failed with 59,577 unresolved commands and 137
  violations; those that were read are reports beyond the end of the recorded stream. Its data was not kept, so the cause is not established.
- Not checked: the Java `Report`, a replica that stays far behind, full disks, torn blocks, and faults at the full surge.

## Seventh check: shared links, fast takeovers and operator commands

A seventh author, who read no Java source, extended the tool from the docs.

**No run had a violation. Finding 27 is fixed: subscribers were silent for 3.4 s in run 104, and otherwise under 3 s. Without faults, 306 of 307 cutovers on separate
machines met the 50 ms bound.**

`README.md` and `docs/guarantees.md` still make promises 1 to 9, 11 to 14, 20 and 22. These promises are new or stronger:

| # | Promise | Source | How it is checked |
|---|---|---|---|
| 20 | A feed that regenerates outcomes also ends its subscriptions | Binary protocol | `silent_subscription`, now without an exception |
| 28 | Price bands, increments, halts, delistings and `REPORTS_PENDING` follow the rules | Matching rules | The matcher, while `pair_settings.py` makes up to 2 changes per second |
| 29 | A confirmed setting or status is in effect, and a delisting empties the book | Operations | `setting_not_applied`, `stalled_scan` |
| 30 | An owner that is killed, paused, cut off or slow is replaced, with a standby after about 20 to 100 ms | Guarantees | Takeovers and stalls. The recorder reports only stalls from 1 s, so the times are not confirmed. |
| 31 | Two voting replicas commit while they are cut off from each other | Changelog | That cut, then a power loss of the third replica, and in run 103 of an owner: no stall |
| 32 | Changes of members and of the secret lose nothing, and a backup holds every acknowledged order | Operations, runbooks | The `operations` profile, whose final recording reads a restored backup |

The author of the new rules had already added them to `matcher.py`, so those lines are not independent. They were compared with
`matching-rules.md`, and only `REPORTS_PENDING` was missing. Each full run had 28 to 82 such rejections, but at most a few dozen
`PRICE_BAND` outcomes.

### Runs

Each run recorded 21 sessions, 7 on each protocol. A profile is `run-local` on one 8-core virtual machine, with a surge of 10,000 commands/s.
"Cluster" is 12 virtual machines with 4 cores and 2 for the clients, with TLS, two journal groups and a surge of 8,000.

| Run | Commit | Set-up | Seed | Commands | Outcomes | Handoffs | Longest stall in s |
|---|---|---|---|---|---|---|---|
| 93 | 6ffda85c | `mixed`, TLS | 70930011 | 584,404 | 2,632,514 | 551 | 21.2, with both feeds down for 19 |
| 94 | 6ffda85c | `overload` | 70930012 | 1,133,517 | 3,324,768 | 672 | 3.8 |
| 95 | 6ffda85c | Cluster | 70930013 | 693,774 | 3,888,214 | 493 | 18.3, after both feeds lost their disks |
| 96 | 6ffda85c | `operations`, ended early by an invalid option in the script | 70930014 | 107,809 | 1,680,797 | 26 | None |
| 97 | 001ddb6f | `retention` | 70930015 | 285,672 | 2,040,630 | 1,109 | 7.6 |
| 98 | 001ddb6f | `operations`, completed manually after findings 31 and 32 | 70930014 | 651,799 | 2,822,746 | 867 | 11.6, in the restart of the recorder's last gateway |
| 99 | 001ddb6f | Cluster | 70930016 | 617,917 | 3,564,061 | 460 | 33.1; see finding 34 |
| 100 | 001ddb6f | `migration` | 70930017 | 557,712 | 2,600,389 | 594 | None |
| 101 | c3372b8d | `operations`, with the replicas' addresses in the cluster file | 70930018 | 615,728 | 2,703,155 | 861 | 9.2, as in run 98 |
| 102 | c3372b8d | `mixed`, TLS | 70930019 | 613,434 | 2,773,735 | 441 | 16.5, after both feeds lost their disks |
| 103 | c3372b8d | Cluster | 70930020 | 680,667 | 3,566,802 | 427 | 23.2, after a power loss of the whole cluster |
| 104 | c3372b8d | `overload` | 70930021 | 1,443,880 | 3,788,446 | 594 | 10.4, after a kill of two replicas |
| 105 | a8394bda | `mixed`, with 60 s of faults | 70930022 | 370,628 | 1,543,346 | 333 | 1.8 |

The cluster runs had power losses of every role, partial and one-way cuts, splits, pauses, nodes with 60 to 250 ms of delay and packet loss,
and journal disks at 50 or 400 IOPS. Runs 99 and 103 had a power loss of the whole cluster, after which one replica of each group was
emptied, and in run 103 both feeds too. `bench` and every replay passed; run 98 had no replay.

| Run | Cutovers before the first fault | Under 50 ms | Median and worst p99 in ms, from `bench` | The generator's steal time |
|---|---|---|---|---|
| 95 | 72 | 72 | 13, 34 | 4% |
| 99 | 143 | 143 | 10, 33 | 3% |
| 103 | 92 | 91 | 17, 64 | 10% |

The miss came 2 s after the start of the load. The Python recorder, whose figure includes its own delay, had a p99 of 65 to 148 ms in three
10 s intervals at the start of runs 99 and 103. Over the whole runs, faults included, 150 of 1,281 cutovers missed the bound.

### Findings

31. After `member replace`, the runbook's restore failed: `cluster start` used the replica's old address, and stopped every node when that
    replica exited. Fixed in 238f2571, and retested on run 101's backup. Nodes that are started singly were not tested.
32. After a replica's replacement, `journal backup` refuses its earlier directory, with a clear message. The runbook did not say so.
33. **Open: an owner without an injected fault was replaced in 2 of the 3 cluster runs**, as `UNRESPONSIVE` in run 95 and as `SLOW` in run 103.
    The verdicts ended within 60 ms, and the pairs had new owners after 13 to 19 ms. Steal time is a possible cause.
34. [Since fixed](bugs/restarted-replica-needs-both-peers.md): **a replica that restarts while it is cut off from its peers does not vote until the cut ends**, although the owners reach all
    three. When a second replica then lost power in run 99, trading stopped for 23 s, the last 7 with all three running.
35. `docs/guarantees.md` gave 12 s for a resume after the loss of both feeds' disks. Run 95 had 18.3 s, restart included.

Not checked: a8394bda on separate machines; the 4,096-order bound of a fill-or-kill check, which no run is known to have reached; drop copies,
`ReplaySince` and requests for all pairs; an added journal group; link resets; full disks; and faults at the full surge.

## Eighth check: funds, auctions, upgrades and the REST API

An eighth author, a model that wrote no product code, added auctions, deadlines and fees to the Python matcher from the rules' text. It agreed with the
product on its first run. Before this check, no recorded session had used a grace period.

**No recorded run lost an outcome or contradicted the matching rules. Scripts that aimed at single cases made findings 36 to 42.**

| # | Promise | Source | How it is checked |
|---|---|---|---|
| 33 | Funds are conserved, and a pair stops after lost entries until it is reconciled | Funds | The matcher; scripts with restores and accepted losses |
| 34 | A grace period or `cancel_all_after` cancels at its deadline, also after a migration or takeover | Matching rules | The matcher, `late_timeout`, `early_timeout`, `late_cancellation` |
| 35 | An uncross has the documented price and survives a takeover, and market data has the indicative volume | Auctions | The matcher, `stalled_uncross`, `market_data_auctions`; a script |
| 36 | A rolling upgrade loses nothing, and can be interrupted and reversed | Runbooks | The `upgrade` profile |
| 37 | The REST API and the account stream equal the exports, and a key reads only its own account | REST API | `api_check.py`; a script |

### Runs

All runs shared one 32-core machine with other work, which usually saturated it. They used a scale of 0.05 or 0.1 instead of 0.3, and say nothing about latency.

| Run | Commit | Profile and pairs | Seed | Commands | Outcomes | Handoffs | Longest stall in s |
|---|---|---|---|---|---|---|---|
| 106 | a7149f51 | `migration`, 6 | 31001 | 433,943 | 2,236,536 | 422 | 1.0 |
| 107 | c0b7a95e | `upgrade` with TLS, 6 | 31002 | 807,848 | 2,221,159 | 977 | None |
| 108 | d4874e9a | `mixed`, 400 | 31003 | 619,368 | 2,775,850 | 884 | 2.7 |
| 109 | c6f0c009 | `mixed`, 6; the first with auctions | 31004 | 617,302 | 1,827,995 | 624 | 1.6 |
| 110 | 031f6e39 | `zones`, 4,000; **failed**, see [changed checks](#changed-checks) | 31005 | 600,053 | 2,164,049 | 413 | 16.2, without a quorum |
| 111 | 7d444074 | `mixed` with TLS and the REST API, 40 | 31006 | 585,199 | 1,805,324 | 510 | 3.5 |
| 112 | bfddabe6 | `overload`, 6 | 31007 | 1,196,898 | 2,271,941 | 406 | 12.4, after a kill of two replicas |
| 113 | 62627397 | `zones`, 4,000 | 9111 | 601,373 | 2,991,296 | 406 | 16.7, without a quorum |
| 114 | 7c915316 | `zones`, 4,000 | 31009 | 451,226 | 1,749,575 | 264 | 15.8, without a quorum |
| 115 | 91ed1e68 | `mixed` with TLS and the REST API, 6 | 31010 | 638,501 | 1,894,788 | 604 | 4.6 |

These cases were also correct on real processes:

- The 21 scripts for the known wrong results and restore faults of earlier releases, five of them with the [added confirmation](adapted-scripts.md).
- Six consecutive losses of a recall on two journal groups, by old disks, restores and `declare-lost`. So were an owner that ran through `declare-lost`, and one that was paused through a restore.
- About 50 funds commands with the wrong key, or with amounts that overflow or are not exact.
- An owner that was killed, and one that was paused, during an uncross of 40,000 trades.
- An auction's end and a cancel deadline on idle pairs, which came within 45 ms of their time after a migration or a takeover.
- Two upgrades at once, and an attempt to go back after the finalization.

### Findings

36. Fixed and retested: on a path with a constant delay, a FIX client's second abandoned `Logon` ended its working login, and cancelled its orders.
37. **Open on 584c18a5.** With 4,000 pairs and 256 MiB of direct memory, one session's orders ended both partitions with `OutOfMemoryError`: at 36 orders per pair, and after a first fix at 129.
    After a second fix, the full books refuse orders. But a partition that restarted with them ended in the same way at the next login.
    A third fix, 87da79d2, was not retested here.
38. Fixed and retested: while a pair had no owner, neither a halt nor a later end time stopped its auction's uncross.
39. Fixed and retested: with the sink stopped, the REST API served a fill that a restore had discarded.
40. Fixed and retested: an account stream accepted a cursor beyond the pair's end, and omitted a later fill.
41. A restore of a backup from before `pair set --funds-check` leaves the pair without the check, unless a copy of the catalog survives. `access show` now lists the funded pairs.
42. Documented: without a leader, the `status` channel still says `auction` after the auction has ended.

### Changed checks

| Check | Review |
|---|---|
| The funds rules of the reference matcher; silence of market data | No strictness was lost. |
| A FIX session may forget a closed order | It could do so after 3,334 heartbeats. The check now counts released identifiers. |
| A cancellation is timed by its first report | An order could trade between two reports. That is now `not_cancelled`. |
| A ticker's day without trades | It could have a volume. That is now a violation, as is a trade that reaches no candle. |
| `late_cancellation` | Run 110 had 37, of about 9 s. The journal had no quorum, the owner sequenced only cancels and ends of logins, and the cancellation preceded every further order. Such time no longer counts, and the same recording passes with 2.4 s. |

### Gaps

- The recorded auctions were small: no recorded command met a running uncross, and no uncross is known to have met a migration.
- The upgrade was not interrupted inside a drain, did not use systemd, and was finalized only under one session's orders.
- Not run: the profiles `retention` and `operations`, separate machines, and power loss.
- In run 113, the cluster was ready only 57 s after a zone's simulated power loss, restart included.

## Ninth check: release 0.4.0

A ninth author, a model that wrote no product code, closed most gaps of the eighth check, and repeated the check on the release's code.

**No recording lost an outcome or contradicted the matching rules. The sink had one wrong answer, which is fixed.** The last change of product code that was checked is 6802b9b0.

| # | Promise | Source | How it is checked |
|---|---|---|---|
| 38 | A migration or takeover continues an uncross, with the outcomes that the rules give | Auctions | The `uncross` profile, with 60,000 orders per auction (40,000 in runs 117 and 121) |
| 39 | An upgrade or a zone drain that is killed inside a drain can be continued or reversed | Runbooks | `interrupt_drain.py` in the `upgrade` profile |
| 40 | The sink's tables equal the exports, also with two sinks, and each allowance follows from the transfers, trades and fees | PostgreSQL, funds | `ledger_check.py`, `api_process_exit` |
| 41 | The example's ledger and the allowances have a constant sum, although the relay is killed | Funds | A script |
| 42 | A planned stop keeps a revocation for a later restore, and the Java clients of 0.3.0 and 0.4.0 work with each other's gateways | 1ee514ce | Scripts |

### Runs

All runs shared one 32-core machine with other work, which usually saturated it. They say nothing about latency: with faults and that load, cutovers missed
the 50 ms bound, for example 8 of 202 in run 119. "Commands" are those of the recorded sessions. Runs 126 to 133 are the check of the release.

| Run | Commit | Profile | Seed | Commands | Outcomes | Handoffs | Longest stall in s |
|---|---|---|---|---|---|---|---|
| 116 | b374f177 | `retention` | 41002 | 455,985 | 2,300,214 | 860 | 3.4 |
| 117 | b374f177 | `uncross` with the sink; **failed**, finding 43 | 41003 | 610,173 | 3,942,769 | 730 | 2.2 |
| 118 | b374f177 | `upgrade`; **failed**, because the machine ran out of memory and the kernel killed `bench` | 41004 | 1,287,818 | 2,379,815 | 1,865 | 6.4 |
| 119 | e1fe35f7 | `mixed` with `surge-peak.yaml`: 278,000 commands/s, 2.1M resting orders, six faults | 41005 | 288,447 | 19,475,120 | 205 | None |
| 120 | d9498456 | `zones`, 4,000 pairs, restore; the final recording was repeated with timestamps | 41010 | 629,992 | 3,361,861 | 2,037 | 15.8 |
| 121 | d9498456 | `uncross` with TLS and the sink | 41011 | 730,230 | 4,883,564 | 661 | 1.6 |
| 122 | 15deb9aa | `overload` with half of `surge-peak.yaml`, and 3,520 connections on two shards | 41006 | 817,156 | 10,862,290 | 182 | 3.9 |
| 123 | a949b2ea | `operations` with the sink; **failed**, finding 44 and `bench`'s keys | 41011 | 633,639 | 2,426,591 | 716 | 7.2 |
| 124 | a949b2ea | `uncross` | 41012 | 481,009 | 3,978,040 | 559 | 3.8 |
| 125 | c4cedfcf | `operations` with the sink; **failed**, `bench`'s keys | 41013 | 492,283 | 1,782,349 | 521 | 8.4 |
| 126 | b70ebcad | `zones`, 4,000 pairs, restore | 52001 | 589,810 | 2,899,957 | 367 | 13.4 |
| 127 | b70ebcad | `uncross` with TLS and the sink | 52002 | 705,462 | 5,233,779 | 696 | 3.1 |
| 128 | b70ebcad | `operations` with the sink; **failed**, `bench`'s keys | 52003 | 592,945 | 2,469,757 | 684 | 10.3 |
| 129 | b70ebcad | `upgrade` | 52004 | 1,086,731 | 2,647,230 | 1,642 | None |
| 130 | b70ebcad | `overload` with 0.3 times `surge-peak.yaml` | 52006 | 818,106 | 6,750,306 | 128 | 21.8, around a kill of two replicas |
| 131 | 6802b9b0 | `operations` with the sink | 53001 | 704,875 | 2,776,732 | 1,088 | 9.6 |
| 132 | 6802b9b0 | `zones`, 4,000 pairs, restore | 53002 | 569,265 | 2,902,014 | 408 | 14.2 |
| 133 | 6802b9b0 | `mixed` | 53003 | 598,940 | 2,634,617 | 753 | 5.3 |

The failed runs had no violation in the recorded sessions or streams. The four `uncross` runs had 16 handoffs and 20 takeovers during a running uncross, and 2,447 commands that met one.

These cases were also correct on real processes:

- A ledger and a price page in a browser, built from the docs, on d9498456 and b70ebcad. The ledger's sum, the transfers, trades, tickers and candles equalled the exports after migrations,
  kills of the relay, the sink and four roles, and the loss of both feeds' disks.
- 4,000 small books at the limit of 256 MiB, through the restart of a partition and of the cluster. This closes finding 37.
- The eighth check's scripts for funds and auctions. Two had an outdated expectation. An auction whose end falls into an outage now waits for `pair resume`, and a funds check that the operator
  turns on again after a restore rejects an order as `INSUFFICIENT_FUNDS`.

### Findings

43. Fixed in 59b0dafb, and retested: the sink's `account_pairs` debited recalls from the fee account, but never credited its fees. After one trade and a recall it had -60 instead of 40. Without fees it was correct.
44. Documented, and retested: the sink exits at `secret commit` with `AUTHENTICATION_FAILED`. The rotation now has a step that restarts it. A running `beacon api` answered correctly.
45. Documented: `postgres.md` did not name the columns of `orders` and `transfers`.

### Mistakes and gaps

- Runs 123, 125 and 128 had 60 or 100 s of faults instead of 140. The rotation then came during the load, and revoked the keys that `bench` signs with the secret, so it ended with unresolved commands. Run 131 has the default.
- Two runs have no result. In one, the rotation invalidated the recorder's admin token. In the other, the recorded sessions filled a book before the preload of `bench` did.
- The stream subscriber sent no timestamps, so after a restore the feeds refused its reconnects, as documented.
- With two sinks, one hid an exit of the other until a review noticed it. Runs 127 and 131 have `api_process_exit`.
- A script with two late copies of the catalog holds both before and after 6802b9b0, so it does not confirm that fix. Only its unit test does.
- Runs 122 and 130 aimed at the gateway's send thread, but did not measure how many writes it made.
- Run 119 took over an hour to check, because the Python matcher keeps each side of a book in one list.
- Not run: separate machines, real power loss, systemd, the finalization of an upgrade under load, and the drain of a partition with steal time.

### Changed tests

| Test | Review |
|---|---|
| `CrashIT` | e2b7c236 scaled its 50 s by a `CpuAvailabilityProbe`, which was less strict. 551bd66b removed the probe, and the test is as strict as its first version. |
| `OrderBurstTest` | Seeds 1 to 1,000 still allow no refusal. Up to five further seeds replace those without a backlog. |
| `MachineIdentityTest`, `StoredDataIT`, `CatalogCheckpointTest` | They follow the random cluster identifier and the new import rule. Another test has the former set-up of `CatalogCheckpointTest`, with the new result. |
