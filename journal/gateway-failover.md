# Gateway failover: closing sockets, warming up, and choosing a gateway

## A killed gateway

Recovery took 1,008 ms in `failover`. I expected the 3,000 resumes to be the cost. A plot of the latency by intended send
time showed that no session resumed for the first 550 ms. Linux frees a dead process's memory before it closes its
sockets, and ZGC on JDK 17 maps the 1.5 GiB heap three times, in 4 KiB pages.

Time from SIGKILL to the peer's end of stream, for an idle JVM with a pre-touched heap of 1,200 MiB, twice each on a busy
machine:

| Collector | ms |
|---|---|
| ZGC | 410, 1,624 |
| Shenandoah | 240, 267 |
| **Shenandoah with transparent huge pages** | 23, 147 |

ZGC's heap is shared memory, for which huge pages are off by default. The alternative was a client timeout near 100 ms.
It would also shorten a pause, but every stall of that length would then move thousands of sessions and cancel orders.

`slice`'s load with a smaller book, and each gateway killed once; one run each:

| Version | Recovery, ms | Steal time |
|---|---|---|
| ZGC, 32 replay steps per round | 1,044, 938 | 7.5% |
| Huge pages, and login limits that grow with the round | 369, 373 | 0.7% |

By the plots, huge pages gained about 450 ms. What remains is about 100 ms until the sockets close, up to 200 ms for the
last resume on shards that are already saturated, and the busiest sessions' backlog. The goal of 200 ms is missed.

A paused and a cut-off gateway took 1,262 and 1,237 ms (`gateway-faults` on 8 cores, one run). Their timeouts of 1 s are
unchanged, since they must not be below `gateway_loss_millis`.

## A cold gateway

A gateway now trades through the partitions' temporary warm-up cluster before it opens its ports. On 8 cores, 2,000
sessions and 70,000 commands/s moved at once to a gateway that had just restarted. Both versions used ZGC; two runs each,
alternating.

| Version | Recovery onto a warm gateway, 1,000 sessions | Onto the restarted one, 2,000 sessions | p99 of the next second |
|---|---|---|---|
| No warm-up | 705, 807 | 1,360, 1,335 | 182, 291 |
| Warm-up | 913, 705 | 909, 655 | 50, 14 |

The restart takes 4 s longer, and on that shared machine the warm-up raised the other gateway's p99 to 72 and 157 ms. It
covers the binary protocol with or without TLS, but not WebSocket, FIX or a replay from a feed. A scripted partition would
be cheaper, and would be a second implementation of the link protocol.

## Slow gateways and balance

| Option | Result |
|---|---|
| An overfull gateway disconnects sessions | Not built. It works with every client, but a client goes to the next address of its list, not to the empty gateway, and one with a single address only loses its connection. |
| **The client decides (`GatewaySelector`)** | Chosen. It knows its list and its response times. Released clients keep working and do not move. |

A heartbeat distinguishes a slow gateway from a slow partition. It waits behind the session's own backlog, however, so the
decision compares a `ReadinessCheck` on a new connection to each gateway. That message also keeps a session from moving to a
gateway that is up but lacks a route.

With 1,500 sessions on two gateways, all 750 had returned within 25 s of a kill and 28 s of a pause. The first rule for
a slow gateway required consecutive heartbeats above 50 ms. At a tenth of its CPU a gateway answers some at once, so only
394 sessions left and the p99 stayed at 110 to 230 ms. With the mean round trip and 20 ms, 579 left within 3 s, and the p99 was
45 to 120 ms (one run each). The rest stay because the gateway then serves them within the limit.

That rule moved a session when one probe of another gateway was four times faster. In `venue-market-wide`, where every
gateway is saturated, it caused 10,250 moves in 16 s, which only added traffic. A move now needs a ratio of ten in three
successive probes of the same gateway. With that, 548 of 750 sessions left the restricted gateway within 7 s, and the p99
was then 45 to 100 ms.

## A standby connection

A paused gateway, or one whose zone is cut off, closes no socket. The client's timeouts of 200 and 800 ms were therefore the lower bound of a
zone's failover. A plain timeout of 100 ms was rejected above, because the client cannot tell its own pause or network from the gateway's.

| Option | Result |
|---|---|
| A second connection for every session | Not built. It doubles the descriptors of a process with thousands of sessions, to save each one handshake. |
| The cluster tells clients that a gateway has failed | Not built. It needs the second connection too, and a coordinator on the path of a failover. |
| **One standby for each gateway that a client thread uses (`GatewayMonitor`)** | Chosen. A client with one session logs in on it. Others use it as a control measurement and as the destination. |

The monitor sends a heartbeat after 20 to 40 ms without a frame on any of the gateway's connections. It moves the sessions once that has waited for 80 ms, and the
standby has responded twice meanwhile. The timeout is three times the longest recent delay, and each failover raises it. It starts at 300 ms, because a new
client has seen no delay yet. Sessions with cancel-on-disconnect keep the long timeout, since a needless move would cancel their orders.

`ClientFailoverTest` bounds the longest response across a pause at 200 ms of simulated time.

The three probes that confirm a slow gateway took 3 s only because each result was cached for 1 s. With 200 ms, and 500 ms of slow heartbeats instead of 700, a session
leaves within 2 s. The ratio of ten is unchanged.

## What remains after a kill

Four runs of `slice`'s load with a smaller book killed one of two gateways, on an idle 32-core machine. I sampled the connections and each thread's CPU time every 40 ms.

| Time after the kill, ms | State |
|---|---|
| 75 to 120 | The killed gateway's sockets have closed |
| 150 to 210 | All 3,000 sessions have connected again |
| Until 465 to 606 | The survivor's four shards are fully busy. They used 75% of their time for half of the load before the kill |

So the survivor lacks the CPU to work off the backlog. I had expected code that was not compiled yet. With resumes in the warm-up, recovery took 469 and 479 ms, against 606 and 465 without.
The steal times were 11%, 3%, 15% and 1%. That change was not kept.

## The acceptor

That explanation was incomplete: more shards alone left the recovery at 369 to 791 ms in six runs, against 418 to 508 in three. Timestamps of each step of every resume showed that most clients had
connected 110 ms after the first socket closed, while the last connection was accepted after about 400 ms. Each login then took only a few more.

| Cause | Fix |
|---|---|
| The acceptor's loop sleeps for up to 1 ms per round on a busy machine, and accepted 16 connections per round | It does not sleep while connections arrive |
| Linux blocks for 20 to 35 ms whenever it doubles a process's descriptor table | A gateway enlarges the table at its start |

The two were not timed separately on an idle machine.

## Reserve shards

A gateway with enough cores has idle shards, which get connections only while the others are over 35% busy. `shard_count: 4` selects the design without them.
`slice`'s peak with small books, on an idle 32-core machine, alternately, on commit 7c915316. Times are in ms.

| Variant | Steal time | Before the kill: p50, typical p99 | Recovery | The next second: p50, p99 |
|---|---|---|---|---|
| **Four shards and four in reserve** | 0.7% | 2.4, 6.2 | 328 | 2.2, 5.2 |
| | 2.6% | 2.8, 7.8 | 352 | 2.5, 35 |
| | 0.2% | 2.1, 8.1 | 332 | 2.0, 5.7 |
| Four shards | 0.2% | 2.1, 4.8 | 307 | 4.0, 10.8 |
| | 7.4% | 4.8, 10.7 | 492 | 9.7, 22 |
| | 0% | 2.0, 5.6 | 289 | 3.5, 10.6 |

The reserve does not shorten the recovery, which is what I built it for. It halves the latency while one gateway has twice its load, as in an outage or a rolling upgrade, and stays for that reason.
It costs 768 MiB of heap per gateway. These runs also had 0.3 more cores and a slightly higher latency before the kill; the steal time differed, so that cost is not established.

The floor of 200 ms is missed. In instrumented runs on a shared machine, the first socket closed about 30 ms after the kill, and the last 40 to 100 ms later. The last login followed after another 100 to 200 ms,
and the backlog took 10 to 30. A set-up slice of 1 ms instead of 100 µs showed no gain there.

## The order of the reconnects

Temporary timestamps of each step, for all 3,000 sessions of a gateway that was killed at `slice`'s peak with small books. An idle 32-core EPYC machine; each cell has the
first session, the median and the 99.5th percentile, in ms after the kill. Each column is the run with the median recovery.

| Step | Before | After |
|---|---|---|
| The client notices | 39, 93, 116 | 41, 53, 59 |
| It sends `Login` | 43, 160, 196 | 70, 125, 211 |
| The gateway reads it | 45, 196, 284 | 73, 155, 229 |
| The registry has committed it | 48, 209, 293 | 77, 169, 238 |
| The fences have committed | 62, 228, 303 | 86, 183, 245 |
| The client has `LoginAccepted` | 69, 240, 323 | 91, 202, 252 |
| Commands refused with `NOT_SEQUENCED` | 19,593 | 7,898 |
| **Recovery in three alternating runs** | **410, 356, 358** | **332, 253, 234** |
| Their steal time | 8%, 0%, 0% | 3%, 0%, 0% |

The registry, the fences and the replay were small parts. Only 400 to 600 of the about 12,000 fenced chains needed a feed. The large parts were these:

| Cause | Change |
|---|---|
| The kernel needs 40 ms to free the process's memory, and 80 ms more to close its sockets. Clients kept sending to the open ones. | One close moves all sessions of a client thread, if their gateway was silent already. Cancel-on-disconnect still waits for its own close. |
| The set-up queue ran all connects before the first login, so every session finished late. Recovery is the longest delay of a command, and about half of the sessions have none at first. | An outgoing connection's events precede further connects, and the sessions start in the order of their waits. |
| Level-triggered epoll reports each queued socket again in every round. With slices of 100 µs, that was 15% of a client thread's profile. | The minimum slice is 3 ms. |
| No login before the failure had fenced a pair or read a feed, so that code was interpreted, and linked nine lambdas. | The warm-up runs up to 7,200 resumes. It acknowledges about a third fewer ordinary commands. |

The four were not timed separately. The "After" column had a slice of 1 ms, and ordered the sessions by their number of unresolved commands. Its connects still took 120 ms, because they got
under half of each client thread, and its slowest command was a session's only one, sent just after the kill. Those two observations led to the 3 ms and the order by wait.

A second series had both, and an acceptor without streams. It also limited the load generator to three compiler threads, as in the nodes, because all optimizing compilers together had used 8 to 10 cores during a
failover. That limit changes the client's JVM, not the cluster. The two variants alternated.

| Generator's compiler threads | Recovery, ms | 99.5% of the sessions have resumed, ms | Steal time |
|---|---|---|---|
| The default | 236, 244, 297 | 263, 277, 302 | 1%, 1%, 0% |
| **Three** | 217, 250, 194 | 224, 240, 209 | 1%, 3%, 0% |

The 3 ms and the order by wait thus show no gain beyond the spread of the runs. The limit's effect on other scenarios was not timed. The floor of 200 ms is met in one run of three. The connects still take
100 ms, and the gateway's steps end 50 to 80 ms later.

In `zone-loss`, one run each before and after the first series had a recovery of 418 and 432 ms. The first socket closed after 75 to 90 ms there, because eight processes ended at once, the last session resumed after 385 ms, and the second
run refused 9,084 orders with `OVERLOADED`.

| Attempt that was dropped | Result |
|---|---|
| `-XX:TieredCompileTaskTimeout=60000` for gateways. After a start on a busy machine, the login's methods were still interpreted, presumably because their compile tasks had expired. | 266, 383 and 245 ms on the idle machine, so no gain there |
| Closing the old sockets after all connects | Not built. It would save about a fifth of the client's time, and need up to twice its file descriptors. |
| A connect to the silent gateway, to confirm its end | Not built. I expect the listener to close last, since it is among the first descriptors, which Linux releases in reverse order. |

**Roofline.** No socket closes before 40 ms. A resume takes about 130 µs of a client thread and 100 µs of a shard, by profiles on a busy machine, so 3,000 take at least 50 ms on eight load threads and 75 ms on four shards, which can
overlap. Three commits, a round trip and the first retry add 15 ms. The last session thus resumes after about 130 ms at best, and in the ideal order the longest delay is about 90 ms.
