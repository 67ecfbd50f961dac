# An outdated cluster file undid a change of zones, homes or coordinators

- **Found by:** the list of promises, together with [the move that an outdated file undid](outdated-file-undoes-move.md).
- **Symptom:** A coordinator that led with an old file returned the zones, the home partitions, the feed copy count, the coordinators and the ZooKeeper members to their old values.
- **Cause:** Each term applies the leader's file, and the catalog did not know which files it had applied before.
- **Fix:** From feature level 3, `MemberChanges` also has the digests of the applied files, beside the former addresses. The leader ignores a file that a later one has replaced, and `status` warns.
  An operator who undoes a change gives the earlier file to every coordinator, and that tells it from an outdated one. Each coordinator reports its file's digest in `LeaderStatus`, and
  `AppliedFiles` accepts a replaced file once all of them run with it. The finalization records the leader's file.
- **Options, of which none was built:**
  - A record of each former value. The default homes depend on the number of partitions, so a new file often returns one pair to an earlier home.
  - A revision number in the file, to undo a change. If an unknown old file then replaces the right one, the right one stays ignored until the operator edits it.
  - Agreement of the coordinators on every file. That also covers unknown files, but a stopped coordinator blocks each change, including its own replacement.
  - Agreement of a majority on a replaced file. Two coordinators that were not restarted are a majority.
- **Cost:** A change can be undone only while every coordinator of the earlier file runs, or with a file that differs from it. `LeaderStatus` has 8 more bytes.
- **Tests:** `OutdatedClusterFileTest`. It replaces `ClusterFileTimingTest.shouldNotReturnToTheZonesOfAnOutdatedFile`, which called `applyFile` without coordinators, so that its input also described an intended undo.
- **Remaining:** A file that no leader has applied at feature level 3 counts as new (`shouldNotApplyAnOutdatedFileThatNoLeaderHasApplied`). The right file applies again once every coordinator runs with it.
  That is worse than before the fix, when the next leader with the right file corrected it; an independent model-run check found this. The warning had called that file outdated, and now names both cases.
  Below level 3 nothing has changed (`shouldNotApplyAnOutdatedFileBeforeTheFinalization`).
