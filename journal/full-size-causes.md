# Causes of the latency and refusals on separate machines (0.5.0)

This note explains the figures of [the full-size runs](full-size.md). Its designs are proposals of that time; later notes say what was built.

Sources: three venue runs, two long-tail runs (the second with a zone cut), the simulator, and one overloaded machine (CPU figures ±30%). Figures are measured unless marked *estimated*. Latencies are in ms.

## a. Refusals below capacity

At 1.2M/s, 0.3 to 0.9% of the commands were refused.

**Cause.** `DrainRate` takes consecutive rounds of over 2 ms for saturation, and the throughput for the capacity. But a long round is only batching: one partition kept up with 10 ms rounds. While saturated, `PartitionAdmission` freezes its window. Credits are throughput × window, so they fall to the minimum once results take longer than the window.

In the simulator (40 gateways, 4 pairs, 24,000/s, one seed) the window stays at 30 while results take 41. For the runs, which record no credits, this is inferred.

|Prototype|Refused: 7 ms rounds|Refused: 2 ms rounds, 30 ms pauses|Real overload: p50, p99|
|---|---|---|---|
|None|25%|11%|59, 74|
|Saturation needs 12 ms rounds|0|0|93, 181|
|Window plus 4 rounds, at most 50|0|8.6%|63, 122|
|One credit pool for all pairs|50%|10%|not run|

**Wrong guess:** credits divided among too many (pair, shard) combinations. A single pair has 43% refused.

**Proposal.** Both effective prototypes lengthen a real overload's queue, so change the controller. Measure the time to a result during saturation too, and keep a reduction of credits only if it shortens that time. Here, refusing 25% gained nothing (p50 42 against 41). *Estimated:* no refusals below capacity.

## b. The partition's event loop

**Cause.** The protocol's unit is the (pair, shard); a partition has 2,400 active ones. Nearly every command is its own `CommandBatch`, and its result an `OutcomeBatch` with an 82-byte header. With `LinkStreamSelect`, that is 3.4 frames per command at 60,000/s.

One real partition with synthetic gateways and write budgets. The machine carried 74 to 100% of the offered rate, in longer rounds than the real ones, so compare the rows only with each other.

|Offered/s|Links×shards×pairs|Batches per command: in, out|Socket writes per 1,000|Bytes per command|µs per command|
|---|---|---|---|---|---|
|150,000|1×1×1|0.003, 0.005|6|81|1.2|
|150,000|**30×1×1**|0.04, 0.02|19|83|**1.4**|
|150,000|30×4×1|0.82, 0.04|13|123|2.2|
|150,000|30×1×20|0.43, 0.19|21|120|2.4|
|150,000|**30×4×20** (long tail)|0.99, 0.37|13|170|**3.3**|
|150,000|30×4×200|1.0, 0.84|11|244|6.5|
|60,000|30×1×1|0.13, 0.11|125|101|5.3|
|60,000|30×4×20|1.0, 0.90|84|252|8.9|

A fit over 81 intervals (median error 8%):

|Unit|µs|*Estimated* share at the baseline|
|---|---|---|
|Command|1.0|8%|
|`CommandBatch`, `OutcomeBatch`|0.6, 4.0|40%|
|Link write, with its read and wake-up|33|37%|
|Pair and round|13|15%|

On the separate machines, an idle spare uses 0.13 cores, and one with a single pair 0.46 at 54,000/s and 0.50 at 200,000/s. Twenty active pairs need 0.70 at 60,000/s and 0.75 at 147,000/s. Link writes are half of venue run 1's 0.43 (*estimated*).

**Proposal.** One frame per link write for all pairs and shards, with rows of (pair index, shard, record). Subscribe once per gateway, bind the index to the epoch, and send credits only when they change. The 30×1×1 rows bound the gain: **58% at the peak, 40% at the baseline**. The protocol itself was not prototyped. *Estimated:* 0.75 falls to 0.45 cores.

**Wrong guesses:** re-encoding for the journal (at most 6% of the profile), and idle cursors (6% of the batches).

**The makers' 74 against 22** comes from submission order: each result waits for the slowest partition. A command spent 10 in the median partition and 23 to 67 in the slowest. The C program's traces give 13 per partition, but 27 in submission order over 20 partitions, and 15 over the fastest 20. The remedy is c. Optional ordering per pair would give 22 (*estimated*), but relaxes a promise.

## c. Moves without a fault

**The takeovers were right, but late.** Each owner's host was withholding 1.2 to 2.5 of its 4 cores. One kept its pairs for at least 10 s; another for 3.5 s, while the makers' median was 200 to 580.

**The migrations come from mechanisms without a common plan:**

- 53 of 81 are a `StarvationDrain` after the takeovers. Only one of those pairs was busy.
- All 52 takeovers went to spares, 18 beside hot pairs. Probably `OwnerFaults.isFaster` excludes loaded partitions. Within 0.3 s, `MigrationPolicy` moved six hot pairs again.
- Seven ordinary pairs left one slow machine as "surges". Demand includes the retries of a.
- `Baseline` gave pairs 4 to 10 a threshold below their ordinary rate, so they were always hot.
- A hot pair then moved to the drained partition, which still lacked 2.4 cores.

**The moves did not cause the p99 of 3 s.** Two gateways lacked 3.5 to 4.8 cores (see e). One shard received 177,000/s and served 85,000 to 123,000/s. The median gateway's p99 was at most 600.

**Proposal.** One planner, with one measure of a partition's health: its latency and steal time relative to its peers. After 1 s, move only its active pairs, to their standbys. Exclude it as a target until it recovers. Reserve hot pairs' spares, and count only first attempts as demand. *Estimated:* 10 migrations, plus 20 moves per starved partition.

## d. No recovery after the cut

The other zones' median was back at 110 by second 35. The 25M pending commands match the cut zone's load. Its makers got no results until seconds 39 to 47; every command was then resolved.

**Cause.** When the zone returned at second 21.5, its 67,000 sessions moved to other zones' gateways. Their machines' packet rate rose from 9,000/s to about 60,000/s, until second 38. UDP round trips were 20 to 75, with 500 to 5,000 retransmissions/s. Client timeouts of 1 s caused further logins, and `GatewaySelector` returns only after 10 to 20 s. This is partly the benchmark's layout: its clients normally use loopback.

Recovery added 21,000 subscription gaps, 1,200 regenerations on owners (`GapRecovery`), and 2.4M disconnect cancels. Which step blocked the makers is **not established**: gateways log nothing about resumes.

**The snapshot** was probably limited by `CongestionWindow`; its encoder used at most 0.04 cores. The window shrinks for any queueing delay over 10, and the source's round trip was 6 to 22.

**Proposal.** After a total outage, clients retry their preferred gateway first. Admit resumes at a bounded rate, and log their phases. An isolated shard closes its subscriptions instead of recovering their gaps. Give a hot pair's snapshot at least 40 MB/s (*estimated:* 2 to 4 s instead of 13).

## e. A stalled gateway machine

**Cause: a CPU shortage, multiplied by hops.** The recorded stalls omit those under 3 ms. Machines with 16 and 24% had about 3.7 of 8 cores stolen, and the load needs 5.2. Shards waited 1.6 times as long as they ran.

|Stalled|Client p50|Link round trip|Remainder|UDP round trip|
|---|---|---|---|---|
|0%|22|17|5|3|
|16%|81|42|39|15|
|24%|164|75|89|30|

The C program's machine had only 12% (p50 31), and no client sockets. Its command visits one thread twice. Beacon's makes **five visits**: shard, relay, relay, shard, `SendThread`. The generator adds two.

On a starved local gateway, the mean waits were 15 to 26 for the client write, 5 to 14 from relay to shard, and 3 from shard to relay; otherwise under 0.2. System calls and wake-ups took 67% of its CPU time. **Wrong guess:** the relay, which took 6%.

**Proposals**, by *estimated* gain:

1. A gateway whose threads wait longer than they run hands its busiest sessions to peers: their median returns to 25. `GatewaySelector` requires a tenfold difference, and no session moved.
2. Batch a round's client system calls (io_uring), and remove `SendThread`: 20 to 30% less CPU time.
3. Shards write to the shared link themselves: one visit fewer, about 3 ms.

## Reproductions

- `LongRoundCreditTest` (simulator) shows a: 16,202 of 28,800 orders are refused, and none with the 12 ms prototype.
- `scenarios/many-shards.yaml` shows b. In one run on an idle machine, the partition used 1.18 cores for 150,000 commands/s on 20 pairs, and 0.74 on one pair.
  Loopback has no write budget, unless the scenario sets [`link_round_trip_millis`](benchmark-measurements.md#separate-machines-on-loopback).
- A scenario with a partition at 40% of its CPU time did not show a on one machine: it refused 0.01%.
