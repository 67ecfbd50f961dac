# Fault injection into real processes

## Problem

Faults must hit an exact migration phase, and `cutover` lasts about a millisecond. Network cuts must be silent and need
no root. None of it may be reachable in a deployment, or cost anything there.

## Options

| Need | Option | Result |
|---|---|---|
| Exact phase | Poll the coordinator every 2 ms | The first version. The source reports a phase after entering it, so a fault cannot precede the seal. |
| | The source waits at a breakpoint in shared memory | Chosen. The harness injects the fault, waits until it is in effect, and releases the source. |
| Cut | A firewall or network namespaces | Not built. Needs privileges. |
| | A proxy on every link | Not built. It adds two wake-ups to each hop in every run. |
| | A decorator of `Environment` | Not built. Keepalives and the silence timeout are below that interface, so it would have to imitate them. |
| | A Netty handler on the connecting side | Chosen. The production timeouts end the connection. The connecting side handles both directions, because on loopback only it knows its peer. |
| Unreachable | A setting or system property | Not built. A cluster file can set either. |
| | A separate main class | Chosen. An architecture test shows that `beacon node` does not reach the hooks. |
| Slow target | SIGSTOP and SIGCONT with a fixed share | At 10% on a busy machine the source abandoned the target unthrottled in one migration, and throttled in the next. |
| | The share follows the measured replay rate | Chosen. In two runs at a load average of 65 to 80, the first migration completed unthrottled, and the second was throttled and ended with `NO_PROGRESS`. |

Limits: stalled input is buffered in the connecting process, so an accepting sender sees no backpressure. A one-way cut
acts on the byte stream, whereas real TCP would soon stall both directions for lack of acknowledgements. ZooKeeper's
connections are not cut.

## What the runs found

No run found a lost, duplicated or reordered command. All defects cost time. Each figure is one run on a busy machine.

| Symptom | Cause | Fix | Before | After |
|---|---|---|---|---|
| Leader cut off and source killed | The leader still reached ZooKeeper, so it stayed the leader and ordered nothing. | It resigns after 800 ms without a partition. | 5,883 ms | 847 ms |
| Inbound cut of a partition | It sent heartbeats, and received no command whose commit could stall. | Heartbeats count only while it answers pings. The partition also probes its journal group. | 2,010 ms, the whole cut | 975 ms, while the generator lagged by seconds |
| Gateway killed at 317,000 commands/s | The other gateway accepted one connection per round. Clients timed out in its backlog, and their abandoned logins superseded later ones. | Accept until the backlog is empty. | Longest latency 6.0 s; 9,514 connection losses | 1.8 s; 3,000, with a smaller book |
| The session registry moved to a spare after a gateway failure | 3,000 logins passed the surge threshold. | The registry is never hot. | | |
| `slow-catch-up` failed with acks missing from the stream | The recorder read 32 KiB per 2 ms round, fell behind, and was stopped by the drain timeout. | A client reads its server in bulk. | | |

Wrong guesses on the gateway: that Netty's limit of 16 accepts per round applied, and then that the 1 ms limit on tasks
delayed the hand-over to other shards. Raising the first left 5.4 s, and batching the second 5.7 s. A test that recorded the
round of each accept showed the cause: with epoll, Netty compares the accepted descriptor with an attempted length of 1
to decide whether more is waiting.

## Where recovery time goes

An owner killed at a tenth of `slice`, with no standby, 385 ms in all:

| Step | Time |
|---|---|
| SIGKILL until the coordinator sees the connection close | about 135 ms |
| Ordering the takeover | 5 ms |
| Loading the checkpoint, replaying the journal after it, and fencing | 247 ms; 10 ms from a standby |

The kernel unmaps a killed process before it closes its sockets. For an idle spare that took 117 and 130 ms with ZGC,
whose heap is shared memory on small pages, and 45 and 51 ms with the serial collector on huge pages. The serial
collector's pauses rule it out. A gateway, with a 1 GiB heap, takes about 350 ms.

## Open at the time of these runs

- A leader's failure adds about 1.5 s to a takeover that is needed at the same time.
- No run of `slow-catch-up` has yet completed a throttled migration. The cause is not isolated. One candidate: a single
  100 ms window with a high replay rate lifts the throttle for at least two windows, and the queued commands restore the lag.

## Recovery after a gateway fault

A `crash` run reported an infinite `recovery_ms` for a paused gateway, although no command stayed unresolved. The other
gateway keeps delivering each pair's results, so the report took the longest latency instead of the longest gap. The
sessions of the paused gateway resume after 1 s and send their backlog at once. If the remaining gateway refuses one such
order in all 8 attempts, its latency is infinite. That is admission control, not an interval without a result.

`recovery_ms` now counts such a command until its first refusal; `max_latency_ms` and `never_accepted_command_count` still show
it. Ending every command at its first refusal was rejected, because it would hide the retries of the accepted ones. In two
extracts of `crash`, at 217,000 and 239,000 commands/s, every order was accepted, and the recovery took 1,303 and 1,212 ms. A third,
confined to 12 cores, had 155,000 refusals and took 2,589 ms. None had an infinite latency, so the cause is deduced from the code;
`shouldEndTheRecoveryFromAGatewayFaultAtARefusal` reproduces it.

A review found that this alone can hide an outage. If a gateway refuses every attempt for 5 s, each command within 7 ms, no
command counts for more than 7 ms. The recovery therefore also lasts from the fault to the last such refusal, 5,007 ms in
`shouldCountTheTimeForWhichAGatewayRefusesEveryAttempt`. A backlog that is refused once after a resume still gives a finite
figure. The run with the infinite figure was not kept, so which of the two cases it was is unknown. In either case it had a
command that was never accepted, and so an infinite latency.
