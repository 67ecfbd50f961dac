# A rollback of every record of a commit cannot be detected

## Problem

If two journal disks of a group go back to old copies, the group stops as soon as any other record names a later entry: the third
replica, a witness file, ZooKeeper, a feed's outcomes, a checkpoint or a running node. If all of these go back together, nothing stops it.

The nodes do have evidence if a replica's machine was not rebooted, as when the data directory alone returns to a copy. So the witness now has a second copy in
tmpfs (`WitnessTest.shouldStopAfterARollbackOfEveryDiskWithoutAReboot`, `OldJournalDisksIT`). The rest of this note is about a rollback with a reboot of every machine
(`WitnessTest.shouldStopAfterARollbackOfEveryDiskAndARebootOfEveryMachine`, expected to fail).

## Why no fix is possible

Take two executions that are equal up to a time T.

1. Every machine loses power at T, and is started at U.
2. Every disk is copied at T. The cluster commits entry E, and loses power. The copies are put back, and it is started at U.

At U, every node reads the same bytes, the same clock and the same messages in both. So it behaves the same in both. The first is
an ordinary restart, after which the cluster must trade without an operator. It therefore also trades in the second.

A further record only changes what "every record" includes. The options were compared by argument:

| Option | Result |
|---|---|
| A hardware counter, or an external service | A virtual machine's snapshot includes its TPM, and a service is one more record that can be rolled back. Writing it for each commit would also put it on the order path. |
| Refusing to start after a long stop | It stops the first execution too, and a rollback can be quicker than any limit. |
| Asking the operator at every start | The same, for every power loss. |

A client that saw E is such a record, and it is used: a resume or subscription whose cursor names E with its timestamp is refused.

## Decision

This is a limit of the fault model, and the manual states it under [old disks](../../docs/journal.md#old-disks).
