# A mistyped `partition add` could not be undone

**Found by:** independent model-run check, admin-9.

**How it showed:** After `partition add localhost` with the ports of a member at 127.0.0.1, every `cluster start` failed.

**Cause:** Ports were compared only between equal host strings, and neither a command nor the file removed an added partition or journal group.

**Fix:** `localhost` equals 127.0.0.1 in that comparison. `member remove` removes a stopped partition, and the last journal group
if it is stopped and has no pair. `member replace` needs no ready peers in a group without pairs.

**Tests:** `MembershipTest.shouldRemoveAPartitionAndAJournalGroupThatNeverStarted` and `shouldRemoveAHomePartitionOnlyOnceItHasStopped`.

**Cost and limits:** `member add` still accepts a host on which the member refuses to start for lack of TLS; `member remove` undoes that.
