# Intact logs were appended to after a disk exchange under running coordinators

- **Found by:** the fix of restore-10, as a remaining case.
- **Symptom:** Journal disks were exchanged for older copies without stopping the coordinators. Until a node detected the loss, pairs
  that had lost nothing traded; putting the newer disks back then lost those orders.
- **Cause:** Only a new leader looked up its newest known entry before it ordered takeovers.
- **Fix:** Each order names the group's newest entry, and each grant of a fence has the end of that log. This adds no round trip. A lookup by the
  partition would wait for the commit of that log, and so for another takeover.
- **Test:** `LostEntriesTest.shouldAppendToNoLogIfDisksAreExchangedUnderRunningCoordinators`.
- **Open:** an owner that runs through the exchange needs no takeover, and may know no log that has lost entries
  (`shouldAppendToNoLogIfDisksAreExchangedUnderRunningPartitions`, expected to fail). It cannot tell the exchange from a restart of the group. It would have
  to wait for a coordinator after each such restart, although trading must not depend on one.
