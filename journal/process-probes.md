# Telling a busy partition from a stopped one

## Problem

`long-tail` has 4,000 pairs and no fault, and release 0.3.0 made up to 1,900 takeovers in it. In the run that was examined, all 1,499
were ordered during the start, with the cause "no heartbeat": a round of the event loop took longer than the timeout. A stall of 20 ms,
or 40 ms of slowness, also moved every pair that could move. Each such decision made the successors' rounds longer.

All evidence came from the event loop, so a busy loop and a stopped process gave the same input. Five rules guessed between them: a
timeout that started at 100 ms, the gateway's own timer delay, two rules for contention, and a classification of the load.

## Options

| Option | Result |
|---|---|
| Longer timeouts | Not built. A killed owner must be replaced in 60 ms, before its sockets close. |
| The loop reports its run-queue time | Not built. It can report only after the stall, and a stopped process is in no run queue. |
| A watchdog thread sends heartbeats every 5 ms | Not built. It costs 600 messages per second and partition while nothing is wrong, and shows nothing about receiving. |
| **The coordinator probes a separate thread, only while the partition is suspected** | Chosen. It replaces the five rules. The gateway reports after 12 ms instead of 20, so that the probe's 10 ms add almost nothing. |

## What each change gains

`OverloadRecoveryTest` simulates 300 pairs, with CPU time for each hosted pair and each frame. The earlier control failed 7 of its first 9 cases.

| Change | Without it | With it |
|---|---|---|
| Probes | Delays of only the event loops caused takeovers in 2 of 3 cases (25, 50 and 200 ms) | None |
| No higher timeout after a start | The first ack after a failure took 91 ms | Under 50 ms |
| Only waiting pairs, within the budget | A pause of 250 ms moved idle pairs too | The 3 of 100 that trade |
| A takeover's commit timeout counts ticks, and its fences back off | With rounds of 300 ms or more, a pair was still being taken over after 20 s | Every pair has an owner in its first term |
| A partition's long rounds are no commit stall | A busy start lost 20 pairs in 8 seeds | None |
| The learned pause includes the time before the first probe | Random pauses caused a takeover in 2 of 20 seeds | None in 20 |
| A round visits only pending pairs, and keeps its placement plan | Not measured alone | |

Real processes, one run each, on a 32-core machine that other work loaded too. Only the counts are meaningful.

| Run | 0.3.0 | With probes and the budget |
|---|---|---|
| `long-tail`: takeovers | 1,499 | 0 |
| `long-tail` on 12 cores: takeovers; unresolved commands | not run | 12; 0, with the verdict that is described below |
| A throttled owner of 1,000 pairs: time to order its takeovers | 3.3 to 5.6 s | One order, for the one pair that traded |

## What failed

- The first version also judged a partition whose heartbeats were regular while the gateways had no response for 60 ms, to keep the fast
  takeover after a cut from the gateways alone. On 12 cores it caused all 12 takeovers. It is removed, and such a cut now takes 600 ms.
- Comparing a commit stall with the partition's mean ping time fixed the start, but not a sudden slowdown, which the mean follows too late.

## Costs

An event loop that hangs in a running process is replaced after 3 s instead of 400 ms. Each partition has one more thread, and one more
connection to each coordinator.

## What still fails

- At a load average of about 130 on 32 cores, `long-tail` (ff6d8074) ordered 6,337 takeovers and did not finish its preload. 966 followed a heartbeat timeout at the start, 3,946 a stall of commits, and 1,425 the loss of an owner afterwards. A cut from the journal takes no move from the budget, and starved links look like one. Not tried: charging those takeovers to the budget until the cut has lasted.
- With two pauses and a kill, on a still overloaded machine, every takeover was from the killed partition (1,923 orders), but 462,253 commands were unresolved 30 s after the load. The cause was not found.
