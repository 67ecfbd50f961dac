# One feature level, and snapshots that outlive a release

**Problem.** Both upgrades so far needed a full stop and had no way back. Links required equal versions, the first upgraded owner journaled the
newest rules, and a loader accepted only its own snapshot version, so the first start replayed every journal.

## Where the level lives

| Option | Result |
|---|---|
| A setting of each node | Rejected: members disagree, and nothing checks the others |
| The minimum of the connected members, applied automatically | Rejected: the last restart would remove the way back, before the operator has seen the release work |
| One number in the catalog, raised by a command | Chosen. The catalog is already committed, stored and distributed. |

A cluster file has level 1, so a node that has not received the catalog yet writes only old formats. An owner never journals lower rules than
its log has, because its catalog may be older than the previous owner's.

## A member with an older build

The finalization needs a current heartbeat of every member. A remembered report would not do: a stopped member can be given any release. A member
can still be downgraded between its heartbeat and the commit. So each level names a link protocol version, and a node that adopts the level
raises the minimum of its range and closes the links below it. Levels 1 and 2 both use version 6, so only `ProtocolVersionsTest` covers that today.

## When the finalization is in effect

A success must mean that no order trades under the old rules afterwards. A rules version in each pair's load report would add bytes for every pair.
Instead the finalization takes a new access revision, whose confirmation exists, and an owner journals the rules before that revision. Without
that ordering, the rules followed at the next timer tick, and 16 of the 24 seeds of `FinalizationTest` failed.

## Snapshot versions

| Option | Result |
|---|---|
| The writer asks the catalog | Rejected: the matcher would need the catalog, and a node with an old copy would drop state |
| The pair's state selects the oldest version that holds it | Chosen. New state begins at a journal entry, which the level already gates. |

`ReleasedSnapshotTest` compares both directions with a snapshot that the build of 0.3.0 wrote. `UpgradeIT` goes forward, back to the real 0.3.0,
forward again and finalizes, if `BEACON_LEVEL_1_LAUNCHER` names that build. It does the same with 0.4.0 and `BEACON_PREVIOUS_LAUNCHER`.

[A later entry](rolling-upgrade.md) shows a rolling upgrade between two real builds, with link versions 6 and 7.
