# Relieving a saturated partition

## Problem

A snapshot needs the source's CPU, which a saturated source lacks. In `weak-source` on 8d37aaa it took 5.4 s, and the other
pairs stalled for 4.6 s. The goal is relief within 30 ms of the saturation. The first three sections describe the version before
[the handoff in one round trip](#one-round-trip).

## Options

`weak-source`, shortened to 4 s with the surge at 1 s. One run each, on 32 cores, in ms. The first three rows are on 6b98b30
and the last on d4494a6.

| Option | Seed | Detection | Hot pair's migration | Its first response | Worst window: `hot`, `colocated` | `hot` refused |
|---|---|---|---|---|---|---|
| Handoff to a standby on the spare | 617009567 | 176 | 44 | 49 | 103, 100 | 0.8% |
| No standby: snapshot, and the small pairs leave | 810690591 | 181 | 778 | 63 | 950, 190 | 14.9% |
| No standby: the target loads the checkpoint (5c99d11), and the small pairs leave | 44986110 | 109 | 931 | 20 | 700, 279 | 11.6% |
| `--no-migration` | 699257445 | | | | infinite, 594 | 38.9% |

**The standby is the default.** It used to run on a shared partition, from which the pair would need a second move. On the
spare, one handoff ends on an idle partition.

**The checkpoint was reverted.** It frees the source, but the target then spent 844 ms replaying the journal. That time has no
bound as the pair's rate approaches the replay rate. Its better `hot` window is within the noise of single runs.

**Moving the small pairs** remains for a pair without a standby. The guess that each takes milliseconds was wrong on a slow
source: they took 103 to 261 ms, with first responses of 72 to 289 ms, because every step waits for one of the source's rounds.
The run without it did not finish in its time slot, so its gain by itself is unmeasured.

## Detection

A partition reports every 4 ms while its backlog grows, and two reports with a delay confirm a surge. On d4494a6:

| Scenario, shortened | Seed | Baseline p99 | Detection | Migration, of which prepare | First response | Worst window: `hot`, `colocated` |
|---|---|---|---|---|---|---|
| `weak-source` | 627927930 | 6 | 71 | 133, 74 | 36 | 124, 148 |
| `choke`, on a disturbed host | 396189191 | 18 | 56 | 132, 14 | 91 | 240, 64 |

Detection fell from 176 to 71 ms, but the windows did not improve. In both runs small pairs left together with the hot one,
although its handoff alone ended the saturation. They now stay; that change is unmeasured.

One defect was found only here. The demand that a pair lacked while its preload subsided counted as work deferred by a stall,
and hid the next surge: the move began 485 ms after it.

## Deeper saturation

Shortened runs on 8d5ea8d plus the outcome codec. In `choke` the source's CPU is restricted from the surge on.

| Scenario | Seed | First response | Cutover p99 | Worst window: `hot`, `colocated` | `hot` refused |
|---|---|---|---|---|---|
| `weak-source` with `cpu_fraction` 0.15 | 351256239 | 270 | 272 | 266, 219 | 2.7% |
| `choke` with `cpu_fraction` 0.6 | 904830516 | 152 | 696 | 692, 340 | 13.9% |
| The same with `--no-migration` | 542196486 | | | infinite, infinite | 56.7% |

The last run accepted 550,000 of 1,680,000 commands/s, far from the intended 1.2-fold overload, so neither variant was kept as a
scenario.

## One round trip

The source opened and authenticated a connection, offered the pair, probed the target, and drained its own backlog to reach the probe.
It now keeps an idle connection to each spare, and the offer carries a probe at an entry that both copies have hashed already. The two
changes were timed only together. Sealing with no round trip was rejected by argument: it would stop an owner whose successor may be cut off.

Shortened runs, one each, on 32 cores, in ms:

| Scenario and version | Seed | Steal time | Surge to `prepare` | `prepare` to seal | First response | Worst window: `hot`, `colocated` |
|---|---|---|---|---|---|---|
| `weak-source`, cd5a91c | 200971882 | 7% | 207 | 90 | 91 | 160, 174 |
| One round trip, and confirmation on any delay of a busy partition | 852744823 | 5% | 102 | 4 | 45 | 84, 88 |
| Also [a pause is no saturation](admission.md), and the source keeps a standby | 298925092 | 3% | 112 | 18 | 48 | 61, 66 |
| `choke`, with a report when the demand rises | 410497837 | 12% | 65 | 3 | 17 | 38, 28 |

The fast confirmation used to require four times the other partitions' delay, so a noisy machine disabled it. It now requires that
the pair explains the partition's added work. An idle connection can be half-open; 2 of 200 seeds aborted a migration on one, so the
source now repeats the offer on a new connection.

## The three options

`weak-source`, shortened, on one machine with at most 3% steal time, before a pause stopped counting as a saturation:

| Option | Seed | Surge to `prepare` | `prepare` to seal | Worst window: `hot`, `colocated` | `hot` refused |
|---|---|---|---|---|---|
| **Handoff to a standby** | 451337526 | 113 | 3 | 104, 115 | 0.4% |
| Snapshot alone (`max_concurrent_migration_count: 1`) | 9058605 | 111 | 1,205 | 1,532, 549 | 34% |
| Snapshot, and the small pairs leave | 268206042 | 94 | 1,193 | 1,344, 436 | 31% |
| The same, started on suspicion (`confirmation_millis: 1`) | 665731398 | 55 | 1,333 | 1,368, 635 | 35% |

Suspicion gains 40 ms of a copy that takes 1.1 s, so no separate mechanism was built for it. In the first two rows, takeovers later moved
the small pairs too.

## What `restrict_cpu` does

A trace of the source's rounds at `cpu_fraction` 0.2 showed runs of about 2.7 ms, and stops of 14 to 31 ms, at most 61. The injector
counts the time to confirm SIGSTOP as run time, and multiplies it by four. A command that needs two runs waits 45 ms, and a session's
results on the hot pair wait for those on the source's other pairs. That is why the first response of `weak-source` stays near its floor
after the handoff. The injector was left as it is.

## The saturated copies

Shortened runs, one per row, on 32 cores, in ms:

| Scenario | Seed | Steal time | First response | Cutover p99 | Worst window: `hot`, `colocated` | `hot` refused |
|---|---|---|---|---|---|---|
| `choke-saturated` | 999849348 | 4% | 28 | 28 | 26, 115 | 0 |
| The same with `--no-migration` | 82385216 | 7% | | | infinite, 146 | 49% |
| `weak-source` | 100877925 | 1% | 45 | 45 | 46, 47 | 0 |
| `weak-source-saturated` | 507938989 | 1% | 76 | 76 | 106, 108 | 0 |
| `weak-source-saturated` | 425431234 | 1% | 73 | 73 | 72, 84 | 0 |

Without migration, `choke-saturated` accepted 1.17M and 1.37M of 1.69M commands/s in its two seconds. With `cpu_fraction` 0.68 it accepted
1.66M in one run and 1.0M in another, so the ratio depends on the host. The rate of `weak-source-saturated` comes from an earlier run of
`weak-source --no-migration`, whose source served about 175,000 to 225,000/s; the copy itself was not run that way.

In one run with `cpu_fraction` 0.68 on a slow host (seed 882513642), the source was saturated before the surge. Its small pairs took both
spares, and the hot pair then moved by a throttled snapshot, with 50% refused. Small pairs now avoid the spare that holds a standby.
