# What real overload found

All runs were single runs on a 32-core machine with a load average of 15 to 80 from other work. One partition saturated at
about 1,000,000 commands/s there, so the larger scenarios were scaled down. Tail latencies include that noise.

## A fixed credit limit does not bound delay

A forwarded command cannot be refused or overtaken, and 4,096 credits are milliseconds of ordinary commands but seconds of
expensive ones. One session sent 1,000 unfillable fill-or-kill orders per second for 2 s, each examining 50,000 orders.
Twenty other sessions sent 6,000 commands/s, half of them on that pair.

| Credits | Others' worst-second p99 | Others refused |
|---|---|---|
| Always 4,096 | 15.7 s | 20.5% |
| By work, at least 64; one scan per session | infinite: some orders were never accepted | 6.6% |
| **By work, at least 256; one scan per session** | 346 ms in the first second, then under 40 ms | 0.8% |

With 64 credits the ordinary commands could not get past one check at a time. The average cost is in work units, not time,
so that a descheduled thread does not look like an expensive pair. The total of 32,768 units for a saturated pair is
reasoned, not tuned: about 15 ms of work on this machine, whatever the number of shards.

The first version of this experiment showed no harm with any design. Its orders were rejected for their notional value and
examined nothing.

## Equal shares starve a shard's cancels

A saturated owner serves shards in proportion to their windows. In `AdmissionTest`, one shard sends cancels at 70% of the
capacity and another sends orders at 100%. After 1 s the first had 2,010 unresolved cancels, and growing. With reserved
credits it has 398.

The reserve first applied to cancels that had waited 10 ms. In an overload every cancel waits that long behind orders, so
the reserve only deepened the owner's queue: in `overload --scale 0.4` the cancels' median was 103 to 145 ms, against 33 to
81 ms without a reserve, though on a machine that was about 15% slower at the time. It now applies after 50 ms, which no
order can cause.

## Resuming a long chain was quadratic

A market maker with 2,100,000 orders was disconnected as a slow consumer when its book was cancelled, and had not finished
its login 40 s later. The gateway requests a chain one buffer at a time, and the feed walked the whole remainder backward
for each request. The feed now keeps the interval boundaries that it has found. That run has not been repeated with a
disconnection, so the gain is not measured.

## Runs

| Scenario | Result |
|---|---|
| `overload --scale 0.4`: 1,320,000/s for 4 s | Goodput of 695,000/s in the first second, with the generator 758 ms late, then 1,100,000 to 1,280,000/s. The p99 was back at 9 ms in the second second after the load fell. In another run, a gateway grew by 2% and the partition from 815 to 1,145 MiB, including the preload. |
| `choke --scale 0.35` | The hot pair moved in 427 ms, 211 ms after the threshold. |
| `large-commands` | All three migrations completed. Worst-second p99 of `colocated` was 22 ms, and of `other` 27 ms. |
| `flapping` | Three migrations and no return. The added spare received a pair 6 s after it was announced. |

| `choke --scale 0.35`, worst-second p99 and refused share | With migration | Without |
|---|---|---|
| `hot` | 141 ms, 0.15% | infinite, 24% |
| `colocated` | 68 ms, 0 | 506 ms, 0.04% |
| `shared_session` | 75 ms, 0 | 485 ms, 0 |
| `other` | 58 ms, 0 | 299 ms, 0 |
| The generator's send lag | 55 ms | 492 ms |

The send lag accounts for most of the figures of the last three populations, so these runs neither confirm nor refute the
floor of 50 ms for `colocated`. In the saturated seconds with a send lag under 10 ms, its p99 was 21 and 28 ms without
migration.

## A saturated source

At C = 1.1M/s, `choke` missed the floor for `colocated` (79 ms, and 169 at worst), and its migration took 1.1 to 1.3 s
against 0.2 s in `slice`. The worst second of `colocated` came after the cutover, not during the overload, and `other` had
it too: about 300,000 held results and their retries reached the gateways and the generator at once. So the overload had to
become shorter.

Each row is one run unless it lists several. "Shared" means that other work was using a quarter of the machine.

| Change, added to the adopted ones above it | Machine | Migration, ms | `colocated` worst second | `hot` worst second | Adopted |
|---|---|---|---|---|---|
| None | shared | 842, 1,189, 1,233 | 67, 97, 129 | 979, 2,097, 2,327 | |
| The generator shares the nodes' scheduling group ([latency](latency.md)); a cheaper open snapshot; the snapshot's bytes per round grow with the round | idle | 370, 460 | 17, 29 | 219, 1,860 | yes |
| Credits follow the backlog; refusal after 10 ms as soon as they fall | idle | 328 | 88 | infinite | credits only |
| The same at 1.15 times the load, with a faster matcher | shared | 320, 337 | 75, 37 | infinite | |
| Refusal after 50 ms again, at that load | shared | 333 | 22 | 234 | yes |

- **The snapshot** was limited to 192 KiB per round. A saturated round takes 2.5 ms, which made 77 MB/s. The work is the
  same at any speed, so spreading it only prolonged the overload. Its own gain is the migration column of the second row.
- **Credits** were an equal share of a fixed total. That was 50 to 100 ms of queue for a pair that gets half of a thread,
  and too little for one busy shard among 80. The limit per shard now moves by the ratio of the target delay, 4 ms, to the
  smallest backlog of a period. The median time of a cancel in the overloaded second fell from between 100 and 340 ms to
  between 17 and 47; the shorter overload has a share in that.
- **Refusing sooner** was a wrong guess. A refused order returns up to seven times, so the offered load tripled, the
  gateways saturated, and the new owner's goodput fell to 0.7M/s with its matcher half idle. A queue of 50 ms absorbs a
  third of the deficit without any retry.
- **Not built:** a retry-after field in refusals, which only cooperative clients obey, and moving the small pairs first,
  which ends the overload in about 30 ms but uses a spare without isolating the hot pair.

The hot pair's first answer still exceeds 50 ms around the cutover: the deficit of the 0.4 s before it drains only at the
target's spare capacity, a fifth of C.

At C = 1.4M/s, nine runs gave `colocated` 17 to 129 ms, with a median of 43. A log of slow iterations showed gateway rounds of
15 to 60 ms after the cutover, nearly all of it in reads: one partition's link could deliver 4 MiB, or 36,000 outcomes, per
round. With 256 KiB, five runs gave 17 to 66 ms, with a median of 23. In both series the worst run was the first on a new
VM. The logged one also had journal event loops that stalled for 140 to 155 ms; first-touch page faults are the suspect.

## The storm after the cutover

A probe recorded every event loop iteration over 12 ms, with its CPU time and its kernel and Java stacks. It is not in the
repository. Rows are single runs of `choke` on a contended host, and each adds to the one above.

| Change | Longest gateway iteration, ms | `colocated` worst second | Adopted |
|---|---|---|---|
| None | 39, and a journal's event loop 86 | 71 | |
| A journal touches its batch buffers at the start, and a worker its entry memory. Only short reads earn extra reads. Load threads read at most 256 KiB per connection | 49; no journal stall | 90 | yes |
| Pools reuse objects in allocation order (`ObjectPool`) | under 15; 17 and 27 in two more runs | 44; 40 and 111 | yes |

- **The journal's stall** was its batch buffer doubling on the event loop: 86 ms of first-touch page faults. It has not
  recurred.
- **Extra reads** were granted by elapsed time, so four busy connections of a shard earned them for each other. That was my
  guess for the long iterations, and the second row shows that it was not their main cause. It stays because it removes a
  feedback loop; its own gain is not established.
- **The cause** was in the profile: over half of a gateway's time, and 36% of a load thread's, went to cache misses on pooled
  objects. A free list shuffles them, and a backlog of 50 ms exceeds the cache. Overload therefore raised the cost per
  command, which prolonged the overload.

Two more attempts were not kept.

| Attempt | Result |
|---|---|
| Refuse after 20 ms instead of 50 while the credits are reduced | Idle VM, alternating: first answer at the cutover 78, 78 and 76 ms, against 79, 83, 95 and 79. A refusal waits behind its session's cancels, and the hot pair's share of the source is about its cancel rate. |
| Double the credits after a period without a backlog, and scale their minimum with the commit latency | No gain in one pair of runs. A trace showed the small pairs' credits at their maximum nearly throughout. |

**What remains.** On an idle VM with a quiet host, eight runs of these variants gave `colocated` 14 to 37 ms. The first run on a
new VM gave 65 and 219, and the second 83 and 28. In those, the vCPUs waited 25 to 71 s for the host instead of under 6, and
slow iterations were runnable threads without a core. `choke` keeps about 24 of the 32 cores busy, a third of them in the load
generator, so it has no slack for that.

The hot pair's first answer stays near 80 ms at the cutover. Its queue at the gateways is full from the overload before, and
only refusing cancels, or favouring the hot pair over the others, would empty it sooner.

## Reduced credits wait for no outcome

In `flood`, the credits fell during the first scan, but gateways learned of it only with the next outcome, after that scan.
The first reduction is now sent at once. The worst second of the traders on that pair fell from 426 to 230 ms, in one run
each, and was 74 ms on an idle VM. The rest is the scans that arrive during the 8,000 work units of detection.
