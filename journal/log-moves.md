# Moving a log between journal groups

**Nothing here is built, simulated or measured.**

On a saturated group, quiet pairs' p50 rose from 10 to 2,130 ms. `PairDefinition.journalGroup` is permanent.

## Spans

A pair's log becomes a chain of **spans**, each an ordinary replica log numbered from 1. Each move creates one under an unused negative identifier, also when returning to a group.

A later span's header, `SPAN_START`, names the pair, its predecessor and a random 64-bit `spanId`. With the predecessor's seal at pair sequence `s` and the header at local sequence `h`, entry `h + n` has pair sequence `s + n`. Clients translate, so `PairLog` and archive ranges stay contiguous. Pair 0 never moves.

## Invariants

1. The chain has no gap, and its epochs increase.
2. A span ends at its first seal with a successor. Only `EPOCH_START` entries follow; no replay receives them.
3. A successor gets pair entries only after that seal has committed.
4. At most one span can extend the chain, also after restores.
5. A missing span is an error, never an empty log.

## Protocol

`beacon journal move PAIR --group N` moves a log from A to B. The owner stays, and refuses concurrent migrations.

1. While trading, the owner takes over an empty log in B, in a higher term, and commits the header. That grants it the next handoff epoch.
2. It stops sequencing, and appends to A a `SEAL` naming B, the log, `spanId` and that epoch.
3. It waits for A's commit, which `SourceMigration.cutOver` does not.
4. It calls `continueAfterSeal` in B, with step 1's disk generation, and announces the route. Gateways resend.
5. It stores a checkpoint in B. The leader commits the span to the catalog, and reports success.

A takeover in A still appends `EPOCH_START`, which commits any adopted seal. `FollowedPair` reads the adopted tail before owning. At the seal, it closes its writer and takes over the successor.

| Failure | Before the seal | Seal uncommitted | Seal committed |
|---|---|---|---|
| Owner | A continues; the header is unused | A's takeover adopts the seal (B) or drops it (A) | Takeover in B |
| A's quorum | Nothing moves | The pair waits for A | B continues; nodes that have not learned the seal wait |
| B's quorum | Abort; A continues | No timeout revokes it | The pair waits for B |
| Coordinator, gateway, feed, one replica | Continues | Continues | A leader repeats step 5 |

## Finding the groups

`journalGroup` locates the first span. The catalog caches the committed spans. From any copy, a reader follows later seals and verifies each header, without a coordinator. Takeovers, standbys, replay, export and feeds share one such `EntrySource`. Admission, stall detection and status use the current span's group; loss evidence uses its entry's.

A checkpoint is stored and verified with the span of its last entry. Loading searches backward. A group that holds a span cannot be removed.

A backup succeeds only if its copies hold every seal's header and every started span's seal. Otherwise it copies the lagging groups again, group 0 last.

## Restores

If A is restored to before the seal, both A and B look current, and B's owner never contacts A. So no writer may use a group's new history until the leader has:

1. listed the spans of a quorum of **every** group, and rebuilt each affected pair's chain from its first span;
2. taken over each unstarted span outside the chain and committed `SPAN_DISCARD`, which stops every later takeover before it owns;
3. stopped each pair that has a started span outside the chain, or a missing or discarded successor;
4. committed that result and the permitted generation to the catalog.

A stopped pair needs newer disks or `accept-loss`, which discards the unchained spans in the same way, and recreates a missing successor. A restore that removes a discard creates another history, so the procedure repeats. Hence a span resumes only after every competitor is fenced.

Routes and funds checks compare history generations, which are unordered between groups. A header therefore carries the pair's generation, which only a new history raises.

## Formats

`Feature.LOG_MOVES` takes the level of the first release that has it. It covers both entry types, `SEAL`'s successor in bytes that are zero today, and new catalog, checkpoint and backup versions. Routes name the span.

## Simulation

`SafetyMonitor` derives chains from appends, and `DurabilityOracle` supplies commits; they check invariants 1 to 4. Replay against the reference matcher checks 5. `PhaseFaults` crashes, pauses and isolates each party at each step, including A→B→A. `HistorySimulationTest` restores groups independently, with paused owners. Removing the commit wait, the `spanId` comparison or the discard must each fail a seed.

## Rejected options

| Option | Reason |
|---|---|
| The catalog decides | Safety would depend on the coordinator. |
| Append to B before A commits | A takeover can drop the seal. |
| Copy the log | The time grows with its age. |
| One replica log with gaps | Changes recovery and archives, and collides with discarded spans. |

## Order of changes

1. The simulator's checks, `Feature`, the schemas, `Catalog`.
2. `JournalClient`, `Takeover`, `EpochWriter`, the chain reader.
3. `FollowedPair`, `OwnedPair`, `EpochChecker`.
4. `CheckpointClient`, `FeedResources`, `JournalScanner`, `PairChannel`, `PartitionAdmission`, `CommitStalls`, the other readers of `journalGroup`.
5. `JournalLosses`, `NewestEntries`, `CommitWitness`, `ActingLeader`, `PairImport`, `JournalBackup`, `JournalRestore`.
6. The command, then the planner.

## Unresolved

- The seal queues in the saturated group, so a 50 ms response probably needs per-pair journal credits.
- One unavailable group blocks any restore. A group that no catalog copy lists escapes the procedure.
- Disks exchanged by hand can remove a seal or discard without a new generation. Only the [witnesses and other records](../docs/journal.md#old-disks) detect that.
- The acting coordinator's generation limit must become [per group](history-identity.md#what-remains).
- Negative identifiers need an audit for sentinels. Unused spans are never deleted.
