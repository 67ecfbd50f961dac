# The order of a lost key traded on an owner that was cut off through a restore

- **Found by:** independent model-run check of the fix for [a lost key that traded at a resume](lost-key-trades-at-resume.md), in the simulator only.
- **Symptom:** Only group 0 is restored. An owner and its group 1 keep running, and reach only the gateways. `access confirm` succeeded, and a new order then filled the order of a key from after the backup.
- **Cause:** `RestoreConfirmation` waited for no owner, and a gateway sent commands to an owner that did not know the restore.
- **Fix:** There are three parts, and none changes a format.
  - `access confirm` succeeds only once every pair has journaled its access revision, as a revocation does.
  - The gateways accept logins before that, so `PartitionLinks` treats a partition as disconnected until its `AccessUpdate` has every lost range of the gateway's catalog.
  - A partition sends that update before it has scanned its sessions, so `Ingress` makes the gateways resend their commands until the scan ends. No test isolates this part.
- **Rejected:** Logins could stay suspended until every pair has applied the restore. One stopped journal group would then close the whole venue.
- **Cost:** `access confirm` times out while a pair has no owner, although logins are then accepted. In a cluster with a recorded restore, a gateway's new connection to a partition is usable one round trip later.
- **Limit:** Until `access confirm` succeeds, the isolated owner can still end a timed auction, or serve a gateway that has missed the restore too.
- **Test:** `StateAfterRestoreTest.shouldNotFillTheOrderOfALostKeyOnAnOwnerThatIsCutOffThroughTheRestore`. Its first form was wrong: the restarted gateways
  passed the owner's catalog on before the leader recorded the restore, so the key stayed valid, as documented. The owner now reaches the gateways only after that record, and the test asserts that the key is lost.
