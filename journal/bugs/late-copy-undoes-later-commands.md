# A late copy of the catalog revoked a newer key, or undid an enable and a resume

- **Found by:** independent model-run check, suspicions 11.
- **Symptom:** A gateway returned with the `.catalog` of a discarded restore. After an election, it revoked a key that was newer than that run. Against another restore, it undid the present leader's `account enable` and `pair resume`.
- **Cause:** Only the present term's commands counted as later than a copy, and not even those if the copy had an unknown restore.
- **Fix:** Every command since the cluster's last start or restore counts as later ([design](../catalog-import.md#ordering-without-clocks)). The log's record `run-start` has that position.
- **Test:** `DiscardedRunCopyTest`. Two tests of `LateCatalogCopyTest` describe another history that runs between two terms. They restarted only the coordinators, and now restart the partitions too.
- **Limit:** If the whole cluster has restarted since the command, only the clocks could order the two, and the restriction is imported. So is a halt that arrives in the moment before the leader has copied a resume from the pair's report to the catalog.
