# ZooKeeper's leader stayed in a slow zone if its disk was slow too, or if the zone lost packets

- **Found by:** independent model-run check of [the fix for resignations in turn](zookeeper-leaders-resign-in-turn.md). 0.4.0 has both outages, because its leader never resigns.
- **Symptom:** with a delay of 350 ms on the leader's zone and syncs of 250 ms on that member, no command worked during the fault.
  With 30% packet loss in the zone, the leader resigned in 1 of 4 trials, and 2 to 17 of 30 seconds had no successful command.
- **Cause:** `LeaderHealth` inferred the links' state from commit latencies. It allowed twice the leader's own sync, which hid the delay.
  Packet loss delays only a minority of the commits, and often leaves one follower reconnecting at the end of a window.
- **Fix:** after a window with two closed sessions and a slow commit, the leader measures its links (`LinkProbe`). It connects up to 15 times to each other member's quorum port,
  which refuses after one round trip without a disk access or a log line. A link with 3 timeouts of 250 ms is impaired, and the leader resigns if it has no quorum on the others.
  The earlier rule stays for a delay behind a TCP proxy, which the probe cannot see. Equally slow disks still cause no resignation.
- **Second cause:** with packet loss, the member that had resigned often won the next election. It answered `LEADING` until its term ended, so a follower tried to rejoin it for over 3 s.
  It now answers `LOOKING` from the resignation on, and delays its vote by 10 s instead of 3 s if the cause was its links. The two changes were measured only together: all 5 resignations changed the leader.
- **A later election:** a member that had resigned never did so again while its links stayed slow. The record now expires if a term starts over 30 s per member later.
  It does not expire during a term, so slow links between all members still end with a stable leader.
- **Failed attempt:** to resign up to twice more after such a re-election, with the delay of 3 s. The member won those elections too, and 1 to 21 of 30 seconds had no command in 6 trials.
- **Tests:** `LinkProbeTest`, and in `LeaderHealthTest` `shouldReportSlowLinksOfALeaderWithASlowDiskOnce`, `shouldReportPacketLossOnlyWithClosedSessionsAndAMajorityOfFollowers`,
  `shouldReportSlowLinksAfterALaterElection` and `shouldNotContinueASeriesOfResignationsDuringALongTerm`. The second cause was checked only on real processes with packet loss.
- **Cost:** the measurement takes about 1.5 s with three members, and delays the check for a hung disk by that time. The ensemble has no redundancy for 10 s after the resignation.
  If a follower fails during those 10 s, or hangs just before them, ZooKeeper has no quorum until they end.
- **Remaining:**
  - Before the [fix for a failed follower](zookeeper-leader-resigns-without-majority.md), with 30% loss, 0, 3, 5, 6, 7 and 16 of 28 seconds had no command, against 3, 3, 4 and 11 of 30 on 0.4.0. In the two worst trials the member did not resign:
    the loss closed at most one session per window or ended its terms, and it won the next elections (`shouldReportPacketLossThatEndsEachTermEarly`).
    A vote delay after every lost quorum was not tried, because it would lengthen the recovery from a short network partition.
  - A member that wins an election within 90 s of its resignation keeps that leadership (`shouldReportSlowLinksAfterItsSuccessorRestarts`).
