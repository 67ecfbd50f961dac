# A replica returned with entries whose loss had been accepted

- **Found by:** independent model-run check, relay-1.
- **Symptom:** After `declare-lost --accept-data-loss` and `accept-loss`, the declared replica returned, voted and served the discarded entries
  in place of 49 of 100 later orders.
- **Cause:** Recovery compares only the ends of logs, and takes committed prefixes as equal. No file recorded that a group had reused sequences.
- **Fix:** [Disk generations](../../docs/journal.md#discarded-histories). There is one per replica, not one per group, so that a replica that
  was down with an intact disk can still join. A discarded disk is refused and not emptied, because it may be the only copy of the lost
  entries. The declaration also raises the incarnation number of the lost replica, which may still run behind a network cut.
- **Test:** `DiscardedHistoryTest`, and `LostEntriesTest.shouldRefuseNewerDiskAfterAcceptance`.
- **Cost:** journal files have version 3, and a read result has 24 more bytes. A replica that restarts while both peers are down serves no reads.
  An old copy of a disk from before such an event needs an operator, even if it is only a prefix.
- **Limits:** a declared replica that never stopped still answers a reader that has heard from no other replica, until a peer or a writer reaches
  it. Copies of disks that are put back by hand raise no generation until `accept-loss`.
