# Running only beside 0.5.0

## Problem

Only the previous release may run beside this one. The code still had 22 `Feature` constants of levels 2 and 3, with 40 checks, the writers of four old formats, and 11 known
issues that needed a cluster below level 3. Data and backups of every release must still open whole, also those of a 0.5.0 cluster that was never finalized.

## Options

| Option | Result |
|---|---|
| Raise `OLDEST_LEVEL` to 3 | `Catalog` would relabel old data when it parses it. No entry would record the level, so 0.4.0 would start again on a journal that it cannot replay. |
| Refuse data below level 3, and ask for `upgrade finalize` with 0.5.0 | A backup of level 1 or 2 could then be restored only with an old release. |
| Separate the oldest readable level (1) from the oldest running one (3) | Chosen. |

Every node behaves as at level 3, whatever its catalog says. That is safe because 0.5.0 reads all formats of level 3 at every level, and link protocol 6 is refused. The first leader
commits level 3 with the catalog of its term, which precedes its first assignment of an owner. An owner journals rules 5 before it admits a command. A replica lists its unnamed files at its first start.

## What had to stay

- `RestoreDetector.getRecordedGeneration` and three cases of `ReleasedAcceptanceTest`. They looked like code for a leader of 0.4.0, but they read records that such a leader has stored.
- `added_partition_ids` in the `control` record, now always empty. A leader of 0.5.0 throws on a record without it.
- The readers of witness 1, its `generation` file, `.known-archives`, feed block 1, stored catalog 3 and the FIX record `UNSTORED_ORDERS`. Their unit tests used the writers, and now use stored bytes.
- The clients' tolerance of older gateways. A client is not a member of the cluster.

## Fixtures

No fixture had the files that only 0.5.0 writes below level 3, such as `.known-archives`. For `0.5.0-level-1.zip` and `0.5.0-level-2.zip`, release 0.3.0 or 0.4.0 created a cluster and
stopped. The unchanged nodes of 0.5.0 then ran the workload of `StoredDataWriter` on it, without a finalization. At level 1 the workload omits zones, funds, auctions and deadlines.

`DeadlineCheckTest` showed that the deadline check can fail by running random seeds under rules 4, which no owner journals any more. The mutation `clock-step-moves-deadlines` shows the same.
