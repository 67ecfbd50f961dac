# With slow disks on every member, ZooKeeper's leaders resigned in turn

- **Found by:** independent model-run check of the fix for [a slow zone](slow-zookeeper-leader.md). No release had it.
- **Symptom:** with syncs of 200 ms on all three members, one election started a resignation every 5.5 s, without end. Each left no leading coordinator for 1 to 3 s.
- **Cause:** `LeaderHealth` took slow commits and two closed sessions for a fault of this leader. Every leader had those commits, and each election closed the sessions.
- **Fix:** a commit is slow only after 250 ms plus twice the leader's own sync, so equally slow disks cause no resignation.
  A leader cannot measure the links between its followers. It therefore resigns once, and again only after it has led for a window without a slow commit.
  Slow links between all members cause at most one resignation per member.
- **Rejected without a trial:** to ignore the sessions that an election closes leaves the series at any delay that ends sessions by itself.
  A time limit on the record of a resignation would only lengthen the series' period.
- **Tests:** `LeaderHealthTest.shouldNotReportCommitsThatEquallySlowDisksExplain` and `shouldReportSlowLinksAgainOnlyAfterAWindowOfFastCommits`.
- **Later:** the allowance for the leader's sync hid slow links, and a member that had resigned kept a later leadership. See [the next fix](impaired-zookeeper-leader-stays.md).
