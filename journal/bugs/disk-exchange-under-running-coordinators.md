# Intact logs were appended to after a disk exchange under running coordinators

- **Found by:** the fix of restore-10, as a remaining case.
- **Symptom:** Journal disks were exchanged for older copies without stopping the coordinators. Until a node detected the loss, pairs
  that had lost nothing traded; putting the newer disks back then lost those orders.
- **Cause:** Only a new leader looked up its newest known entry before it ordered takeovers.
- **Fix:** Each order names the group's newest entry, and each grant of a fence has the end of that log. This adds no round trip. A lookup by the
  partition would wait for the commit of that log, and so for another takeover.
- **Test:** `OldDiskAppendTest.shouldAppendToNoLogIfDisksAreExchangedUnderRunningCoordinators`.
- **Running partitions:** an owner that ran through the exchange needed no takeover, and knew no log that had lost entries. The leader now sends each group's newest
  entry to every partition every 200 ms. The status probe of a new connection asks for it, and a commit needs one replica that has shown it
  (`shouldAppendToNoLogIfDisksAreExchangedUnderRunningPartitions`). Every quorum of intact disks has one, so a restart still needs no coordinator.
- **Cost and limit:** the first commit after two replicas reconnect can wait for a further probe. A partition cannot check entries that no leader has told it of.
