# Intact logs are appended to after a disk exchange under running coordinators

- **Status:** Open; no fix was attempted.
- **Found by:** the fix of restore-10, as a remaining case.
- **Symptom:** Journal disks are exchanged for older copies without stopping the coordinators. Until a node detects the loss, pairs
  that lost nothing keep trading; putting the newer disks back then loses those orders.
- **Cause:** Only a new leader looks up its newest known entry before it orders takeovers.
- **Test:** `LostEntriesTest.shouldAppendToNoLogIfDisksAreExchangedUnderRunningCoordinators`, expected to fail. The session registry is
  appended to if the coordinators and the feed reach the journal late.
