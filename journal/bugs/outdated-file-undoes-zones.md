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

## A file that no leader has applied

- **Symptom:** Such a file counted as new, so an outdated one undid a change, and the right file then counted as replaced.
- **Fix:** An unknown file only adds pairs, gateways, feeds, partitions and journal groups, of which the catalog remembers each removal. Everything else needs
  `beacon cluster apply`, which names the file by its digest, so a leader with another file refuses it.
- **Rejected:** applying an unknown file once every coordinator has it. That would have kept the edit and restart working, but a deployment can give all of them one outdated file.
- **Cost:** A change of zones, homes, addresses or coordinators takes one more command.
- **Remaining:** The first leader after a restore applies any unknown file, because its members may replace lost machines.
- **Test:** `OutdatedClusterFileTest.shouldNotApplyAnOutdatedFileThatNoLeaderHasApplied` was expected to fail, and now passes.
