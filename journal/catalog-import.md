# A one-way import instead of merging catalogs

**Problem.** After a restore, a node's copy of the catalog can have changes that the log has lost. Release 0.3.0 merged the two from their common
ancestor. That made every copy an authority, and had two wrong results:

- The merge ordered commands by a table of the last 1,024 targets. Once an `account enable` was evicted, a late copy could undo it.
- If no copy survived, nothing knew of the later revocations. A key that was revoked after the backup traded again, without a warning.

| Option | Result |
|---|---|
| Keep the merge, with an unbounded table | Every node would store the table, and the revived key remains |
| Ignore the copies | Discards revocations that the cluster still knows, and reuses the identifiers of pairs whose logs exist on other groups |
| Refuse logins until every member has reported | A lost machine would block the cluster, and with all disks lost there is no report to wait for |
| **Import restrictions, pairs and members only, and let the operator confirm** | Chosen |

A lost restriction is unsafe, while a lost enable or resume only needs repeating. So the import can go one way, and needs no ancestor. The log alone
records the commands that an import must not undo (`CommandHistory`), and evicts none. No rule can recover a revocation that no disk has, so logins wait
for `beacon access confirm`. [The format page](../docs/formats/catalog.md#copies-after-a-restore) has the rules.

**Cost.** Every restore has one more step. Keys that were created after the backup no longer become valid through a late copy. The change removed
1,052 lines of product code and added 1,122, including the confirmation, so the code did not get smaller.

**Tests.** `CatalogImportTest`, `LateCatalogCopyTest` and `RestoredCatalogTest`. A script that restores a backup and then logs in needs `access confirm` in between.

## Two restores of one backup

**Problem.** Both restores continue at pair 10,001, and at similar session identifiers. If only group 0 is restored the second time, while another group is stopped,
a new pair can open the first history's log in that group, and a new key can own the first history's orders. The import also ordered an enable and a
disable by the two leaders' clocks, so a slow clock dropped a later disable.

| Option | Result |
|---|---|
| A random block of identifiers for each restore | Only lowers the probability: 500 million session identifiers hold 500 blocks. Pair identifiers would have nine digits. |
| A block that follows the clock | Depends on the clocks again |
| `access confirm` waits for every group | One stopped group would block all logins |
| **New pairs and keys wait until two replicas of each group have reported their copies** | Chosen. Only a journal group holds data under an identifier, and its replicas hold a copy of the catalog that assigned it. |

Disks of the other history can still be put back later. The import then revokes both keys of a shared session, halts a pair whose log is shared, and takes every
restriction of a history whose restore it does not know. Before, the registered key stayed valid.

**What cannot be decided.** Two histories that exchange no message have no order except their clocks. For a revoked range, the safe side would revoke every key that
the log creates in the next 23 days, so the clock still decides which keys it spares. Old disks that were copied by hand and never met a newer copy record no restore,
so their history looks like the original, whose commands are the earlier ones.
