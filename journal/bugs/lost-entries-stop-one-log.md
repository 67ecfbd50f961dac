# A group with lost entries kept trading its other pairs

- **Found by:** independent model-run check, restore-10.
- **Symptom:** An idle pair accepted orders on restored disks. With the newer disks back, that pair and the session registry had lost entries.
- **Cause:** Evidence stopped only its own log. Each first takeover also appended `EPOCH_START` before any other log had been checked.
- **Fix:** Evidence stops every pair of the group, and in group 0 also `key create`. Before a group's first takeovers, the leader looks
  up the newest entry that it knows of. The catalog's log stays writable, so `accept-loss` and revocations work; the nodes' copies carry its
  changes back to the newer disks.
- **Test:** `OldDiskAppendTest.shouldAppendToNoLogOfGroupUntilNewerDisksReturn`.
- **Cost:** a loss in group 0 stops the session registry, and so every login.
- **Limit:** if the disks are exchanged under running partitions, an idle pair trades until the first node reports its evidence.
