# The catalog in the journal

## Problem

The catalog lived in ZooKeeper, with copies on gateways and feeds. After ZooKeeper's directories were deleted, a leader that
heard no gateway rebuilt it from the cluster file with a newer version: a revoked key traded again, and `pair add` gave a new
symbol an existing book. Three functions merged the file with the catalog, each by other rules, and `.layout` compared positions.

## Options

| Question | Chosen | Rejected, and why (reasoned, not built) |
|---|---|---|
| Who writes the log | The leader, fenced like a pair's owner | A partition, as for the session registry: placing that log needs the catalog |
| How nodes learn of a change | The leader sends the committed difference | Every node follows the log: a reader per gateway shard would poll group 0 |
| Keys after a new secret | A nonce in the key, and its digest in the log | Keeping the old secret to verify: it could mint keys. Digests of the old deterministic keys: the old secret reproduces them. Purely random keys: a gateway without a coordinator would reject a new key |
| Keys of 0.1.0 after a new secret | Revoked, which cancels their orders | Registering them at login: the old secret reproduces them |
| A restored journal | Append a node's newer copy | Stopping all pairs: nothing is lost while a copy exists |

Nodes get digests only after a change of the secret, so a new key costs one append. The benchmark derives its keys from the
secret and appends nothing.

## What failed

- Entries without a timestamp broke the simulation's durability oracle, which finds entries by it. They now have one.
- A difference omitted new members, because a restarted coordinator had already merged them from its file into the same
  version. Partitions then exited on the new journal group, as before the change. Only the real-process test showed it;
  differences sent to nodes now always list the members.
- A leader that resigned whenever group 0 was unreachable left no leader during a journal outage. It now resigns only while it
  waits for the log.
- Keeping keys across a new secret also kept those that a thief had created. `key revoke-after` closes that.

## Figures

`CatalogSizeIT`, one run each, on a 32-core host that ran other builds, through the HTTP API with 64 threads:

| Size | Create the keys | Restart with a new secret until ready |
|---|---|---|
| 400 pairs, 60,000 keys, 3 coordinators | 18 s | 7.7 s |
| 4,000 pairs, 600,000 keys, 1 coordinator | 147 s | 12.5 s |

A first run with 4,000 pairs and 3 coordinators reached its time limit after 529,000 keys in 210 s, and logged 2,126 fenced owners.
Those runs had no checkpoints.

## Checkpoints

A coordinator replayed the whole log after its start and after its own term, so an election took longer with every change
(`RecoveryCostTest.shouldLeadAfterARestartWithoutReplayingEveryCatalogChange`).

| Question | Chosen | Rejected, and why (reasoned, not built) |
|---|---|---|
| Where | In the log, so that a restore or a loss cannot separate it from its entries | A file or ZooKeeper: a second authority, which must be verified against the log |
| How to find it | Search backwards in doubling windows | A pointer in ZooKeeper: followers do not read its records |
| Keys | One page per commit | One document: 40 MB for 1,000,000 keys, on a heap of 256 MiB |

Checkpoints can double the log. At feature level 1 the search finds none, which can double the reads of a start.
`CatalogCheckpointTest` restarts the coordinators with up to 9,000 keys. The times in the table above were not measured again.
