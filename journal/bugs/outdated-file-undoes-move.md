# An outdated cluster file moved a member back

- **Found by:** the list of promises, as a contradiction between "the cluster file only proposes additions" and the manual.
- **Symptom:** A coordinator that led with an old file returned a moved gateway, feed or partition to its old address.
- **Cause:** An unknown address in a member's position moves that member, and the catalog forgot the old address.
- **Fix:** The leader records the former address among the removed members, which every reader of a file already ignores, also in release 0.4.0. It logs a warning for a file that lists one.
- **Cost:** A file can no longer move a member back. That takes `member add` with the old address and `member remove`. A process that still runs at a former address ends.
- **Test:** `ClusterFileTimingTest.shouldNotMoveAMemberBackToTheAddressInAnOutdatedFile`.
- **Remaining:** See [the zones, homes and coordinators](outdated-file-undoes-zones.md), which no command sets.
