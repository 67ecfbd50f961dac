# Throttling a pair during catch-up

## Problem

A target that replays more slowly than commands arrive never reaches cutover. A throttle makes it converge, and each
command that it withholds is a refusal. The worst result is to refuse orders and then abort, which the first design did in
`slow-catch-up`.

## Options

`ThrottleTest` runs real nodes in the simulator: 4,000 orders/s without retries, and a target that starts 1.4 s behind.
Each cell gives the refusals and the duration of catch-up. Replay rates are shares of the demand.

| Throttle | Replays 125% | Replays 75% | 75%, in bursts of 40 ms every 160 ms | Replays 10% | 75%, stops after 1 s |
|---|---|---|---|---|---|
| None | 0, 6.1 s | 0, aborted | 0, aborted | 0, aborted | 0, aborted |
| Stop intake | 4,391, 1.4 s | 8,154, 2.4 s | 8,282, 2.4 s | running after 15 s | 4,296, aborted |
| Half of the demand | 3,652, 2.2 s | 12,477, 6.6 s | 12,453, 6.6 s | 3,941, aborted | 2,109, aborted |
| 3 s deadline, rates of one 100 ms window | 2,830, 3.0 s | 10,081, 4.3 s | 1,475, aborted | 0, aborted | 2,190, aborted |
| Rates of 500 ms, floor at half of the replay rate | 0, 6.1 s | 10,634, 4.7 s | 10,099, 4.3 s | 0, aborted | 2,234, aborted |
| **The same, floor at half of the demand** | 0, 6.1 s | 12,454, 6.6 s | 12,506, 6.6 s | 0, aborted | 2,021, aborted |

Stopping intake refuses least when a throttle is needed at all, because the deficit accrues for the shortest time. It also
stops cancels: its slowest result took 853 ms, against at most 67 ms for the others. The same reason chose the last row
over the one before it. Cancels are 42% of the benchmark's flow, and half of a replay rate of 80% is less than that. This
test sends no cancels, so it shows only the cost of that choice.

A target that gains on the source needs no throttle, and waiting refuses nothing. It gets 12 s.

## What failed

- One window without progress ended the throttle, the queued commands inflated the measured demand, and the lag set no new
  minimum. Rates are now averages, the demand is measured only before the first start, and stopping has a lower threshold
  than starting.
- A target that has caught up replays only what the throttle admits, so a limit derived from its rate would fall in every
  window. The estimate is now held during the last 100 ms of backlog.
- Reporting the averaged replay rate gave the benchmark's `restrict_cpu` controller a delayed input. With it, one of two
  throttled migrations in `slow-catch-up --scale 0.5` aborted. With the last window's rate reported, the held estimate and
  the higher floor, both completed, after 3.9 and 4.7 s of catch-up. Those three changes were not measured separately.
- A mass cancel of 2,100,000 orders delayed a snapshot by 1.5 s, close to the progress timeout of 2 s. In
  `LargeCommandTest` a longer one aborted the migration. Work on one large command now counts as progress, and the source
  freezes at the end of that command instead of waiting for a round to end between two commands.

## Enforcing the limit: refuse on arrival, not by queueing

The table above was measured while the source enforced the limit with a token bucket and small credit windows, so that
the gateways' queues filled and their delay bound refused orders. The first full-scale `slow-catch-up` run showed what the
simulation, with one session and no cancels, could not. The cutover p99 was 676 and 836 ms, and `colocated` and
`shared_session` had a worst second of 7.4 and 7.7 s without one refusal, against 44 ms for `other`. The likely cause:
credits go to sessions in turn, so the busiest sessions' cancels, which are never refused, queued for seconds, held up
those sessions' other pairs, and were released all at once by the cutover.

The source now measures its intake every 25 ms and tells the gateways which share of new orders to refuse on arrival.
Nothing waits. In a run at 0.4 scale on a loaded machine, `colocated` and `other` had the same latency in every second.
`journal/measurements.md` has the full-scale runs. If cancels alone exceeded the target's replay rate, the migration
made no progress and was aborted. They are now [limited as a last resort](bugs/catch-up-under-cancels.md).

## Slow networks

With 30 ms added to two journal replicas, 38 of 47 migrations were throttled and 16 aborted. The lag was the source's last
sequence minus the target's, so it included every entry that was still waiting for its commit. It never shrank, and a probe's
round trip alone exceeded the cutover budget.

| Attempt | Result in `RegressionTest`, 30 ms round trip |
|---|---|
| Subtract 2, then 4, commit latencies of intake from the lag; add one commit latency to the budget | Completes, but throttled: at 400 commands/s the estimate's noise exceeds the threshold |
| **The target reports the newest commit that it knows of; only entries up to that one are its backlog. Without a backlog, the budget has three commit latencies** | Completes unthrottled |

On 16 machines that left 1 throttle in 172 migrations without faults, and no abort with 10 to 20 ms added to every node.
Nine throttles remained in that run, with lags of 50 to 141 entries at 400 to 860 commands/s, which is what one
retransmission causes. A lag under 300 ms therefore starts a throttle only after 1.2 s.
