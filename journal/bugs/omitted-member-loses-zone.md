# Deleting a member and its host from the cluster file failed `cluster start`

- **Found by:** independent model-run check of the fix for [the outdated cluster file](outdated-file-removes-member.md).
- **Symptom:** `cluster start` failed with `gateway-1 ... is in no zone` and stopped every process. After a start by names, the conflict outlasted `member remove`.
- **Cause:** the catalog kept the omitted member, and checked it against the file's zones. A change of members did not recompute the conflicts.
- **Fix:** a member to which no rule of the file applies keeps its stored zone, as a `HOST:PORT` rule that the next file replaces. Each change of members retries the conflicts.
- **Tests:** `ZoneMembershipTest.shouldKeepTheZoneOfAnOmittedMemberUntilAFileAssignsAnother`, `ClusterFileTimingTest.shouldApplyTheFilesZonesAfterTheRemovalOfAMemberWithoutAZone`.
- **Limit:** a file that both introduces zones and omits a member still conflicts until `member remove`, because that member has no stored zone.
