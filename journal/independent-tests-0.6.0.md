# Independent tests during the development of 0.6.0

A model that wrote none of the product's code ran these tests on real, unchanged processes, from the documents and the code. The shared 32-core machine had a load average
of 30 to 160, so no latency was judged. Each row is one run. The tests found no lost order and no wrong answer to a client, but two regressions of the admission and two of the backup.

## Recorded clients under faults

The recorder and checker were those of `verification/promise-check`, beside `beacon bench` and its own verification. Each member had its own network namespace, because the checker's
profiles cause no fault on a single link. The cluster had 3 gateways, 4 partitions and 6 pairs, and all pairs and the session registry migrated throughout. Link faults were resets, storms of resets,
cuts in one or both directions, and delays of 10 to 400 ms. An upgrade restarted the gateways and partitions one by one, in a random order and between faults, and then finalized under faults.

| Commit | Subject | Faults | Outcomes | Violations |
|---|---|---|---|---|
| a42c132e | Control: release 0.5.0 | 42 of links and processes | 2.1M | 0 |
| 412ac881 | The commit path | 15, mostly of journal replicas and their links | 1.8M | 0 |
| ae2989de | Frames of rows, in an upgrade from 0.5.0 | 39 of links and processes | 2.3M | 0 |
| ae2989de | The same at feature level 4, with floods and frequent deadlines | 45 | 2.5M | 0 |
| 1b686a93 | Slow members and the admission window | 21, mostly repeated pauses | 2.3M | 0 |
| e59f9121, before its rebase | Text identifiers: 129,697 reports had one | 39 of links and processes | 1.9M | 0 |
| e59f9121 | `run-local mixed` with TLS, texts, the sink, the REST API and a restore | 8 of processes | 3.0M | 0 |
| 85e52bd4 | An upgrade with frequent deadlines, after the change of FIX logons | 27 of all kinds | 2.1M | 0 |
| 24b30a31 | Status rows, texts, floods and frequent deadlines | 30 of all kinds | 2.2M | 0 |

The checker's matcher got continuation records from the matching rules, and agreed with the product at the first run. The rules omit the offsets of a continuation's type and words, which came from `client.xml`.

## Scripts

| Commit | Test | Result |
|---|---|---|
| 4a21c474, and 0.5.0 | Nine kills of a replica during a peer's outage, after a deleted or truncated restart mark, a deleted directory or a full tmpfs. Then an old disk and `declare-lost` | It voted again each time with every order. The old disk was refused. |
| 4aaddae4 | Clients of 0.3.0 trade while its data passes through 0.5.0, never finalized | Every pair replays, and the old backup restores. An error of the script left the recording unchecked. |
| 553bc9bf | The same from 0.4.0 | The same, and the recording has no violation. The rolling upgrade is refused with the right advice. |
| 412ac881, 553bc9bf | Repeated backups of two groups while their sources stop or are emptied, a killed backup, and restores from the directory and a mirror | No order is missing. See find 3. |
| 18af7f39 | Texts across three replaced disks, damaged checkpoints and two restores, with checkpoints of a discarded history in the backup | All texts remain. The Java client, outcome stream and drop copy of 0.5.0 read those orders. |
| 18af7f39 | WebSocket commands with random fragments, TCP segments, lengths, characters and pings | Each has one result, in order. |
| 553bc9bf | Makers with cancel-on-disconnect on 30 pairs, while one partition stalls for 60% or 95% of the time, or has a round trip of 80 ms | Its 10 pairs leave and return. No order is cancelled or refused. Nothing moves if all partitions stall. |
| ae2989de to 18af7f39 | 18 scripts of earlier bugs in backups, logins, deadlines, drop copies, pages and FIX logons | All hold. |

## Finds

| | Commit | Find | 0.5.0 | Now |
|---|---|---|---|---|
| 1 | c17ff5e9 | At 8,700 orders/s, a journal round trip of 80 ms made the gateway refuse 82% in the first second, and 44% in the next two | 0 refused | 0 on 553bc9bf |
| 2 | c17ff5e9 | A burst of 3,000 orders on an idle pair, with 20 ms to a result, had 2,744 refusals | 0 refused | 0 on 553bc9bf. With 40 ms, 1,720 are refused, which is a known issue. |
| 3 | ec34733a | A backup failed with two voters, because both had been replaced since their subdirectories were written | Tries only one replica | Fixed in 082a3934 |
| 4 | 082a3934 | A repeated backup of over 256 MiB did not replace a missing archive file, and exited with 1. An exit code of 0 was predicted from the code, and did not occur in two runs | Reads every file | Replaced and restored since f8777483 |

## Changes to existing tests

- The first rewrite of `PairAdmissionTest` dropped or weakened five cases whose subjects still existed, among them those of finds 1 and 2. They are back.
- `DeadlineCheckTest` no longer shows that random seeds can fail the deadline check. Only a mutation does, which CI does not run.
- `AdminTransportTest` tries both secrets of a rotation only with bearer tokens, although the default on one machine is now a signature.
- `OrderBurstTest` tries up to 1,500 seeds instead of 1,005 to find the same number with a queue. Each is still checked, so it is as strict.
- The FIX tests that logged on without the session registry now require that there is no answer. That follows the documented change.

## Not tested

The profiles `zones`, `overload`, `retention`, `uncross` and `operations`, thousands of pairs, a load near the capacity, packet loss, `cluster apply`, the sink's lag and PgBouncer.
The restart mark was not killed inside its write, which is one system call.
