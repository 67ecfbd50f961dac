# When an export is complete

## Problem

After a restore had lost 4 of 5 trades, `export trades` printed one and exited with 0 if no leader answered. Only the leader collects the
evidence of a loss, and the command took its absence for the absence of evidence.

## Options

| Option | Result |
|---|---|
| Always require the leader | Breaks the documented export from the replicas alone, which is how a venue reads its books while everything else is down. |
| Require the leader only if the group's disk generation is above 0 | Covers `journal restore`, `declare-lost` and `accept-loss`. It misses three disks that were replaced by old copies, which raise no generation. |
| Also ask each running feed (chosen) | A feed compares its last stored outcome with the journal without a coordinator, so it covers old copies too. A feed that accepts the connection and does not answer fails the export. |

## Limit

This entry first claimed that no command can detect old copies of all disks while no coordinator or feed runs. That was wrong, because each replica has a witness
([fix](bugs/replicas-vote-after-witnessed-loss.md)). It holds only if the witnesses are [rolled back too](bugs/complete-rollback.md).

## Tests

`LostEntriesIT` pauses the coordinators before and after `accept-loss`. `ExportIT` exports without a coordinator.
