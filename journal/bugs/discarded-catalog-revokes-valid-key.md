# A partition with the catalog of a discarded restore revoked a valid key

- **Found by:** independent model-run check of revocations.
- **Symptom:** A partition was paused while newer disks replaced a confirmed restore. It continued while ZooKeeper was down, and took a pair over. A valid key was then revoked on that pair, and [later everywhere](valid-key-stays-revoked-on-a-pair.md).
- **Cause:** Only a leader imports a partition's catalog, but a coordinator without one also orders takeovers. The new owner applied the lost range of the discarded restore, and journaled `REVOKE_SESSION`.
- **Fix:** `OwnerFaults.canTakeOver` excludes a partition whose catalog version is among the `skipped_versions` of the coordinator's catalog. The import removes that gap. A partition whose catalog is merely older is still a successor.
- **Test:** `DiscardedCatalogTakeoverTest`.
- **Cost:** If such a partition is the only possible successor, the pair has no owner until a leader has imported its catalog.
- **Limit:** The check needs the present catalog to have the higher version. Each cluster start appends one from the wall clock, so only a clock that is behind the discarded restore's last change defeats it. That case was not tested.

## A follower kept a report of revocations

- **Symptom:** A coordinator that became the leader imported the last `UnlistedRevocations` of each partition, at any age. The pair's log could have been replaced since.
- **Fix:** Only a leader stores the message, which the partition repeats every second.
- **Test:** `UnlistedRevocationsTest`.
