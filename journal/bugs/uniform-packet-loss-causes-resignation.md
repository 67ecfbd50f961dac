# Packet loss between all zones makes ZooKeeper's leader resign needlessly

- **Status:** Open. No fix was built.
- **Found by:** independent model-run check of [the measurement of the leader's links](impaired-zookeeper-leader-stays.md), which caused it.
- **Symptom:** With 30% loss on every link between the zones, the leader resigned in 2 of 2 trials, and 25 and 29 of 35 seconds had no successful command. Before that change, 10 had none. With 20%, it resigned in 3 of 4 trials.
- **Cause:** A leader measures only its own links. The other two members then elect a leader over an equally lossy link, while the third delays its vote.
- **Why the change stays:** It serves the loss in one zone, which the fault model covers, and each member resigns at most once in a series. A fix needs the followers to report the state of the link between them.
- **Test:** `LeaderHealthTest.shouldNotReportPacketLossBetweenAllMembers` is expected to fail. Its input equals that of the loss in one zone.
