# The leader resigned while journal group 0 and any partition were down

- **Found by:** independent model-run check, zones 5.
- **Symptom:** No successor could open the catalog's log, so no pair of another group could migrate until group 0 returned.
- **Cause:** The leader resigned whenever it missed a partition and some group had no possible owner, even if no coordinator heard one.
- **Fix:** It resigns only if another coordinator reports a possible owner, or is unreachable and still a candidate. While group 0 is down and another group works, an
  unreachable coordinator counts only after the session timeout, because a failed one is a candidate until then.
- **Tests:** `GroupOutageControlTest.shouldMigrateWhileAnUnusedPartitionIsStopped` and `shouldMigrateAfterAFollowerAndAPartitionFailTogetherWithGroup0`.
- **Cost:** A leader that a cut separates from group 0 and the other coordinators, but not from another group, resigns about 1.5 s later. A coordinator of release 0.4.0 sends no report, and still causes the resignation.
