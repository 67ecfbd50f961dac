# Load generator

## Problem

The headline figure is a p99 of a few milliseconds, at 317,000 commands/s over 6,000 connections, measured by a process
on the cluster's own machine. A generator that falls behind either hides the cluster's stalls or adds its own.

## Choices

| Question | Options | Choice |
|---|---|---|
| Schedule | Wait for results; precompute; compute on the fly | A Poisson process per pair and thread whose rate is a pure function of time. Results never move it, and threads share only the plan and the origin of time, so they can run in separate processes. |
| Pacing | Spin; sleep | Send what is due after every network event, and sleep at least 100 us otherwise. Spinning takes a quarter of the cores from a local cluster. `pacing_micros: 0` selects it; the two have not been compared on a quiet machine. |
| Statistics | Histograms per second in each thread; every sample in a file | Every sample, 20 bytes. The cutover window is known only afterwards, the worst window has to slide (a stall across a second's boundary can stay under 1% of both seconds), and files merge across processes. |
| Finding an order on a fill | A hash table; the slot inside the client order identifier | The slot. It needs no lookup and no rehash during a run. |
| Garbage | A concurrent collector; a young generation that outlasts the run | Pooled commands, and a pre-touched young generation of 2.5% of memory. Timers and admin calls still allocate. The report counts collections: 0 in every run below. |
| End of a run | A fixed wait; compare counts | Wait until the sessions have received as many reports as the streams hold for them. |

## Measurements

A 32-core VM that was running other builds (load average 15 to 70), one run each. The latencies of these runs say
nothing about the product; the CPU figures come from `/proc/PID/task/*/schedstat` over about 3 s.

| Load | Cores per load thread (8 threads) | Result |
|---|---|---|
| 2.2M commands/s, 32 sessions, 4 pairs | 0.55, about 2 us per command; history compression took another 2.4 cores | Rate held for 5 s, send lag p99 8 ms. The cold cluster refused 2.9M sends during the warm-up. |
| `slice`, sessions assigned round robin | 0.89 on thread 0, about 0.56 on the others | Send lag p99 93 ms; threads waited for a core about as long as they ran. |

A command with its own socket write and read costs about seven times as much as one in a batch, so the default thread
count follows the unbatched cost: one thread per 30,000 commands/s.

## Wrong guesses

- Round robin was expected to balance the threads. With a Zipf exponent of 0.8 over 6,000 sessions, the first session
  sends about 30% of the hot pair's commands, and its thread saturated. Sessions now go to the least loaded thread,
  busiest first, and the report shows the busiest thread instead of the mean. The gain has not been measured on `slice`.
- The preload was expected never to be refused. On 2 cores, 8,192 outstanding orders caused 4,022 refusals, and an order
  that used up its attempts would have failed the run. The window is now one gateway's credit limit, and preload orders
  are retried without limit.

## Ending the recording while other clients trade

The drain waited until the reports ceased, then stopped the streams, then the sessions. On an attached cluster another
client can fill the run's orders at any time. With a client that sent 4,000 market orders/s to each pair, 2 of 2 runs waited for the
whole drain timeout and then reported `REPORT_NOT_IN_STREAM`. Another client's repeated migrations also kept the drain waiting.

| Option | Result |
|---|---|
| Record a logout, or ignore reports beyond the stream's end | Not built. Each disables a check. |
| Cancel the run's orders first | Not built. It adds millions of reports, and the stream can still end inside another client's entry. |
| End the sessions and the stream at one sequence per pair | Chosen. 2 of 2 runs passed, alternating with the old code. The verifier and the format are unchanged. |

Once every command has its result, the sessions hold new reports back. Each stream stops before its next entry when it has
every recorded report, and the start of every epoch that a recorded frame names. The sessions then record the held reports
up to that sequence. One of them can name a later epoch, so the two steps repeat until nothing changes. No outcome marks the
end of an entry, so a stream that is silent for 0.3 s counts as complete.

## Balancing by cost

Balancing by rate left the thread with `slice`'s busiest session 27% busy and most others at 72%. A write with the read of
its response costs about 18 µs, and a further command in the same write about 2. With that model all eight threads were
72 to 75% busy in a run with TLS. Each pair's rate and each session's share are unchanged.

## Thousands of slow pairs

A load thread integrated each pair's rate in steps of 1 ms, 64 steps at a time. Idle pairs started together, so their steps fell into the same poll. A process with under
one arrival per millisecond now uses thinning, which gives the same distribution. `many-sessions`, one run each on a machine with other load:

| Version | Cores of the load threads | Send lag p99, ms | Settled p99, ms |
|---|---|---|---|
| Integration | 6.1 | 354 | 455 |
| Thinning | 2.5 | 2.7 | 9.9 |
