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

## Ordering without clocks

**Problem.** Two decisions still compared the leaders' clocks: which keys a copy's revoked range spares, and whether an enable follows the disable of a history that ran on old disks
without a recorded restore. A slow clock dropped the restriction.

| Option | Result |
|---|---|
| The union of all restrictions | Safe, but a late copy revokes a key that was created a moment ago, and undoes an enable that followed a restore. That was the defect of the merge. |
| A margin for the clocks' difference | Only moves the limit. |
| **A command is later only if the present leader appended it, or after a restore that the copy lacks** | Chosen. Two histories of a cluster do not run at once, so the present term follows every change of a copy. Every other case takes the union. |

The cost is that a copy which arrives after a change of the leader can revoke a newer key or repeat a restriction. `LateCatalogCopyTest` has both sides.

The first version had a defect, which a model-run review found. An imported cancel-only got a new revision, and so looked like a later command to a second copy with a halt or a delisting. A stored
restriction now never excludes a stricter one.

**The run replaces the term.** That cost was [a wrong answer after an ordinary election](bugs/late-copy-undoes-later-commands.md). The argument for the term holds for as long as the cluster
runs, so the log now stores where the present run began, and a leader keeps that position if an owner has served across the election.

| Option | Result |
|---|---|
| `revoke-unregistered` spares every registered key | Revives a key that the operator revoked during the restored run, once the original disks list it again |
| **The start of the run, in the log** | Chosen. A wrong order needs both a wrong clock and a partition that was suspended throughout the other history's run. |

**What cannot be decided.** A command that precedes the cluster's last start may also precede the other history's run, which leaves no trace in this log. The restriction is then imported. After a restore, a copy of the original history and a copy of a later run on old disks, which nothing recognized, have the same form: both lack the restore. The first must not
undo an enable, and the second may follow it. Only the clocks separate them. This takes a restore, then an exchange of every disk by hand, the exchange back, and a clock that is wrong by more than that took.

## A lost funds check

A backup from before `pair set --funds-check` restores the pair without its check, and nothing remains of the command. Turning the check on for every pair would cancel their orders for good, and halting
every pair would make each restore a command per pair. So `access confirm` refuses in a cluster that uses funds until the operator states the number of unfunded pairs, and the refusal names them. The
evidence is a funded pair, in the catalog or the cluster file, or a transfer key. A backup from before all of these equals one of a venue without funds; the ledger's transfer key is then invalid, so the loss shows at its first login.
