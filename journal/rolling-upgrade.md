# A rolling upgrade, and its check with two builds

**Problem.** The runbook had a shell loop. It killed the leader and each gateway with all their sessions, could not be continued, and had never run with two different builds.

## Where the progress is kept

These options were compared by argument.

| Option | Result |
|---|---|
| A plan in the catalog, which the leader executes | The leader cannot start a process, and is restarted itself. A reversal needs a second plan. |
| A file with the completed steps | It is wrong after any restart by hand. |
| **Each member's reported release** | Chosen. Continuing and reversing are the same command. |

One fact cannot be derived: whether a drain is the operator's or the command's. The file `.upgrade` names the latter.

## Sessions

A Java client leaves a draining gateway by itself, between two commands. The other protocols have no such message, and a new one could break a documented client.
The gateway therefore ends those sessions with the retryable error that they already handle, spread over 5 s. Refusing new logins would lock out a client that knows one gateway,
so a session that logs in during the drain stays.

## The second build

| Option | Result |
|---|---|
| A switch that makes a node act as another version | A test hook in the product, and both sides would share every class |
| A patch file | It fails whenever a neighboring line changes. |
| **Edits at named declarations (`next_release.py`)** | Chosen. It still applied after the call auction was added to the same classes. |

The new rule keeps state that only the new snapshot stores, so a migration that drops it differs from the reference matcher. The first version of the edit put the rule before the
check for a halt in one matcher only. The simulator reported that in 10 of 88 seeds, which shows that the rule is exercised.

The simulator loads the previous build in a second class loader. Its coordinators cannot run there, because the checks call `AdminService` directly. The real processes cover them.

| Run | Result |
|---|---|
| 300 mixed seeds | No violation, with 536 migrations between different builds |
| Forward, back, forward and finalize | 1,246,926 commands; no violation, unresolved command or cancellation by a disconnect |
| Seven interruptions with kills | 881,674 accepted commands; the same |
| Zone by zone | 337,832 accepted commands; the same |
| A model-run check from the runbook alone, with its own clients and checker | 808,000 commands, no violation. It found five unclear passages. |

## Latency under the load of `slice`

Each step is a migration, the loss of one replica, or 3,000 to 6,000 logins. The first two take under 20 ms by themselves, which is therefore the limit.

| Commit | Worst window (ms) | Steal time | Where |
|---|---|---|---|
| `c6f0c009` | 127 | 0.8% | After the last gateway's restart, with all sessions on the other |
| `c6f0c009` | 133 | 1.4% | After the first gateway's drain |
| `4d907668` | 157 | 3.1% | In the first partition's drain, just after the last feed's restart |

Of the first two runs' 30 slowest seconds, 21 were between the first gateway's drain and the end, when one gateway had up to twice its load. A gateway has since received reserve shards.
One run with them restarted two partitions and both gateways, on a shared machine, and its slowest second had a p99 of 28 ms.
The third run has them too, and its gateway steps had one second above 50 ms. In the first and third runs, 15 of 76 and 16 of 80 cutovers exceeded 50 ms. The cause is unknown.

A shorter scenario did not reproduce it. At the same load, it restarted a feed and then drained and restarted two partitions, on an idle Xeon machine. The slowest of 24 cutovers had a p99 of 28 ms on b374f177,
and of 13 once standbys had a [low priority](standby-replay.md), in one run each. A drain moves the hot pair's standby, whose replay then competed with the arriving pairs, so that is a suspect.
Another is an event loop's wait for a compiler thread of a low priority, which took up to 85 ms in `zone-loss`. No complete upgrade was measured after either change.

Two delays did not affect the latency:

- **A partition's drain took 10 to 20 s instead of 2.** The hot pair's new standby overloaded its partition while it replayed. It then ranked as low as the draining copy, and was released
  as a duplicate every second, until a checkpoint shortened the replay. A draining copy now ranks last (`StandbyTest`), and the six partitions took 50 s instead of 69 and 78.
- **Each restart waited up to 2 s for init to reap the old process.** A zombie without threads holds no socket or lock, so the command no longer waits.

**Not fixed.** With FIX and WebSocket sessions, the gateway steps had worst windows of 0.2 to 1.3 s on an overloaded machine. A FIX logon replays its session's log, and a gateway's warm-up
covers only the binary protocol. Neither cause has been measured alone.

**The drain in the simulator.** A partition with one hot pair, or with ten small ones, was drained while all 21 pairs traded, with and without standbys. No command took over 8 ms, against 6 before the drain,
in eight runs. Neither the order of a drain's moves nor its admission therefore explains the slow cutovers. The simulator has no compiler and no shared cores, so those suspects remain.
