# Session handoff and per-pair result order

**Nothing here is built or measured.** Times are targets; options were compared by argument.

## Problem

`GatewaySelector` needs a tenfold difference, and never moves a session whose orders a resume would cancel. `ReorderBuffer` makes every result wait for the slowest pair.

## Invariants

| Invariant | Simulator | promise-check |
|---|---|---|
| A handoff without a failure cancels nothing and changes no deadline | `DeadlineCheck` | `disconnect_check.py` |
| After a failed handoff, cancel-on-disconnect still reaches every pair | `DeadlineCheck` | `elapsed_time_check.py` |
| Each command has one result; with `per_pair`, ordered per pair and generation; acks precede fills | `ClientChecker` | `session_check.py` |
| With `per_pair`, healthy pairs never wait for another trading pair | `LivenessCheck` | `stall_check.py` |

Both harnesses pause the source throughout, and inject crashes and takeovers at each step. Removing the fence rule or the deferred end must fail them.

## Selection and notification

Gateways cannot reach `MemberHealth`'s `DELAYING` yet: only `PartitionMonitor` sends `DelayReport`. Partitions must report gateways' delays too.

Every second, each gateway reports its utilization and a histogram of session rates. For a `DELAYING` source, `SessionEvacuations` spends one `MoveBudget` token on a directive: source, minimum session rate, and a quota per target.
The rate selects half the load, and falls every 250 ms while the delay lasts. Quotas fill `HEALTHY` gateways to 70% utilization, same zone first. Without spare capacity, nothing moves.
Drains and upgrades lower the rate to zero. Sessions return by handoff after recovery.

**Every** gateway pushes the directive on the standby connections that name the source. WebSocket gains `standby`. Clients react immediately, choosing among their configured addresses, weighted by quota.
The budget is 120 ms for [detection](slow-members.md) and 30 for delivery, within 250. `GatewayMonitor` covers a stopped source, also by handoff.

## Handoff

1. The target confirms its quota, and that the client's pairs can commit under rules 6. No pair may await a fence.
2. The client stops sending, awaits results for at most 20 ms, and freezes its cursors. Until every pair is fenced, it sends heartbeats to the source and discards its frames, including `SUPERSEDED`.
3. It resumes on the target with `handoff` and unchanged cancellation options. The registry assigns a generation.
4. Each `SESSION_FENCE` carries the previous generation in `quantity`. If that equals the stored one, `GracePeriods.applyEntry` skips `endLogin`. Running deadlines and `cancel_all_after` continue.
5. `ResumeReplay` delivers missed results, and refuses unsequenced commands as `NOT_SEQUENCED`. These count against the refusal floor.

Today a superseded source sends `SESSION_END`, which can overtake the fence and cancel. For handoff-capable logins, it **defers that entry** until the pair has been able to commit for 1 s. A fenced pair ignores it.

| Crash | Result |
|---|---|
| Coordinator | Directives expire after 1 s; handoffs finish. |
| Source | Unaffected, unless `GATEWAY_LOST` (1 s) precedes a fence. |
| Target, before step 2 | The old login continues. |
| Target or client, later | Fenced pairs get `GATEWAY_LOST` or `SESSION_END`, the others the source's end. A surviving client resumes normally. |
| Pair or registry owner | The target resends to the successor. |

## `result_order: per_pair`

- `ReorderBuffer` keeps a queue and an unresolved limit per pair, within the session's byte budget.
- A resume lists unresolved request sequences per pair, possibly of several generations.
- The login is accepted after the registry's answer, with `pending_pairs`. Their commands are refused as retryable until the fence, the replay and `pair_resumed`. Grace periods run until that fence. A discarded cursor resets only its pair.
- `Session.onOwnerLost` suspends only that pair. An ended generation cannot reopen it, so the client hands off once it can commit; FIX logs on again.

## Compatibility

Feature level 4 gates the fence rule (`MATCHING_RULES_6`), directives, delay reports and `per_pair`, which a 0.5.0 gateway would misread. The upgrade from 0.5.0 therefore has no handoff.

0.5.0 clients and stock FIX engines depend on the source: it sends `GatewayDraining` or disconnects them, and closes its FIX port. With cancel-on-disconnect they need a grace period, or they stay. FIX selects `per_pair` by a `Logon` tag.

## Rejected options

| Option | Reason |
|---|---|
| The source transfers state | Waits for the slow machine. |
| An implicit grace period | A slow handoff cancels orders. |
| The source sends no end | A target's crash leaves orders unprotected. |
| Directives name sessions | Coordinator state for 200,000 sessions. |

## Classes, in order

The per-pair engineer owns `client.xml`, `LoginRequest`, `Session`, `SessionLogin`, `ClientSession`, `trading-client.ts`, protocol adapters, `Trader` and generator drivers, and first lands both features' fields and callbacks there. Each writes checks first: the table's first two rows belong to the handoff.

**Handoff:**

1. `Feature`, both `GracePeriods`, `SlowMemberFaults`.
2. `SessionPairs`, new `DeferredSessionEnds`.
3. `cluster.xml`, partition delay reports, `TrafficReporter`, new `SessionEvacuations`, `SessionHandover`. `PeerGateways` is unchanged.
4. `StandbyConnection`, `FailoverLink`, `GatewayDeparture`, `GatewayMonitor`, `GatewaySelector`, `failover-socket.ts`.

**Per-pair order:**

1. `SessionPair`, `ReorderBuffer`.
2. `ResumeReplay`, `SessionLogin`, `LoginScheduler`, `Session`.
3. `UnresolvedCommands`, `ClientSession`, `trading-client.ts`.
4. FIX's `TradingSession` and `TradingState`; generator drivers.
