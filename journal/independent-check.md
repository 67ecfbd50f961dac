# Independent check

## Problem

SIGKILL keeps the page cache, so no local test shows whether an acknowledged order survives a power loss. The product's
verifier also shares its authors' reading of the rules. `tools/promise-check` is a second client, matcher and checker,
written from the mission, the invariants and the user docs, without reading the Java sources or this journal. Its matcher
agreed with the product on its first run, so `docs/matching-rules.md` was sufficient for the cases that the load reaches.

## Promises

Runs 1 to 7 used only the binary protocol without TLS. They checked promises 1 to 8 and 11 to 13, and the effect of the entries
of promise 10. The [third check](#third-check-three-protocols-tls-and-market-data) covers the rest.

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
