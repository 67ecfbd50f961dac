# A zone's loss and return on one machine

## Problem

In `zone-loss`, the worst second from 2 s after a fault had a p99 of 142 ms against a floor of 50, and the recovery after the kill took 428 ms against 250.
`tools/run_scenarios.py zone-loss --slow-seconds 35` shows that only two periods miss: the six seconds from 2 s after the killed zone's restart, and the second in which the paused zone continues.

## The restart

The cluster uses 16 of 32 virtual cores. The eight restarted JVMs add 5 for their main threads, 6 for the traffic of four warm-ups and 7 for compilers, and more compiler threads wait.
Most of these seconds had a p99 of 20 to 60 ms. Single ones had 90 to 200, with one surviving process stalled for about 90 ms outside any measured round.

My first guess for those stalls was a safepoint, but `-Xlog:safepoint` showed none over 20 ms during the restart. A trace of `sched_switch` and `sched_waking` showed the cause. A replica's
event loop slept for 85 ms and was woken by its own C2 thread, which had waited 85 ms for a core. A partition waited 41 and 51 ms for its C1 thread. At nice 15 a thread has
a 28th of the normal weight, so one time slice of 3 ms beside a busy thread takes 85 ms. The lock or condition variable was not identified.

| Compiler threads; three alternating runs on an idle machine | Worst later second after the kill, ms | After the pause |
|---|---|---|
| nice 15 | 64, 106, 195 | 42, 30, 150 |
| **nice 5** | 53, 141, 73 | 43, 52, 24 |

The ranges overlap, so the choice rests on the trace. In the remaining slow seconds the generator lagged too, which points to the shortage of cores.

| Option against that shortage | Result |
|---|---|
| The warm-up's threads at the lowest priority | [Tried earlier](zones.md#where-a-zones-recovery-time-goes) without a gain. It is also unsafe: the process's shared threads, such as those for TLS handshakes, start lazily and would inherit a nice value that only root can lower. |
| A lock file for each concurrent warm-up | Not built. A paused holder would need a timeout, and a whole cluster's start must not wait. |
| **A fixed order, with intervals of half a warm-up, if an older process runs on the machine** (`WarmUpSchedule`) | The worst second of the first ten after the restart fell from 41 to 19 ms. The zone's last partition is ready 6 s later. |

The last row is one run each, with only the kill, on 26 cores of a machine with other light work. Later seconds of those runs, in which that work grew, had up to 15 and 38 ms.

## The paused zone continues

On an idle machine that second had a p99 of 40 ms, and its neighbors 2 to 3. Within 100 ms, the zone reconnects every link, its gateway ends 2,000 superseded sessions and reads
their gaps, its replica and feed copy 10 s of entries, and its former owners replay them. A profile of the surviving partitions and replicas had no dominant method, and
their longest round took 25 ms. Nothing was changed.

## The kill

| Part | Before | Change | After |
|---|---|---|---|
| From the verdict to an acting leader's first order | 29 ms of class loading | Each coordinator plans one takeover at its start | Not timed separately |
| A takeover whose standby reads from the killed replica | 64 to 89 ms, against 10 to 25 for the others; 84 in the simulator | It probes all replicas when it starts, and leaves a silent one when its `EPOCH_START` has committed | Under 50 in the simulator, detection included |
| The kernel frees a killed process's memory before it closes its sockets | 60 to 140 ms for a partition, 300 for a replica | None | |

The longest gap on a pair was 198 ms before these changes, and 103 to 156 in four runs after them, all on a shared machine. The rest of the recovery is the
[resumes of the zone's sessions](gateway-failover.md).
